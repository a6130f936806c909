package cpu

import (
	"fmt"
	"os"
	"time"
)

// delays is how long the process's threads have run, and how long they have waited for a core while they could have.
type delays struct{ ran, waited time.Duration }

// stretch returns how many times longer work has taken than its CPU time, since the last call.
func (d *delays) stretch() float64 {
	before := *d
	if *d = readDelays(); d.ran <= before.ran {
		return 1
	}
	return 1 + float64(d.waited-before.waited)/float64(d.ran-before.ran)
}

// readDelays returns zeros where the kernel does not tell.
func readDelays() (sum delays) {
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		var d delays
		text, _ := os.ReadFile("/proc/self/task/" + thread.Name() + "/schedstat")
		_, _ = fmt.Sscan(string(text), &d.ran, &d.waited)
		sum = delays{sum.ran + d.ran, sum.waited + d.waited}
	}
	return sum
}
