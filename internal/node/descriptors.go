package node

import (
	"math"

	"golang.org/x/sys/unix"
)

// maxOpenFiles returns how many stored files the node should have open at once. Each takes two descriptors, and half
// of the process's limit is left for sockets and for work that is under way.
func maxOpenFiles() int {
	const usualLimit = 1024
	limit := unix.Rlimit{Cur: usualLimit}
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit)
	return int(min(limit.Cur, math.MaxInt32) / 4)
}

// pullWindow returns how many of a pull's files are under way at once. A small file from another site takes several
// long round trips, so it takes hundreds of them to fill the link.
func pullWindow() int { return min(max(maxOpenFiles()/2, 16), 384) }
