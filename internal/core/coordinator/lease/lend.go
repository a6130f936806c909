package lease

import (
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/core/coordinator/uplink"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// A site lends its origin link by having helpers fetch what another site's polls ask for. The borrower imports those
// pieces as it would from any pooling site.
//
// What a site lends counts toward its own bound, although the caches drop it. So a piece is never lent twice, and if
// the site later wants the file itself, it takes the pieces that it lent from another site that has them.

const (
	// borrowLife is how long a poll's request is worked on. Polls come ten times a second.
	borrowLife = 1500 * time.Millisecond
	// lendAhead is how far a lender may get ahead of its borrowers, as a time at the rate between sites.
	lendAhead = 2 * time.Second
)

// loan is one site's latest request for one file.
type loan struct {
	wire.Borrow
	site string
	at   time.Time
}

// Lend takes what a poll of another site asks this site to fetch. It replaces that site's last request.
func (t *Table) Lend(now time.Time, site string, borrows []wire.Borrow) {
	if t.cfg.WANRate == 0 || t.cfg.NoLending {
		return
	}
	t.loans = slices.DeleteFunc(t.loans, func(l *loan) bool { return l.site == site })
	for _, b := range borrows {
		t.loans = append(t.loans, &loan{Borrow: b, site: site, at: now})
	}
}

// Lending reports whether other sites can count on this one to fetch a share of a file that it does not want.
func (t *Table) Lending(now time.Time, key source.Key) bool {
	i := slices.IndexFunc(t.loans, func(l *loan) bool { return l.Source.Key == key })
	if i < 0 || t.ownDemand || t.cfg.Hub.Lost(now) || t.helpers.pausedUntil.Sub(now) > uplink.LongPause {
		return false
	}
	health := t.origin.releases[t.loans[i].Release]
	return !t.unstaffed[key] && (health == nil || !health.Down(now))
}

// borrowed reports whether another site has lately asked for a file.
func (t *Table) borrowed(key source.Key) bool {
	return slices.ContainsFunc(t.loans, func(l *loan) bool { return l.Source.Key == key })
}

// lackedRemotely returns the pieces of a file that some borrower lacks, or nil if the file has no borrower.
func (t *Table) lackedRemotely(f *availability.File) (pieces *bitset.BitSet) {
	for _, l := range t.loans {
		if l.Source.Key != f.Key {
			continue
		}
		if pieces == nil {
			pieces = f.None()
		}
		pieces.InPlaceUnion(l.Lacks.Unpack(f.Layout.Pieces()))
	}
	return pieces
}

// undelivered returns how many bytes the caches hold that a borrower has yet to take.
func (p *plan) undelivered() (bytes int64) {
	for _, n := range p.lent {
		bytes += n.Bytes(p.lackedRemotely(n.File).Intersection(n.tally.Once).Difference(stored(n.File)))
	}
	return bytes
}

// lenders returns how many helpers fetch a file for other sites: enough for their caches to hold half as much again as
// lendAhead allows.
func (p *plan) lenders() int {
	needed := 1.5 * lendAhead.Seconds() * float64(p.cfg.WANRate) / lentCache
	return min(max(int(needed)+1, uplink.MinSlots), uplink.MaxSlots)
}

// assessLoans adds the files that only other sites want to the round, and finds helpers for them.
func (p *plan) assessLoans() {
	p.loans = slices.DeleteFunc(p.loans, func(l *loan) bool { return p.now.Sub(l.at) > helpLinger })
	p.ownDemand = slices.ContainsFunc(p.needs, func(n *need) bool { return n.origin != nil && n.lacking.Any() })
	clear(p.unstaffed)
	var seen []source.Key
	for _, l := range p.loans {
		key := l.Source.Key
		f := p.cfg.Tracker.File(key)
		wanted := f != nil && len(f.Tally().Wanters) > 0
		if wanted || p.now.Sub(l.at) > borrowLife || slices.Contains(seen, key) {
			continue
		}
		seen = append(seen, key)
		if n := p.assessLoan(l); n != nil {
			p.lent = append(p.lent, n)
			p.lacking += n.Bytes(n.lacking)
		}
	}
}

// assessLoan returns what is to be fetched of a file for all its borrowers, or nil if there is nobody to do it yet.
func (p *plan) assessLoan(first *loan) *need {
	key := first.Source.Key
	if !p.book.MayLend(p.now, key) {
		p.unstaffed[key] = true
		return nil
	}
	f := p.cfg.Tracker.File(key)
	known := f != nil
	if !known {
		f = &availability.File{Key: key, Layout: key.Layout()}
	}
	n := &need{
		File: f, tally: f.Tally(), lent: true, release: first.Release, origin: p.origin.health(first.Release),
		lacking: f.None(), unreplicatedPieces: f.None(), overdue: f.None(), returnable: f.None(),
		pool: &pool{share: f.None(), held: f.None(), fetching: f.None()},
	}
	for _, l := range p.loans {
		if l.Source.Key == key && p.now.Sub(l.at) <= borrowLife {
			n.pool.share.InPlaceUnion(l.Share.Unpack(f.Layout.Pieces()))
			n.lacking.InPlaceUnion(l.Spare.Unpack(f.Layout.Pieces()))
		}
	}
	n.lacking.InPlaceUnion(n.pool.share)
	n.lacking.InPlaceDifference(p.book.Lent(key))
	n.lacking.InPlaceDifference(n.tally.Paid)
	if n.lacking.Any() {
		p.unstaffed[key] = !p.useHelpers(n, p.helpers.team(p.now, key), &first.Source, p.lenders())
	}
	if !known {
		return nil
	}
	n.watch = p.watch(key)
	n.budget = p.book.Budget(p.now, f, p.knowledge())
	n.lacking.InPlaceDifference(n.budget.Paid) // The slack is for the site's own pulls.
	if p.Awaiting {                            // A member that has yet to report may have lent any of the pieces.
		n.lacking.ClearAll()
	}
	return n
}

// reviewLent returns the pieces of a wanted file that this site once lent, and can expect to get back from another
// site. The origin is not asked for those.
//
// The other lent pieces are treated like those of a member that has fallen silent. They stay paid, so that fetching
// them again costs slack, until every other site has said that it does not have them or DeadAfter has passed.
func (p *plan) reviewLent(f *availability.File, w *watch) (returnable *bitset.BitSet) {
	returnable = f.None()
	lent := p.book.Lent(f.Key)
	if lent == nil {
		return returnable
	}
	away := lent.Difference(f.Tally().Paid)
	away.InPlaceDifference(p.leased(f, (*lease).fetches))
	if p.cfg.WANRate == 0 { // The sites no longer pool their links, so nothing comes back.
		p.book.ForgetLent(f.Key, away)
		return returnable
	}
	unsure := false
	for _, site := range p.cfg.Sites {
		switch theirs := site.Availability(f.Key); {
		case theirs == nil && (site.Unknown() || site.Reachable()), theirs != nil && theirs.Proving:
			returnable.InPlaceUnion(away) // It is about to say what it holds.
		case theirs == nil:
			unsure = true
		case p.importLink(site.Name).health.Down(p.now):
			unsure = unsure || theirs.Unsure || theirs.Held.IntersectionCardinality(away) > 0
		default:
			unsure = unsure || theirs.Unsure
			returnable.InPlaceUnion(theirs.Held.Intersection(away))
		}
	}
	missing := away.Difference(returnable)
	// A doubted copy is the last resort. Its wrong piece is probably not among these, and if it is, an audit finds it.
	for _, site := range p.cfg.Sites {
		if missing.Any() && !w.provenance.doubted && !p.importLink(site.Name).health.Down(p.now) &&
			site.Availability(f.Key).AcceptDoubted(missing) {
			returnable.InPlaceUnion(missing)
			missing.ClearAll()
		}
	}
	if away.None() || (missing.None() && !unsure) {
		w.lentMissing = time.Time{}
	} else if w.lentMissing.IsZero() {
		w.lentMissing = p.now
	}
	if !unsure || p.now.Sub(w.lentMissing) > p.cfg.DeadAfter {
		p.book.ForgetLent(f.Key, missing)
	}
	return returnable
}
