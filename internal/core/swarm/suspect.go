package swarm

import (
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// retrySuspects is the time between attempts to get a piece from a suspect.
const retrySuspects = time.Second

// noProgressTimer is how long a file has waited on one peer since it last gained a piece.
type noProgressTimer struct {
	waited time.Duration
	last   time.Time
	// evasions counts the requests that it has refused meanwhile, or answered with another piece that was of no use.
	evasions int
}

// noteEvasion counts an answer that did not bring a piece which the peer claims to have.
func (f *file) noteEvasion(addr wire.Addr) {
	if v, waiting := f.noProgress[addr]; waiting {
		v.evasions++
		f.noProgress[addr] = v
	}
}

// await notes that a file is making no progress, and that the given peer is said to have what it needs.
//
// A peer that still reports to the coordinator but sends no pieces would stop the site for ever, because the origin is
// not asked for what it holds. So after DeadAfter it becomes a suspect. Suspects are reported, and the coordinator then
// plans without them, within the origin bound. A suspect may only have been cut off from this node, so it is cleared if
// it sends a piece. A node of another site is not judged, since the coordinator does not wait for it.
func (s *Swarm) await(f *file, addr wire.Addr) {
	// Longer gaps are time in which the peer was not being asked.
	const maxGap = 2 * time.Second
	v, known := f.noProgress[addr]
	if known {
		v.waited += min(s.now.Sub(v.last), maxGap)
	} else {
		v.waited = s.unsettled[addr].waited
	}
	v.last = s.now
	switch {
	case v.waited > s.DeadAfter:
		delete(f.noProgress, addr)
		o := s.record(addr)
		o.suspect, o.evasive = true, v.evasions > 1
	case known || len(f.noProgress) < maxOffenders:
		f.noProgress[addr] = v
	}
}

// setWaitsAside ends a file's waits, for the next pull to go on with. Pulls that time out early would otherwise never
// make a suspect.
func (s *Swarm) setWaitsAside(f *file) {
	for addr, v := range f.noProgress {
		if v.waited > s.unsettled[addr].waited {
			s.unsettled[addr] = v
		}
	}
	clear(f.noProgress)
}

// pursueSuspects keeps asking the suspects for pieces. The coordinator no longer introduces them, and any piece that
// they do send need not be fetched from the origin again.
func (s *Swarm) pursueSuspects() {
	if len(s.offenders) == 0 || s.now.Sub(s.pursued) < retrySuspects {
		return
	}
	s.pursued = s.now
	for _, addr := range s.offendersInOrder() {
		if !s.offenders[addr].suspect {
			continue
		}
		// Dial afresh, because TCP retries an unanswered connection less and less often.
		if n := s.neighbourAt(addr, s.Site); n != nil && !n.heard && s.stuck(n) {
			s.drop(n)
		}
		for _, f := range s.order {
			if !f.wants() {
				continue
			}
			s.approach(f, addr)
			if s.Needs(f.key).Starved { // The coordinator gives up only on a suspicion that lasts.
				s.offenders[addr].last = s.now
			}
		}
	}
}

// resetNoProgress restarts the neighbour's timer for every file that is shared with it. While a neighbour is sending
// one file, or has said that it is busy, it is not asked for the others, so their wait is no sign of a fault.
func (n *neighbour) resetNoProgress() {
	for _, v := range n.views {
		delete(v.file.noProgress, n.link.Peer())
	}
}

// clearSuspicion is called when a peer has sent a good piece, or has answered with Busy.
func (s *Swarm) clearSuspicion(addr wire.Addr) {
	delete(s.unsettled, addr)
	if o := s.offenders[addr]; o != nil {
		o.suspect = false
	}
}
