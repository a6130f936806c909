package lease

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/core/coordinator/budget"
	"github.com/kettle-swarm/kettle/internal/core/coordinator/uplink"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// A helper is a member that fetches a file that it did not ask for. It takes ordinary leases under the file's ordinary
// budget, and the tracker counts its cached pieces like anybody's, so the origin bound needs no rule for it.
//
// This file finds the helpers, and where they can get the file. cache.go decides what they keep, weak.go uses them in
// place of askers with slow uplinks, and lend.go and borrow.go use them for other sites. An asker is a member that
// wants the file itself. None of this state is replicated, since helpers say what they are doing in their reports.

const (
	// replyWait is how long a member has to answer a Help or a Locate before another is asked.
	replyWait = time.Second
	// locatePause is how long to wait before asking again for a file's source, after a reply that gave none.
	locatePause = 5 * time.Second
	// helpLinger is how long helpers keep a file that nobody waits for. It outlasts the restart of an asker, and the
	// change of a borrowing site's coordinator.
	helpLinger = 10 * time.Second
	// introducedAskers is how many askers are introduced to each new helper. The others get its pieces from them.
	introducedAskers = 4
)

// Offer is what a member is ready to do for others.
type Offer struct {
	// Hub is the name of the hub that it asks.
	Hub string
	// Cache is how many bytes it will hold for others. Zero means that it never helps.
	Cache int64
	// Lends is set if it will also fetch for other sites.
	Lends bool
}

// helpers is the table's knowledge of who helps with what.
type helpers struct {
	offers map[*availability.Member]Offer
	teams  map[source.Key]*team
	// tried are the members that have been helpers.
	tried map[*availability.Member]bool
	// pausedUntil is the end of the pause that the origin last asked of a helper. Helpers send no token, so they share
	// one quota.
	pausedUntil time.Time
	// reviewed is when the caches were last looked at.
	reviewed time.Time
}

// team is the helpers of one file.
type team struct {
	// needed is when somebody last waited for the file, here or in a site that borrows it.
	needed time.Time
	// invited are the members that have been sent a Help, and when. An entry ends with the member's reply.
	invited map[*availability.Member]time.Time
	// barred says until when a member is not used for this file.
	barred map[*availability.Member]time.Time
	// problem is why a helper was last barred.
	problem *errcode.Error
	weak    weakAskers

	// source is nil until an asker has said where the file is. hub is the address of that asker's hub.
	source  *wire.Source
	hub     string
	expires time.Time // of the source's link
	// locateAt is when to ask for the source again, and turn picks whom.
	locateAt time.Time
	turn     int
	// storeAt is when a helper may next be told to keep the whole file.
	storeAt time.Time
}

func newHelpers() helpers {
	return helpers{
		offers: map[*availability.Member]Offer{}, teams: map[source.Key]*team{}, tried: map[*availability.Member]bool{},
	}
}

func (hs *helpers) team(now time.Time, key source.Key) *team {
	if hs.teams[key] == nil {
		hs.teams[key] = &team{
			needed: now, invited: map[*availability.Member]time.Time{}, barred: map[*availability.Member]time.Time{},
		}
	}
	return hs.teams[key]
}

// keys returns the files that have a team, in order.
func (hs *helpers) keys() []source.Key {
	return slices.SortedFunc(maps.Keys(hs.teams), source.Key.Compare)
}

// Offered takes what a member is ready to do for others.
func (t *Table) Offered(m *availability.Member, offer Offer) { t.helpers.offers[m] = offer }

// Helps takes the report of a helper's holding, and reports whether it is a new helper's.
func (t *Table) Helps(now time.Time, m *availability.Member, f *availability.File) (joined bool) {
	team := t.helpers.team(now, f.Key)
	_, joined = team.invited[m]
	if !joined {
		return false
	}
	delete(team.invited, m)
	t.helpers.tried[m] = true
	// Each helper meets the same askers for every file of a release, so that they can share a connection.
	askers := f.Tally().Wanters
	for i := range min(introducedAskers, len(askers)) {
		asker := askers[(m.Rank%uint64(len(askers))+uint64(i))%uint64(len(askers))]
		t.cfg.Send(asker.Member.Addr, &wire.Introduce{Key: f.Key, Peers: []wire.Addr{m.Addr}, Rescue: true})
	}
	return true
}

