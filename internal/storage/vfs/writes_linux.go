package vfs

import (
	"encoding/binary"
	"errors"
	"os"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

// WriteWatch proves that nobody has written to some files, without reading them. Times cannot, since a write through a mapping
// need not move them.
//
// Every write needs a descriptor or a mapping that is open for writing, or else is a truncation by name. If one is still open, the kernel
// refuses a read lease. If it has been closed, inotify has said so before the lease could be granted.
//
// The zero value is ready, and safe for concurrent use. Close must follow.
type WriteWatch struct {
	mu sync.Mutex
	fd int
	// watches has the watch of each file that has been added, or noWatch. It is nil until the kernel has granted an instance.
	watches map[int]int
	// disturbed has the watches that have had an event. It has noWatch if events may have been lost.
	disturbed map[int]bool
}

// noWatch is also the watch of the event that says that others were lost.
const noWatch = -1

// Add starts to watch an open file, under a number of the caller's choice. Call it with every descriptor that the file is read through,
// before the first read.
func (w *WriteWatch) Add(number int, file *os.File) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.watches == nil {
		fd, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
		if err != nil {
			fd = -1 // No watch can be added to it, now or later.
		}
		w.fd, w.watches, w.disturbed = fd, map[int]int{}, map[int]bool{}
	}
	watch, err := unix.InotifyAddWatch(w.fd, procPath(file), unix.IN_CLOSE_WRITE|unix.IN_MODIFY|unix.IN_DELETE_SELF)
	if earlier, added := w.watches[number]; err != nil || added && earlier != watch || !countsWriters(file) {
		watch = noWatch
	}
	w.watches[number] = watch
}

// countsWriters reports whether the kernel knows of every writer of a file. It does not on a network, below an overlay, or for
// the first descriptor of a memfd, which has no link.
func countsWriters(file *os.File) bool {
	var fs unix.Statfs_t
	var stat unix.Stat_t
	local := []uint32{unix.TMPFS_MAGIC, unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC}
	return unix.Fstatfs(int(file.Fd()), &fs) == nil && slices.Contains(local, uint32(fs.Type)) &&
		unix.Fstat(int(file.Fd()), &stat) == nil && stat.Nlink > 0
}

// Untouched reports whether a file is certainly as it was when it was first added. Only its owner and root can be certain.
func (w *WriteWatch) Untouched(number int, file *os.File) bool {
	w.mu.Lock()
	_, added := w.watches[number]
	if w.mu.Unlock(); !added {
		return false
	}
	w.Add(number, file)
	refusal := tryReadLease(file)

	w.mu.Lock()
	defer w.mu.Unlock()
	var event [unix.SizeofInotifyEvent]byte // Those of a file have no name, so all have this size.
	_, err := unix.Read(w.fd, event[:])
	for ; err == nil; _, err = unix.Read(w.fd, event[:]) {
		w.disturbed[int(int32(binary.NativeEndian.Uint32(event[:])))] = true
	}
	if !errors.Is(err, unix.EAGAIN) {
		w.disturbed[noWatch] = true
	}
	watch := w.watches[number]
	return refusal == nil && watch != noWatch && !w.disturbed[watch] && !w.disturbed[noWatch]
}

// Close ends the watch.
func (w *WriteWatch) Close() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.watches != nil {
		_ = unix.Close(w.fd)
		w.fd = -1
	}
}
