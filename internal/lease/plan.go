package lease

import (
	"maps"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/census"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// strandedWait is how long stranded pieces yield to fresh ones, in case their
	// holder comes back. Longer would leave a hole that stalls the whole-file hash.
	strandedWait = 2 * time.Second
	// returnWait is how long a revoked lease has to come back.
	returnWait = 2 * time.Second
	// crawlWait is how long pieces may crawl before all of the slack is spent on them.
	crawlWait = 5 * time.Second
	// hungAfter is how long a member that reports may sit on a lease, whatever the cost.
	hungAfter = time.Minute
)

// Situation is what the coordinator knows that the table does not.
type Situation struct {
	// Blocked, if not empty, is why nothing may be leased.
	Blocked string
	// Blind is set while a member may be running whose holdings nobody knows.
	Blind bool
	// Awaiting is set while some member has yet to report to this coordinator.
	Awaiting bool
	// Officers are the coordinator and its successor.
	Officers []wire.Addr
}

// plan is one round of decisions.
type plan struct {
	*Table
	Situation
	now     time.Time
	needs   []*need
	backlog backlog
	drafted bool
}

// need is a wanted file as this round sees it.
type need struct {
	*census.File
	*account
	tally   *census.Tally
	release uint64
	// origin is nil if nobody who wants the file knows where the origin keeps it.
	origin   *health
	unranged bool

	// lacking are the pieces that no usable member holds and no lease covers.
	lacking *bitset.BitSet
	// paid are the pieces that would cost slack.
	paid *bitset.BitSet
	// limit is the most that may have been spent.
	limit int64
	// hoarded are the pieces that sit with a fetcher who is not passing them on.
	hoarded *bitset.BitSet
	pool    *pool
}

// Plan drafts and revokes leases. It returns the files to ask other sites about.
func (t *Table) Plan(now time.Time, s Situation) (abroad []source.Key) {
	p := &plan{Table: t, Situation: s, now: now, backlog: backlogOf(t.Census.Wanted())}
	if s.Blocked != "" {
		t.retract(now)
	}
	t.revive(now)
	t.noteSilence(now)
	for _, f := range t.Census.Wanted() {
		if len(f.Tally().Wanters) > 0 {
			p.needs = append(p.needs, p.assess(f))
		}
	}
	p.review()
	if s.Blocked == "" {
		p.grantImports()
		p.grantOrigin()
	}
	for _, n := range p.needs {
		p.audit(n)
		p.explain(n)
		if len(n.tally.Doubted) > 0 || (p.mayImport(n) && !n.tally.Once.All()) {
			abroad = append(abroad, n.Key)
		}
	}
	maps.DeleteFunc(t.releases, func(release uint64, _ *health) bool {
		return !slices.ContainsFunc(p.needs, func(n *need) bool { return n.release == release })
	})
	return abroad
}

func (p *plan) assess(f *census.File) *need {
	p.trace(f)
	n := &need{File: f, account: p.account(f.Key), tally: f.Tally(), paid: p.paid(f), limit: slack(f.Key.Size)}
	want := p.backlog.sponsor(n.tally.Wanters).Want
	if n.release = want.Release; want.Origin {
		n.origin, n.unranged = p.health(n.release), want.Unranged
	}
	if p.Blind {
		n.paid, n.limit = f.All(), min(n.limit, n.certain+blindSlack(f.Key.Size))
	} else if p.Blocked == "" {
		n.certain = n.spent
	}
	// While the origin is down, the one lease that tests it holds nothing back.
	down := n.origin != nil && n.origin.down(p.now)
	leased := p.leased(f, func(l *lease) bool { return live(l) && (!down || l.Site != "") })
	n.lacking = f.All().Difference(n.tally.Once)
	n.lacking.InPlaceDifference(leased)
	n.hoarded = p.hoarded(f, n.account)
	n.hoarded.InPlaceDifference(leased)
	if p.Blind {
		n.hoarded.InPlaceIntersection(blindPieces(f))
	}
	if n.lacking.IntersectionCardinality(n.paid) == 0 {
		n.strandedSince = p.now
	}
	if p.WANRate > 0 && n.lacking.Any() {
		n.pool = p.divide(n)
	}
	return n
}

// proving reports whether a member's disk may yet turn up what is lacking.
func (n *need) proving() bool { return len(n.tally.Unproven) > 0 && len(n.tally.Sealed) == 0 }

// affords reports whether the slack covers so many more bytes.
func (n *need) affords(bytes int64) bool { return n.spent+bytes <= n.limit }

