package vfs

import (
	"context"
	"errors"
	"github.com/kettle-swarm/kettle/internal/kx"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"
)

const (
	hugePage = 2 << 20
	// hugeRun is how much of a file gets huge pages at a time. Each time the kernel waits for all other cores.
	hugeRun = 4 * hugePage
	// maxCollapsing bounds the bytes that are being moved at once, since they count as the process's memory meanwhile.
	maxCollapsing = 64 << 20
)

// All files of the process share these.
var (
	collapsing = semaphore.NewWeighted(int64(kx.Coll) << 20)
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
	prepared    sync.Once
	huge, asked atomic.Bool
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
		println("SKIPS", skips.Add(h.skipped.Load()), thrifty.Load(), failed.Load())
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
	index := offset / hugeRun
	for next := index + 1; next <= index+int64(kx.Ahead) && next < int64(len(h.runs)); next++ {
		if r := &h.runs[next]; !r.asked.Load() && !r.asked.Swap(true) {
			go func() {
				_ = collapsing.Acquire(context.Background(), hugeRun)
				defer collapsing.Release(hugeRun)
				r.prepared.Do(func() { h.make(next) })
			}()
		}
	}
	h.runs[index].asked.Store(true)
	h.runs[index].prepared.Do(func() { // Other writers wait, since the kernel gives up on pages that are in use.
		ctx, cancel := context.WithTimeout(context.Background(), time.Duration(kx.Wait)*time.Millisecond)
		defer cancel()
		if collapsing.Acquire(ctx, hugeRun) != nil {
			h.skipped.Add(1)
			return
		}
		defer collapsing.Release(hugeRun)
		h.make(index)
		grown = true
	})
	return grown
}

func (h *HugePages) make(index int64) {
	if kx.NoThrift == 0 && !collapses.allows() {
		h.skipped.Add(1)
		thrifty.Add(1)
		return
	}
	err := h.collapse(index * hugeRun)
	resident.add(&h.mapping, index*hugeRun, (index+1)*hugeRun)
	if err != nil {
		failed.Add(1)
	}
	if h.runs[index].huge.Store(err == nil); err != nil && !errors.Is(err, unix.EAGAIN) {
		h.refused.Store(true)
	}
}

var thrifty, failed, skips atomic.Int64

// Write follows Prepare. It copies p into the file's pages, and reports whether it could. If not, the caller must write all
// of p in the usual way, which also names any error. Many goroutines can copy at once, where the kernel lets only one write.
func (h *HugePages) Write(p []byte, offset int64) bool {
	return h.Fill(offset, int64(len(p)), func(room []byte) bool { return copy(room, p) == len(p) })
}

// Fill is Write for a caller that puts the bytes in their room itself. It must not keep the room, and may be stopped halfway.
func (h *HugePages) Fill(offset, length int64, fill func(room []byte) bool) bool {
	return h != nil && kx.NoMap == 0 && h.runs[offset/hugeRun].huge.Load() && h.use(offset, length, fill)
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
	var err error
	collapses.paid(cpuTime(func() { err = unix.Madvise(h.mapped[start:end], unix.MADV_COLLAPSE) }))
	return err
}
