package vfs

import (
	"os"

	"golang.org/x/sys/unix"
)

// WriteWatch proves nothing on this system.
type WriteWatch struct{}

// Add does nothing.
func (*WriteWatch) Add(int, *os.File) {}

// Untouched reports false.
func (*WriteWatch) Untouched(int, *os.File) bool { return false }

// Close does nothing.
func (*WriteWatch) Close() {}

// Writers finds none on this system.
type Writers struct{}

// Has reports false.
func (*Writers) Has(*os.File) bool { return false }

// HasHoles reports whether some of a file was never written. It moves the file's offset.
func HasHoles(file *os.File, size int64) bool {
	hole, err := file.Seek(0, unix.SEEK_HOLE)
	return err == nil && hole < size
}

// MayHaveHadHoles reports false, since no read fills a hole on this system.
func MayHaveHadHoles(*os.File, int64) bool { return false }