// affordsLuxury is for spending that only saves time. It leaves half the slack
// for pieces that cannot be had in any other way.
func (n *need) affordsLuxury(bytes int64) bool {
	return n.spent+bytes <= min(n.limit, slack(n.Key.Size)/2)
}

// affordsAfter is affordsLuxury, until a wait has gone on so long that the pieces
// might as well be out of reach.
func (n *need) affordsAfter(waited time.Duration, bytes int64) bool {
	return n.affordsLuxury(bytes) || (waited > crawlWait && n.affords(bytes))
}

// review takes back the leases that others would finish sooner, and gives up on
// those that a member with a hung disk never returns.
func (p *plan) review() {
	for _, n := range p.needs {
		risked := int64(0)
		for _, l := range p.leases {
			if l.Key == n.Key && fromOrigin(l) && !l.revoked.IsZero() && !l.lapsed {
				risked += abandonCost(l)
			}
		}
		for _, l := range p.leases {
			if l.Key != n.Key || l.round != 0 || l.lapsed || !l.revoked.IsZero() || l.Audit {
				continue
			}
			late := p.route(l.Site).lateness(p.now, l)
			if l.Site != "" && (late > 0 || !p.reachable(l.Site)) {
				p.revoke(p.now, l)
			}
			if l.Site != "" || late <= 0 || len(n.tally.Wanters) < 2 {
				continue
			}
			// Nobody does better with a failing origin, and a slow answer must get its chance.
			helps := l.Count < n.Layout.Pieces() && (n.origin == nil || !n.origin.failing())
			if risked += abandonCost(l); late > hungAfter || (helps && n.affordsAfter(late, risked)) {
				p.revoke(p.now, l)
				p.fetcher(l.to).bench(p.now)
			}
		}
	}
	for _, l := range p.leases {
		l.lapsed = l.lapsed || (!l.revoked.IsZero() && p.now.Sub(l.revoked) > returnWait)
	}
	p.writeOff(func(l *lease) bool { return l.lapsed && l.to.Usable() && p.now.Sub(l.revoked) > hungAfter })
}

// abandonCost bounds the bytes lost by breaking off a lease: a piece, and what
// is on its way.
func abandonCost(l *lease) int64 {
	return min(l.Bytes(), l.Key.Layout().PieceLength+wire.InFlight)
}

// runLength returns how many pieces a route's next lease should have. Runs
// shrink towards the end of the work, so that the last leases end together, and
// vary by chance, so that the others do not: the link would idle for a round trip.
// The slack can replace one run for each slot.
func (p *plan) runLength(r *route, n *need) int {
	var left int64
	for _, other := range p.needs {
		left += other.Bytes(other.lacking)
	}
	bytes := int64(r.rate * max(runTime, maxOverlap*r.latency).Seconds())
	if r.rate == 0 {
		bytes = min(n.Key.Size/256, 4*n.Layout.PieceLength)
	}
	bytes = min(bytes, left/int64(2*r.slots), slack(n.Key.Size)/minSlots)
	return max(1, int(float64(bytes)/float64(n.Layout.PieceLength)*(0.5+p.Rand.Float64())))
}

// firstRun returns a lease on up to limit consecutive pieces of a set.
func (n *need) firstRun(pieces *bitset.BitSet, from uint, limit int) wire.Lease {
	first, ok := pieces.NextSet(from)
	if !ok {
		first, _ = pieces.NextSet(0)
	}
	count := 1
	for count < limit && pieces.Test(first+uint(count)) {
		count++
	}
	return wire.Lease{Key: n.Key, First: int(first), Count: count}
}

// grant drafts a lease, and charges the slack for what the origin has sent before.
func (p *plan) grant(n *need, w wire.Lease, to *census.Member) {
	w.ID = wire.LeaseID(p.Rand.Uint64())
	l := &lease{Lease: w, to: to, release: n.release, granted: p.now, epoch: p.route(w.Site).epoch}
	if !p.drafted {
		p.drafted, p.round = true, p.round+1
	}
	l.round = p.round
	pieces := run(n.File, w.First, w.Count)
	n.lacking.InPlaceDifference(pieces)
	n.hoarded.InPlaceDifference(pieces)
	if fromOrigin(l) {
		l.charged = n.Bytes(pieces.Intersection(n.paid))
		n.spent += l.charged
		l.Spent = n.spent
	}
	p.fetcher(to)
	p.supersede(p.now, w)
	p.add(l)
}
