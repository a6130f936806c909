package storage

import (
	"bytes"
	"context"
	"io"
	"os"
	"path/filepath"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/internal/storage/vfs/vfstest"
)

func wantProblem(t *testing.T, err error, kind errcode.Kind) {
	t.Helper()
	if !errcode.Is(err, kind) {
		t.Fatalf("got error %v, want a problem of kind %s", err, kind)
	}
}

func wantEmpty(t *testing.T, s *Store) {
	t.Helper()
	if names, err := s.fs.List(s.content); err != nil || len(names)+len(s.Inventory()) > 0 {
		t.Fatalf("left behind: %v and %v (%v)", names, s.Inventory(), err)
	}
}

func inode(t *testing.T, fs vfs.FS, path string) uint64 {
	t.Helper()
	info, err := fs.Stat(path)
	check(t, err)
	return info.Inode
}

func TestOneOwnerAndOneFormat(t *testing.T) {
	dir := t.TempDir()
	store := openStore(t, vfs.OS{}, dir)
	_, err := Open(vfs.OS{}, dir)
	wantProblem(t, err, errcode.Disk)
	if info, err := os.Stat(store.content); err != nil || info.Mode().Perm() != 0o700 {
		t.Errorf("the content is not private: %v (%v)", info, err)
	}
	check(t, store.Close())
	_, err = store.Open(t.Context(), small.key)
	wantError(t, err, ErrClosed)

	check(t, os.WriteFile(filepath.Join(dir, "format"), marker("6", 3), 0o600))
	_, err = Open(vfs.OS{}, dir)
	wantProblem(t, err, errcode.Disk)
}

func TestCloseAndRemove(t *testing.T) {
	store := openStore(t, vfs.OS{}, t.TempDir())
	f := openFile(t, store, small.key)
	_, err := store.Open(t.Context(), small.key)
	wantError(t, err, ErrOpen)
	wantError(t, store.Remove(small.key), ErrOpen)
	w := f.Write(1, nil)
	_, err = w.Write(small.piece(1))
	check(t, err)
	check(t, f.Close())
	_, err = w.Commit()
	wantError(t, err, ErrClosed)
	wantEmpty(t, store)

	f = openFile(t, store, small.key)
	record := small.finish(t, f)
	if check(t, f.Touch()); !store.Inventory()[0].Used.After(record.Used) || !store.Inventory()[0].Sealed {
		t.Errorf("after a touch: %+v", store.Inventory())
	}
	check(t, f.Close())
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	_, err = store.Open(cancelled, small.key)
	wantError(t, err, context.Canceled)
	f = openFile(t, store, small.key)
	small.expect(t, f, 0, 1)
	check(t, f.Close())
	check(t, store.Remove(small.key))
	wantEmpty(t, store)
}

func TestPiecesBecomeDurableByThemselves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fake := vfstest.New()
		f := openFile(t, openStore(t, fake, dataDir), small.key)
		if small.write(t, f, 1); f.Durable() != 0 {
			t.Fatal("durable before any sync")
		}
		time.Sleep(syncInterval)
		synctest.Wait()
		if f.Durable() != small.layout.Length(1) {
			t.Fatalf("%d bytes are durable", f.Durable())
		}
	})
}

func TestSpaceIsCountedUpFront(t *testing.T) {
	fake := vfstest.New()
	fake.SetHook(vfstest.NoAllocation)
	store := openStore(t, fake, dataDir)
	fake.SetFree(small.key.Size * 3 / 2)
	f := openFile(t, store, small.key)
	_, err := store.Open(t.Context(), small.urlKey())
	wantProblem(t, err, errcode.NoSpace)
	check(t, f.Close())
	wantEmpty(t, store)

	// Someone else fills the disk in mid-download, and later makes room.
	f = openFile(t, store, small.urlKey())
	small.write(t, f, 1)
	fake.SetFree(1000)
	wantProblem(t, put(f, 0, nil, small.piece(0)), errcode.NoSpace)
	small.expect(t, f, 1)
	fake.SetFree(small.key.Size)
	small.finish(t, f)

	check(t, store.Close())
	fake.SetFree(0)
	small.finish(t, openFile(t, openStore(t, fake, dataDir), small.urlKey()))
}

func TestTwinsShareOneInode(t *testing.T) {
	fs := vfs.OS{}
	store := openStore(t, fs, t.TempDir())
	first, second := openFile(t, store, small.urlKey()), openFile(t, store, small.gitKey())
	small.finish(t, first)
	small.finish(t, second)
	third := openFile(t, store, small.key)
	small.expect(t, third, 0, 1) // without a download
	small.finish(t, third)
	for _, f := range []*File{first, second, third} {
		if inode(t, fs, f.Path()) != inode(t, fs, first.Path()) || looksChanged(f) {
			t.Errorf("%v has its own inode, or seems changed", f.key)
		}
	}
}

