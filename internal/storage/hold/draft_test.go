package hold

import (
	"context"
	"crypto/sha256"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/internal/storage/vfs/vfstest"
)

const content = "weights"

var entry = source.Entry{
	Path: "file", Key: source.Key{Kind: source.SHA256, Digest: sha256.Sum256([]byte(content)), Size: int64(len(content))},
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// emptyStore returns a store that has none of the files that are put.
func emptyStore() *storage.Store {
	store, _ := storage.Open(vfstest.New(), "/store") // It is in memory.
	return store
}

// open returns holds that can only copy.
func open(data string, log slog.Handler) *Set {
	return Open(data, emptyStore(), func(context.Context, int64) error { return nil }, slog.New(log))
}

// begin starts a hold of one file. It returns where that is stored, and a function that puts it as it is now verified.
func begin(t *testing.T, data string, terms Terms) (d *Draft, stored string, put func() error) {
	stored = filepath.Join(t.TempDir(), "stored")
	check(t, os.WriteFile(stored, []byte(content), 0o444))
	info, err := os.Stat(stored)
	check(t, err)
	verified := storage.Version{Modified: info.ModTime(), Touched: vfs.ChangeTime(info)}
	hasher := manifest.NewHasher()
	hasher.Write([]byte(content))
	id := hasher.File().ID()

	files := []source.Entry{entry}
	d, err = open(data, slog.DiscardHandler).Begin(t.Context(), 1, source.Listing{Repo: "org/model", Files: files}, files, terms)
	check(t, err)
	t.Cleanup(func() {
		if id := filepath.Base(d.hold.dir); d.set.holds[id] != nil {
			d.set.remove(id)
		}
	})
	return d, stored, func() error {
		_, err := d.Put(t.Context(), entry, stored, verified, id, false)
		return err
	}
}

func TestAWriteThatHidesItsTimeIsNeverHeld(t *testing.T) {
	_, stored, put := begin(t, t.TempDir(), Terms{})
	check(t, os.Link(stored, stored+".link"))
	check(t, put())
	vfstest.Forge(t, stored+".link")
	if err := put(); !errcode.Is(err, errcode.Changed) {
		t.Errorf("got %v", err)
	}
}

func TestAHoldWithAFileForItsOwnerAloneIsClosedToOthers(t *testing.T) {
	for _, ownerOnly := range []bool{false, true} {
		files := []source.Entry{{Path: "key", Key: entry.Key, OwnerOnly: ownerOnly}}
		d, err := open(t.TempDir(), slog.DiscardHandler).Begin(t.Context(), os.Geteuid(), source.Listing{Repo: "org/model", Files: files}, files, Terms{})
		check(t, err)
		info, err := os.Stat(d.hold.dir)
		if check(t, err); (info.Mode()&0o007 == 0) != ownerOnly {
			t.Errorf("with such a file (%t), the hold has mode %v", ownerOnly, info.Mode())
		}
	}
}
