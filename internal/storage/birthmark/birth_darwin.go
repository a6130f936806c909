package birthmark

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// birth returns what a file keeps when it is renamed, and no copy of it has.
func birth(path string) string {
	var stat unix.Stat_t
	_ = unix.Stat(path, &stat)
	return fmt.Sprintf("%d-%d-%d", stat.Ino, stat.Btim.Sec, stat.Btim.Nsec)
}
