package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/membership"
)

// watchPause is how often the run looks at itself.
const watchPause = 100 * time.Millisecond

// watch ends the run once all is well, and fails it if that takes too long after
// the last fault.
func (w *world) watch() {
	for _, s := range w.sites {
		w.reviewLives(s)
		w.reviewLoans(s)
	}
	w.meter.sample(w)
	if w.waiting > 0 {
		w.result.Busy += watchPause
	}
	if w.Deadline > 0 && w.racesDeadline() {
		return
	}
	late := w.now-w.faults.last > w.patience()
	if w.faults.awaited == 0 && (w.waiting == 0 || late) {
		switch trouble := w.trouble(); {
		case trouble == "":
			w.stop()
			return
		case late:
			w.fail("%s, %s after the last fault", trouble, w.patience())
		}
	}
	if w.Operator && w.faults.awaited == 0 && w.now-w.faults.last > w.SplitWait {
		w.giveUp()
	}
	w.after(watchPause, w.watch)
}

// racesDeadline watches a run with a Deadline, and reports whether it has ended.
func (w *world) racesDeadline() (ended bool) {
	switch w.result.sample(w); {
	case len(w.result.Waits) > 0 && !slices.ContainsFunc(w.machines, (*machine).waits):
		w.stop()
	case w.now > w.Deadline:
		w.fail("%d pulls still wait", w.waiting)
	default:
		return false
	}
	return true
}

// waits reports whether a machine has a pull that can make progress.
func (m *machine) waits() bool { return len(m.pulls) > 0 && m.process != nil && m.process.pauses == 0 }

// operatorWait is how long an operator takes to notice a site that has lost its majority.
const operatorWait = 10 * time.Minute

func (w *world) nodesSplitWait() time.Duration {
	if w.Operator {
		return membership.DefaultSplitWait
	}
	return w.SplitWait
}

// giveUp is the operator's step, in each site that has lost half of its voters for good. Any other must go on by itself.
func (w *world) giveUp() {
	for _, s := range w.sites {
		m := s.coordinator()
		if m == nil || w.mustGoOnAlone(s) {
			continue
		}
		lost := 0
		for _, addr := range m.disk.roster.Members {
			if w.network.machines[addr].process == nil {
				lost++
			}
		}
		if p := m.process; 2*lost >= len(m.disk.roster.Members) {
			s.givenUp = true
			p.post(func() { p.core.GiveUp(true) })
		}
	}
}

// patience is how long a healthy fleet may take: the longest silence, time to
// give up the dead, and three copies by the slowest way in.
func (w *world) patience() time.Duration {
	return w.SplitWait + w.DeadAfter + max(w.threeCopies(), 2*w.MaxWait)
}

func (w *world) threeCopies() time.Duration {
	slowest := w.Sites[0].Origin
	for _, s := range w.Sites {
		slowest = min(slowest, s.Origin, s.Connection)
		for _, rate := range s.Ports {
			slowest = min(slowest, rate)
		}
	}
	if w.WANRate > 0 {
		slowest = min(slowest, w.WANRate)
	}
	return time.Duration(3*w.size()/slowest) * time.Second
}

// judgeWait records the wait of a machine that no fault touched.
func (w *world) judgeWait(m *machine, wait time.Duration) {
	w.result.Waits = append(w.result.Waits, wait)
	if w.MaxWait > 0 && wait > w.MaxWait {
		w.fail("%s waited %s, more than %s", m.name, wait.Round(time.Millisecond), w.MaxWait.Round(time.Millisecond))
	}
}

// trouble says what is still wrong, or nothing.
func (w *world) trouble() string {
	for _, s := range w.sites {
		running := 0
		for _, m := range s.machines {
			if m.process == nil {
				continue
			}
			if running++; len(m.pulls) > 0 {
				return m.pulls[0].trouble()
			}
		}
		coordinator := s.coordinator()
		for _, m := range s.machines {
			if m.process == nil {
				continue
			}
			if view := m.process.core.View(); coordinator == nil || view.Coordinator != coordinator.addr || view.Members != running {
				return fmt.Sprintf("no agreement: %s follows %s with %d members, of %d running",
					m.name, w.nameOf(view.Coordinator), view.Members, running)
			}
		}
	}
	return ""
}

func (p *pull) trouble() string {
	m := p.machine
	if p.asking {
		return fmt.Sprintf("no listing: %s still asks for %s (%q)", m.name, p.listing.Repo, m.process.core.WhyNoCoordinator())
	}
	key, held := p.lacks[0], uint(0)
	if f := m.disk.file(key); f != nil {
		held = f.held.Count()
	}
	return fmt.Sprintf("unfinished: %s has %d of %d pieces of %s (%q)",
		m.name, held, key.Layout().Pieces(), fileName(key), m.process.core.Waiting(key))
}
