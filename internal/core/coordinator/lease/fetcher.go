package lease

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/core/coordinator/uplink"
)

const (
	restTime        = 10 * time.Second
	minDeprioritise = time.Minute
	maxDeprioritise = time.Hour
	initialSpread   = 500 * time.Millisecond
	// shortlist is how many candidates for a lease are compared, if one of them is sound.
	shortlist = 256
	// maxTinyLeases is how many leases a member may have, and still be preferred for the next tiny file.
	maxTinyLeases = uplink.MinSlots
	// spotHandicap is how many leases a lasting machine gets before a spot machine gets any. Spot machines vanish
	// together, and the slack could not replace all that they were fetching.
	spotHandicap = 2 * uplink.MinSlots
)

// fetchers are the members that have had a lease.
type fetchers struct {
	records map[*availability.Member]*fetcher
	racks   map[string]*fetcher // those that have been deprioritised as a whole
	// laggards are those that lag although their uplinks are not slow, as of this round.
	laggards map[*availability.Member]bool
	// spread is how long a fetched run usually takes to reach a second member, and exit to reach a second rack.
	spread, exit time.Duration
}

// fetcher is how a member has done with its leases.
type fetcher struct {
	// deprioritised is until when other members are preferred, because this one was slow to fetch or to pass pieces on.
	deprioritised time.Time
	backoff       time.Duration // how long it was last deprioritised for
	// lagging is the same, but leaves out the leases that were merely slow and ended by themselves.
	lagging time.Time
	// resting is until when other members get a turn, after one of this member's leases has failed. It is kept apart
	// from deprioritised because it says nothing about the member's speed: a failure of the origin leaves every fetcher
	// resting.
	resting time.Time
	denials int
}

func newFetchers() fetchers {
	return fetchers{records: map[*availability.Member]*fetcher{}, racks: map[string]*fetcher{}, spread: initialSpread, exit: initialSpread}
}

// of returns a member's record, starting one if need be.
func (fs *fetchers) of(m *availability.Member) *fetcher {
	if fs.records[m] == nil {
		fs.records[m] = &fetcher{}
	}
	return fs.records[m]
}

func (fs *fetchers) ofRack(name string) *fetcher {
	if fs.racks[name] == nil {
		fs.racks[name] = &fetcher{}
	}
	return fs.racks[name]
}

func (fs *fetchers) deprioritised(now time.Time, m *availability.Member) bool {
	record := fs.records[m]
	return (record != nil && now.Before(record.deprioritised)) || fs.confined(now, m)
}

// confined reports whether pieces have lately been slow to leave a member's rack.
func (fs *fetchers) confined(now time.Time, m *availability.Member) bool {
	record := fs.racks[m.Rack]
	return record != nil && now.Before(record.deprioritised)
}

// lags reports whether a member cannot be expected to pass its pieces on. A late lease says little about an uplink that
// has proved itself: the member's downlink, or the origin, may have been the cause.
func (fs *fetchers) lags(now time.Time, m *availability.Member) bool {
	record := fs.records[m]
	return slow(m) || (!m.Uplink.Proven && record != nil && now.Before(record.lagging))
}

func (fs *fetchers) findLaggards(now time.Time) {
	fs.laggards = map[*availability.Member]bool{}
	for m, record := range fs.records {
		if now.Before(record.lagging) && !slow(m) && fs.lags(now, m) {
			fs.laggards[m] = true
		}
	}
}

// laggingHolders returns a new list of a file's holdings whose members lag, in no order.
func (fs *fetchers) laggingHolders(f *availability.File) []*availability.Holding {
	holdings := slices.Clone(f.SlowHolders())
	if len(f.Holdings) < len(fs.laggards) {
		return append(holdings, slices.DeleteFunc(slices.Clone(f.Holdings), func(h *availability.Holding) bool { return !fs.laggards[h.Member] })...)
	}
	for m := range fs.laggards {
		if h := m.Holding(f.Key); h != nil {
			holdings = append(holdings, h)
		}
	}
	return holdings
}

func (fs *fetchers) resting(now time.Time, m *availability.Member) bool {
	record := fs.records[m]
	return record != nil && now.Before(record.resting)
}

// deprioritise makes other members preferred for a while, which is longer each time. A slow machine usually stays slow,
// and one more lease to it near the end of a download would delay everybody.
func (f *fetcher) deprioritise(now time.Time) {
	if !now.Before(f.deprioritised) {
		f.backoff = min(max(4*f.backoff, minDeprioritise), maxDeprioritise)
	}
	f.deprioritised = now.Add(f.backoff)
}

// heldUp deprioritises a member that has kept others waiting.
func (f *fetcher) heldUp(now time.Time) {
	f.deprioritise(now)
	f.lagging = f.deprioritised
}

// rest gives others a turn after a failure that may be no fault of the fetcher's.
func (f *fetcher) rest(now time.Time) { f.resting = now.Add(restTime) }

// denied notes that the origin refused the fetcher's token, and reports whether it
// has done so often enough to be believed.
func (f *fetcher) denied() bool {
	f.denials++
	return f.denials%uplink.FailingAfter == 0
}

// choose returns the best of the eligible members to take a lease, or nil. That is the one with the fewest leases,
// after adding a handicap, counted in leases, for being deprioritised, resting, the coordinator, a spot machine or a weak
// uploader. Once there are as many fetchers as slots, members that have had no lease get a handicap too, since each new
// fetcher costs the hub a request.
func (p *plan) choose(n *need, candidates []*availability.Holding, eligible func(*availability.Holding) bool) *availability.Member {
	return p.chooseBy(p.loads, n, candidates, eligible)
}

