package vfstest

import (
	"io"
	"io/fs"
	"maps"
	"math"
	"slices"
	"syscall"

	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// file implements vfs.File.
type file struct {
	fs       *FS
	inode    *inode
	name     string
	writable bool
	rank     int  // the inode's writers, once this one was counted
	closed   bool // guarded by fs.mu
}

func (f *file) do(verb string, op func(*inode) error) error {
	return f.fs.do(verb, f.name, func() error {
		if f.closed {
			return fs.ErrClosed
		}
		return op(f.inode)
	})
}

// modify is do for operations that change the content.
func (f *file) modify(verb string, op func(*inode) error) error {
	return f.do(verb, func(n *inode) error {
		if !f.writable {
			return syscall.EBADF
		}
		n.modified = f.fs.tick()
		n.touched = n.modified
		return op(n)
	})
}

func (f *file) ReadAt(p []byte, off int64) (read int, err error) {
	err = f.do("ReadAt", func(n *inode) error {
		want := p[:max(0, min(int64(len(p)), n.live.size-off))]
		for read < len(want) {
			at := off + int64(read)
			s := n.live.sector(at / vfs.SectorSize)
			read += copy(want[read:], s[at%vfs.SectorSize:])
		}
		return nil
	})
	if err == nil && read < len(p) {
		err = io.EOF
	}
	return read, err
}

func (f *file) WriteAt(p []byte, off int64) (written int, err error) {
	err = f.modify("WriteAt", func(n *inode) error {
		free := f.fs.capacity - f.fs.used()
		for written < len(p) {
			at := off + int64(written)
			index := at / vfs.SectorSize
			if n.live.sectors[index] == nil {
				if free -= vfs.SectorSize; free < 0 {
					return syscall.ENOSPC
				}
			}
			s := n.live.sector(index)
			written += copy(s[at%vfs.SectorSize:], p[written:])
			n.write(write{index, &s})
			n.live.size = max(n.live.size, off+int64(written))
		}
		return nil
	})
	return written, err
}

func (f *file) Truncate(size int64) error {
	return f.modify("Truncate", func(n *inode) error {
		for _, index := range slices.Sorted(maps.Keys(n.live.sectors)) {
			if keep := size - index*vfs.SectorSize; keep <= 0 {
				n.write(write{index: index})
			} else if keep < vfs.SectorSize && size < n.live.size {
				s := n.live.sector(index)
				clear(s[keep:])
				n.write(write{index, &s})
			}
		}
		n.live.size = size
		return nil
	})
}

// Sync, when it fails, does as Linux does: it forgets that the writes were
// unsynced, and goes on showing them.
func (f *file) Sync() error {
	err := f.do("Sync", func(n *inode) error {
		for _, w := range n.writes {
			n.saved.apply(w)
		}
		n.saved.size, n.saved.readOnly, n.writes = n.live.size, n.live.readOnly, nil
		return nil
	})
	if err != nil {
		f.fs.mu.Lock()
		defer f.fs.mu.Unlock()
		f.inode.writes = nil
	}
	return err
}

func (f *file) Evict() { f.EvictRange(0, math.MaxInt64) }

func (f *file) EvictRange(offset, length int64) {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	n := f.inode
	disk := n.saved.clone()
	for _, w := range n.writes {
		disk.apply(w)
	}
	for _, sectors := range []map[int64]*sector{n.live.sectors, disk.sectors} {
		for index := range sectors {
			if at := index*vfs.SectorSize - offset; at >= 0 && at < length {
				n.live.apply(write{index, disk.sectors[index]})
			}
		}
	}
}

func (*file) StartSync() {}

func (f *file) Freeze() error {
	return f.do("Freeze", func(n *inode) error {
		n.live.readOnly, n.touched = true, f.fs.tick()
		return nil
	})
}

func (f *file) Unfreeze() error {
	return f.do("Unfreeze", func(n *inode) error {
		n.live.readOnly, n.touched = false, f.fs.tick()
		return nil
	})
}

func (f *file) Settle() (undisturbed bool) {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	f.writable = false
	return f.inode.writers == f.rank
}

// Direct gives the file itself. Until a sync, a direct write is as uncertain as any other.
func (f *file) Direct() (_ vfs.ReadWriterAt, ok bool) { return f, true }

// unwritten is every sector that has only been allocated.
var unwritten = new(sector)

func (f *file) Allocate(size int64) error {
	return f.modify("Allocate", func(n *inode) error {
		if f.fs.capacity-f.fs.used() < size-n.live.allocated() {
			return syscall.ENOSPC
		}
		for index := int64(0); index*vfs.SectorSize < size; index++ {
			if n.live.sectors[index] == nil {
				n.write(write{index, unwritten})
			}
		}
		return nil
	})
}

func (f *file) Holed() bool {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	live := f.inode.live
	return live.allocated() < live.size || slices.Contains(slices.Collect(maps.Values(live.sectors)), unwritten)
}

func (f *file) HasWriter() bool { return false }

func (f *file) Stat() (vfs.Info, error) {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	return f.fs.describe(f.inode), nil
}

func (f *file) Close() error {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	if f.closed {
		return fs.ErrClosed
	}
	f.closed = true
	return nil
}
