package cores

import (
	"os"
	"path/filepath"
)

// timerSlack is how late, in nanoseconds, the kernel may end a thread's sleep.
const timerSlack = "1000000"

// relaxTimers slows the runtime's monitor thread, which otherwise polls every 20 µs
// whenever a node has just woken, at a fifth of the daemon's whole CPU time. Linux
// allows it only with CAP_SYS_NICE; a service manager can do the same from outside.
func relaxTimers() {
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		_ = os.WriteFile(filepath.Join("/proc", thread.Name(), "timerslack_ns"), []byte(timerSlack), 0)
	}
}
