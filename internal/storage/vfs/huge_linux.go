package vfs

import (
	"context"
	"errors"
	"os"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"
)

const (
	hugePage = 2 << 20
	// hugeRun is how much of a file gets huge pages at a time. Each time the kernel waits for all other cores.
	hugeRun = 4 * hugePage
	// maxCollapsing bounds the bytes that are being moved at once, since they count as the process's memory meanwhile.
	// It is about a run for each link of a fast download. A writer that gets no turn holds the others up in the kernel.
	maxCollapsing = 256 << 20
)

// All files of the process share these.
var (
	collapsing = semaphore.NewWeighted(maxCollapsing)
	collapses  thrift
)

// HugePages puts a file on tmpfs in huge pages as it is written. With ordinary pages, writing it and reading it back cost
// over twice as much, and one file takes only 2 GB/s; see journal/huge-pages-on-tmpfs.md.
//
// It is safe for concurrent use, and a nil one does nothing.
type HugePages struct {
	file    *os.File
	runs    []run
	refused atomic.Bool  // The kernel is too old, or has no huge pages to give.
	skipped atomic.Int64 // runs

	// The kernel moves only what is mapped. The file is mapped once, since every change of a mapping waits for every move.
	mapping
}

type run struct {
	prepared sync.Once
	huge     atomic.Bool
}

// NewHugePages returns nil unless a file is large and on tmpfs. It must have its full size already.
func NewHugePages(f File, size int64) *HugePages {
	if size < hugeRun || !InMemory(f) {
		return nil
	}
	h := &HugePages{file: f.(osFile).File, runs: make([]run, size/hugeRun+1)}
	if h.open(h.file, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED) != nil {
		return nil
	}
	return h
}

// Close must come before the file is closed or settled. Until then, the file counts as open for writing.
func (h *HugePages) Close() {
	if h != nil {
		h.close()
	}
}

// InUse reports whether most of the file is getting huge pages.
func (h *HugePages) InUse() bool {
	return h != nil && !h.refused.Load() && 2*h.skipped.Load() < int64(len(h.runs))
}

// Prepare comes before a write at some offset, and reports whether the file may have taken more room. It changes no byte.
func (h *HugePages) Prepare(offset int64) (grown bool) {
	if h == nil || h.refused.Load() {
		return false
	}
	r := &h.runs[offset/hugeRun]
	r.prepared.Do(func() { // Other writers wait, since the kernel gives up on pages that are in use.
		if !collapses.allows() {
			h.skipped.Add(1)
			return
		}
		start := offset - offset%hugeRun
		err := h.collapse(start)
		resident.add(&h.mapping, start, start+hugeRun)
		if r.huge.Store(err == nil); err != nil && !errors.Is(err, unix.EAGAIN) {
			h.refused.Store(true)
		}
		grown = true
	})
	return grown
}

// Write follows Prepare. It copies p into the file's pages, and reports whether it could. If not, the caller must write all
// of p in the usual way, which also names any error. Many goroutines can copy at once, where the kernel lets only one write.
func (h *HugePages) Write(p []byte, offset int64) bool {
	return h.Use(offset, int64(len(p)), func(room []byte) bool { return copy(room, p) == len(p) })
}

// Use has do read or write some bytes of the file where they lie, and returns what it says. It returns false if they are not
// in huge pages, or the file has lost them. Do must not keep them, and may be stopped halfway.
func (h *HugePages) Use(offset, length int64, do func([]byte) bool) bool {
	if h == nil || !h.runs[offset/hugeRun].huge.Load() {
		return false
	}
	defer resident.add(&h.mapping, offset, offset+length)
	return h.use(offset, length, do)
}

// collapse moves a run to huge pages, and fills its holes. EAGAIN says nothing about other runs.
func (h *HugePages) collapse(start int64) error {
	h.mu.RLock()
	defer h.mu.RUnlock()
	end := min(start+hugeRun, int64(len(h.mapped)))
	if end <= start {
		return nil
	}
	for at := start; at < end; at += hugePage { // The kernel passes over what is all hole.
		if err := unix.Fallocate(int(h.file.Fd()), unix.FALLOC_FL_KEEP_SIZE, at, 1); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(context.Background(), runSaving)
	defer cancel()
	if collapsing.Acquire(ctx, end-start) != nil { // On a busy machine, turns come more slowly than a fast link fills runs.
		h.skipped.Add(1)
		return unix.EAGAIN
	}
	defer collapsing.Release(end - start)
	var err error
	collapses.paid(cpuTime(func() { err = unix.Madvise(h.mapped[start:end], unix.MADV_COLLAPSE) }))
	return err
}
