package vfs

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// Birthmark returns what a file keeps when it is renamed or rewritten, and no copy of it has, short of a copy of the whole
// filesystem. It is empty if the filesystem does not say when files were made.
func Birthmark(path string) string {
	var stat unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &stat) != nil || stat.Mask&unix.STATX_BTIME == 0 {
		return ""
	}
	return fmt.Sprintf("%d %d.%09d", stat.Ino, stat.Btime.Sec, stat.Btime.Nsec)
}
