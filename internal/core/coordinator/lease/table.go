// Package lease decides who brings which pieces into a site, and from where. A lease is permission for one member, its
// fetcher, to download a run of consecutive pieces from the origin or from another site.
//
// A [Table] keeps the leases that exist (table.go). Each call of [Table.Plan] is one round of decisions (plan.go):
//
//   - it works out what the site lacks (need.go) of each wanted file whose turn it is (agenda.go), and which pieces are
//     stuck on a slow fetcher (unreplicated.go) or with a holder that is out of reach (withheld.go);
//   - it revokes the leases that are late (review.go);
//   - it fills the links from other sites (import.go, pool.go, relay.go, sharing.go), except from those that send
//     wrong pieces (provenance.go), and over the paths that work (paths.go);
//   - it fills the origin link, choosing the file (origin.go), the pieces (offer.go), and then the fetcher (fetcher.go,
//     uploaders.go), which has to show that it is running (watched.go);
//   - it has a file with the wrong digest compared with the origin (audit.go), and fails it if no site can supply it (verdict.go);
//   - it tells the members why a file is not moving (notice.go, holdup.go).
//
// Small files may be leased together, as a pack (packs.go, packclaims.go).
//
// Members that do not want a file may fetch it for others as helpers (helper.go, weak.go, cache.go), also for other
// sites (lend.go, borrow.go). Package budget says how much a file may cost the origin, and package uplink how much a
// link can carry.
//
// The package does no I/O and reads no clock.
package lease

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/core/coordinator/budget"
	"github.com/kettle-swarm/kettle/internal/core/coordinator/federation"
	"github.com/kettle-swarm/kettle/internal/core/coordinator/uplink"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Config connects a table to the rest of its coordinator.
type Config struct {
	Site    string
	Tracker *availability.Tracker
	Sites   federation.Sites
	// Hub is shared with whatever else hears from the hub.
	Hub *uplink.Contact
	// OriginRate, if set, caps what the site takes from the origin, in bytes a second.
	OriginRate int64
	// WANRate, if set, does the same for each other site, and has the sites pool
	// their origin links.
	WANRate int64
	// NoLending keeps the site from fetching for other sites what it does not want itself.
	NoLending bool
	// DeadAfter is how long the site waits for another that has fallen silent with pieces that this one lent it.
	DeadAfter time.Duration
	// GiveUpAfter is how long a holder may supply nothing before all its pieces are fetched again.
	GiveUpAfter time.Duration
	Rand        *rand.Rand
	Send        func(wire.Addr, wire.Message)
}

// Table is a site's leases.
type Table struct {
	cfg      Config
	leases   leases
	leasesOf map[source.Key]leases // the same, by file
	agenda   agenda
	book     *budget.Book
	fetchers fetchers
	watches  map[source.Key]*watch
	origin   originLink
	imports  map[string]*importLink
	sharing  sharing
	helpers  helpers
	packs    packs
	// loans are what other sites ask this one to fetch.
	loans []*loan
	// As of the last round, ownDemand says that the site's own pulls had work for the origin link, and unstaffed has
	// the borrowed files for which no helper could be found.
	ownDemand bool
	unstaffed map[source.Key]bool
	// tinyFetcher is the member that was last leased a tiny file, or nil; see plan.tinyLoads.
	tinyFetcher *availability.Member
	// situation is that of the last round.
	situation Situation
	// round counts the plans that have drafted a lease.
	round uint64
	// metered is when meter was last called.
	metered time.Time
}

// watch is what the table remembers of a wanted file from one round to the next. Unlike the file's budget it is not
// replicated, since a new coordinator can do without it.
//
// Its times measure a wait, so it lasts only while some member wants the file. Otherwise whoever asked next would find
// that the pieces had long failed to spread, and the site would fetch them again beside an idle holder.
type watch struct {
	// began is when the file was first planned.
	began time.Time
	// exhaustedSince is since when no fetcher has had any allowance left, or zero.
	exhaustedSince time.Time
	// strandedSince is since when the site has lacked some piece that it has already fetched once, or the time of the
	// last round if it lacks none.
	strandedSince time.Time
	// lentMissing is since when no other site has offered some piece that this one lent, or zero.
	lentMissing time.Time
	// turnBegan is when the file was last given a turn; see agenda.
	turnBegan time.Time
	// withheldSince is since when the file has waited for holders that are out of reach, or zero; see suspectWait.
	withheldSince time.Time
	// auditedAt is when the last audit at the origin came back.
	auditedAt    time.Time
	unreplicated unreplicated
	provenance   provenance
	audit        audit
	notice       notice
}