// chooseFetcher is choose for a lease on the origin.
//
// The coordinator has every listing first, and would get all of the first leases, which have the files without slack. One fault would
// then hit both. So if others have been given a listing too, they have companyWait to ask for the file.
func (p *plan) chooseFetcher(n *need, able func(*availability.Holding) bool) *availability.Member {
	const fewest = 3 // members, of which the others can go on without the coordinator
	company := max(p.now.Sub(p.ListingShared), p.now.Sub(n.watch.began)) < companyWait && p.cfg.Tracker.Size() >= fewest
	eligible := func(h *availability.Holding) bool { return able(h) && !(company && p.coordinates(h.Member)) }
	if n.Key.Tiny() {
		return p.chooseBy(p.tinyLoads, n, n.fetchers, eligible)
	}
	return p.choose(n, n.fetchers, eligible)
}

func (p *plan) chooseBy(
	loads func() map[*availability.Member]int, n *need, candidates []*availability.Holding, eligible func(*availability.Holding) bool,
) *availability.Member {
	if !slices.ContainsFunc(candidates, func(h *availability.Holding) bool { return !h.Opening }) {
		return nil // A pull opens hundreds of files at once, so the leases are not counted for each.
	}
	load, rackLoad := loads(), map[string]int{}
	for _, l := range p.leases {
		rackLoad[l.to.Rack]++
	}
	mostUnfit := p.mostUnfit(candidates)
	var best *availability.Member
	var bestCost [5]int
	for i, h := range candidates {
		if i >= shortlist && best != nil && bestCost[0] < spotHandicap {
			break
		}
		if !eligible(h) || h.Opening {
			continue
		}
		m := h.Member
		unfit, resting := p.fetchers.deprioritised(p.now, m), p.fetchers.resting(p.now, m)
		untried := p.fetchers.records[m] == nil
		excused := mostUnfit && m.Uplink.Proven
		cost := [...]int{
			uplink.MaxSlots*(flag(unfit && !excused || resting)+flag(p.spares(m, n, len(candidates)))) + flag(unfit && excused) + p.uploadHandicap(m, n) +
				uplink.MinSlots*flag(untried && len(load) >= p.origin.Slots()) +
				spotHandicap*flag(m.Spot && n.tally.Askers.Lasting > 0) + load[m],
			2*flag(unfit) + flag(resting),
			rackLoad[m.Rack],
			flag(slices.Contains(p.Succession, m.Addr)), // so that one fault does not hit both a fetcher and a replica
			flag(untried),
		}
		if best == nil || slices.Compare(cost[:], bestCost[:]) < 0 {
			best = m
			bestCost = cost
		}
	}
	return best
}

// mostUnfit reports whether most of some candidates are deprioritised. That says more about the site, as when every port was full, than
// about them. The ports of the few others might not fill the origin link.
func (p *plan) mostUnfit(candidates []*availability.Holding) bool {
	candidates = candidates[:min(len(candidates), shortlist)]
	unfit := 0
	for _, h := range candidates {
		unfit += flag(p.fetchers.deprioritised(p.now, h.Member))
	}
	return 2*unfit > len(candidates)
}

// loads returns how many leases each member has.
func (p *plan) loads() map[*availability.Member]int {
	load := map[*availability.Member]int{}
	for _, l := range p.leases {
		load[l.to]++
	}
	return load
}

// tinyLoads is loads for choosing the fetcher of a tiny file. That has no slack, so if its fetcher falls silent the whole release
// waits. To make that less likely, tiny files go to as few members as can fill the link: the load of one that is fetching some
// counts as -1, for as long as it keeps up and has room.
func (p *plan) tinyLoads() map[*availability.Member]int {
	load := p.loads()
	slots, late := map[*availability.Member]float64{p.tinyFetcher: 0}, map[*availability.Member]bool{}
	for _, l := range p.leases {
		if l.fetches() && l.Key.Tiny() {
			slots[l.to] += p.route(l).Load(l.Bytes())
		}
		late[l.to] = late[l.to] || l.lapsed || p.lateness(l) > 0
	}
	for m, filled := range slots {
		if m != nil && !late[m] && load[m] < maxTinyLeases && filled < p.tinySlots(m) {
			load[m] = -1
		}
	}
	return load
}

// tinySlots returns how many of the origin link's slots a member may fill with tiny files. They must take only a small part of its
// uplink, or the site would get them later than from several members.
func (p *plan) tinySlots(m *availability.Member) float64 {
	const most, headroom = uplink.MinSlots - 1, 4
	if m.Uplink.Rate == 0 || p.origin.Rate() == 0 {
		return most
	}
	return min(max(float64(m.Uplink.Rate)/(headroom*p.origin.Rate()), 1), most)
}

// spares reports whether a member is the coordinator, and there are others who can fetch instead. If the coordinator's
// link slowed down, its downloads would delay its heartbeats. The site would then have to wait for the one node that
// has both the latest budget and pieces that nobody else has.
// But if no asker keeps up with the origin, their links are the limit, and the coordinator's uplink is needed too.
func (p *plan) spares(m *availability.Member, n *need, candidates int) bool {
	const inTransit = 2 * uplink.MinSlots // pieces
	keepsUp := func(h *availability.Holding) bool { return n.tally.Once.DifferenceCardinality(h.Held()) < inTransit }
	return candidates > 2 && p.coordinates(m) && slices.ContainsFunc(n.tally.Wanters, keepsUp)
}

func (p *plan) coordinates(m *availability.Member) bool {
	return len(p.Succession) > 0 && m.Addr == p.Succession[0]
}

func flag(b bool) int {
	if b {
		return 1
	}
	return 0
}
