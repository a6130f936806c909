package store

import (
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kettle-swarm/kettle/internal/disk"
	"github.com/kettle-swarm/kettle/internal/disk/disktest"
)

// ambushed is the real filesystem, except that something happens just before
// each write or sync of a part.
type ambushed struct {
	disk.OS
	before func(verb, name string)
}

type ambushedFile struct {
	disk.File
	before func(verb string)
}

func (a *ambushed) Open(name string, access disk.Access) (disk.File, error) {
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
				var intruder disk.File
				fs.before = func(happening, name string) {
					if happening != verb || intruder != nil {
						return
					}
					var err error
					intruder, err = disk.OS{}.Open(name, disk.Update)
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
	fake := disktest.New()
	f := openFile(t, openStore(t, fake, dataDir), small.key)
	small.write(t, f, 0, 1)
	fake.SetHook(func(op disktest.Op) error {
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
		fake := disktest.New()
		f := openFile(t, openStore(t, fake, dataDir), small.key)
		small.finish(t, f)
		check(t, fake.Rot(f.Path(), 0))
		time.Sleep(proofLife)
		_, err := f.Seal(t.Context())
		wantError(t, err, ErrChanged)
	})
}
