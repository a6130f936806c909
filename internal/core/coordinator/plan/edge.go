package plan

import (
	"slices"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// A member that lags, or asks late, goes to the edge of the trees, where nobody depends on it. Each holder's trees have one copy of
// upload to spare, so one such member is seated there, at no cost to the others. Any more are fed by the members of their racks in
// thin, equal shares, which slows the trees by one share for each. If that would cost more than the mesh does, the plan ends.

const (
	// A link that brings under graveShare of its stripe is acted on at once. One that brings more must be complained of twice.
	graveShare = 0.65
	// leastFeeders is how many members of a rack must pass pieces on for each one that they feed.
	leastFeeders = 3
)

func (p *place) atEdge() bool { return p.rack.seated == p || slices.Contains(p.rack.fed, p) }

// judgeLag takes a member's word that a link lags. The member knows only how fast its parent announces, which may be a burst.
func (b *broadcast) judgeLag(p *place, complaint *wire.PlanFailing) {
	if !p.planned() {
		return
	}
	suspects := []*place{p, p.parents[0], p.parents[1]}
	accused := slices.IndexFunc(suspects, func(s *place) bool { return s.Addr == complaint.Laggard && b.places[s.Member] == s })
	source := slices.IndexFunc(b.holders, func(h *holder) bool { return slices.Contains(p.ancestors(0), &h.place) })
	if accused < 0 || source < 0 { // The member has new parents, or soon will.
		return
	}
	laggard := suspects[accused]
	switch due := b.holders[source].meanPace() / wire.Stripes / (1 + laggard.rack.burden()); {
	case float64(complaint.Rate) >= wire.LagShare*due:
		b.tell(p, false)
	case float64(complaint.Rate) >= graveShare*due && p.accused != laggard.Addr:
		p.accused = laggard.Addr
	default:
		b.moveToEdge(laggard, "too many machines or links lagged")
	}
}

// moveToEdge has a member supply nobody. If it is seated, its rack goes to the bottom of the trees, where the spare copy is.
func (b *broadcast) moveToEdge(p *place, cause string) {
	r := p.rack
	if p.atEdge() {
		return
	}
	r.places, b.changed = replaceWithLast(r.places, p), true
	if !b.hasSeat(r) {
		r.fed = append(r.fed, p)
	} else if r.seated = p; r.dependent() {
		b.racks = append(replaceWithLast(b.racks, r), r)
	}
	if b.phase != running || b.overfed(r) {
		b.end(cause, p.Addr)
	}
}

// hasSeat reports whether the trees that a rack is in still have their spare copy.
func (b *broadcast) hasSeat(r *rack) bool {
	return r.seated == nil && (!b.fedBySource(r) || !slices.ContainsFunc(b.racks, b.seatsAtSource))
}

func (b *broadcast) fedBySource(r *rack) bool { return r.dependent() || r.holder == b.source }

func (b *broadcast) seatsAtSource(r *rack) bool { return r.seated != nil && b.fedBySource(r) }

// unseatSurplus leaves one member seated in the source's trees, which take in the racks that lose their holders.
func (b *broadcast) unseatSurplus() {
	for i, r := range b.racks {
		if b.seatsAtSource(r) && slices.ContainsFunc(b.racks[:i], b.seatsAtSource) {
			r.fed, r.seated = append(r.fed, r.seated), nil
		}
	}
}

// burden returns how much more than one copy the rack's busiest feeder sends.
func (r *rack) burden() float64 {
	if len(r.fed) == 0 {
		return 0
	}
	each := max(min(len(r.places), wire.MaxFeeders), 1)
	return float64((len(r.fed)*each+len(r.places)-1)/max(len(r.places), 1)) / float64(each)
}

// overfed reports whether a rack has too many members to feed.
func (b *broadcast) overfed(r *rack) bool { return leastFeeders*len(r.fed) > len(r.places) }

// feeder returns one of the feeders of the rack's fed member with some number. The members take turns, from the bottom of the trees.
func (r *rack) feeder(fed, number int) *place {
	return r.places[len(r.places)-1-(fed*wire.MaxFeeders+number)%len(r.places)]
}

// assignFeeders makes the first feeders of each fed member its parents.
func (r *rack) assignFeeders() {
	for i, p := range r.fed {
		p.parents = [...]*place{r.feeder(i, 0), r.feeder(i, 1)}
	}
}

func (p *place) feeders() (addrs [wire.MaxFeeders]wire.Addr) {
	if i := slices.Index(p.rack.fed, p); i >= 0 {
		for number := range min(len(p.rack.places), wire.MaxFeeders) {
			addrs[number] = p.rack.feeder(i, number).Addr
		}
	}
	return addrs
}
