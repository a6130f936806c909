package vfs

import (
	"os"
	"runtime/debug"
	"unsafe"

	"golang.org/x/sys/unix"
)

// mapping has the whole huge pages of a file, at an address that lets the kernel map each in one step.
type mapping struct{ room, mapped []byte } // The second is the aligned part of the first.

func mapAligned(file *os.File, size int64, protection int) (mapping, error) {
	room, err := unix.Mmap(-1, 0, int(size+hugePage), unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return mapping{}, err
	}
	m := mapping{room, room[-uintptr(unsafe.Pointer(&room[0]))%hugePage:][:size-size%hugePage]}
	start, length := unsafe.Pointer(&m.mapped[0]), uintptr(len(m.mapped))
	if _, err = unix.MmapPtr(int(file.Fd()), 0, start, length, protection, unix.MAP_PRIVATE|unix.MAP_FIXED); err != nil {
		m.unmap()
	}
	return m, err
}

func (m *mapping) unmap() {
	_ = unix.Munmap(m.room) // It fails only if it is repeated.
	*m = mapping{}
}

// View reads a file on tmpfs where it lies, with no copy. That pays only in huge pages; see journal/the-last-second.md.
// Read is safe for concurrent use.
type View struct{ mapping }

// NewView returns a view that the caller must close. It is empty unless the file is large and on tmpfs.
func NewView(f File, size int64) *View {
	v := &View{}
	if size >= hugeRun && InMemory(f) {
		v.mapping, _ = mapAligned(f.(osFile).File, size, unix.PROT_READ)
	}
	return v
}

// Close must follow every Read.
func (v *View) Close() { v.unmap() }

// Read returns what test says of some bytes, which it must not keep. It returns false if the view lacks them, or the file
// has lost them.
func (v *View) Read(offset, length int64, test func([]byte) bool) (ok bool) {
	end := offset + length
	if end > int64(len(v.mapped)) {
		return false
	}
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		cause := recover()
		if _, fault := cause.(interface{ Addr() uintptr }); cause != nil && !fault {
			panic(cause)
		}
	}()
	ok = test(v.mapped[offset:end])
	if passed := v.mapped[offset-offset%hugePage : end-end%hugePage]; len(passed) > 0 {
		_ = unix.Madvise(passed, unix.MADV_DONTNEED) // Or they would count as the process's memory until Close.
	}
	return ok
}
