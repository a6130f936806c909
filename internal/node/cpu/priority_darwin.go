package cpu

import "golang.org/x/sys/unix"

// LowerPriority lowers the process's CPU priority.
func LowerPriority() error { return unix.Setpriority(unix.PRIO_PROCESS, 0, niceness) }
