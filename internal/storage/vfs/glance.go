package vfs

import (
	"io/fs"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// This file looks at small files in an open folder with as few system calls as there can be. None of it follows a symbolic link.

// Version tells a regular file from another, and from itself before a write. It is zero for anything else.
type Version struct {
	device, inode  uint64
	size, modified int64
}

// VersionOf returns the version of a regular file.
func VersionOf(info fs.FileInfo) Version {
	stat := info.Sys().(*syscall.Stat_t)
	return Version{uint64(stat.Dev), stat.Ino, stat.Size, info.ModTime().UnixNano()} //nolint:unconvert // its type varies by system
}

func versionOf(stat *unix.Stat_t) Version {
	if stat.Mode&unix.S_IFMT != unix.S_IFREG {
		return Version{}
	}
	return Version{uint64(stat.Dev), stat.Ino, stat.Size, stat.Mtim.Nano()} //nolint:unconvert // likewise
}

// Exists reports whether anything is known to have a name.
func Exists(dir *os.File, name string) bool {
	var stat unix.Stat_t
	return unix.Fstatat(int(dir.Fd()), name, &stat, unix.AT_SYMLINK_NOFOLLOW) == nil
}

// VersionIn returns the version of the file that has a name.
func VersionIn(dir *os.File, name string) Version {
	var stat unix.Stat_t
	if unix.Fstatat(int(dir.Fd()), name, &stat, unix.AT_SYMLINK_NOFOLLOW) != nil {
		return Version{}
	}
	return versionOf(&stat)
}

// ReadIn reads a regular file that is shorter than the buffer, and returns its version from before that. After any trouble it returns nothing.
func ReadIn(dir *os.File, name string, buffer []byte) ([]byte, Version) {
	version := VersionIn(dir, name) // Opening a device may have effects.
	if version == (Version{}) {
		return nil, Version{}
	}
	fd, err := unix.Openat(int(dir.Fd()), name, unix.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, Version{}
	}
	defer func() { _ = unix.Close(fd) }()
	n, err := unix.Pread(fd, buffer, 0)
	if err != nil || int64(n) != version.size {
		return nil, Version{}
	}
	return buffer[:n], version
}
