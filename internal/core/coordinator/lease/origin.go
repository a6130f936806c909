package lease

import (
	"slices"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// grantOrigin fills the origin link's free slots.
func (p *plan) grantOrigin() {
	p.origin.bucket.Refill(p.now)
	if len(p.needs)+len(p.lent) == 0 {
		p.origin.Idle()
	}
	needs := slices.Concat(p.needs, p.lent)
	slots := float64(p.origin.Slots())
	for {
		load, laggards := p.originLoad()
		if load >= 2 && !p.origin.Spaced(p.now) {
			return
		}
		o := p.bestOffer(needs, load >= slots)
		if o == nil || load >= 2*slots || !p.throttle(o) {
			if load < slots {
				p.origin.Underfilled()
			}
			return
		}
		room := p.HasRoom() && !o.origin.Failing()
		run := o.Run(o.lease.First, o.lease.Count)
		to := p.choose(o.need, o.fetchers, func(h *availability.Holding) bool {
			// The site does not count the pieces of an accused member, but gains nothing if it fetches them again.
			return p.mayFetch(o, h) && h.State == wire.Partial && (room || !laggards[h.Member]) &&
				!h.Held().IsSuperSet(run) && (o.urgency != secondCopy || !p.fetchers.lags(p.now, h.Member))
		})
		if to == nil {
			if o.source != nil && p.wholeOnly(o.need) {
				p.storeOnHelper(o.need)
			}
			needs = slices.DeleteFunc(needs, func(n *need) bool { return n == o.need })
			continue
		}
		p.fitToHelper(o, to)
		p.origin.bucket.Take(o.lease.Bytes())
		p.origin.Granted(p.now, o.lease.Bytes())
		p.origin.turns.granted(o.release, o.lease.Bytes())
		p.grant(o.need, o.lease, to)
	}
}

// originLoad returns how many of the origin link's slots are filled, and the laggards: the members whose leases are
// taking too long. A laggard fills only one slot, however many leases it holds. The first member to ask for a file gets
// all of its leases, and only a lease to somebody else can show whether that member or the origin is slow.
func (p *plan) originLoad() (load float64, laggards map[*availability.Member]bool) {
	const margin = 0.25 // so that a few milliseconds of latency do not add a lease
	laggards = map[*availability.Member]bool{}
	for _, l := range p.leases {
		switch {
		case l.lapsed || !l.fetches():
		case p.origin.Drags(l.Bytes(), p.now.Sub(l.granted)):
			laggards[l.to] = true
		default:
			load += p.origin.Load(l.Bytes())
		}
	}
	return load + margin + float64(len(laggards)), laggards
}

// testing returns how many of a release's leases can be expected to show whether a failing origin has recovered. One
// that is taking too long does not count, since the fault may be its fetcher's own.
func (p *plan) testing(release uint64) int {
	return p.leases.running(func(l *lease) bool {
		drags := p.origin.Drags(l.Bytes(), p.now.Sub(l.granted)) || p.lateness(l) > 0
		return l.fetches() && l.release == release && !drags
	})
}

// throttle reports whether the origin rate allows a lease now, and shortens the
// offer to what is allowed unless the file must come whole.
func (p *plan) throttle(o *offer) bool {
	if p.origin.bucket.Empty() {
		p.origin.throttled = p.now
		return false
	}
	if !p.wholeOnly(o.need) {
		o.lease.Count = min(o.lease.Count, p.origin.bucket.Pieces(o.Layout.PieceLength))
	}
	return true
}

// bestOffer chooses which file gets the origin link's next lease. If the link is full, only a release that has had
// none gets one, because on a slow link a slot can take minutes to come free. Within a release the file with the
// least left to fetch goes first. But a file yields to the others while more of it is exposed than its slack could
// replace, and if that is true of all of them, the least exposed goes first.
func (p *plan) bestOffer(needs []*need, full bool) *offer {
	var best *offer
	var bestCost [6]int64
	// A release may have hundreds of wanted files, so its leases are counted once.
	testing := map[uint64]int{}
	for _, n := range needs {
		if n.origin == nil || n.pause != nil || n.proving() {
			continue
		}
		if (n.lacking.None() && n.unreplicatedPieces.None() && n.overdue.None()) || p.mending(n) || p.aheadOfAskers(n) {
			continue
		}
		if _, counted := testing[n.release]; !counted {
			testing[n.release] = p.testing(n.release)
		}
		if (full && (p.origin.turns.served[n.release] > 0 || n.lent)) || !n.origin.Allows(p.now, testing[n.release]) {
			continue
		}
		o := p.offer(n)
		if o == nil || !p.prudent(n, o.lease) {
			continue
		}
		cost := [...]int64{
			int64(flag(n.lent)),
			int64(flag(o.urgency >= heldRemotely)) * int64(o.urgency),
			p.origin.turns.rank(n.release, p.remaining),
			int64(o.urgency),
			p.risk(n),
			n.Bytes(n.lacking),
		}
		if best == nil || slices.Compare(cost[:], bestCost[:]) < 0 {
			best = o
			bestCost = cost
		}
	}
	return best
}
