package vfs_test

import (
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"testing"

	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/internal/storage/vfs/vfstest"
)

// subject is an empty directory of the filesystem under test.
type subject struct {
	*testing.T
	vfs.FS
	dir string
}

func (s subject) path(name string) string { return filepath.Join(s.dir, name) }

func (s subject) want(got, want error) {
	s.Helper()
	if !errors.Is(got, want) {
		s.Fatalf("got error %v, want %v", got, want)
	}
}

func (s subject) create(name, text string) vfs.File {
	f, err := s.Open(s.path(name), vfs.Update)
	s.want(err, nil)
	s.Cleanup(func() { _ = f.Close() })
	_, err = f.WriteAt([]byte(text), 0)
	s.want(err, nil)
	return f
}

func (s subject) wantText(f vfs.File, want string) {
	s.Helper()
	text := make([]byte, 100)
	n, err := f.ReadAt(text, 0)
	if s.want(err, io.EOF); string(text[:n]) != want {
		s.Fatalf("read %q, want %q", text[:n], want)
	}
}

func (s subject) wantNames(want ...string) {
	s.Helper()
	if got, err := s.List(s.dir); err != nil || !slices.Equal(got, want) {
		s.Fatalf("listed %v (%v), want %v", got, err, want)
	}
}

func (s subject) info(name string) vfs.Info {
	info, err := s.Stat(s.path(name))
	s.want(err, nil)
	return info
}

// watches reports whether a guard can work at all: the kernel's watches may have run out.
func (s subject) watches() bool {
	f, err := s.Open(s.path("untouched"), vfs.Guard)
	s.want(err, nil)
	defer f.Close()
	return f.Settle()
}

var contract = map[string]func(subject){
	"missing names": func(s subject) {
		_, err := s.Open(s.path("a"), vfs.Read)
		s.want(err, fs.ErrNotExist)
		_, err = s.Stat(s.path("a"))
		s.want(err, fs.ErrNotExist)
		s.want(s.Remove(s.path("a")), fs.ErrNotExist)
		s.want(s.Link(s.path("a"), s.path("b")), fs.ErrNotExist)
		s.want(s.Rename(s.path("a"), s.path("b")), fs.ErrNotExist)
		s.want(s.Mkdir(s.path("a/b"), 0o700), fs.ErrNotExist)
		s.want(s.SyncDir(s.path("a")), fs.ErrNotExist)
	},
	"taken names": func(s subject) {
		s.create("a", "")
		s.want(s.Mkdir(s.path("b"), 0o700), nil)
		s.want(s.Mkdir(s.path("b"), 0o700), fs.ErrExist)
		s.want(s.Link(s.path("a"), s.path("b")), fs.ErrExist)
		s.want(s.SyncDir(s.dir), nil)
		s.wantNames("a", "b")
	},
	"holes read as zeros and take no space": func(s subject) {
		f := s.create("a", "abcd")
		s.want(errors.Join(f.Truncate(2), f.Truncate(4), f.Sync()), nil)
		f.StartSync()
		f.Evict()
		s.wantText(f, "ab\x00\x00")
		s.want(f.Truncate(1<<30), nil)
		if info := s.info("a"); info.Size != 1<<30 || info.Allocated > 1<<20 {
			s.Fatalf("%+v", info)
		}
	},
	"opening keeps the content": func(s subject) {
		s.create("a", "abcd")
		s.wantText(s.create("a", "x"), "xbcd")
	},
	"an open file outlives its name": func(s subject) {
		old := s.create("a", "old")
		s.create("b", "new")
		s.want(s.Rename(s.path("b"), s.path("a")), nil)
		s.wantNames("a")
		s.wantText(old, "old")
		s.wantText(s.create("a", ""), "new")
	},
	"links share an inode": func(s subject) {
		s.create("a", "text")
		s.want(s.Link(s.path("a"), s.path("b")), nil)
		s.want(s.Rename(s.path("a"), s.path("b")), nil)
		if a, b := s.info("a"), s.info("b"); a != b || a.Links != 2 {
			s.Fatalf("%+v and %+v", a, b)
		}
	},
	"a write shows right after freezing": func(s subject) {
		f := s.create("a", "text")
		s.want(f.Freeze(), nil)
		before := s.info("a")
		_, err := f.WriteAt([]byte("n"), 0)
		if s.want(err, nil); !before.ReadOnly || s.info("a").Modified.Equal(before.Modified) {
			s.Fatalf("%+v, then %+v", before, s.info("a"))
		}
	},
	"a guard notices writers and ignores readers": func(s subject) {
		for name, access := range map[string]vfs.Access{"reader": vfs.Read, "writer": vfs.Update} {
			for _, stays := range []bool{false, true} {
				f, err := s.Open(s.path(name), vfs.Guard)
				s.want(err, nil)
				_, err = f.WriteAt([]byte("text"), 0)
				s.want(err, nil)
				other, err := s.Open(s.path(name), access)
				if s.want(err, nil); !stays {
					s.want(other.Close(), nil)
				}
				if undisturbed := f.Settle(); undisturbed != (access == vfs.Read) && (undisturbed || s.watches()) {
					s.Fatalf("with a %s that stays (%v), undisturbed is %v", name, stays, undisturbed)
				}
				if _, err := f.WriteAt([]byte("n"), 0); err == nil {
					s.Fatal("wrote to a settled file")
				}
				s.wantText(f, "text")
				_, _ = f.Close(), other.Close()
			}
		}
	},
	"access is enforced": func(s subject) {
		s.create("a", "text")
		f, err := s.Open(s.path("a"), vfs.Read)
		s.want(err, nil)
		if _, err := f.WriteAt([]byte("n"), 0); err == nil {
			s.Fatal("wrote to a file opened for reading")
		}
		s.want(f.Close(), nil)
		_, err = f.ReadAt(make([]byte, 1), 0)
		s.want(err, fs.ErrClosed)
	},
	"a lock is exclusive": func(s subject) {
		for range 2 {
			lock, err := s.Lock(s.path("lock"))
			s.want(err, nil)
			_, err = s.Lock(s.path("lock"))
			s.want(err, vfs.ErrLocked)
			s.want(lock.Close(), nil)
		}
	},
	"there is free space": func(s subject) {
		if free, err := s.Free(s.dir); err != nil || free <= 0 {
			s.Fatalf("%d bytes free (%v)", free, err)
		}
	},
}

func TestContract(t *testing.T) {
	for name, run := range contract {
		t.Run("real/"+name, func(t *testing.T) { run(subject{t, vfs.OS{}, t.TempDir()}) })
		t.Run("fake/"+name, func(t *testing.T) { run(subject{t, vfstest.New(), "/"}) })
	}
}
