package vfs

import (
	"os"
	"runtime/debug"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// mapping has the whole huge pages of a file, at an address that lets the kernel map each in one step. It is safe for
// concurrent use.
type mapping struct {
	mu sync.RWMutex // held for writing to unmap
	// The second is the aligned part of the first. Both are empty if the file is not mapped.
	room, mapped []byte
}

func (m *mapping) open(file *os.File, size int64, protection, sharing int) (err error) {
	if m.room, err = unix.Mmap(-1, 0, int(size+hugePage), unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS); err != nil {
		return err
	}
	m.mapped = m.room[-uintptr(unsafe.Pointer(&m.room[0]))%hugePage:][:size-size%hugePage]
	start, length := unsafe.Pointer(&m.mapped[0]), uintptr(len(m.mapped))
	if _, err = unix.MmapPtr(int(file.Fd()), 0, start, length, protection, sharing|unix.MAP_FIXED); err != nil {
		m.close()
	}
	return err
}

func (m *mapping) close() {
	m.mu.Lock()
	defer m.mu.Unlock()
	_ = unix.Munmap(m.room) // It fails only if it is repeated.
	m.room, m.mapped = nil, nil
}

// use returns what do says of some bytes, which it must not keep. It returns false if they are not mapped, or if touching
// them faults: the file may have been cut short, or have a hole on a full disk. Then do has been stopped halfway.
// The caller must have the pages shed.
func (m *mapping) use(offset, length int64, do func([]byte) bool) bool {
	m.mu.RLock()
	defer m.mu.RUnlock()
	if offset+length > int64(len(m.mapped)) {
		return false
	}
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		cause := recover()
		if _, fault := cause.(interface{ Addr() uintptr }); cause != nil && !fault {
			panic(cause)
		}
	}()
	return do(m.mapped[offset : offset+length : offset+length])
}

// shed takes some pages out of the process's page tables. The file keeps them, and the next use maps them again.
func (m *mapping) shed(pages pageRange) {
	if !m.mu.TryRLock() { // It is being closed, which may wait for a slow use.
		return
	}
	defer m.mu.RUnlock()
	if start, end := pages.first*hugePage, min((pages.last+1)*hugePage, int64(len(m.mapped))); start < end {
		_ = unix.Madvise(m.mapped[start:end], unix.MADV_DONTNEED)
	}
}

const (
	// maxResident is how many bytes of mappings are used before they are shed. They take no memory but the files' own, and yet
	// count as the process's. As many again may be in the course of being shed.
	maxResident = 64 << 20
	// maxResidence makes that less at rates where shedding is seldom, and so costs nothing.
	maxResidence = 20 * time.Millisecond
)

// residentSet has the huge pages that may be in the process's page tables. They are shed together, since each call
// interrupts every core that runs the process; see journal/one-file-from-many-cores.md.
type residentSet struct {
	mu       sync.Mutex // guards pages and emptied
	shedding sync.Mutex // taken with mu held, so that no page is added while two full sets wait
	pages    map[page]struct{}
	emptied  time.Time
}

type page struct {
	of    *mapping
	index int64
}

type pageRange struct{ first, last int64 }

var resident = residentSet{pages: map[page]struct{}{}}

// add follows a use of some bytes. The caller holds no mapping's lock.
func (r *residentSet) add(m *mapping, start, end int64) {
	r.mu.Lock()
	for index := start / hugePage; index*hugePage < end; index++ {
		r.pages[page{m, index}] = struct{}{}
	}
	if len(r.pages) < maxResident/hugePage && time.Since(r.emptied) < maxResidence {
		r.mu.Unlock()
		return
	}
	ranges := r.empty()
	r.shedding.Lock()
	defer r.shedding.Unlock()
	r.mu.Unlock()
	for m, pages := range ranges {
		m.shed(pages)
	}
}

// empty returns the range that covers each mapping's pages, and forgets them. The caller holds mu.
func (r *residentSet) empty() map[*mapping]pageRange {
	ranges := map[*mapping]pageRange{}
	for p := range r.pages {
		pages, begun := ranges[p.of]
		if !begun {
			pages.first = p.index
		}
		ranges[p.of] = pageRange{min(pages.first, p.index), max(pages.last, p.index)}
	}
	clear(r.pages)
	r.emptied = time.Now()
	return ranges
}
