// Package vfstest is a filesystem in memory that can lose power, fill up, rot
// and fail on demand. Killing a process leaves the page cache intact, so only
// something like this can expose a missing sync.
package vfstest

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"math"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// Op is an operation that is about to happen.
type Op struct {
	Verb string // the name of the method of vfs.FS or vfs.File
	Name string // the path; for an open file, the one that it was opened by
}

// ErrSkip makes a change report success without happening, if a Hook returns it.
var ErrSkip = errors.New("skip the operation")

// Hook sees every change, open and read before it happens, and fails it by
// returning an error. It may be called concurrently, and may call the FS.
type Hook func(Op) error

// NoAllocation is the Hook of a filesystem that gives a file blocks only as they are written.
func NoAllocation(op Op) error {
	if op.Verb == "Allocate" {
		return errors.ErrUnsupported
	}
	return nil
}

// FS implements vfs.FS. Its paths are absolute. It enforces read-only files, as
// the real one does for all but root.
type FS struct {
	mu       sync.Mutex // guards the rest, and every inode
	root     *inode
	clock    int64 // ticks at every change; also numbers inodes
	capacity int64
	locks    map[string]bool
	hook     Hook
}

// New returns an empty filesystem of unlimited size.
func New() *FS {
	return &FS{root: newDirectory(), capacity: math.MaxInt64, locks: map[string]bool{}}
}

// SetHook replaces the hook. Nil means none.
func (m *FS) SetHook(hook Hook) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.hook = hook
}

// SetFree makes writes fail with ENOSPC after about that many more bytes.
func (m *FS) SetFree(bytes int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.capacity = m.used() + bytes
}

// Rot flips one bit of a file, on disk and in the cache, and leaves no sign.
func (m *FS) Rot(name string, offset int64) error { return m.rot(name, offset, true) }

// RotBehindCache is Rot for a file whose cache keeps the good bytes until it is evicted.
func (m *FS) RotBehindCache(name string, offset int64) error { return m.rot(name, offset, false) }

func (m *FS) rot(name string, offset int64, cacheToo bool) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	n := m.find(name)
	if n == nil || offset >= n.live.size {
		return fs.ErrNotExist
	}
	index := offset / vfs.SectorSize
	rotten := n.live.sector(index)
	rotten[offset%vfs.SectorSize] ^= 1
	n.saved.sectors[index] = &rotten
	if cacheToo {
		n.live.sectors[index] = &rotten
	}
	return nil
}

// do runs one operation under the lock, if the hook lets it.
func (m *FS) do(verb, name string, op func() error) error {
	m.mu.Lock()
	hook := m.hook
	m.mu.Unlock()
	var err error
	if hook != nil {
		err = hook(Op{verb, name})
	}
	if err == nil {
		m.mu.Lock()
		defer m.mu.Unlock()
		err = op()
	}
	if err == nil || errors.Is(err, ErrSkip) {
		return nil
	}
	return &fs.PathError{Op: verb, Path: name, Err: err}
}

func (m *FS) tick() time.Time {
	m.clock++
	return time.Unix(m.clock, 0)
}

func (m *FS) find(name string) *inode {
	n := m.root
	for part := range strings.SplitSeq(name, "/") {
		if n != nil && part != "" {
			n = n.entries[part]
		}
	}
	return n
}

// walk calls visit once for every name.
func (m *FS) walk(dir *inode, visit func(*inode)) {
	for _, n := range dir.entries {
		visit(n)
		m.walk(n, visit)
	}
}

func (m *FS) used() (bytes int64) {
	seen := map[*inode]bool{}
	m.walk(m.root, func(n *inode) {
		if !seen[n] {
			seen[n], bytes = true, bytes+n.live.allocated()
		}
	})
	return bytes
}

func (m *FS) describe(n *inode) vfs.Info {
	info := vfs.Info{
		Inode: n.number, Size: n.live.size, Allocated: n.live.allocated(),
		ReadOnly: n.live.readOnly, Modified: n.modified, Touched: n.touched,
	}
	m.walk(m.root, func(other *inode) {
		if other == n {
			info.Links++
		}
	})
	return info
}

