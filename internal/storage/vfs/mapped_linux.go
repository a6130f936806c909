package vfs

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// TestInMemory reports whether a file is on tmpfs, and a part of it that starts on a page passes a test. The test must
// not keep the bytes.
//
// It maps them, since a read would copy each page and move it between the kernel's lists, under one lock for all cores. A
// file on a disk is never mapped: a goroutine that waits for a page holds up the garbage collector, and so the process.
func TestInMemory(f File, offset, length int64, test func([]byte) bool) (passed bool) {
	file, own := f.(osFile)
	if !own || !file.inMemory() {
		return false
	}
	data, err := unix.Mmap(int(file.Fd()), offset, int(length), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return false
	}
	defer func() { _ = unix.Munmap(data) }()
	_ = unix.Madvise(data, unix.MADV_SEQUENTIAL) // Then unmapping leaves those lists alone too.
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		problem := recover()
		if _, cutShort := problem.(interface{ Addr() uintptr }); problem != nil && !cutShort {
			panic(problem)
		}
	}()
	return test(data)
}

func (f osFile) inMemory() bool {
	var fs unix.Statfs_t
	return unix.Fstatfs(int(f.Fd()), &fs) == nil && fs.Type == unix.TMPFS_MAGIC
}
