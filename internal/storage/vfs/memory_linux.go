package vfs

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// MemoryFile returns a file that has some bytes, and cannot be changed. It needs no disk.
func MemoryFile(content []byte) (*os.File, error) {
	fd, err := unix.MemfdCreate("kettle", unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	file := os.NewFile(uintptr(fd), "a file in memory")
	if _, err = file.WriteAt(content, 0); err == nil {
		_, err = unix.FcntlInt(file.Fd(), unix.F_ADD_SEALS, unix.F_SEAL_WRITE|unix.F_SEAL_GROW|unix.F_SEAL_SHRINK|unix.F_SEAL_SEAL)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// IsInMemory is [InMemory] for an open file of the machine's own filesystem.
func IsInMemory(f *os.File) bool { return InMemory(osFile{File: f}) }

// Reload is [Evict] for some small files that are about to be read. The disk starts on them all at once.
func Reload(files []*os.File) {
	for _, file := range files {
		Evict(file)
		_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_WILLNEED)
	}
}
