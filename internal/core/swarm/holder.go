package swarm

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// A lone holder sends each piece once. If its mates get them, every piece then queues for the rack's gateways, and is two
// hops further from everybody else. So the holder sends them straight to the gateways of other racks, and its own rack
// takes them back like any other.
//
// That needs a rack's link that is as fast as the holder's port. The mates therefore keep one slot for a trial. If they get
// much more than a slot's share of the port, the link is the limit, and the holder leaves the other racks to its gateways.

const (
	// minOutsiders is how many gateways of other racks it takes to keep a holder's port busy.
	minOutsiders = 3
	// leastSpare is the share of its port that the holder may leave idle for their sake.
	leastSpare = 0.15
)

// outlet is where a holder sends the pieces that only it has.
type outlet struct {
	phase phase
	// began is when the phase did. Inside and outside are the bytes that have reached either kind of neighbour since.
	began           time.Time
	inside, outside int64
}

type phase uint8

const (
	toAnyone phase = iota // only one side is asking
	onTrial
	toOtherRacks
	toOwnRack
)

func (o *outlet) count(to *neighbour, bytes int64) {
	if to.outside {
		o.outside += bytes
	} else {
		o.inside += bytes
	}
}

// reviewOutlet is called at each tick.
func (s *Swarm) reviewOutlet() {
	var outsiders []*neighbour
	mates, sending := 0, 0
	for _, n := range s.neighbours {
		switch {
		case n.takesScarce() && n.outside:
			outsiders = append(outsiders, n)
		case n.takesScarce():
			mates++
		}
		if !n.outside && s.slotsTaken(n) > 0 {
			sending++
		}
	}
	o := &s.outlet
	begin := func(p phase) {
		if K("sides", 0) > 0 && p != o.phase {
			println(s.Self.String(), s.now.Format("05.0"), p, o.inside, o.outside)
		}
		*o = outlet{phase: p, began: s.now}
	}
	switch {
	case mates == 0:
		begin(toAnyone)
	case o.phase == toOwnRack:
		for _, n := range outsiders {
			s.decline(n.view(n.scarceFile().key))
		}
	case len(outsiders) < int(K("outs", minOutsiders)):
		begin(toAnyone)
	case o.phase == toAnyone, o.phase == onTrial && sending > 1, s.now.Sub(o.began) > restTime:
		begin(onTrial)
	case o.phase != onTrial || s.now.Sub(o.began) < sampleTime:
	case float64(o.inside) > max(leastSpare, K("sp", 1.7)/s.slots)*float64(o.inside+o.outside):
		begin(toOwnRack)
	default:
		begin(toOtherRacks)
	}
}

// scarceFile returns a whole file that the neighbour wants, and that this node has yet to pass on in full, or nil.
func (n *neighbour) scarceFile() *file {
	if f := n.unsentFile(); f != nil && f.state == wire.Sealed {
		return f
	}
	return nil
}

// takesScarce reports whether the neighbour is a sound gateway that wants such a file.
func (n *neighbour) takesScarce() bool {
	if n.slow || n.twin || n.remote {
		return false
	}
	f := n.scarceFile()
	return f != nil && n.view(f.key).gateway
}

// yieldsToOtherRacks reports whether a mate must leave the holder's slots to the gateways of other racks.
func (s *Swarm) yieldsToOtherRacks(n *neighbour) bool {
	if phase := s.outlet.phase; phase == toAnyone || n.scarceFile() == nil {
		return false
	} else if phase == toOwnRack {
		return n.outside
	}
	mateSending := slices.ContainsFunc(s.neighbours, func(o *neighbour) bool { return o != n && !o.outside && s.slotsTaken(o) > 0 })
	matesTurn := s.outlet.phase == onTrial && !mateSending
	return n.outside == matesTurn && slices.ContainsFunc(s.neighbours, func(o *neighbour) bool {
		return o.outside != n.outside && !o.queued.IsZero() && !o.slow && o.scarceFile() != nil
	})
}

func (s *Swarm) decline(v *view) {
	v.neighbour.link.Send(&wire.Decline{Key: v.file.key})
	s.dropView(v)
}
