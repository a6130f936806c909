package vfs

import (
	"errors"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// An fsync of a small file costs a write, a commit of the journal and a flush of the disk's cache. When many wait for that at
// once, one syncfs does it for them all. journal/small-files-in-groups.md has the numbers.

const (
	// maxGrouped is the size above which a file is always synced by itself.
	maxGrouped = 1 << 20
	// maxAlone is how many calls of Sync may be under way on one filesystem before the next starts a group.
	maxAlone = 16
)

// filesystems has a *syncQueue for each device.
var filesystems sync.Map

// syncQueue is the calls of Sync on one filesystem.
type syncQueue struct {
	turn   sync.Mutex // is held by the group that is being synced, and guards credit
	credit syncCredit

	mu             sync.Mutex // guards the rest
	alone, grouped int
	next           *syncGroup // It has not begun, so it covers all writes so far.
}

// syncGroup is some calls that share one syncfs.
type syncGroup struct {
	done    sync.RWMutex // is held for writing until the results are set
	members int
	// witness is one of their regular files, and gets an fsync afterwards. Unlike syncfs, that always flushes the disk's cache
	// and reports a journal that has failed.
	witness    *os.File
	witnessErr error
	synced     bool
}

// Sync makes some open files and folders of one filesystem durable. The first should be the largest.
func Sync(files ...*os.File) error {
	var first unix.Stat_t
	if unix.Fstat(int(files[0].Fd()), &first) != nil || first.Mode&unix.S_IFMT != unix.S_IFREG || first.Size > maxGrouped {
		return syncEach(files)
	}
	found, known := filesystems.Load(first.Dev)
	if !known {
		found, _ = filesystems.LoadOrStore(first.Dev, new(syncQueue))
	}
	q := found.(*syncQueue)
	g, leads := q.join(files[0], max(len(files)-1, 1)) // A file may come with its folder.
	defer q.leave(g)
	if g == nil {
		return syncEach(files)
	}
	if leads {
		q.lead(g)
	}
	g.done.RLock()
	defer g.done.RUnlock()
	if !g.synced {
		err := syncEach(files)
		if leads { // The kernel reports an error only once.
			err = errors.Join(g.witnessErr, err)
		}
		return err
	}
	return writeErrors(files)
}

// join returns the group that a call for so many files belongs to, or nil, and whether it is the first there.
func (q *syncQueue) join(file *os.File, count int) (_ *syncGroup, first bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.alone+q.grouped+count <= maxAlone && q.next == nil {
		q.alone++
		return nil, false
	}
	if first = q.next == nil; first {
		q.next = &syncGroup{witness: file}
		q.next.done.Lock()
	}
	q.grouped++
	q.next.members += count
	return q.next, first
}

func (q *syncQueue) leave(g *syncGroup) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if g == nil {
		q.alone--
	} else {
		q.grouped--
	}
}

// lead syncs a group, which grows while the one before it is being synced.
func (q *syncQueue) lead(g *syncGroup) {
	defer g.done.Unlock()
	q.turn.Lock()
	defer q.turn.Unlock()
	q.mu.Lock()
	q.next = nil
	q.mu.Unlock()
	began := time.Now()
	if !groupsWell(g.witness) || !q.credit.allows(began, g.members, dirtyBytes) || unix.Syncfs(int(g.witness.Fd())) != nil {
		return
	}
	g.witnessErr = g.witness.Sync()
	g.synced = g.witnessErr == nil
	q.credit.took(time.Since(began), g.members)
}

// groupsWell reports whether syncfs is known to make a file as durable as fsync would. It is not on FUSE, for one.
func groupsWell(file *os.File) bool {
	var info unix.Statfs_t
	return unix.Fstatfs(int(file.Fd()), &info) == nil && (info.Type == unix.EXT4_SUPER_MAGIC || info.Type == unix.XFS_SUPER_MAGIC)
}

// writeErrors returns the errors that writing some files out has met since they were opened.
func writeErrors(files []*os.File) (err error) {
	for _, file := range files {
		if failure := unix.SyncFileRange(int(file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WAIT_BEFORE); failure != nil {
			err = errors.Join(err, &os.PathError{Op: "sync", Path: file.Name(), Err: failure})
		}
	}
	return err
}

func syncEach(files []*os.File) (err error) {
	for _, file := range files[1:] {
		StartSync(file) // so that one commit of the filesystem's journal covers all
	}
	for _, file := range files {
		err = errors.Join(err, file.Sync())
	}
	return err
}
