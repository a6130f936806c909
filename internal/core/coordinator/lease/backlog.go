package lease

import (
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/federation"
	"github.com/kettle-swarm/kettle/internal/core/coordinator/uplink"
	"github.com/kettle-swarm/kettle/internal/manifest"
)

// Where several links bring one release, the site waits for the slowest. Leases share their link, so each one more delays all the
// others, and none of their pieces can spread meanwhile. This file works out when each link's leases will end. By that
//
//   - a link gets no more leases than it can soon finish (width), and
//   - a link with nothing else to bring takes over the pieces that it would bring sooner (outrun).

const (
	// minTransfers is how many leases may flow on the thinnest link. With fewer, a slow or new connection would leave it idle.
	minTransfers = 2
	minImports   = minTransfers * importsPerSlot
	// A link may have as many leases as it ends in briefQueue, or else 1/queueShare of what the site lacks.
	briefQueue = 1500 * time.Millisecond
	queueShare = 100
	// More are tried only if the time that is left would see the link through its leases trialRounds times.
	trialRounds = 12
	// firstPoll is how long another site may take to say whether it has a file.
	firstPoll = 300 * time.Millisecond
	// openingQueue is how long its first leases would take, if it were as fast as the rate between sites allows.
	openingQueue = 400 * time.Millisecond
)

// backlog is the work that a link has been given.
type backlog struct {
	leases int
	// bytes is how much of them has yet to come, as far as the link's rate shows.
	bytes float64
}

func (l *lease) flowing() bool { return l.brings() && !l.draft() }

// meter divides the time since its last call among the leases of each link. Call it before any starts or ends.
func (t *Table) meter(now time.Time) {
	elapsed := now.Sub(t.metered)
	if t.metered = now; elapsed <= 0 {
		return
	}
	sharing := map[*uplink.Route]time.Duration{}
	for _, l := range t.leases {
		sharing[t.route(l)] += time.Duration(flag(l.flowing()))
	}
	for _, l := range t.leases {
		if l.flowing() {
			l.linkTime += elapsed / sharing[t.route(l)]
		}
	}
}

// owed returns how many bytes of a lease have yet to come, if it gets its share of the link. They are negative if it is overdue.
func (p *plan) owed(l *lease) float64 {
	return float64(l.linkBytes()) - l.linkTime.Seconds()*p.route(l).Flow.Rate()
}

// backlogs returns those of the links that have leases.
func (p *plan) backlogs() map[*uplink.Route]backlog {
	if p.backlogOf == nil {
		p.backlogOf = map[*uplink.Route]backlog{}
		for _, l := range p.leases {
			p.addToBacklog(l)
		}
	}
	return p.backlogOf
}

func (p *plan) addToBacklog(l *lease) {
	if route := p.route(l); p.backlogOf != nil && l.brings() {
		b := p.backlogOf[route]
		p.backlogOf[route] = backlog{b.leases + 1, b.bytes + max(p.owed(l), 0)}
	}
}

// timeLeft returns the seconds in which the links that are at work could together bring all that the site lacks.
func (p *plan) timeLeft() float64 {
	bytes, rate := p.lacking, int64(1) // Sums of integers do not depend on the order of a map.
	for route, b := range p.backlogs() {
		bytes, rate = bytes+int64(b.bytes), rate+int64(route.Flow.Rate())
	}
	return float64(bytes) / float64(rate)
}

// timeFor returns the seconds that a link needs for its backlog and so many bytes more, or zero if its rate is unknown.
func (p *plan) timeFor(route *uplink.Route, bytes int64) float64 {
	if route.Flow.Rate() == 0 {
		return 0
	}
	return (p.backlogs()[route].bytes + float64(bytes)) / route.Flow.Rate()
}

// width returns how many leases of a piece or more a link should have at once, if its slots allow that many. It gets no more
// while they would end after those of the other links.
//
// The bound is counted in the smallest pieces, and so holds back only a link that seems thin, and only in a short download or at
// the end of a long one. It is lifted once the link has shown that it needs more connections.
func (p *plan) width(route *uplink.Route, least float64) float64 {
	if p.leases.running(func(l *lease) bool { return l.widens && p.route(l) == route }) == 0 {
		route.Width.Judge()
	}
	rate, left := route.Flow.Rate(), p.timeLeft()
	if p.timeFor(route, 0) > left {
		return 1
	}
	width := max(least, max(rate*briefQueue.Seconds(), float64(p.lacking/queueShare))/manifest.MinPieceLength)
	if full := float64(p.backlogs()[route].leases+1) >= width; full && route.Rate() > 0 {
		// The rate may be from a time when the link had more leases.
		if leases := max(width, rate/route.Rate()); rate*left > trialRounds*leases*manifest.MinPieceLength {
			route.Width.Try(leases, rate)
		}
	}
	return max(width, route.Width.Least())
}