// New returns an empty table.
func New(cfg Config) *Table {
	t := &Table{
		cfg: cfg, leasesOf: map[source.Key]leases{}, fetchers: newFetchers(), watches: map[source.Key]*watch{},
		origin: newOriginLink(cfg.OriginRate), imports: map[string]*importLink{},
		helpers: newHelpers(), packs: newPacks(), unstaffed: map[source.Key]bool{},
	}
	t.book = budget.NewBook(cfg.Tracker, t.onOrigin)
	for _, site := range cfg.Sites {
		site.Failing = func() []wire.Addr { return t.importLink(site.Name).paths.suppliers() }
	}
	return t
}

// Book returns the budgets that limit the table's leases.
func (t *Table) Book() *budget.Book { return t.book }

// Changed returns the accounts that have changed since the last call.
func (t *Table) Changed() []wire.Account { return t.book.Changed() }

func (t *Table) watch(key source.Key) *watch {
	if t.watches[key] == nil {
		t.watches[key] = &watch{}
	}
	return t.watches[key]
}

// Drafts returns the earliest and the latest round that may have leases waiting to
// be dispatched, or zeros.
func (t *Table) Drafts() (first, last uint64) {
	if i := slices.IndexFunc(t.leases, (*lease).draft); i >= 0 {
		return t.leases[i].round, t.round
	}
	return 0, 0
}

// NewRound returns a round that is later than that of every draft so far, and has none of its own.
func (t *Table) NewRound() uint64 {
	t.round++
	return t.round
}

// Dispatch sends the leases that were drafted up to a round. Call it only once every replica has that round's budget.
// Then no byte leaves the origin that the next coordinator does not know of, even if this one has been cut off and does
// not know it yet. Drafts whose fetchers have not been heard stay behind; see UnheardFetchers.
func (t *Table) Dispatch(now time.Time, round uint64) {
	var waited time.Duration
	for _, l := range t.leases {
		if l.draft() && l.round <= round && !l.awaitsFetcher(now) {
			waited = max(waited, now.Sub(l.granted))
			t.send(now, l)
		}
	}
	t.origin.Delayed(waited)
	for _, p := range t.origin.paces {
		p.route.Delayed(waited)
	}
}

func (t *Table) send(now time.Time, l *lease) {
	t.meter(now)
	l.crowding = t.crowding(l)
	l.round = 0
	l.granted = now
	t.cfg.Send(l.to.Addr, new(l.Lease))
	if l.fetches() {
		t.packs.awaitReport(now, l.Key, l.to)
	}
}

// crowding returns how many times as long as usual a lease may take that is sent now. Drafts pile up while a replica is slow
// to confirm them, and then start together. Each gets that much less of the link, through no fault of its fetcher.
func (t *Table) crowding(l *lease) int64 {
	route := t.route(l)
	large := t.leases.running(func(other *lease) bool { return other.Bytes() >= wire.MaxData && t.route(other) == route })
	return int64(large / route.Slots())
}

// Adopt replaces a member's leases with those that it says it is working on.
func (t *Table) Adopt(now time.Time, m *availability.Member, working []wire.Lease) {
	t.writeOff(func(l *lease) bool {
		return l.to == m && !slices.ContainsFunc(working, func(w wire.Lease) bool { return w.ID == l.ID })
	})
	for _, w := range working {
		switch l, h := t.leases.find(m, w.ID), m.Holding(w.Key); {
		case l == nil && h != nil:
			t.add(&lease{Lease: w, to: m, release: h.Want.Release, granted: now, redated: true, ratio: 1})
		case l != nil && l.askedBack(): // The Revoke may have been lost with the last session.
			t.cfg.Send(m.Addr, &wire.Revoke{ID: l.ID})
		}
	}
	t.adoptPacks(now, m)
}

// Lapse stops counting on the leases of a member that has gone silent. They are revoked only when their pieces are
// leased to somebody else, because interrupting a download wastes bytes, which a small file cannot afford.
func (t *Table) Lapse(now time.Time, m *availability.Member) {
	t.retract(now, func(l *lease) bool { return l.to == m })
	for _, l := range t.leases {
		if l.to == m && !l.lapsed {
			l.lapsed = true
			t.fetchers.of(m).rest(now)
		}
	}
}

