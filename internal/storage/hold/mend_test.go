package hold

import (
	"context"
	"crypto/sha256"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// heldFile is the one file of a hold, on a real store.
type heldFile struct {
	set      *Set
	key      source.Key
	id, path string
}

func holdFile(t *testing.T, link bool) heldFile {
	data := t.TempDir()
	store, err := storage.Open(vfs.OS{}, filepath.Join(data, "store"))
	check(t, err)
	h := heldFile{set: Open(data, store, func(context.Context, int64) error { return nil }, slog.New(slog.DiscardHandler))}
	store.OnDamage, h.key = h.set.Doubt, source.Key{Kind: source.SHA256, Digest: sha256.Sum256([]byte(content)), Size: int64(len(content))}
	h.store(t)
	files := []source.Entry{{Path: "shards/weights", Key: h.key}}
	d, err := h.set.Begin(t.Context(), 1, source.Listing{Repo: "org/model", Files: files}, files, Terms{For: time.Hour})
	check(t, err)
	record, _ := store.CheckSmall(t.Context(), h.key)
	_, err = d.Put(t.Context(), files[0], store.Path(h.key), record.Version, record.ID, link)
	check(t, err)
	folder, _, err := d.Keep(t.Context())
	check(t, err)
	d.Close()
	h.id, h.path = filepath.Base(d.hold.dir), filepath.Join(data, folder, files[0].Path)
	t.Cleanup(func() { h.set.remove(h.id); _ = store.Close() })
	return h
}

func (h heldFile) store(t *testing.T) {
	_, err := h.set.store.ImportStream(t.Context(), strings.NewReader(content))
	check(t, err)
}

// guard runs Guard until the test ends.
func (h heldFile) guard(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { h.set.Guard(ctx, func(string, string) {}) })
	t.Cleanup(func() { cancel(); running.Wait() })
}

// await waits until the path gives some text, or with none an error.
func (h heldFile) await(t *testing.T, want string) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(5 * time.Millisecond) {
		if got, _ := os.ReadFile(h.path); string(got) == want {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("the held file has %q, want %q", got, want)
		}
	}
}

// flip changes a bit of the inode at a path. The result changes that back.
func flip(t *testing.T, path string) (undo func()) {
	check(t, os.Chmod(path, 0o644))
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	check(t, err)
	t.Cleanup(func() { _ = file.Close() })
	write := func(b byte) {
		_, err := file.WriteAt([]byte{b}, 0)
		check(t, err)
	}
	write(content[0] ^ 1)
	return func() { write(content[0]) }
}

func TestABadCopyIsWithdrawnAtOnceAndThenReplaced(t *testing.T) {
	h := holdFile(t, false)
	flip(t, h.path)
	damaged, err := h.set.Check(t.Context(), h.id)
	if _, readErr := os.ReadFile(h.path); err != nil || len(damaged) != 1 || readErr == nil {
		t.Fatalf("the check finds %q (%v), and a read then gives %v", damaged, err, readErr)
	}
	h.guard(t)
	h.await(t, content)
}

func TestALinkIsWithdrawnOnceTheStoreFindsItsFileBad(t *testing.T) {
	h := holdFile(t, true)
	h.guard(t)
	files := []source.Entry{{Path: "shards/weights", Key: h.key}}
	second, err := h.set.Begin(t.Context(), 1, source.Listing{Repo: "org/model", Files: files}, files, Terms{}) // It finds the damage, and waits.
	check(t, err)
	defer second.Close()
	flip(t, h.set.store.Path(h.key))
	file, err := h.set.store.Reopen(t.Context(), h.key)
	check(t, err)
	_, err = file.Verify(t.Context())
	check(t, errors.Join(err, file.Close()))
	h.await(t, "")
	if damaged, _ := h.set.Check(t.Context(), h.id); len(damaged) != 1 {
		t.Errorf("the check finds %q", damaged)
	}
	h.store(t)
	h.await(t, content)
}

func TestAWithdrawnFileThatReadsRightAgainIsPutBack(t *testing.T) {
	h := holdFile(t, false)
	check(t, h.set.store.Remove(h.key))
	undo := flip(t, h.path)
	for range 2 {
		if damaged, _ := h.set.Check(t.Context(), h.id); len(damaged) != 1 {
			t.Fatalf("the check finds %q", damaged)
		}
	}
	undo()
	if damaged, _ := h.set.Check(t.Context(), h.id); damaged != nil {
		t.Fatalf("the check still finds %q", damaged)
	}
	h.await(t, content)
}

func TestNoClockEndsAHoldWhoseRecordIsLost(t *testing.T) {
	for _, byEarlierRelease := range []bool{false, true} {
		data := t.TempDir()
		d, path, _ := kept(t, data, Terms{For: 30 * 24 * time.Hour})
		check(t, errors.Join(os.Remove(path), os.Remove(path+".copy")))
		if byEarlierRelease {
			check(t, d.hold.file().Save(record{term: newTerm(7 * 24 * time.Hour), VolumesLost: true}))
		}
		s := open(data, slog.DiscardHandler)
		if holds := s.List(); len(holds) != 1 || time.Until(holds[0].Until) < longestTerm/2 || s.Lost() != 1 {
			t.Fatalf("the holds are %+v, of which %d are lost", holds, s.Lost())
		}
		check(t, errors.Join(os.Chmod(d.folder, 0o700), os.RemoveAll(d.hold.dir)))
		if holds := s.List(); len(holds)+s.Lost() > 0 {
			t.Errorf("once its folder is deleted, the holds are %+v", holds)
		}
	}
}
