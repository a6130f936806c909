package cpu

import (
	"errors"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// From linux/ioprio.h. The idle class could hold an fsync up for ever.
const (
	ioWhoProcess       = 1
	ioLowestBestEffort = 2<<13 | 7
)

// LowerPriority lowers the process's CPU and disk priority. Linux keeps both for each thread, and a new thread inherits
// them from the one that made it, so this goes over the threads until it finds no new one.
func LowerPriority() error {
	lowered := map[int]bool{}
	for before := -1; before < len(lowered); {
		before = len(lowered)
		threads, err := os.ReadDir("/proc/self/task")
		if err != nil {
			return err
		}
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name())
			if err := lowerThread(id); err != nil && !errors.Is(err, unix.ESRCH) {
				return err
			}
			lowered[id] = true
		}
	}
	return nil
}

func lowerThread(id int) error {
	// EACCES means that the thread is nicer already.
	if err := unix.Setpriority(unix.PRIO_PROCESS, id, niceness); err != nil && !errors.Is(err, unix.EACCES) {
		return os.NewSyscallError("setpriority", err)
	}
	if _, _, errno := unix.Syscall(unix.SYS_IOPRIO_SET, ioWhoProcess, uintptr(id), ioLowestBestEffort); errno != 0 {
		return os.NewSyscallError("ioprio_set", errno)
	}
	return nil
}