// add gives an inode a name that must be free.
func (m *FS) add(name string, n *inode) error {
	dir := m.find(path.Dir(name))
	switch {
	case m.find(name) != nil:
		return syscall.EEXIST
	case dir == nil || dir.entries == nil || n == nil:
		return syscall.ENOENT
	}
	if n.touched = m.tick(); n.number == 0 {
		n.number = uint64(m.clock)
	}
	dir.edit(edit{path.Base(name): n})
	return nil
}

// Open implements vfs.FS.
func (m *FS) Open(name string, access vfs.Access) (vfs.File, error) {
	f := &file{fs: m, name: name, writable: access != vfs.Read}
	err := m.do("Open", name, func() error {
		switch f.inode = m.find(name); {
		case f.inode == nil && f.writable:
			f.inode = newFile()
			return m.add(name, f.inode)
		case f.inode == nil:
			return syscall.ENOENT
		case f.writable && f.inode.live.readOnly:
			return syscall.EACCES
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	if f.writable {
		m.mu.Lock()
		defer m.mu.Unlock()
		f.inode.writers++
		f.rank = f.inode.writers
	}
	return f, nil
}

// Stat implements vfs.FS.
func (m *FS) Stat(name string) (vfs.Info, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	n := m.find(name)
	if n == nil {
		return vfs.Info{}, syscall.ENOENT
	}
	return m.describe(n), nil
}

// List implements vfs.FS.
func (m *FS) List(dir string) ([]string, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	n := m.find(dir)
	if n == nil {
		return nil, syscall.ENOENT
	}
	return slices.Sorted(maps.Keys(n.entries)), nil
}

// Mkdir implements vfs.FS.
func (m *FS) Mkdir(dir string, _ fs.FileMode) error {
	return m.do("Mkdir", dir, func() error { return m.add(dir, newDirectory()) })
}

// Link implements vfs.FS.
func (m *FS) Link(from, to string) error {
	return m.do("Link", to, func() error { return m.add(to, m.find(from)) })
}

// Rename implements vfs.FS, within one directory.
func (m *FS) Rename(from, to string) error {
	return m.do("Rename", to, func() error {
		switch n := m.find(from); {
		case n == nil:
			return syscall.ENOENT
		case path.Dir(from) != path.Dir(to):
			return syscall.EXDEV
		case n != m.find(to):
			n.touched = m.tick()
			m.find(path.Dir(to)).edit(edit{path.Base(from): nil, path.Base(to): n})
		}
		return nil
	})
}

// Remove implements vfs.FS.
func (m *FS) Remove(name string) error {
	return m.do("Remove", name, func() error {
		n := m.find(name)
		if n == nil {
			return syscall.ENOENT
		}
		n.touched = m.tick()
		m.find(path.Dir(name)).edit(edit{path.Base(name): nil})
		return nil
	})
}

// SyncDir implements vfs.FS.
func (m *FS) SyncDir(dir string) error {
	return m.do("SyncDir", dir, func() error {
		n := m.find(dir)
		if n == nil {
			return syscall.ENOENT
		}
		n.savedEntries, n.edits = maps.Clone(n.entries), nil
		return nil
	})
}

// Clone implements vfs.FS. A real file is always on another filesystem.
func (*FS) Clone(io.ReaderAt, string) error { return syscall.EXDEV }

// FreeInodes implements vfs.FS. They never run out.
func (*FS) FreeInodes(string) (int64, error) { return math.MaxInt32, nil }

// Free implements vfs.FS.
func (m *FS) Free(string) (int64, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.capacity - m.used(), nil
}

// Lock implements vfs.FS.
func (m *FS) Lock(name string) (io.Closer, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.locks[name] {
		return nil, vfs.ErrLocked
	}
	m.locks[name] = true
	return lock{m, name}, nil
}

type lock struct {
	fs   *FS
	name string
}

func (l lock) Close() error {
	l.fs.mu.Lock()
	defer l.fs.mu.Unlock()
	delete(l.fs.locks, l.name)
	return nil
}

// Cloned implements vfs.FS. Nothing here makes clones.
func (*FS) Cloned(string) bool { return false }
