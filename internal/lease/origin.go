package lease

import (
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/census"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// unrangedWait is how long an origin that has begun to ignore Range may take to
// recover, when starting the file again would overrun the slack.
const unrangedWait = 30 * time.Second

const briefRisk = 100 * time.Millisecond

// offer is the lease that one file would like next.
type offer struct {
	*need
	lease wire.Lease
	// urgency is lowest for pieces that only this site's origin link will bring.
	urgency int
}

// The urgencies of origin work.
const (
	ownShare     = iota
	othersShare  // pooled, and no site has started on it
	heldAbroad   // it would come from another site, given time
	comingAbroad // another site is fetching it
	secondCopy   // the site has it, on one slow member
)

// grantOrigin fills the origin link's free slots.
func (p *plan) grantOrigin() {
	p.origin.refill(p.now, p.OriginLimit)
	if len(p.needs) == 0 {
		p.origin.idle()
	}
	needs := slices.Clone(p.needs)
	for {
		// A release that has nothing running does not wait for a slot, which on a
		// slow link can take minutes to come free.
		laggards := p.laggards()
		load := p.load(p.origin, func(l *lease) bool { return fromOrigin(l) && !p.drags(l) }) + float64(len(laggards))
		full := load >= float64(p.origin.slots)
		o := p.bestOffer(needs, full)
		if o == nil || load >= float64(2*p.origin.slots) || !p.allowOrigin(o) {
			if !full {
				p.origin.newEpoch()
			}
			return
		}
		room := p.count(fromOrigin) < p.origin.slots
		to := p.choose(o.tally.Wanters, func(h *census.Holding) bool {
			return h.Want.Origin && h.State == wire.Partial && (room || !laggards[h.Member]) &&
				(o.urgency != secondCopy || !p.benched(h.Member))
		})
		if to == nil {
			needs = slices.DeleteFunc(needs, func(n *need) bool { return n == o.need })
			continue
		}
		p.spendOrigin(o.lease.Bytes())
		p.grant(o.need, o.lease, to)
	}
}

// laggards returns the members whose leases drag on. Each fills one slot, however
// many leases it holds: the first to ask for a file gets them all, and only a lease
// to somebody else can tell its slowness from the origin's.
func (p *plan) laggards() map[*census.Member]bool {
	laggards := map[*census.Member]bool{}
	for _, l := range p.leases {
		if !l.lapsed && fromOrigin(l) && p.drags(l) {
			laggards[l.to] = true
		}
	}
	return laggards
}

func (p *plan) drags(l *lease) bool {
	return p.origin.lateness(p.now, l) > 0 || (p.origin.rate == 0 && p.now.Sub(l.granted) > runTime)
}

// bestOffer shares the link between releases. Within a release the
// nearest file to done goes first, but no file has more on its way than its
// slack could replace, unless the link would otherwise idle: then the least exposed does.
func (p *plan) bestOffer(needs []*need, full bool) *offer {
	var best *offer
	var bestCost []int64
	for _, n := range needs {
		if n.origin == nil || n.proving() || (n.lacking.None() && n.hoarded.None()) {
			continue
		}
		running := p.count(func(l *lease) bool { return fromOrigin(l) && l.release == n.release })
		if (full && running > 0) || !n.origin.allows(p.now, running) {
			continue
		}
		o := p.offer(n)
		if o == nil || !p.prudent(o) {
			continue
		}
		exposed := n.Bytes(p.leased(n.File, fromOrigin))
		cost := []int64{
			int64(flag(o.urgency >= heldAbroad) * o.urgency),
			p.backlog.rank(n.release, running),
			int64(o.urgency),
			int64(flag(!n.affordsLuxury(exposed+n.Layout.PieceLength))) * 1000 * exposed / n.Key.Size,
			n.Bytes(n.lacking),
		}
		if best == nil || slices.Compare(cost, bestCost) < 0 {
			best, bestCost = o, cost
		}
	}
	return best
}

// prudent reports whether the file would keep the bound if every fetcher that is
// at work on it died. Each would take the piece that it had begun, and that has to
// be fetched again whatever slack is left. One fetcher at a time may always take
// fresh pieces. A file that has lost nothing also takes the risk if pieces come so
// fast that it is brief, since round trips are then what costs.
func (p *plan) prudent(o *offer) bool {
	pieces := run(o.File, o.lease.First, o.lease.Count)
	cost := o.Bytes(pieces.Intersection(o.paid))
	unreplaced := p.leased(o.File, func(l *lease) bool { return fromOrigin(l) && l.lapsed })
	unreplaced.InPlaceIntersection(o.lacking)
	lost := o.spent + cost + o.Bytes(unreplaced.Difference(pieces))
	working := p.count(func(l *lease) bool { return fromOrigin(l) && l.Key == o.Key })
	whole := o.lease.Count == o.Layout.Pieces()
	brief := p.origin.rate*briefRisk.Seconds() > float64(o.Layout.PieceLength)
	return (lost == 0 && brief) || (working == 0 && (cost == 0 || whole)) ||
		lost+int64(working+1)*o.Layout.PieceLength <= bound(o.Key.Size)
}

func (p *plan) offer(n *need) *offer {
	if p.wholeOnly(n) {
		return &offer{need: n, lease: wire.Lease{Key: n.Key, Count: n.Layout.Pieces()}}
	}
	// A file that has been begun tries for ranges again, one at a time.
	if n.unranged || (n.origin.ignoresRange(p.now) && (n.paid.None() || p.leased(n.File, live).Any())) {
		return nil
	}
	limit := p.runLength(p.origin, n)
	if n.origin.failing() {
		limit = 1
	}
	pieces, urgency := p.wanting(n), ownShare
	from := uint(0)
	if n.pool != nil && pieces.Any() {
		pieces, urgency = n.pool.narrow(pieces)
		if urgency != ownShare { // Other sites are after the same pieces.
			from = p.Rand.UintN(pieces.Len())
		}
	}
	if pieces.None() {
		pieces, urgency = n.hoarded, secondCopy
	}
	if pieces.None() {
		return nil
	}
	o := &offer{need: n, lease: n.firstRun(pieces, from, limit), urgency: urgency}
	affords := n.affords
	if urgency == secondCopy {
		affords = func(bytes int64) bool { return n.affordsAfter(p.now.Sub(n.lingeringSince), bytes) }
	}
	for ; o.lease.Count > 0; o.lease.Count-- {
		cost := n.Bytes(run(n.File, o.lease.First, o.lease.Count).Intersection(n.paid))
		if cost == 0 || affords(cost) {
			return o
		}
	}
	return nil
}

// wanting returns the lacking pieces that the origin may be asked for now.
func (p *plan) wanting(n *need) *bitset.BitSet {
	fresh := n.lacking.Difference(n.paid)
	switch {
	case !n.affords(n.Layout.PieceLength) || (fresh.Any() && p.now.Sub(n.strandedSince) <= strandedWait):
		return fresh
	case p.Blind:
		return n.lacking.Intersection(blindPieces(n.File))
	default:
		return n.lacking
	}
}

// wholeOnly reports whether the file has to come in one response, from its start.
func (p *plan) wholeOnly(n *need) bool {
	if (!n.unranged && !n.origin.ignoresRange(p.now)) || n.lacking.None() || p.leased(n.File, live).Any() {
		return false
	}
	if n.paid.None() || n.affords(n.Bytes(n.paid)) {
		return true
	}
	// No member, alive or silent, has the rest: it is this or nothing.
	unheld := n.lacking.DifferenceCardinality(n.paid) > 0
	return unheld && (n.unranged || (n.origin.failing() && p.now.Sub(n.origin.since) > unrangedWait))
}

// Fetching returns the pieces of a file that are on their way from the origin,
// and whether the site is able to take a share of the rest.
func (t *Table) Fetching(now time.Time, f *census.File) (pieces *bitset.BitSet, pooling bool) {
	pieces = t.leased(f, func(l *lease) bool { return live(l) && fromOrigin(l) })
	pooling = t.WANRate > 0 && slices.ContainsFunc(f.Tally().Wanters, func(h *census.Holding) bool {
		health := t.releases[h.Want.Release]
		return h.Want.Origin && (health == nil || !health.down(now))
	})
	return pieces, pooling
}
