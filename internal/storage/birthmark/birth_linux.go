package birthmark

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// birth returns what a file keeps when it is renamed, and no copy of it has. The time is zero on a filesystem that records none.
func birth(path string) string {
	var stat unix.Statx_t
	_ = unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &stat)
	return fmt.Sprintf("%d-%d-%d", stat.Ino, stat.Btime.Sec, stat.Btime.Nsec)
}
