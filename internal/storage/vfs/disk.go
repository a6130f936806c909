// Package vfs is the interface between the store and the filesystem. It is kept small so that package vfstest can
// imitate all of it, including the loss of unsynced writes in a power cut.
package vfs

import (
	"errors"
	"io"
	"io/fs"
	"syscall"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
)

// ErrLocked reports that another process holds a lock.
var ErrLocked = errors.New("locked by another process")

// Access says how a file is opened.
type Access int

// The ways to open a file.
const (
	Read   Access = iota // an existing file, for reading
	Update               // for reading and writing, created private if it is missing
	Guard                // as Update, and watched for other writers until File.Settle
)

// FS is a filesystem. A change to a directory survives a power cut only after
// SyncDir, and a change to a file only after its Sync. Until then each change
// may or may not survive, independently of the others.
type FS interface {
	Open(name string, access Access) (File, error)
	Stat(name string) (Info, error)
	// List returns the names in a directory, sorted.
	List(dir string) ([]string, error)
	// Mkdir creates a directory whose parent exists.
	Mkdir(dir string, perm fs.FileMode) error
	Link(from, to string) error
	// Rename replaces to atomically. As in POSIX, it does nothing when both
	// names are links to one inode.
	Rename(from, to string) error
	Remove(name string) error
	SyncDir(dir string) error
	// Clone durably creates a read-only reflink of src, or fails.
	Clone(src io.ReaderAt, to string) error
	// Cloned reports whether a file shares its blocks with another, by reflink.
	Cloned(name string) bool
	// Free returns how many more bytes fit under dir.
	Free(dir string) (int64, error)
	// FreeInodes returns how many more files can be made under dir.
	FreeInodes(dir string) (int64, error)
	// Lock takes an exclusive lock that ends with the process, or fails with
	// ErrLocked.
	Lock(name string) (io.Closer, error)
}

// File is an open file. A power cut tears writes at sector boundaries only.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Stat() (Info, error)
	Truncate(size int64) error
	// Sync makes the content durable. After a failure, reads may go on returning
	// bytes that no later Sync will save, until Evict.
	Sync() error
	// Evict asks that later reads come from the disk and not from a cache.
	Evict()
	// EvictRange is Evict for the whole pages in a part of the file.
	EvictRange(offset, length int64)
	// StartSync begins to write changes out and promises nothing.
	StartSync()
	// Freeze makes the file read-only and backdates it, so that any later write
	// shows in Info.Modified however coarse the filesystem's clock is.
	Freeze() error
	// Unfreeze lets the file be opened for writing again.
	Unfreeze() error
	// Settle gives up the right to write, and reports whether it is certain that
	// nobody else has had the file open for writing since it was opened with Guard,
	// and that every part of it has been written.
	// Unlike a timestamp, that covers a write in the midst of our own. It must not
	// overlap other calls.
	Settle() (undisturbed bool)
	// HasWriter reports whether any process is known to have the file open or mapped for writing.
	HasWriter() bool
	// Direct returns a way to read and write the file past the page cache, if there is one. It lasts until Settle. Such
	// writes need Sync too.
	Direct() (_ ReadWriterAt, ok bool)
	// Allocate gives the first bytes of the file their blocks.
	Allocate(size int64) error
	// Holed reports whether some part of the file may never have been written.
	Holed() bool
}

// ReadWriterAt is the content of a file.
type ReadWriterAt interface {
	io.ReaderAt
	io.WriterAt
}

// SectorSize is the unit that a disk writes whole or not at all.
const SectorSize = 512

// Info describes a file.
type Info struct {
	Device    uint64
	Inode     uint64
	Size      int64
	Allocated int64 // bytes of disk in use; holes take none
	Links     int
	ReadOnly  bool
	Modified  time.Time // the last write; the file's owner can forge it
	Touched   time.Time // the last change of any kind, new links included; not forgeable
}

// Problem classifies a filesystem error and adds advice. It returns nil and
// errors that are already classified unchanged.
func Problem(err error) error {
	if _, classified := errors.AsType[*errcode.Error](err); classified || err == nil {
		return err
	}
	switch {
	case errors.Is(err, syscall.ENOSPC), errors.Is(err, syscall.EDQUOT):
		return errcode.New(errcode.NoSpace, "%w; free some space on that disk and try again", err)
	case errors.Is(err, fs.ErrPermission), errors.Is(err, syscall.EROFS):
		return errcode.New(errcode.Disk, "%w; choose a directory that this user can write to", err)
	default:
		return errcode.New(errcode.Disk, "%w; check the path and the health of its disk", err)
	}
}

// ReadFile returns all of a file, in a buffer of just its size.
func ReadFile(fsys FS, name string) ([]byte, error) {
	const maxSize = 1 << 30 // No file that Kettle reads whole is as long, unless it is damaged.
	file, err := fsys.Open(name, Read)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	content := make([]byte, min(info.Size, maxSize))
	n, err := file.ReadAt(content, 0)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return content[:n], err
}
