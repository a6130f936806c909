package swarm

import (
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// retrySuspects spaces the attempts to get a piece from a suspect.
const retrySuspects = time.Second

// noProgressTimer is how long a file has waited on one peer since it last gained a piece.
type noProgressTimer struct {
	waited time.Duration
	last   time.Time
}

// await notes that a file is at a standstill, and that a peer is said to have what
// it needs. A holder that the coordinator hears but that gives nothing would stop
// the site for ever, so after DeadAfter it is a suspect, which counts as dead like
// a silent one. Like a silent one, it may only have been cut off, and can come back.
// Another site's node is simply banned, since the origin bound does not count on it.
func (s *Swarm) await(f *file, addr wire.Addr, site string) {
	// Longer gaps are time in which the peer was not being asked.
	const maxGap = 2 * time.Second
	v, known := f.noProgress[addr]
	if known {
		v.waited += min(s.now.Sub(v.last), maxGap)
	}
	switch v.last = s.now; {
	case v.waited > s.DeadAfter:
		delete(f.noProgress, addr)
		if site == s.Site {
			s.record(addr).suspect = true
		} else {
			s.Ban(addr)
		}
	case known || len(f.noProgress) < maxOffenders:
		f.noProgress[addr] = v
	}
}

// pursueSuspects keeps asking the suspects, since the coordinator no longer
// introduces them, and the origin is sending what they may hold.
func (s *Swarm) pursueSuspects() {
	if len(s.offenders) == 0 || s.now.Sub(s.pursued) < retrySuspects {
		return
	}
	s.pursued = s.now
	for _, addr := range s.offendersInOrder() {
		if !s.offenders[addr].suspect {
			continue
		}
		// TCP would retry a dial into a cut less and less often.
		if n := s.neighbourAt(addr, s.Site); n != nil && !n.heard && s.stuck(n) {
			s.drop(n)
		}
		for _, f := range s.order {
			if f.wants() {
				s.approach(f, addr, true)
			}
		}
	}
}

// resetNoProgress restarts the wait of every file that is shared with a neighbour. One that is sending, or has said that it is
// busy, is not asked for the other files meanwhile, so their wait is no sign that it is dead.
func (n *neighbour) resetNoProgress() {
	for _, v := range n.views {
		delete(v.file.noProgress, n.link.Peer())
	}
}

// clearSuspicion ends the suspicion of a peer that has given a piece.
func (s *Swarm) clearSuspicion(addr wire.Addr) {
	if o := s.offenders[addr]; o != nil {
		o.suspect = false
	}
}
