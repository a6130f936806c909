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
	// A trial fails if the mates' slot gets more than leastSpare of the port, and as much as tooManySlots would.
	leastSpare   = 0.15
	tooManySlots = 2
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
	firstTrial
	secondTrial // since new connections do not share a port evenly
	toOtherRacks
	toOwnRack
)

func (o *outlet) onTrial() bool { return o.phase == firstTrial || o.phase == secondTrial }

func (o *outlet) count(to *neighbour, bytes int64) {
	if to.outside {
		o.outside += bytes
	} else {
		o.inside += bytes
	}
}

// reviewOutlet is called at each tick.
func (k *rack) reviewOutlet() {
	if k.Rack == "" {
		return
	}
	var outsiders []*neighbour
	mates, sending, planned := 0, 0, false
	for _, n := range k.neighbours {
		planned = planned || n.follows != 0
		switch {
		case n.takesScarce() && n.outside:
			outsiders = append(outsiders, n)
		case n.takesScarce():
			mates++
		}
		if !n.outside && k.slots.slotsTaken(n) > 0 {
			sending++
		}
	}
	o := &k.outlet
	begin := func(p phase) { *o = outlet{phase: p, began: k.now} }
	switch {
	case mates == 0, planned:
		begin(toAnyone)
	case o.phase == toOwnRack:
		for _, n := range outsiders {
			if f := n.scarceFile(); f != nil && f.leftToGateways() {
				k.decline(n.view(f.key))
			}
		}
	case len(outsiders) < minOutsiders:
		begin(toAnyone)
	case o.phase == toAnyone, k.now.Sub(o.began) > restTime:
		begin(firstTrial)
	case o.onTrial() && sending > 1:
		begin(o.phase)
	case !o.onTrial() || k.now.Sub(o.began) < sampleTime:
	case float64(o.inside) <= max(leastSpare, tooManySlots/k.slots.count)*float64(o.inside+o.outside):
		begin(toOtherRacks)
	case o.phase == firstTrial:
		begin(secondTrial)
	default:
		begin(toOwnRack)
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

// leftToGateways reports whether a gateway of the node's own rack is taking the file.
func (f *file) leftToGateways() bool {
	return slices.ContainsFunc(f.views, func(v *view) bool {
		n := v.neighbour
		return v.partner() && !n.slow && (n.uploading || !n.queued.IsZero())
	})
}

// yieldsToOtherSide reports whether a holder's next slot is not for the neighbour's side of the rack's link.
func (k *rack) yieldsToOtherSide(n *neighbour) bool {
	if !k.outlet.onTrial() && k.outlet.phase != toOtherRacks {
		return false
	}
	matesTurn := k.outlet.onTrial() && !slices.ContainsFunc(k.neighbours, func(other *neighbour) bool {
		return other != n && !other.outside && k.slots.slotsTaken(other) > 0
	})
	if n.outside != matesTurn {
		return false
	}
	f := n.scarceFile()
	if f != nil && matesTurn && k.slots.freeSlots() < 1.5 { // Between two pieces the mates would lose their slot, until a slow upload ends.
		return true
	}
	return f != nil && slices.ContainsFunc(f.views, func(v *view) bool {
		other := v.neighbour
		return v.wants && other.outside != n.outside && !other.slow && other.inLine()
	})
}

// yieldsToHolder reports whether a neighbour in another rack should leave the rack's link to a holder that is filling it.
// The pieces that it could get here are outside already. It waits only briefly, in case it finds them nowhere else.
func (k *rack) yieldsToHolder(n *neighbour) bool {
	if !n.outside || k.now.Sub(k.holderExported) > sampleTime || (!n.queued.IsZero() && k.now.Sub(n.queued) > stuckAfter) {
		return false
	}
	f, _ := n.exportsFor()
	return f == nil
}