// Leave drops the leases of a member whose process is ending. It may come back with the files that its packs had brought.
func (t *Table) Leave(now time.Time, m *availability.Member) {
	t.Lapse(now, m)
	t.drop(m)
}

// MarkDead drops a dead member's leases.
func (t *Table) MarkDead(m *availability.Member) {
	t.drop(m)
	t.endClaims(func(u unreported) bool { return u.by == m })
}

func (t *Table) drop(m *availability.Member) {
	t.writeOff(func(l *lease) bool { return l.to == m })
	t.forget(m)
}

// MarkDormant drops the leases of a member that has long been paused, as far as the origin bound allows.
func (t *Table) MarkDormant(m *availability.Member) {
	t.writeOffDormant()
	t.forget(m)
}

func (t *Table) forget(m *availability.Member) {
	delete(t.fetchers.records, m)
	delete(t.helpers.offers, m)
	delete(t.helpers.tried, m)
}

// Return ends a lease, and learns from how it went.
func (t *Table) Return(now time.Time, m *availability.Member, ret wire.Return) {
	if l := t.leases.find(m, ret.ID); l != nil {
		t.meter(now)
		t.take(func(other *lease) bool { return other == l })
		t.end(now, l, ret)
	}
}

// retract undoes the drafts that match, as if they had come back untouched.
func (t *Table) retract(now time.Time, match func(*lease) bool) {
	for _, l := range t.take(func(l *lease) bool { return l.draft() && match(l) }) {
		t.end(now, l, wire.Return{})
	}
}

func (t *Table) end(now time.Time, l *lease, ret wire.Return) {
	t.book.Touch(l.Key)
	if l.Audit {
		t.audited(now, l, ret)
		return
	}
	// A lease may be revoked before its fetcher's own timeout. If it had brought nothing, that still counts as a
	// failure, or an origin that sends nothing would never count as down.
	if ret.Bytes == 0 && ret.Problem == nil && l.askedBack() && !l.lapsed {
		ret.Problem = errcode.New(errcode.Unavailable,
			"the origin sent nothing for %s", ret.Elapsed.Round(100*time.Millisecond))
		if l.imports() {
			ret.Problem = errcode.New(errcode.Unavailable, "%s in site %q did not deliver", l.From, l.Site)
		}
	}
	ret.Bytes = min(ret.Bytes, l.Bytes())
	ret.Wasted = min(ret.Wasted, l.Bytes()+wire.InFlight)
	l.addTo(&t.sharing.returned, ret.Bytes)
	ret.Saved = max(0, min(ret.Saved, ret.Bytes-1))
	if (ret.Bytes > 0 || l.askedBack()) && !l.lapsed && !l.redated {
		t.route(l).Flow.Observe(ret.Bytes-ret.Saved, l.linkTime)
		t.route(l).Width.Observe(l.widens, ret.Bytes-ret.Saved, l.linkTime)
	}
	if ret.Bytes > 0 && ret.Problem == nil && !l.lapsed {
		// A piece that was asked back half way shows a thin link. A small file that was late shows only that something paused.
		piece := l.Key.Layout().PieceLength
		tooShort := ret.Bytes < piece && (!l.askedBack() || l.Bytes() < piece)
		sample := uplink.Sample{Return: ret, Epoch: l.epoch, TooShort: tooShort}
		sample.Bytes -= ret.Saved
		if l.imports() && t.route(l).Observe(now, sample) || !l.imports() && t.origin.observe(now, l, sample) {
			t.fetchers.of(l.to).deprioritise(now)
		}
	}
	if l.imports() {
		t.importLink(l.Site).health.Record(now, l.granted, l.Lease, ret)
		t.importLink(l.Site).record(now, l, ret)
		t.imported(l, ret)
	} else {
		t.fetched(now, l, ret)
	}
}

