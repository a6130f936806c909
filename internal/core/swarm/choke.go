package swarm

import "time"

const (
	// A link is taken to be choked for chokeTime after two stalls end within chokeWindow.
	chokeWindow = 5 * time.Second
	chokeTime   = time.Minute
	// A choked node asks for a second's worth of pieces at once, and for minAsked at least.
	minAsked = 3
	// Trade goes one way if one side has this many times as much to give as the other.
	oneWay = 8
)

// choke notices that the node's own link is too thin for all who send to it. Their
// packets are then lost, and TCP leaves one link after another silent for seconds.
// A neighbour that has failed is silent too, but does not start again.
type choke struct{ resumed, until time.Time }

// resume says that a stuck link has delivered again.
func (c *choke) resume(now time.Time) {
	if now.Sub(c.resumed) < chokeWindow {
		c.until = now.Add(chokeTime)
	}
	c.resumed = now
}

func (s *Swarm) choked() bool { return s.now.Before(s.choke.until) && s.straggling() }

// straggling reports whether most neighbours have left this node behind. Among equals,
// it may be their links that lose packets, and then asking fewer of them does harm.
func (s *Swarm) straggling() bool {
	ahead := 0
	for _, n := range s.neighbours {
		if n.ahead() {
			ahead++
		}
	}
	return 2*ahead > len(s.neighbours)
}

// ahead reports whether the neighbour is done, or has much to give and little to take.
func (n *neighbour) ahead() bool {
	var gives, takes uint
	done := len(n.views) > 0
	for _, v := range n.views {
		done = done && v.sealed
		if held := v.file.held; held != nil && v.has != nil && v.wanted() {
			gives += v.has.DifferenceCardinality(held)
			takes += held.DifferenceCardinality(v.has)
		}
	}
	return done || gives >= wellAhead+oneWay*takes
}

// sated reports whether a choked node has asked for all that its link can take.
func (s *Swarm) sated() bool {
	if !s.choked() {
		return false
	}
	var count, bytes int64
	for _, n := range s.neighbours {
		for _, r := range n.requests {
			if !r.overdue && !n.foreign {
				count, bytes = count+1, bytes+r.file.layout.Length(r.piece)
			}
		}
	}
	return count >= minAsked && float64(bytes) > max(s.intake.recent, s.intake.usual)
}

// patient reports whether a choked node should sit out a neighbour's delay. Asking
// twice would spend its link twice, unless the link has nothing else to carry.
func (s *Swarm) patient(n *neighbour) bool {
	if !s.choked() || s.now.Sub(n.moved) > chokeWindow {
		return false
	}
	b := s.Backlog()
	return b.Offered > b.Asked || !s.intake.ebbed()
}
