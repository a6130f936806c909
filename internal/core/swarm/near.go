package swarm

import (
	"cmp"
	"slices"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/core/swarm/pick"
)

// The names of racks may be wrong, or be subnets that cut across the real racks. A node's mates are then behind a full
// link, and some outsiders are beside it. This file lets a gateway find that out from its suppliers' rates.

// farSuppliers is how many slow neighbours a node takes pieces from at once, while it has a near one.
const farSuppliers = 2

// near reports whether a neighbour in another rack is much faster than the node's mates, and than many other outsiders. The
// names of the racks are then probably wrong. If all outsiders are fast, the mates are merely busy.
func (d *downlink) near(n *neighbour) bool {
	if d.usual.mates == 0 || !n.outpaces(d.usual.mates) {
		return false
	}
	timed, outpaced := 0, 0
	for _, other := range d.neighbours {
		if other.outside && other.rate > 0 && !other.slow {
			if timed++; n.outpaces(other.rate) {
				outpaced++
			}
		}
	}
	return 3*outpaced >= timed
}

func (n *neighbour) outpaces(rate float64) bool { return n.rate*(1-n.saved) > lateFactor*rate }

// pickNear is pick for a near neighbour. It takes the pieces that the node could otherwise get only from far slower mates.
func (k *rack) pickNear(v *view) (choice pick.Choice, ok bool) {
	f := v.file
	slowly, quickly := bitset.New(f.held.Len()), f.asked.Clone()
	for _, mate := range f.views {
		n, pieces := mate.neighbour, quickly
		if n.outside || n.remote || mate.has == nil || mate.exports || k.stuck(n) || !k.sound(n) {
			continue
		}
		if v.neighbour.outpaces(cmp.Or(n.rate, k.down.usual.mates)) {
			pieces = slowly
		}
		pieces.InPlaceUnion(mate.has)
		for _, p := range mate.promises {
			pieces.Set(uint(p.piece))
		}
	}
	return k.picker.pickExcept(v, slowly.Difference(quickly).Complement())
}

// inRack reports whether a mate has a piece, other than a holder that serves other racks.
func (f *file) inRack(piece int) bool {
	return slices.ContainsFunc(f.views, func(v *view) bool {
		return !v.neighbour.outside && !v.exports && v.has != nil && v.has.Test(uint(piece))
	})
}

// crowdsHiddenLink reports whether a neighbour is far slower than a near one, and the node has enough such suppliers. The fewer
// pieces the machines of a real rack are bringing in at once, the less often they bring the same.
func (d *downlink) crowdsHiddenLink(n *neighbour) bool {
	far := func(n *neighbour) bool { return n.rate > 0 && 2*n.rate < d.usual.near }
	if !far(n) {
		return false
	}
	suppliers := 0
	for _, other := range d.neighbours {
		if other != n && far(other) && other.supplying() && !d.stuck(other) {
			suppliers++
		}
	}
	return suppliers >= farSuppliers
}
