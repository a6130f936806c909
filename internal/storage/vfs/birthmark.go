package vfs

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// Birthmark returns what a file keeps when it is renamed or rewritten, and no copy of it has, short of a copy of the whole
// filesystem. It is empty if the filesystem does not say when files were made.
func Birthmark(path string) string {
	stat, known := birth(path)
	if !known {
		return ""
	}
	return fmt.Sprintf("%d %d.%09d", stat.Ino, stat.Btime.Sec, stat.Btime.Nsec)
}

// OlderThanItsInode reports whether a file seems to have been written before it was made, as does a copy that has kept its times.
func OlderThanItsInode(path string) bool {
	const coarsest = 2 // seconds, of any filesystem's times
	stat, known := birth(path)
	return known && stat.Btime.Sec > stat.Mtime.Sec+coarsest
}

func birth(path string) (stat unix.Statx_t, known bool) {
	err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME|unix.STATX_MTIME, &stat)
	return stat, err == nil && stat.Mask&unix.STATX_BTIME != 0
}
