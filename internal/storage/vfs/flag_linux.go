package vfs

import (
	"os"

	"golang.org/x/sys/unix"
)

// A flag is a number that any process may raise on a file or folder that it has open, and that falls when it closes that or ends.
// Raising one needs no right to write, never waits, and does not meet flock. On NFS, a folder's flags reach only this machine.

// RaiseFlag raises a flag. It does nothing on a filesystem that has no locks.
func RaiseFlag(file *os.File, flag int64) {
	_ = unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK, Start: flag, Len: 1})
}

// OthersFlag reports whether a flag has been raised through another opening of the file.
func OthersFlag(file *os.File, flag int64) bool {
	lock := unix.Flock_t{Type: unix.F_WRLCK, Start: flag, Len: 1}
	return unix.FcntlFlock(file.Fd(), unix.F_OFD_GETLK, &lock) == nil && lock.Type != unix.F_UNLCK
}
