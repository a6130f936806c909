package cores

import (
	"os"
	"path/filepath"
)

// How late, in nanoseconds, the kernel may end a thread's sleep.
const (
	looseSlack = "1000000"
	usualSlack = "50000"
)

// setTimerSlack fits the threads' timers to the number of cores. On one core, loose
// timers quiet the runtime's monitor, which otherwise polls every 20 µs whenever the
// node has just woken, at a fifth of its whole CPU time. On several, they would
// delay one core's taking work from another. Without CAP_SYS_NICE it does nothing.
func setTimerSlack(cores int) {
	slack := usualSlack
	if cores == 1 {
		slack = looseSlack
	}
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		_ = os.WriteFile(filepath.Join("/proc", thread.Name(), "timerslack_ns"), []byte(slack), 0)
	}
}
