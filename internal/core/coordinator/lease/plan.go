package lease

import (
	"maps"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/core/coordinator/budget"
	"github.com/kettle-swarm/kettle/internal/core/coordinator/uplink"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Situation is what the coordinator knows that the table does not.
type Situation struct {
	// Blocked, if not empty, is why nothing may be leased.
	Blocked string
	// Stranded is set if that is for lack of a majority, and so no brief delay.
	Stranded bool
	// BudgetUnknown is set while the coordinator cannot be sure what an earlier one has spent, because a member that
	// has not reported may hold pieces.
	BudgetUnknown bool
	// Awaiting is set while some member has yet to report to this coordinator.
	Awaiting bool
	// AllPresent is set if no member is silent. Those that are awaited then report, but have yet to acknowledge the term.
	AllPresent bool
	// Unheard are the silent members that have never reported to this coordinator.
	Unheard []wire.Addr
	// ReportInterval is how often most members report.
	ReportInterval time.Duration
	// ListingShared is when several members were last given one listing.
	ListingShared time.Time
	// Succession are the coordinator, and then its successors.
	Succession []wire.Addr
}

func (s Situation) knowledge() budget.Knowledge {
	switch {
	case s.BudgetUnknown:
		return budget.Unknown
	case s.Blocked != "":
		return budget.Undecided
	default:
		return budget.Known
	}
}

// plan is one round of decisions.
type plan struct {
	*Table
	Situation
	now          time.Time
	needs        []*need
	lent         []*need // the files that only other sites want
	remaining    remaining
	lacking      int64 // bytes, summed over the needs
	drafted      bool
	originGrants int
	suspect      map[string]bool // by site; see shuns

	// These are worked out when first needed; see volunteers, cacheUse and backlogs.
	backlogOf    map[*uplink.Route]backlog
	volunteering []*availability.Member
	cached       map[*availability.Member]int64
}

// Plan drafts and revokes leases. It returns the files to ask other sites about.
func (t *Table) Plan(now time.Time, s Situation) (remote []source.Key) {
	t.meter(now)
	t.reviewAgenda(now)
	t.situation = s
	p := &plan{Table: t, Situation: s, now: now, remaining: t.agenda.remaining}
	if s.Blocked != "" {
		// By the time they could be sent, another coordinator may have leased the same pieces.
		t.retract(now, (*lease).draft)
	}
	t.origin.pauses.expire(now, p.remaining)
	t.fetchers.findLaggards(now)
	p.revive()
	t.writeOffDormant()
	p.noteSilence()
	p.reviewPacks()
	for _, f := range t.agenda.files {
		if len(f.Tally().Wanters) == 0 { // Those who want it are silent, so no holder is to blame for their wait.
			t.watch(f.Key).unreplicated = unreplicated{}
			continue
		}
		n := p.assess(f)
		p.needs = append(p.needs, n)
		p.lacking += n.Bytes(n.lacking)
	}
	p.suspect = p.suspects()
	for _, n := range p.needs {
		if p.cfg.WANRate > 0 && n.lacking.Any() && !p.alone(n) {
			n.pool = p.divide(n)
		}
	}
	p.watchSharing()
	p.assessLoans()
	p.review()
	p.backlogOf = nil // The review may have dropped leases.
	p.tendCaches()
	if s.Blocked == "" {
		// A link that has been failing gets only what the other sources leave, or it could keep the last pieces from them for ever.
		healthy, troubled := p.sitesByTrouble()
		p.grantImports(healthy)
		p.grantOrigin()
		p.grantImports(troubled)
	}
	for _, n := range p.needs {
		if isPack(n.Key) {
			p.tendPack(n)
		} else {
			p.arrangeAudit(n)
		}
		p.explain(n)
		if len(n.tally.Doubted) > 0 || (p.mayImport(n) && !n.tally.Once.All()) {
			remote = append(remote, n.Key)
		}
	}
	p.arrangeBorrowing()
	p.forgetReleases()
	return remote
}

// forgetReleases drops what the links know of the releases that nobody waits for.
func (p *plan) forgetReleases() {
	awaited := map[uint64]bool{}
	for _, n := range slices.Concat(p.needs, p.lent) {
		awaited[n.release] = true
	}
	over := func(release uint64) bool {
		_, wanted := p.remaining[release]
		return !awaited[release] && (!wanted || !p.agenda.crowded)
	}
	maps.DeleteFunc(p.origin.releases, func(release uint64, _ *uplink.Health) bool { return over(release) })
	maps.DeleteFunc(p.origin.paces, func(release uint64, _ *pace) bool { return over(release) })
	p.origin.turns.expire(over)
	for _, link := range p.imports {
		link.turns.expire(over)
		link.paths.expire(p.now)
		link.cool(p.now)
		maps.DeleteFunc(link.savings, func(release uint64, _ *savings) bool { return over(release) })
	}
}

// runLength returns how many pieces a link's next lease should have. Leases get shorter as the work that is left runs
// out, so that the last ones end together. Their lengths are also randomised, so that the earlier ones do not all end
// together and leave the link idle for a round trip. None is longer than the slack could replace for each slot. Ratio
// is the share of a piece's bytes that is expected to cross the link after coding.
func (p *plan) runLength(r *uplink.Route, n *need, left int64, ratio float64) int {
	bytes, known := r.RunBytes()
	if !known {
		bytes = min(n.Key.Size/256, 4*n.Layout.PieceLength)
	}
	bytes = min(bytes, budget.Slack(n.Key.Size)/uplink.MinSlots)
	bytes = min(int64(float64(bytes)/ratio), left/int64(2*r.Slots()))
	return max(1, int(float64(bytes)/float64(n.Layout.PieceLength)*(0.5+p.cfg.Rand.Float64())))
}

// grant drafts a lease, and charges the file's slack for those of its pieces that the origin has sent before.
//
// A lease that takes pieces from another site is sent at once. It cannot cost the origin a byte, so no successor needs to know of it.
func (p *plan) grant(n *need, w wire.Lease, to *availability.Member) *lease {
	w.ID = wire.LeaseID(p.cfg.Rand.Uint64())
	l := &lease{Lease: w, to: to, release: n.release, granted: p.now, ratio: 1}
	if l.imports() && !l.Audit {
		l.ratio = p.importLink(l.Site).savingsOf(n.release).ratio
	}
	if h := to.Holding(w.Key); h != nil && l.unranged() {
		l.heldBefore = n.Bytes(h.Held())
	}
	l.route = p.route(l)
	l.epoch, l.widens = l.route.Epoch(), !l.Audit && l.route.Width.Grant()
	pieces := n.Run(w.First, w.Count)
	p.lacking -= n.Bytes(n.lacking.Intersection(pieces))
	n.lacking.InPlaceDifference(pieces)
	n.unreplicatedPieces.InPlaceDifference(pieces)
	n.overdue.InPlaceDifference(pieces)
	if l.fetches() {
		l.charged = n.budget.Charge(pieces)
		l.Spent = n.budget.Spent()
		n.exposed += l.Bytes()
	}
	if l.fetches() && n.Key.Tiny() {
		p.tinyFetcher = to
	}
	p.fetchers.of(to) // A member that has a record has been tried.
	p.supersede(l)
	p.add(l)
	p.addToBacklog(l)
	if l.imports() && !l.Audit {
		p.send(p.now, l)
		return l
	}
	if !p.drafted {
		p.drafted = true
		p.round++
	}
	l.round = p.round
	return l
}

// supersede revokes the lapsed leases that a new one overlaps. An import does not revoke a lease on the origin, because
// if the import then failed, the origin would have to send those pieces again.
func (p *plan) supersede(by *lease) {
	for _, l := range p.leasesOf[by.Key] {
		if l.lapsed && l.overlaps(by.Lease) && (l.imports() || !by.imports()) {
			p.revoke(p.now, l)
		}
	}
}
