package swarm

import (
	"slices"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/core/swarm/pick"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// outOfOrderShare is the share of an unchained file's requests that may be for any piece. Those spread the newest
// pieces, and keep neighbours different enough to trade. The other requests choose within the earliest group of 64
// pieces that has any to offer, so that the whole-file hash can keep up.
const outOfOrderShare = 1.0 / 3

// maxUnhashed is how many bytes may be left for the whole-file hash when the last piece arrives.
// One core gets through them in about a quarter of a second.
const maxUnhashed = 256 << 20

// pick chooses the piece to ask a neighbour for. A neighbour in another rack is asked only for what the rack lacks. While
// the file is under repair only its guide will do, since the others may hold the same wrong piece.
func (s *Swarm) pick(v *view) (pick.Choice, bool) {
	f, n := v.file, v.neighbour
	switch {
	case f.held == nil || v.has == nil || !v.wanted() || v.barred() || f.state != wire.Partial || v.leftToPlan():
		return pick.Choice{}, false
	case f.repair.guided && n.link != f.repair.guide, n.remote && !f.repair.guided:
		return pick.Choice{}, false
	case n.outside && !f.repair.guided:
		return s.rack.pickOutside(v)
	default:
		return s.picker.pickExcept(v, f.asked)
	}
}

// picker puts a neighbour's pieces to the policies of package pick.
type picker struct {
	*neighbourhood
	down *downlink

	// These are reused, so that a choice allocates nothing.
	offered pick.Offer
	rarest  pick.Rarest
}

// pickExcept chooses among the pieces that are neither held nor in a set. A neighbour that
// is not healthy is asked only for what nobody else has.
func (p *picker) pickExcept(v *view, except *bitset.BitSet) (pick.Choice, bool) {
	offer := p.offerOf(v, except)
	if !p.healthy(v.neighbour) {
		offer.KeepScarce()
	}
	return p.policy(v, offer).Choose(offer)
}

// offerOf returns the neighbour's offer, which is good until the next call.
func (p *picker) offerOf(v *view, except *bitset.BitSet) *pick.Offer {
	f, n, offer := v.file, v.neighbour, &p.offered
	offer.Open, offer.Others = append(offer.Open[:0], v.has.Words()...), offer.Others[:0]
	held, excepted := f.held.Words(), except.Words()
	for i := range offer.Open {
		offer.Open[i] &^= held[i] | excepted[i]
	}
	for _, o := range f.views {
		if o.has == nil || o.neighbour.twin || o.neighbour.outside != n.outside || f.repair.guided {
			continue
		}
		if o.neighbour.link.Peer() != n.link.Peer() && p.healthy(o.neighbour) && !o.neighbour.slow {
			offer.Others = append(offer.Others, o.has.Words())
		}
	}
	return offer
}

// policy returns the rule for a neighbour's offer. The rarest piece wins, but only the earliest compete in two cases:
//
//   - The download is very fast, and no neighbour wants the file. There is nobody to trade with, and disks and huge pages
//     do best in order.
//   - The file is unchained. The exception is a neighbour that has the whole file, and pieces that the others lack. Its
//     uplink is then what all wait for, and its pieces come chained.
func (p *picker) policy(v *view, offer *pick.Offer) pick.Policy {
	f, window := v.file, 0
	switch {
	case p.down.intake > fileRate && !slices.ContainsFunc(f.views, func(o *view) bool { return o.wants }):
		window = 64
	case !f.unchained:
	case v.sealed && len(offer.Others) > 0 && offer.HasScarce():
	case f.hashMayLag():
		window = int(min(maxUnhashed/f.layout.PieceLength, 64))
	case p.Rand.Float64() > outOfOrderShare:
		window = 64
	}
	p.rarest = pick.Rarest{Window: window, Rand: p.Rand}
	return &p.rarest
}

// hashMayLag reports whether so much is held beyond the first gap that no more requests should roam. The hash
// has to read all that back. While half of what lies ahead of it is still lacking, it keeps up by running twice as
// fast as the link. Roaming to the end would thin the gaps out until no speed was enough.
func (f *file) hashMayLag() bool {
	gap, _ := f.held.NextClear(0)
	held := f.held.Count()
	ahead := held - gap
	return ahead > f.held.Len()-held && int64(ahead)*f.layout.PieceLength > maxUnhashed
}
