package vfs

import (
	"context"
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"
)

const (
	hugePage = 2 << 20
	// hugeRun is how much of a file gets huge pages at a time. Each time the kernel waits for all other cores.
	hugeRun = 8 * hugePage
	// minHugeFile is the smallest file that is worth that wait.
	minHugeFile = hugeRun / 2
)

// collapsing bounds the bytes that are mapped at once, since they count as the process's memory meanwhile.
var collapsing = semaphore.NewWeighted(4 * hugeRun)

// HugePages puts a file on tmpfs in huge pages as it is written. With ordinary pages, writing it and reading it back cost
// over twice as much, and one file takes only 2 GB/s; see journal/huge-pages-on-tmpfs.md.
//
// It is safe for concurrent use, and a nil one does nothing.
type HugePages struct {
	file    *os.File
	length  int64 // of its whole huge pages
	runs    []sync.Once
	refused atomic.Bool // The kernel is too old, or has no huge pages to give.
}

// NewHugePages returns nil unless a file is large and on tmpfs. It must have its full size already.
func NewHugePages(f File, size int64) *HugePages {
	if size < minHugeFile || !InMemory(f) {
		return nil
	}
	return &HugePages{file: f.(osFile).File, length: size - size%hugePage, runs: make([]sync.Once, size/hugeRun+1)}
}

// InUse reports whether the file is getting huge pages.
func (h *HugePages) InUse() bool { return h != nil && !h.refused.Load() }

// Prepare comes before a write at some offset, and reports whether the file may have taken more room. It changes no byte.
func (h *HugePages) Prepare(offset int64) (grown bool) {
	if !h.InUse() || offset >= h.length {
		return false
	}
	h.runs[offset/hugeRun].Do(func() { // Other writers wait, since the kernel gives up on pages that are in use.
		start := offset - offset%hugeRun
		length := min(hugeRun, h.length-start)
		_ = collapsing.Acquire(context.Background(), length)
		defer collapsing.Release(length)
		if err := collapse(int(h.file.Fd()), start, length); err != nil && !errors.Is(err, unix.EAGAIN) {
			h.refused.Store(true)
		}
		grown = true
	})
	return grown
}

// collapse moves a part of a file to huge pages, and fills its holes.
func collapse(fd int, offset, length int64) error {
	for at := offset; at < offset+length; at += hugePage { // The kernel passes over what is all hole.
		if err := unix.Fallocate(fd, unix.FALLOC_FL_KEEP_SIZE, at, 1); err != nil {
			return err
		}
	}
	room, err := unix.Mmap(-1, 0, int(length+hugePage), unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return err
	}
	defer unix.Munmap(room) //nolint:errcheck // It fails only on bad arguments.
	aligned := room[-uintptr(unsafe.Pointer(unsafe.SliceData(room)))%hugePage:][:length]
	start := unsafe.Pointer(unsafe.SliceData(aligned))
	if _, err := unix.MmapPtr(fd, offset, start, uintptr(length), unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_FIXED); err != nil {
		return err
	}
	return unix.Madvise(aligned, unix.MADV_COLLAPSE)
}
