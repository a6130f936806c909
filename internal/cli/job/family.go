package job

import (
	"maps"
	"os"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/storage/hold"
)

const (
	// glancePause spaces the looks at the newest processes. A login takes about as long to start its first.
	glancePause = 10 * time.Millisecond
	// maxGlanced bounds the work of one such look.
	maxGlanced = 64
	// notePause spaces the looks at all processes. It is how long one may go unnoted on a machine that starts thousands a second.
	notePause = time.Second
)

// keepNoting keeps the job's processes in its notes, until stop has returned.
func keepNoting(notes *hold.Notes) (stop func()) {
	stopped := make(chan struct{})
	go func() {
		glances, surveys := time.Tick(glancePause), time.Tick(notePause)
		for seen := newFamily(); ; {
			select {
			case <-stopped:
				return
			case <-surveys:
				seen.survey()
				notes.Saw(seen.descendants())
			case <-glances:
				if seen.glance() {
					notes.Saw(seen.descendants())
				}
			}
		}
	}()
	return func() { stopped <- struct{}{} }
}

// family knows which processes descend from this one. That never changes for a process, since this one adopts orphans.
type family struct {
	descends map[int]bool
	// newest is the ID that had last been given out at the last glance, and settled that of the glance before. A process shows only a
	// moment after it has got its ID, so two glances look for each.
	newest, settled int
}

func newFamily() *family {
	return &family{descends: map[int]bool{0: false, os.Getpid(): true}, newest: os.Getpid(), settled: os.Getpid()}
}

// survey forgets the processes that have ended, and places the new ones.
func (f *family) survey() {
	all := processes()
	slices.Sort(all)
	maps.DeleteFunc(f.descends, func(pid int, _ bool) bool {
		_, lives := slices.BinarySearch(all, pid)
		return !lives && pid != 0 && pid != os.Getpid()
	})
	for _, pid := range all {
		f.place(pid)
	}
}

// glance places the processes that have just begun, and reports whether any is a descendant.
func (f *family) glance() (grown bool) {
	newest := newestProcess()
	first := max(f.settled, newest-maxGlanced) + 1
	if newest < f.settled { // The IDs have wrapped around.
		first = max(newest-maxGlanced, 0) + 1
	}
	f.settled, f.newest = f.newest, newest
	for pid := first; pid <= newest; pid++ {
		if _, known := f.descends[pid]; !known {
			descends, _ := f.place(pid)
			grown = grown || descends
		}
	}
	return grown
}

// place reads a process only if it is new. If its parent has just ended, the next look finds the new one.
func (f *family) place(pid int) (descends, known bool) {
	if descends, known = f.descends[pid]; known {
		return descends, true
	}
	if parent, ok := parentOf(pid); ok {
		if descends, known = f.place(parent); known {
			f.descends[pid] = descends
		}
	}
	return descends, known
}

// descendants returns their IDs, in order.
func (f *family) descendants() (pids []int) {
	for pid, descends := range f.descends {
		if descends && pid != os.Getpid() {
			pids = append(pids, pid)
		}
	}
	slices.Sort(pids)
	return pids
}