// Located records an asker's reply about where helpers can get a file.
func (t *Table) Located(now time.Time, m *availability.Member, s *wire.Source) {
	team := t.helpers.teams[s.Key]
	if team == nil {
		return
	}
	team.locateAt = now.Add(locatePause)
	if !s.Usable() && team.usableSource(now) != nil {
		return
	}
	team.source = s
	team.hub = t.helpers.offers[m].Hub
	team.expires = now.Add(s.Life)
	if s.Link != "" {
		team.locateAt = now.Add(max(s.Life/2, replyWait))
	}
}

// usableSource returns where helpers can get the file now, or nil.
func (tm *team) usableSource(now time.Time) *wire.Source {
	if !tm.source.Usable() || (tm.source.Link != "" && !now.Before(tm.expires)) {
		return nil
	}
	return tm.source
}

// locate returns where helpers can get a wanted file, or nil. It has the askers take turns to say, until one can.
func (p *plan) locate(n *need, team *team) *wire.Source {
	s := team.usableSource(p.now)
	if (s != nil && s.Link == "") || p.now.Before(team.locateAt) {
		return s
	}
	askers := slices.DeleteFunc(slices.Clone(n.tally.Wanters), func(h *availability.Holding) bool {
		return !h.Want.Origin
	})
	if len(askers) > 0 {
		p.cfg.Send(askers[team.turn%len(askers)].Member.Addr, &wire.Locate{Key: n.Key})
		team.turn++
		team.locateAt = p.now.Add(replyWait)
	}
	return s
}

// chooseFetchers decides who may take a wanted file from the origin. That is those who asked for it, unless none of
// them can reach the hub, or none can pass pieces on.
func (p *plan) chooseFetchers(n *need) {
	n.fetchers = n.tally.Wanters
	if !n.ofHub {
		return
	}
	if p.cfg.Hub.Divided() {
		able := slices.DeleteFunc(slices.Clone(n.fetchers), func(h *availability.Holding) bool {
			return !h.Want.Origin || !p.cfg.Hub.Reaches(h.Member.Addr)
		})
		if len(able) == 0 && isPack(n.Key) {
			n.cutOff, n.fetchers = true, nil
			return
		} else if len(able) == 0 {
			p.useGateways(n)
			return
		}
		n.fetchers = able
	}
	if !isPack(n.Key) { // A helper would not know its files.
		p.relieveWeakAskers(n)
	}
}

// useGateways makes helpers the fetchers of a file whose askers are all cut off from the hub.
func (p *plan) useGateways(n *need) {
	n.cutOff = true
	size := uplink.MinSlots
	if n.doubted() {
		size = 1 // It is for the audit.
	} else if n.tally.Once.All() {
		return
	}
	team := p.helpers.team(p.now, n.Key)
	s := p.locate(n, team)
	if s == nil && team.source != nil {
		return // Only the askers can fetch it, so they go on trying.
	}
	n.fetchers = nil
	if s != nil && !p.useHelpers(n, team, s, size) {
		n.fetchers = n.tally.Wanters
	}
}

// useHelpers makes helpers the file's fetchers, and recruits more until there are size of them. It reports whether
// there are any, or soon will be.
func (p *plan) useHelpers(n *need, team *team, s *wire.Source, size int) bool {
	fit := func(m *availability.Member) bool {
		if n.lent { // A lender asks whichever hub it has.
			return p.helpers.offers[m].Lends && p.cfg.Hub.Reaches(m.Addr)
		}
		return p.sharesHub(m, team)
	}
	members := p.recruit(n, team, min(size, n.Layout.Pieces()), fit)
	if len(members)+len(team.invited) == 0 {
		return false
	}
	n.source = s
	n.fetchers = members
	return true
}

// sharesHub reports whether a member reaches the hub that a file's askers use. A site shares only what one hub says.
func (p *plan) sharesHub(m *availability.Member, team *team) bool {
	return p.helpers.offers[m].Hub == team.hub && p.cfg.Hub.Reaches(m.Addr)
}

