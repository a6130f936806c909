package fetch_test

import (
	"context"
	"crypto/sha1"
	"fmt"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node/fetch"
	"github.com/kettle-swarm/kettle/internal/pack"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// smallFiles is an origin of the files of a pack. Each file is named for its content, and comes with its mishap.
type smallFiles map[string]mishap

func (s smallFiles) Probe(context.Context) bool { return true }

func (s smallFiles) Open(ctx context.Context, loc source.Location, _ string, offset, length int64) (io.ReadCloser, error) {
	body, err := s[loc.Path](ctx, []byte(loc.Path)[offset:][:length])
	return io.NopCloser(body), err
}

// run carries out a lease on the pack, and returns how many files were salvaged.
func (s smallFiles) run(ctx context.Context, t *testing.T) (_ wire.Return, salvaged int) {
	var table pack.Table
	job := fetch.Job{Salvage: func(files pack.Table, _ [][]byte) error { salvaged = len(files); return nil }}
	for name := range s {
		key := source.Key{Kind: source.GitBlob, Size: int64(len(name))}
		sum := sha1.Sum(fmt.Appendf(nil, "blob %d\x00%s", len(name), name))
		copy(key.Digest[:], sum[:])
		table, job.Packed = append(table, key), append(job.Packed, source.Location{Entry: source.Entry{Path: name, Key: key}})
	}
	store, err := storage.Open(vfs.OS{}, t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	job.Lease = wire.Lease{Key: table.Key(), Count: 1}
	if job.File, err = store.Open(ctx, job.Key); err != nil {
		t.Fatal(err)
	}
	ret := fetch.New(s).Run(ctx, job)
	return ret, salvaged
}

// flipLate sends a wrong byte, once the other requests have begun.
func flipLate(ctx context.Context, body []byte) (io.Reader, error) {
	time.Sleep(time.Millisecond)
	return flip(0)(ctx, body)
}

func TestAFailedFileDoesNotCutOffTheOthersInItsPack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		origin := smallFiles{"wrong": flipLate, "quick": intact, "late": beginAfter(9 * time.Second), "slow": pauseAfter(1, 2*time.Second)}
		if ret, salvaged := origin.run(t.Context(), t); kind(ret) != errcode.Corrupt || salvaged != 3 || ret.Wasted != int64(len("wrong")) {
			t.Errorf("returned %+v, and salvaged %d files", ret, salvaged)
		}
	})
}

func TestARevokedLeaseOnAPackEndsSoon(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		origin := smallFiles{"wrong": flipLate, "just in time": beginAfter(3500 * time.Millisecond), "hung": beginAfter(time.Hour)}
		origin["read as it is cut off"] = func(ctx context.Context, body []byte) (io.Reader, error) {
			<-ctx.Done()
			return intact(ctx, body)
		}
		if ret, salvaged := origin.run(ctx, t); salvaged != 2 || ret.Elapsed != 4*time.Second {
			t.Errorf("returned %+v, and salvaged %d files", ret, salvaged)
		}
	})
}