func TestTwinsFollowAFileToItsOwnInode(t *testing.T) {
	fs := vfs.OS{}
	store := openStore(t, fs, t.TempDir())
	twin, pinned := openFile(t, store, small.urlKey()), openFile(t, store, small.gitKey())
	small.finish(t, twin)
	small.finish(t, pinned)
	path, delivered := twin.Path(), filepath.Join(t.TempDir(), "delivered")
	check(t, twin.Close())
	check(t, os.Link(pinned.Path(), delivered))
	check(t, pinned.Unshare(t.Context()))
	if own := inode(t, fs, pinned.Path()); own == inode(t, fs, delivered) || own != inode(t, fs, path) {
		t.Error("a twin has stayed with the delivery, or the file itself has")
	}
}

func TestTheTwinOfAPublishedFileLeavesADeliveryToo(t *testing.T) {
	fs := vfs.OS{}
	store := openStore(t, fs, t.TempDir())
	twin, published := openFile(t, store, small.gitKey()), openFile(t, store, small.key)
	small.finish(t, twin)
	small.finish(t, published)
	check(t, twin.Close())
	check(t, os.Link(twin.Path(), filepath.Join(t.TempDir(), "delivered")))
	store.Protection = isolateOnly(small.key)
	if _, err := published.Isolate(t.Context()); err != nil || store.Exposed(small.gitKey()) {
		t.Errorf("the twin has stayed with the delivery (%v)", err)
	}
}

func TestABadTwinIsNotShared(t *testing.T) {
	fake := vfstest.New()
	store := openStore(t, fake, dataDir)
	f := openFile(t, store, small.urlKey())
	small.finish(t, f)
	check(t, fake.Rot(f.Path(), 0))
	borrower := openFile(t, store, small.key)
	small.expect(t, borrower, 1)
	small.finish(t, borrower)
}

func userFile(t *testing.T, dir string, data []byte, mode os.FileMode) *os.File {
	path := filepath.Join(dir, "weights")
	check(t, os.WriteFile(path, data, mode))
	file, err := os.Open(path)
	check(t, err)
	t.Cleanup(func() { _ = file.Close() })
	return file
}

// importFile imports one file, under a reservation that ends at once.
func importFile(t *testing.T, s *Store, src *os.File, extra ...source.Key) ([]Record, error) {
	info, err := src.Stat()
	check(t, err)
	r, err := s.Reserve(Need{Imports: []Import{{Size: info.Size(), Copy: true}}})
	check(t, err)
	defer r.Release()
	return r.Import(t.Context(), 0, src, extra...)
}

func TestImportFile(t *testing.T) {
	fs := vfs.OS{}
	for _, s := range []sample{small, newSample(0)} {
		for _, mode := range []os.FileMode{0o600, 0o400} {
			dir := t.TempDir()
			store, src := openStore(t, fs, dir), userFile(t, dir, s.data, mode)
			before, _ := src.Stat()
			records, err := importFile(t, store, src, s.urlKey(), s.key)
			if check(t, err); len(records) != 3 {
				t.Fatalf("records: %+v", records)
			}
			if after, _ := src.Stat(); after.Mode() != mode || !after.ModTime().Equal(before.ModTime()) {
				t.Error("the user's file was changed")
			}
			stored := inode(t, fs, store.path(s.key, sealedSuffix))
			if stored == inode(t, fs, src.Name()) {
				t.Error("the original was linked")
			}
			for i, key := range []source.Key{s.key, s.gitKey(), s.urlKey()} {
				f := openFile(t, store, key)
				if f.Durable() != key.Size || s.finish(t, f).ID != records[i].ID || records[i].Key != key || inode(t, fs, f.Path()) != stored {
					t.Errorf("%v was imported as %+v", key, records[i])
				}
			}
		}
	}
}

func TestImportCompletesAnOpenFile(t *testing.T) {
	dir := t.TempDir()
	store := openStore(t, vfs.OS{}, dir)
	f := openFile(t, store, small.key)
	check(t, put(f, 1, nil, flipped(small.piece(1))))
	for range 2 {
		_, err := importFile(t, store, userFile(t, dir, small.data, 0o600))
		check(t, err)
		small.expect(t, f, 0, 1)
		small.finish(t, f)
	}
	if inode(t, store.fs, f.Path()) != inode(t, store.fs, store.path(small.gitKey(), sealedSuffix)) {
		t.Error("the import is stored twice")
	}
}

func TestImportRepairsAnOpenFileThatWasChanged(t *testing.T) {
	store := openStore(t, vfs.OS{}, t.TempDir())
	f := openFile(t, store, small.key)
	small.finish(t, f)
	edit(t, f.Path(), flipped)
	_, err := store.ImportStream(t.Context(), bytes.NewReader(small.data))
	check(t, err)
	small.expect(t, f, 0, 1)
	small.finish(t, f)
}

func TestAFailedImportLeavesNothing(t *testing.T) {
	dir := t.TempDir()
	store := openStore(t, vfs.OS{}, dir)
	cut := io.MultiReader(bytes.NewReader(small.data), iotest.ErrReader(io.ErrUnexpectedEOF))
	_, err := store.ImportStream(t.Context(), cut)
	wantError(t, err, io.ErrUnexpectedEOF)
	_, err = importFile(t, store, userFile(t, dir, flipped(small.data), 0o600), small.key)
	wantProblem(t, err, errcode.Corrupt)
	wantEmpty(t, store)
}
