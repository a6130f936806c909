package cpu

import (
	"syscall"
	"time"
)

// timerSlack is how late the kernel may end a thread's sleep.
const timerSlack = time.Millisecond

// loosenTimers quiets the runtime's monitor, which otherwise polls every 20 µs
// whenever the node has just woken, at a fifth of its whole CPU time.
//
// Each thread sets its own slack, which takes no privilege, and later threads inherit
// it. The process stands still until all have, so none may be waiting for a disk.
// In a build with cgo, it does nothing.
func loosenTimers() {
	_, _, _ = syscall.AllThreadsSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, uintptr(timerSlack), 0)
}
