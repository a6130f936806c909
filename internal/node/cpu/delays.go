package cpu

import (
	"fmt"
	"io/fs"
	"time"
)

// delays follows how long the process's threads wait for a core while they could run.
type delays struct {
	threads     fs.FS // as /proc/self/task
	ran, waited time.Duration
}

// stretch returns how many times longer the work since the last call has taken than its CPU time. It is 1 where the kernel
// does not tell.
func (d *delays) stretch() float64 {
	before := *d
	d.ran, d.waited = 0, 0
	threads, _ := fs.ReadDir(d.threads, ".")
	for _, thread := range threads {
		var ran, waited time.Duration
		text, _ := fs.ReadFile(d.threads, thread.Name()+"/schedstat") // The thread may have ended.
		_, _ = fmt.Sscan(string(text), &ran, &waited)
		d.ran, d.waited = d.ran+ran, d.waited+waited
	}
	if d.ran <= before.ran || d.waited < before.waited {
		return 1
	}
	return 1 + float64(d.waited-before.waited)/float64(d.ran-before.ran)
}