// fetched ends a lease on the origin.
func (t *Table) fetched(now time.Time, l *lease, ret wire.Return) {
	t.origin.bucket.Refund(l.Bytes() - ret.Bytes)
	t.packReturned(now, l, ret)
	t.book.Settle(l.Key, l.charged, ret)
	if f := t.cfg.Tracker.File(l.Key); f != nil && ret.Bytes > 0 {
		sent := l.Count
		if ret.Bytes < l.Bytes() {
			sent = int(ret.Bytes / f.Layout.PieceLength)
		}
		t.book.NoteSent(l.Key, f.Run(l.First, sent))
	}
	if ret.Bytes > 0 && l.charged == 0 {
		t.watch(l.Key).unreplicated.follow(now, l)
	}
	t.noteContact(now, l, ret)
	if ret.Problem != nil {
		ret.Problem = t.blame(now, l, ret)
		if ret.Problem == nil {
			return
		}
	}
	health := t.origin.health(l.release)
	wasFailing := health.Failing()
	granted := l.granted
	if l.redated && ret.Problem == nil { // It may have been served before the origin began to fail, and so shows no recovery.
		granted = time.Time{}
	}
	health.Record(now, granted, l.Lease, ret)
	if health.Failing() && !wasFailing {
		// Drafts pile up while a replica is slow to confirm them. Withdraw them, because a failing origin gets one
		// lease at a time, and each failure may cost slack.
		t.retract(now, func(other *lease) bool { return other.fetches() && other.release == l.release })
	}
}

// noteContact learns from a lease on the origin whether its holder reaches the hub.
func (t *Table) noteContact(now time.Time, l *lease, ret wire.Return) {
	switch {
	case !l.onHub():
	case ret.Bytes > 0:
		t.cfg.Hub.Reached(now, l.to.Addr)
	case ret.Problem != nil && ret.Problem.Kind == errcode.Unavailable:
		t.cfg.Hub.Expect(now)
		t.cfg.Hub.Doubt(l.granted, l.to.Addr)
	}
}

// blame acts on the part of a failure at the origin that concerns only one member, or one token.
// It returns what counts against the origin itself, and so against every member, or nil.
func (t *Table) blame(now time.Time, l *lease, ret wire.Return) *errcode.Error {
	t.fetchers.of(l.to).rest(now)
	if l.Source != nil {
		return t.blameHelper(now, l, ret.Problem)
	}
	if ret.Problem.Local {
		t.cfg.Send(l.to.Addr, &wire.Notice{Key: l.Key, Problem: ret.Problem})
		return nil
	}
	switch why := *ret.Problem; why.Kind {
	case errcode.Denied: // Others may have better tokens, so only this member's pull can end.
		if t.fetchers.of(l.to).denied() {
			t.cfg.Send(l.to.Addr, &wire.Notice{Key: l.Key, Problem: ret.Problem})
		}
		return nil
	case errcode.Disk, errcode.NoSpace: // The member's own trouble, which has ended its pull.
		return nil
	default:
		if why.Kind != errcode.Throttled && why.RetryAfter == 0 {
			return ret.Problem
		}
		if !t.origin.pauses.start(now, l.to.Holding(l.Key), ret) {
			return nil
		}
		// Each pause counts as one failure, so that an origin which throttles every
		// token is tried by one at a time, and not by hundreds at once.
		why.RetryAfter = 0
		return &why
	}
}

// writeOff drops leases that will never be returned. The origin may have sent their pieces already, so those that the
// site still lacks are charged to the file's slack.
func (t *Table) writeOff(gone func(*lease) bool) {
	for _, l := range t.take(gone) {
		t.book.Touch(l.Key)
		if f := t.cfg.Tracker.File(l.Key); f != nil && l.fetches() {
			lost := f.Run(l.First, l.Count)
			lost.InPlaceDifference(f.Tally().Once)
			lost.InPlaceDifference(t.leased(f, (*lease).brings))
			t.book.WriteOff(f, lost)
		}
	}
}

func (t *Table) add(l *lease) {
	t.leases = append(t.leases, l)
	t.leasesOf[l.Key] = append(t.leasesOf[l.Key], l)
	if f := t.cfg.Tracker.File(l.Key); f != nil && l.Lent {
		t.book.Lend(l.granted, l.Key, f.Run(l.First, l.Count))
	}
	t.book.Touch(l.Key)
}

func (t *Table) revoke(now time.Time, l *lease) {
	if !l.askedBack() {
		l.revoked = now
		t.cfg.Send(l.to.Addr, &wire.Revoke{ID: l.ID})
	}
}
