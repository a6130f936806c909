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
