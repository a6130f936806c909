package transfer

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"os"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/node/loop"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// meddled is a file whose user gets to act between a failed seal and its verification.
type meddled struct {
	*storage.File
	meanwhile func()
}

func (m meddled) Verify(ctx context.Context) (bool, error) {
	m.meanwhile()
	return m.File.Verify(ctx)
}

func TestProvingAFileThatWasChangedFromOutside(t *testing.T) {
	content := bytes.Repeat([]byte("k"), 3*manifest.MinPieceLength)
	for name, c := range map[string]struct {
		firstByte string // by the time of the verification
		want      wire.State
		held      uint
	}{
		"for good":         {"x", wire.Partial, 2},
		"and changed back": {"k", wire.Sealed, 3},
	} {
		t.Run(name, func(t *testing.T) {
			file := sealedFile(t, content)
			overwrite(t, file.Path(), "x")
			undo := func() { overwrite(t, file.Path(), c.firstByte) }
			record, state, err := prove(t.Context(), meddled{file, undo}, slog.New(slog.DiscardHandler))
			if err != nil || state != c.want || file.Held().Count() != c.held {
				t.Fatalf("got state %d with %d pieces and %v, want state %d with %d", state, file.Held().Count(), err, c.want, c.held)
			}
			if _, sealed := file.Record(); sealed == record.ID.IsZero() {
				t.Errorf("sealed is %t, but the pull would be given the identifier %s", sealed, record.ID)
			}
		})
	}
}

// hiccuping is a file whose first seal meets a read error.
type hiccuping struct {
	*storage.File
	failed bool
}

func (h *hiccuping) Seal(ctx context.Context) (storage.Record, error) {
	if !h.failed {
		h.failed = true
		return storage.Record{}, storage.ErrUnreadable
	}
	return h.File.Seal(ctx)
}

func TestOneFailedReadDoesNotStopAFileFromBeingProven(t *testing.T) {
	file := &hiccuping{File: sealedFile(t, []byte("weights"))}
	if _, state, err := prove(t.Context(), file, slog.New(slog.DiscardHandler)); err != nil || state != wire.Sealed {
		t.Errorf("got state %d and %v", state, err)
	}
}

func TestAFileFailsOnlyWhileAPullWaitsForIt(t *testing.T) {
	key, granted := source.Key{Kind: source.SHA256, Size: 1}, make(chan Grant, 1)
	w := newWants(&coreLoop{Queue: loop.New().Queue}, new(counters), nil)
	w.Failed(key, errcode.New(errcode.Corrupt, "wrong bytes")) // It was open only for a neighbour.
	w.byKey[key] = []*Want{NewWant(Request{Granted: granted})}
	w.Failed(key, errcode.New(errcode.Corrupt, "wrong bytes"))
	w.Failed(key, errcode.New(errcode.Corrupt, "wrong bytes")) // Each of its leases finds the same full disk.
	if got := w.counters.counts.FailedFiles; got != 1 || len(granted) != 1 {
		t.Errorf("%d files are counted as failed and %d pulls were told, want 1 and 1", got, len(granted))
	}
}

func sealedFile(t *testing.T, content []byte) *storage.File {
	t.Helper()
	files, err := storage.Open(vfs.OS{}, t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = files.Close() })
	record, err := files.ImportStream(t.Context(), bytes.NewReader(content))
	if err != nil {
		t.Fatal(err)
	}
	file, err := files.Reopen(t.Context(), record.Key)
	if err != nil {
		t.Fatal(err)
	}
	return file
}

// overwrite does what the owner of a delivered hard link can.
func overwrite(t *testing.T, path, start string) {
	t.Helper()
	before, err := os.Stat(path)
	if err == nil {
		err = os.Chmod(path, 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		t.Fatal(err)
	}
	_, err = f.WriteString(start)
	// A coarse clock could give the write the time of the seal.
	later := before.ModTime().Add(time.Second)
	if err = errors.Join(err, f.Close(), os.Chtimes(path, later, later)); err != nil {
		t.Fatal(err)
	}
}