// narrowsOrigin reports whether the origin link is held to its width. It is from the start if another site can supply the file, or
// may be about to say so. Where the origin links are the only source, a narrow start costs too much if each connection is slow. There
// the link has to have been filled first.
func (p *plan) narrowsOrigin(route *uplink.Route) bool {
	pooled := len(p.lent) > 0
	for _, n := range p.needs {
		pooled = pooled || n.pool != nil && len(n.pool.partners) > 1
		if p.mayImport(n) && slices.ContainsFunc(p.cfg.Sites, func(site *federation.Site) bool {
			theirs := site.Availability(n.Key)
			return theirs.Sealed() && !p.alone(n) || theirs == nil && site.Reachable() && p.now.Sub(n.watch.began) < firstPoll
		}) {
			return true
		}
	}
	return pooled && route.Filled()
}

// leastImports returns the width that the link from another site has, however slow it seems. Its first leases spend most of
// their time on new connections, and so make it seem much slower than it is.
func (p *plan) leastImports(link *importLink) float64 {
	switch {
	case link.Flow.Settled():
		return minImports
	case p.cfg.WANRate == 0:
		return uplink.MinSlots
	default:
		return max(minImports, float64(p.cfg.WANRate)*openingQueue.Seconds()/manifest.MinPieceLength)
	}
}

// runningOut reports whether a link is about to fall idle, unless its overdue leases go on.
func (p *plan) runningOut(route *uplink.Route) bool {
	return p.leases.running(func(l *lease) bool { return p.route(l) == route && p.owed(l) > 0 }) < minImports
}

// dueIn returns in about how many seconds a lease will end. Where the link's rate says nothing, or has been proved wrong, the lease
// is taken to need as long again as it has been waited for.
func (p *plan) dueIn(l *lease) float64 {
	route, age, owed := p.route(l), p.now.Sub(l.granted).Seconds(), p.owed(l)
	switch b := p.backlogs()[route]; {
	case route.Flow.Rate() == 0:
		return age
	case owed < 0:
		return age * -owed / (float64(l.linkBytes()) - owed)
	default:
		return min(owed*float64(b.leases), b.bytes) / route.Flow.Rate()
	}
}

// outrun returns a new set of the pieces of a file that are on their way, and that a link would bring sooner than that. Imports are
// raced only at the end of their release, since the duplicates would take the link from pieces that are about to be offered.
func (p *plan) outrun(n *need, link *importLink) *bitset.BitSet {
	late, leases := n.None(), p.leasesOf[n.Key]
	if len(leases) == 0 {
		return late
	}
	ending := !slices.ContainsFunc(p.needs, func(other *need) bool { return other.release == n.release && other.lacking.Any() })
	own := p.timeFor(link.Route, int64(float64(n.Layout.PieceLength)*link.savingsOf(n.release).ratio))
	slower := func(l *lease) bool {
		otherWay := p.route(l) != link.Route || len(n.tally.Wanters) > 1 && !l.races
		return (ending && l.imports() && otherWay || l.fetches() && p.cfg.WANRate > 0) && p.dueIn(l) > own
	}
	late = p.leased(n.File, func(l *lease) bool { return l.brings() && slower(l) })
	late.InPlaceDifference(p.leased(n.File, func(l *lease) bool { return l.brings() && !slower(l) }))
	late.InPlaceDifference(n.tally.Once)
	return late
}

// originOutruns reports whether an origin link that has nothing else to do should race an import.
func (p *plan) originOutruns(n *need, l *lease) bool {
	own := p.timeFor(p.origin.routeOf(n.release), l.Bytes())
	return p.route(l).Overdue(l.linkBytes(), p.now.Sub(l.granted)) || own > 0 && p.dueIn(l) > own+briefQueue.Seconds()
}
