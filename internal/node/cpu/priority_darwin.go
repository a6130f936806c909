package cpu

import "golang.org/x/sys/unix"

// Lower lowers the process's CPU priority.
func Lower() error { return unix.Setpriority(unix.PRIO_PROCESS, 0, niceness) }
