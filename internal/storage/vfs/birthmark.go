package vfs

import "fmt"

// Birthmark returns what a file keeps when it is renamed or rewritten, and no copy of it has, short of a copy of the whole
// filesystem. It is empty if the filesystem does not say when files were made.
func Birthmark(path string) string {
	stat, known := birth(path)
	if !known {
		return ""
	}
	return fmt.Sprintf("%d %d.%09d", stat.inode, stat.made, stat.madeNanos)
}

// OlderThanItsInode reports whether a file seems to have been written before it was made, as does a copy that has kept its times.
func OlderThanItsInode(path string) bool {
	const coarsest = 2 // seconds, of any filesystem's times
	stat, known := birth(path)
	return known && stat.made > stat.written+coarsest
}

// birthRecord is what a filesystem says of a file's making. The times are since 1970.
type birthRecord struct {
	inode                    uint64
	made, madeNanos, written int64
}