// recruit returns the holdings of a file's helpers that are fit for a job, and invites others until there are size.
func (p *plan) recruit(n *need, team *team, size int, fit func(*availability.Member) bool) []*availability.Holding {
	key := n.Key
	suits := func(m *availability.Member) bool {
		return p.helpers.offers[m].Cache >= key.Layout().PieceLength && !p.now.Before(team.barred[m]) && fit(m)
	}
	var members []*availability.Holding
	sound, away := 0, 0
	for _, h := range helpersOf(p.cfg.Tracker.File(key)) {
		if h.Usable() && slices.Contains(n.away, h) {
			away++
		} else if h.Usable() && suits(h.Member) {
			members = append(members, h)
			sound += flag(!p.fetchers.deprioritised(p.now, h.Member))
		}
	}
	// A helper that is accused of giving nothing can clear itself only by giving a piece, so it needs a lease first.
	for _, h := range helpersOf(p.cfg.Tracker.File(key)) {
		owes := slices.Contains(n.away, h) && h.Held().Any()
		if len(members) == 0 && h.Member.Present() && suits(h.Member) && !owes {
			members = append(members, h)
		}
	}
	for m, at := range team.invited {
		if p.now.Sub(at) > replyWait {
			delete(team.invited, m)
			team.barred[m] = p.now.Add(restTime)
		}
	}
	// Slow helpers are replaced, but a slow origin must not draw in the whole site.
	short := min(size-sound, 2*size-len(members)-away) - len(team.invited)
	if short <= 0 || p.Blocked != "" {
		return members
	}
	trusted := slices.DeleteFunc(slices.Clone(p.volunteers()), n.Suspected)
	for _, m := range append(trusted, p.volunteers()...) {
		if _, invited := team.invited[m]; short > 0 && !invited && m.Holding(key) == nil && suits(m) {
			team.invited[m] = p.now
			p.cfg.Send(m.Addr, &wire.Help{Key: key})
			short--
		}
	}
	// A member with a part of the file that it no longer wants is the last choice, since its disk would fill with it.
	if f := p.cfg.Tracker.File(key); f != nil && len(members)+len(team.invited) == 0 {
		for _, h := range f.Holdings {
			if h.State != wire.Sealed && !h.Want.Any() && h.Helping == wire.NotHelping &&
				h.Usable() && suits(h.Member) {
				team.invited[h.Member] = p.now
				p.cfg.Send(h.Member.Addr, &wire.Help{Key: key})
				break
			}
		}
	}
	return members
}

// volunteers returns the members that could become helpers, best first. The order is stable, so that the same few
// serve all the files of a release. It starts from the end of the line of succession, so that one fault seldom takes
// both a helper and a coordinator.
func (p *plan) volunteers() []*availability.Member {
	if p.volunteering != nil {
		return p.volunteering
	}
	p.volunteering = []*availability.Member{}
	for m, offer := range p.helpers.offers {
		if offer.Cache > 0 && m.Present() {
			p.volunteering = append(p.volunteering, m)
		}
	}
	unfit := func(m *availability.Member) int {
		return 2*flag(slow(m)) + flag(p.fetchers.deprioritised(p.now, m)) + flag(p.coordinates(m))
	}
	slices.SortFunc(p.volunteering, func(a, b *availability.Member) int {
		return cmp.Or(unfit(a)-unfit(b), cmp.Compare(b.Rank, a.Rank), a.Addr.Compare(b.Addr))
	})
	return p.volunteering
}

// helpersOf returns the holdings of a file that are there only for others. The file may be nil.
func helpersOf(f *availability.File) []*availability.Holding {
	if f == nil {
		return nil
	}
	return f.Helpers()
}

// mayFetch reports whether one of a file's fetchers can be given a lease on the origin now. A helper needs room for
// the shortest lease that would do.
func (p *plan) mayFetch(o *offer, h *availability.Holding) bool {
	if o.source == nil {
		return p.origin.pauses.mayFetch(h)
	}
	least := min(o.lease.Bytes(), o.Layout.PieceLength)
	if p.wholeOnly(o.need) {
		least = o.Key.Size
	}
	return !p.now.Before(p.helpers.pausedUntil) && p.room(h) >= least
}

