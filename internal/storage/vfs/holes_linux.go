package vfs

import (
	"bytes"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// From linux/fiemap.h.
const (
	fiemapSync      = 0x1
	fiemapUnwritten = 0x800
)

// HasHoles reports whether some of a file was never written: it has a hole, or blocks that are only preallocated. A sparse copy of
// zeros looks the same, and so do zeros on a filesystem that compresses. It moves the file's offset.
func HasHoles(file *os.File, size int64) bool {
	if hole, err := file.Seek(0, unix.SEEK_HOLE); err == nil && hole < size {
		return true
	}
	// SEEK_HOLE takes preallocated blocks for data once they have been read. Their extents still show, but so do those whose bytes
	// have yet to reach the disk. So a sync decides, and only a file with such an extent that ends in zeros pays for one.
	return endsUnwritten(file, size, 0) && endsUnwritten(file, size, fiemapSync)
}

// endsUnwritten reports whether any extent of a file is marked as unwritten, and ends in a block of zeros.
func endsUnwritten(file *os.File, size int64, flags uint32) bool {
	var block, zeros [4096]byte
	for end := int64(0); end < size; flags = 0 {
		m := fiemap{start: uint64(end), length: uint64(size - end), flags: flags, count: 1}
		_, _, errno := unix.Syscall(unix.SYS_IOCTL, file.Fd(), fiemapIoctl, uintptr(unsafe.Pointer(&m)))
		next := int64(m.extent.logical + m.extent.length)
		if errno != 0 || m.mapped == 0 || next <= end {
			break
		}
		if end = min(next, size); m.extent.flags&fiemapUnwritten != 0 {
			if _, err := file.ReadAt(block[:], end-int64(len(block))); err == nil && bytes.Equal(block[:], zeros[:]) {
				return true
			}
		}
	}
	return false
}

// MayHaveHadHoles reports whether a file is on tmpfs, and has a page of zeros among some that are spread over it. There a read through
// a mapping turns a hole into such a page, which then cannot be told from one that was written.
func MayHaveHadHoles(file *os.File, size int64) bool {
	const mostPages = 64
	var fs unix.Statfs_t
	if unix.Fstatfs(int(file.Fd()), &fs) != nil || fs.Type != unix.TMPFS_MAGIC {
		return false
	}
	var page, zeros [4096]byte
	pages := size / int64(len(page))
	for i, count := int64(1), min(pages, mostPages); i <= count; i++ { // The last is the file's last, which a writer fills last.
		if _, err := file.ReadAt(page[:], (i*pages/count-1)*int64(len(page))); err == nil && page == zeros {
			return true
		}
	}
	return false
}
