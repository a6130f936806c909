package job

import (
	"os"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/storage/hold"
)

// notePause is how long a process may go unnoted.
const notePause = time.Second

// keepNoting keeps the job's processes in its notes, until stop has returned.
func keepNoting(notes *hold.Notes) (stop func()) {
	stopped := make(chan struct{})
	go func() {
		for seen := (family{}); ; {
			select {
			case <-stopped:
				return
			case <-time.After(notePause):
				notes.Saw(seen.descendants())
			}
		}
	}()
	return func() { stopped <- struct{}{} }
}

// family says of each process whether it descends from this one. That never changes, since this one adopts orphans.
type family map[int]bool

// descendants brings the family up to date, and returns its members in order. Only a new process is read.
func (f *family) descendants() (pids []int) {
	all, old := processes(), *f
	*f = family{0: false, os.Getpid(): true}
	var place func(pid int) (descends, known bool)
	place = func(pid int) (descends, known bool) {
		if descends, known = (*f)[pid]; known {
			return descends, true
		}
		if descends, known = old[pid]; !known {
			if parent, ok := parentOf(pid); ok { // If that has just ended, the next look finds the new one.
				descends, known = place(parent)
			}
		}
		if known {
			(*f)[pid] = descends
		}
		return descends, known
	}
	for _, pid := range all {
		if descends, _ := place(pid); descends && pid != os.Getpid() {
			pids = append(pids, pid)
		}
	}
	slices.Sort(pids)
	return pids
}
