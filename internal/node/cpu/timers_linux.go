package cpu

import (
	"syscall"
	"time"
)

// timerSlack is how late the kernel may end a thread's sleep.
const timerSlack = time.Millisecond

// loosenTimers raises the timer slack of every thread. Otherwise the Go runtime's monitor thread polls every 20 µs
// whenever the node has just woken, which takes a fifth of the node's CPU time.
//
// Each thread sets its own slack, which takes no privilege, and later threads inherit
// it. The process stands still until all have, so none may be waiting for a disk.
// In a build with cgo, it does nothing.
func loosenTimers() {
	_, _, _ = syscall.AllThreadsSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, uintptr(timerSlack), 0)
}
