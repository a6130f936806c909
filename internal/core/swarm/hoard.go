package swarm

import (
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"
)

// A gateway with a poor uplink takes its share of pieces into the rack at full speed, and cannot pass them on. Its mates
// would wait for all of those, since no piece that a mate has is brought in again. A rate shows that poorly: the gateway
// sends to few mates at once, so each sees a usual rate. What shows it is the hoard itself.

// leastHoard is how many pieces must stay with a gateway for a whole review, while its uplink is full.
const leastHoard = 2

// hoard has the pieces of one file that the node has brought into its rack, and has yet to send to a mate.
type hoard struct {
	// pieces are all of them, and older those that were there at the last review too.
	pieces, older bitset.BitSet
}

func (h *hoard) passOn(piece int) {
	h.pieces.Clear(uint(piece))
	h.older.Clear(uint(piece))
}

// noteSupply is called when a neighbour has supplied a new piece.
func (k *rack) noteSupply(n *neighbour, f *file, piece int) {
	if !n.outside {
		k.fromMate = k.now
	} else if f.route() == nil {
		f.entry.hoard.pieces.Set(uint(piece))
	}
}

// hoardWatch decides whether the node is hoarding.
type hoardWatch struct {
	reviewed, until time.Time
	// clear is the last tick at which data waited for the network only on links to slow neighbours, which say nothing of this uplink.
	clear time.Time
	// sent and received are the node's totals at the last review.
	sent, received int64
}

// hoarding reports whether the node's mates should bring in again what only it has.
func (k *rack) hoarding() bool { return k.now.Before(k.hoards.until) }

// reviewHoards is called at each tick.
func (k *rack) reviewHoards(files []*file) {
	if !slices.ContainsFunc(k.neighbours, func(n *neighbour) bool { return n.delivery.Backlogged && !n.slow && !k.slowMate(n) }) {
		k.hoards.clear = k.now
	}
	if k.Rack == "" || k.now.Sub(k.hoards.reviewed) < sampleTime/2+k.entryTime {
		return
	}
	var stale uint
	for _, f := range files {
		h, awaited := &f.entry.hoard, false
		for _, v := range f.views {
			if n := v.neighbour; v.has != nil && !n.outside && !n.remote && !n.hoards {
				h.pieces.InPlaceDifference(v.has)
				awaited = awaited || v.wants
			}
		}
		if awaited {
			stale += h.pieces.IntersectionCardinality(&h.older)
		}
		h.pieces.CopyFull(&h.older)
	}
	// A sound uplink has a hoard too while it supplies mates that asked later, but sends as much as the node receives.
	poor := k.hoards.clear.Before(k.hoards.reviewed) && 2*(k.up.sent-k.hoards.sent) < k.down.received-k.hoards.received
	if stale >= leastHoard && poor {
		k.hoards.until = k.now.Add(restTime)
	}
	k.hoards.reviewed, k.hoards.sent, k.hoards.received = k.now, k.up.sent, k.down.received
}

// leavesImportsToMates reports whether a hoarding node can get on with a file from inside its rack. A former owner
// does not try again soon, since the others have more than enough for its rack's thin link.
func (k *rack) leavesImportsToMates(f *file) bool {
	deposed := !k.ownership.changed.IsZero() && k.now.Sub(k.hoards.until) < forgetRateAfter
	return (k.hoarding() || deposed) && slices.ContainsFunc(f.views, func(v *view) bool {
		return v.partner() && k.sound(v.neighbour) && !k.stuck(v.neighbour)
	}) && k.now.Sub(k.fromMate) < stuckAfter
}
