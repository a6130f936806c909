package storage

import (
	"errors"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/internal/storage/vfs/vfstest"
)

// ambushed is the real filesystem, except that something happens just before
// each write or sync of a part.
type ambushed struct {
	vfs.OS
	before func(verb, name string)
}

type ambushedFile struct {
	vfs.File
	before func(verb string)
}

func (a *ambushed) Open(name string, access vfs.Access) (vfs.File, error) {
	file, err := a.OS.Open(name, access)
	if err != nil || !strings.HasSuffix(name, partSuffix) {
		return file, err
	}
	return ambushedFile{file, func(verb string) { a.before(verb, name) }}, nil
}

func (f ambushedFile) WriteAt(p []byte, off int64) (int, error) {
	f.before("WriteAt")
	return f.File.WriteAt(p, off)
}

func (f ambushedFile) Sync() error {
	f.before("Sync")
	return f.File.Sync()
}

// The change time says nothing of a write that falls inside one of our own, or
// between the last look and the seal.
func TestAWriteThatTheChangeTimeHidesIsNeverSealed(t *testing.T) {
	for _, verb := range []string{"WriteAt", "Sync"} {
		for _, stays := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) { // so that no sync comes before the seal's
				fs := &ambushed{before: func(string, string) {}}
				f := openFile(t, openStore(t, fs, t.TempDir()), small.key)
				small.write(t, f, 0)
				var intruder vfs.File
				fs.before = func(happening, name string) {
					if happening != verb || intruder != nil {
						return
					}
					var err error
					intruder, err = vfs.OS{}.Open(name, vfs.Update)
					check(t, err)
					_, err = intruder.WriteAt([]byte("garbage"), 0)
					check(t, err)
					if t.Cleanup(func() { _ = intruder.Close() }); !stays {
						check(t, intruder.Close())
					}
				}
				small.write(t, f, 1)
				if _, err := f.Seal(t.Context()); !errors.Is(err, ErrChanged) {
					t.Fatalf("struck at %s, left open %v: sealing gave %v", verb, stays, err)
				}
				if ok, err := f.Verify(t.Context()); ok || err != nil {
					t.Fatalf("good is %v (%v)", ok, err)
				}
				small.expect(t, f, 1)
				small.finish(t, f)
			})
		}
	}
}

func TestAnUndisturbedFileIsSealedWithoutASecondPass(t *testing.T) {
	fake := vfstest.New()
	f := openFile(t, openStore(t, fake, dataDir), small.key)
	small.write(t, f, 0, 1)
	fake.SetHook(func(op vfstest.Op) error {
		if op.Verb == "ReadAt" && !strings.HasSuffix(op.Name, ledgerSuffix) {
			t.Errorf("read %s", op.Name)
		}
		return nil
	})
	for range 2 {
		_, err := f.Seal(t.Context())
		check(t, err)
	}
}

func TestAFileThatStaysOpenIsNotTrustedForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fake := vfstest.New()
		f := openFile(t, openStore(t, fake, dataDir), small.key)
		small.finish(t, f)
		check(t, fake.Rot(f.Path(), 0))
		time.Sleep(proofLife)
		_, err := f.Seal(t.Context())
		wantError(t, err, ErrChanged)
	})
}

func TestATruncationInsideOurOwnWriteIsNeverSealed(t *testing.T) {
	sample := newSample(fourPieces)
	// The write of the last piece hides the truncation by restoring the size.
	for _, order := range [][]int{{0, 1, 2, 3}, {0, 2, 1, 3}, {3, 0, 1, 2}} {
		for struck := 1; struck < len(order); struck++ {
			fs := &ambushed{before: func(string, string) {}}
			f := openFile(t, openStore(t, fs, t.TempDir()), sample.key)
			var once sync.Once
			var armed atomic.Bool
			fs.before = func(verb, name string) {
				if verb == "WriteAt" && armed.Load() {
					once.Do(func() { check(t, os.Truncate(name, 100)) })
				}
			}
			for i, piece := range order {
				armed.Store(i >= struck)
				check(t, put(f, piece, &sample.claims[piece], sample.piece(piece)))
			}
			if _, err := f.Seal(t.Context()); !errors.Is(err, ErrChanged) {
				t.Errorf("in order %v, struck at piece %d: sealing gave %v", order, order[struck], err)
			}
		}
	}
}

func TestATruncationAheadOfTheHashCostsOnlyItsPieces(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sample, store := newSample(fourPieces), openStore(t, vfs.OS{}, t.TempDir())
		f := openFile(t, store, sample.key)
		sample.write(t, f, 3, 2, 1)
		check(t, os.Truncate(store.path(sample.key, partSuffix), sample.layout.Offset(2)+100))
		sample.write(t, f, 0)
		synctest.Wait()
		_, err := f.Seal(t.Context())
		wantError(t, err, ErrChanged)
		if ok, err := f.Verify(t.Context()); ok || err != nil {
			t.Fatalf("good is %v (%v)", ok, err)
		}
		sample.expect(t, f, 0, 1)
		sample.finish(t, f)
	})
}
