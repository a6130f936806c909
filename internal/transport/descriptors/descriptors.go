// Package descriptors divides the process's limit on open files between the things that can grow. Each share counts what is
// pending too, such as a connection that is still being dialled. What is left is for the links to peers, of which a
// coordinator has one for each member.
package descriptors

import (
	"math"

	"golang.org/x/sys/unix"
)

// limit returns the process's limit, which Go has raised as far as it may.
func limit() int {
	const usual = 1024
	l := unix.Rlimit{Cur: usual}
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &l)
	return int(min(l.Cur, math.MaxInt32))
}

// StoredFiles is how many stored files may be open. Each takes two descriptors, so they get half.
func StoredFiles() int { return limit() / 4 }

// PassedFiles is how many descriptors one user may have passed to the daemon.
func PassedFiles() int { return limit() / 4 }

// PerCaller is how many connections one user, or one other machine, may have to one of the daemon's interfaces.
func PerCaller() int { return min(max(limit()/16, 64), 1024) }

// PerOrigin is how many connections to one server may be open or being dialled. An HTTP client goes on dialling after its
// request has found another connection, so a server that is slow to accept would collect one for every request.
func PerOrigin() int { return min(max(limit()/16, 16), 1024) }

// Members is how many a coordinator admits. The other shares are seldom all in use, so it may have most of the limit.
func Members() int { return max(limit()-limit()/4, 1024) }

// Handshakes is how many connections may have been accepted that have not yet proven the fleet key.
func Handshakes() int { return min(max(limit()/8, 16), 2048) }
