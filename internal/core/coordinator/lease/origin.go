package lease

import (
	"slices"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/core/coordinator/uplink"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// grantOrigin fills the origin link's free slots.
func (p *plan) grantOrigin() {
	p.origin.bucket.Refill(p.now)
	if len(p.needs)+len(p.lent) == 0 {
		p.origin.Idle()
	}
	groups := [][]*queue{nil} // by route, the link's own first
	for _, q := range p.queueOffers() {
		if p.origin.routeOf(q.release) == p.origin.Route {
			groups[0] = append(groups[0], q)
		} else {
			groups = append(groups, []*queue{q})
		}
	}
	for i := range groups { // They take turns to be first, since the origin rate may allow only one of them a lease.
		route, queues := p.origin.Route, groups[(p.origin.first+i)%len(groups)]
		if len(queues) > 0 {
			route = p.origin.routeOf(queues[0].release)
		}
		p.fillRoute(route, queues)
	}
	if p.originGrants > 0 {
		p.origin.first = (p.origin.first + 1) % len(groups)
	}
}

// fillRoute fills the free slots of the origin link, or of a release that is set apart from it.
func (p *plan) fillRoute(route *uplink.Route, queues []*queue) {
	slots := float64(route.SlotsFor(p.unleasedPieces()))
	if route.Narrowed = false; p.narrowsOrigin(route) {
		width := p.width(route, minTransfers)
		slots, route.Narrowed = min(slots, width), width < float64(route.Slots())
	}
	if int(slots) < route.Slots() {
		route.Underfilled()
	}
	load, laggards := p.originLoad(route)
	for p.originGrants < maxOriginGrants {
		if load >= 2 && !route.Spaced(p.now) {
			route.Holding(load)
			return
		}
		q, o := p.bestOffer(queues, load >= slots)
		if o == nil || load >= slots+uplink.MinSlots || !p.throttle(o) {
			if load < slots {
				route.Underfilled()
			}
			return
		}
		room := p.hasRoom(route) && !o.origin.Failing()
		run := o.Run(o.lease.First, o.lease.Count)
		to := p.chooseWithinAllowance(o, func(h *availability.Holding) bool {
			// The site does not count the pieces of an accused member, but gains nothing if it fetches them again.
			return p.mayFetch(o, h) && h.State == wire.Partial && (room || !p.behind(h.Member, o.release, laggards)) &&
				!h.Held().IsSuperSet(run) && (o.urgency != lateElsewhere || !p.quiet(h.Member)) &&
				(o.urgency != secondCopy || !(p.fetchers.lags(p.now, h.Member) || p.fetchers.confined(p.now, h.Member)))
		})
		if to == nil {
			if o.source != nil && p.wholeOnly(o.need) {
				p.storeOnHelper(o.need)
			}
			continue
		}
		if !p.claimFiles(o.Key) {
			continue
		}
		p.fitToHelper(o, to)
		p.origin.bucket.Take(o.lease.Bytes())
		route.Granted(p.now, o.lease.Bytes())
		if route == p.origin.Route {
			p.origin.turns.granted(o.release, o.lease.Bytes())
		}
		p.grant(o.need, o.lease, to).forFleet = o.pool != nil && o.urgency <= othersShare
		p.originGrants++
		load, laggards = p.originLoad(route)
		q.testing = p.testing(q.release)
		q.unranked = append(q.unranked, o.need)
	}
}

func (p *plan) unleasedPieces() (pieces int) {
	for _, n := range slices.Concat(p.needs, p.lent) {
		pieces += int(n.lacking.Count())
	}
	return pieces
}

// originLoad returns how many of a route's slots are filled, and the laggards: the members whose leases are
// taking too long, with the releases of those. A laggard fills only one slot, however many leases it holds. The first
// member to ask for a file gets all of its leases, and only a lease to somebody else can show
// whether that member or the origin is slow.
func (p *plan) originLoad(route *uplink.Route) (load float64, laggards map[*availability.Member][]uint64) {
	const margin = 0.25 // so that a few milliseconds of latency do not add a lease
	laggards = map[*availability.Member][]uint64{}
	for _, l := range p.leases {
		switch {
		case l.lapsed || !l.fetches() || p.route(l) != route:
		case route.Drags(l.Bytes(), p.now.Sub(l.granted)):
			laggards[l.to] = append(laggards[l.to], l.release)
		default:
			load += route.Load(l.Bytes())
		}
	}
	return load + margin + float64(len(laggards)), laggards
}

// behind reports whether a member is too slow for a lease that only the laggards make room for. Drafts that wait for a slow
// replica make laggards of all the others, and it would then get the next leases itself.
func (p *plan) behind(m *availability.Member, release uint64, laggards map[*availability.Member][]uint64) bool {
	return slices.Contains(laggards[m], release) || (len(laggards) > 0 && m.Uplink.Choked)
}

// testing returns how many of a release's leases can be expected to show whether a failing origin has recovered. One
// that is taking too long does not count, since the fault may be its fetcher's own.
func (p *plan) testing(release uint64) int {
	return p.leases.running(func(l *lease) bool {
		return l.fetches() && l.release == release && !p.route(l).Drags(l.Bytes(), p.now.Sub(l.granted)) && p.lateness(l) <= 0
	})
}

// hasDraft reports whether a lease on the origin has yet to be sent. Those that pile up behind it would all start together.
func (p *plan) hasDraft(release uint64) bool {
	return slices.ContainsFunc(p.leases, func(l *lease) bool { return l.draft() && l.fetches() && l.release == release })
}

// throttle reports whether the origin rate allows a lease now, and shortens the
// offer to what is allowed unless the file must come whole.
func (p *plan) throttle(o *offer) bool {
	if p.origin.bucket.Empty() {
		p.origin.throttled = p.now
		return false
	}
	if !p.wholeOnly(o.need) && !isPack(o.Key) {
		o.lease.Count = min(o.lease.Count, p.origin.bucket.Pieces(o.Layout.PieceLength))
	}
	return true
}

// queue is the files of one release that have pieces for the origin link, best first. A grant changes the place of its
// own file only, so the others are not looked at again.
type queue struct {
	release uint64
	health  *uplink.Health
	testing int // see plan.testing
	bids    []bid
	// unranked are the files that have yet to be asked for an offer. They are asked only if the release may have a lease.
	unranked []*need
}

// bid is a file's place in a queue. The release's own rank, which changes with every grant, is left out of the cost.
type bid struct {
	*offer
	cost [8]int64
	// made is how many leases the round had granted when the offer was made.
	made int
}

// rankInCost is where the release's rank goes in a bid's cost.
const rankInCost = 2

// queueOffers returns a queue for each release.
func (p *plan) queueOffers() (queues []*queue) {
	byRelease := map[uint64]*queue{}
	for i, n := range slices.Concat(p.needs, p.lent) {
		if n.origin == nil {
			continue
		}
		if byRelease[n.release] == nil {
			byRelease[n.release] = &queue{release: n.release, health: n.origin, testing: p.testing(n.release)}
			queues = append(queues, byRelease[n.release])
		}
		n.place = i
		byRelease[n.release].unranked = append(byRelease[n.release].unranked, n)
	}
	return queues
}

// enqueue adds a file to its release's queue, if it has an offer. The file with the least left to fetch goes first.
// But a file yields to the others while more of it is exposed than its slack could replace, and if that is true of all
// of them, the least exposed goes first. It also yields while it comes faster than fileRate.
func (p *plan) enqueue(q *queue, n *need) {
	o := p.prudentOffer(n)
	if o == nil {
		return
	}
	b := bid{o, [...]int64{
		int64(flag(n.lent)),
		int64(flag(o.urgency >= heldRemotely)) * int64(o.urgency),
		rankInCost: 0,
		int64(o.urgency),
		p.risk(n),
		p.inflow(n) / fileRate,
		n.Bytes(n.lacking),
		int64(n.place),
	}, p.originGrants}
	at, _ := slices.BinarySearchFunc(q.bids, b, func(a, b bid) int { return slices.Compare(a.cost[:], b.cost[:]) })
	q.bids = slices.Insert(q.bids, at, b)
}

// fileRate, in bytes a second, is about a third of what one file can take: its hash is serial, and so are writes to it.
const fileRate = 500e6

// inflow returns about how many bytes a second a file gets from the origin.
func (p *plan) inflow(n *need) int64 {
	return int64(p.leasesOf[n.Key].running((*lease).fetches)) * int64(p.origin.routeOf(n.release).Rate())
}

// prudentOffer returns a file's offer if the origin may be asked for it now, or else nil.
func (p *plan) prudentOffer(n *need) *offer {
	switch {
	case n.pause != nil || n.proving():
		return nil
	case isPack(n.Key):
		return p.packOffer(n)
	case p.comesInPack(n.Key):
		return nil
	}
	if (n.lacking.None() && n.unreplicatedPieces.None() && n.overdue.None()) || p.mending(n) || p.aheadOfAskers(n) {
		return nil
	}
	o := p.offer(n, p.wanting(n))
	if o == nil || p.prudent(n, o.lease) {
		return o
	}
	// A second fetch that is too risky must not hold up the pieces that have yet to have their first.
	if fresh := n.lacking.Difference(n.budget.Paid); fresh.Any() && !p.underway(n) {
		if o = p.offer(n, fresh); o != nil && p.prudent(n, o.lease) {
			return o
		}
	}
	return nil
}

// bestOffer takes the file that gets the origin link's next lease out of its queue. If the link is full, only a
// release whose speed is not known yet gets one, because on a slow link a slot can take minutes to come free.
func (p *plan) bestOffer(queues []*queue, full bool) (*queue, *offer) {
	for {
		var best *queue
		var bestBid bid
		for _, q := range queues {
			newcomer := p.origin.turns.served[q.release] == 0 || q.testing == 0 && p.origin.unmeasured(q.release)
			if (full && !newcomer) || !q.health.Allows(p.now, q.testing) || (q.health.Wastes() && p.hasDraft(q.release)) {
				continue
			}
			for _, n := range q.unranked {
				p.enqueue(q, n)
			}
			q.unranked = nil
			if len(q.bids) == 0 || (full && q.bids[0].lent) {
				continue
			}
			b := q.bids[0]
			b.cost[rankInCost] = p.origin.turns.rank(q.release, p.remaining)
			if best == nil || slices.Compare(b.cost[:], bestBid.cost[:]) < 0 {
				best, bestBid = q, b
			}
		}
		if best == nil {
			return nil, nil
		}
		best.bids = best.bids[1:]
		if bestBid.made == p.originGrants {
			return best, bestBid.offer
		}
		// The offer is made afresh, because the grants since the bid have changed how long it should be.
		if o := p.prudentOffer(bestBid.need); o != nil {
			return best, o
		}
	}
}