// fitToHelper gives a lease its source, and shortens it to the room in its helper's cache.
func (p *plan) fitToHelper(o *offer, m *availability.Member) {
	if o.source == nil {
		return
	}
	o.lease.Source = o.source
	o.lease.Lent = o.lent
	for room := p.room(m.Holding(o.Key)); o.lease.Count > 1 && o.lease.Bytes() > room; {
		o.lease.Count--
	}
}

// storeOnHelper has one of a file's helpers keep all of it on disk, for work that a cache is too small for: an audit,
// or a download from a hub that ignores Range.
func (p *plan) storeOnHelper(n *need) {
	team := p.helpers.team(p.now, n.Key)
	if len(n.fetchers) == 0 || p.now.Before(team.storeAt) {
		return
	}
	h := slices.MaxFunc(n.fetchers, func(a, b *availability.Holding) int { return cmp.Compare(a.Helping, b.Helping) })
	p.cfg.Send(h.Member.Addr, &wire.Help{Key: n.Key, Store: true})
	team.storeAt = p.now.Add(replyWait)
}

// aheadOfAskers reports whether helpers are so far ahead of the askers that they should fetch no more of a file for
// now. A cache dies with its process, so what only caches hold, with what is on its way there, is kept to what the slack
// could replace. A quarter of that is left for the next lease.
func (p *plan) aheadOfAskers(n *need) bool {
	if n.source == nil {
		return false
	}
	if n.lent {
		return p.undelivered() > int64(lendAhead.Seconds()*float64(p.cfg.WANRate))
	}
	slack := budget.Slack(n.Key.Size)
	cached := n.tally.Once.Difference(stored(n.File))
	coming := p.leased(n.File, func(l *lease) bool { return l.Source != nil && l.fetches() && !l.lapsed })
	coming.InPlaceDifference(n.tally.Once)
	return n.Bytes(cached) > slack/2 || n.Bytes(cached.Union(coming)) > max(slack-slack/4, uplink.MinSlots*n.Layout.PieceLength)
}

// stored returns the pieces that a usable member has on its disk.
func stored(f *availability.File) *bitset.BitSet {
	return storedBy(f, func(*availability.Member) bool { return true })
}

func storedBy(f *availability.File, counts func(*availability.Member) bool) *bitset.BitSet {
	pieces := f.None()
	for _, h := range f.Holdings {
		if h.Helping != wire.Cached && h.Usable() && counts(h.Member) {
			pieces.InPlaceUnion(h.Held())
		}
	}
	return pieces
}

// blameHelper acts on a helper's failure at the origin. It returns what counts against the origin itself, or nil.
// A refusal does not: the helper has no token, and its hub or its rules may not be the askers'.
func (t *Table) blameHelper(now time.Time, l *lease, why *errcode.Error) *errcode.Error {
	team := t.helpers.team(now, l.Key)
	switch {
	case why.Kind == errcode.Throttled:
		t.helpers.pausedUntil = now.Add(why.RetryAfter)
	case why.Passing() || why.Kind == errcode.Unranged:
		return why
	default:
		team.barred[l.to] = now.Add(restTime)
		if team.source == l.Source { // The repository may have turned private, or the link may have expired.
			team.source = nil
			team.locateAt = now
		}
	}
	team.problem = why
	return nil
}

// cutOffAdvice says why nobody can fetch a file for askers that cannot reach the hub. It is empty if somebody can.
func (p *plan) cutOffAdvice(n *need) string {
	const lead = "no machine that asked for them can reach the hub, and "
	team := p.helpers.teams[n.Key]
	switch {
	case !n.cutOff || team == nil:
		return ""
	case team.problem != nil && (p.now.Before(p.helpers.pausedUntil) || len(team.barred) > 0 && n.source == nil):
		return lead + "one that can was told: " + team.problem.Message
	case team.source != nil && !team.source.Usable():
		return lead + "no other may fetch a private file, since a token never leaves its machine; " +
			"pull it once on a machine that reaches the hub, or give this daemon a way there with HTTPS_PROXY"
	case team.source != nil && n.source == nil:
		return lead + "none that can is able to help; " +
			"check that they have the same --hub, and a --helper-cache above zero"
	default:
		return ""
	}
}
