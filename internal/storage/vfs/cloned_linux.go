package vfs

import (
	"math"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// From linux/fiemap.h.
const (
	fiemapIoctl  = 0xC020660B
	fiemapShared = 0x2000
)

// fiemap is struct fiemap with room for one extent.
type fiemap struct {
	start, length           uint64
	flags, mapped, count, _ uint32
	extent                  struct {
		logical, _, length uint64
		_                  [2]uint64
		flags              uint32
		_                  [3]uint32
	}
}

// Cloned implements FS. Deliveries clone whole files, so it is enough to check the first extent.
func (OS) Cloned(name string) bool {
	f, err := os.Open(name)
	if err != nil {
		return false
	}
	defer f.Close()
	m := fiemap{length: math.MaxUint64, count: 1}
	_, _, errno := unix.Syscall(unix.SYS_IOCTL, f.Fd(), fiemapIoctl, uintptr(unsafe.Pointer(&m)))
	return errno == 0 && m.mapped == 1 && m.extent.flags&fiemapShared != 0
}
