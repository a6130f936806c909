package lease

import (
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/census"
	"github.com/kettle-swarm/kettle/internal/problem"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	restTime      = 10 * time.Second
	minBench      = time.Minute
	maxBench      = time.Hour
	initialSpread = 500 * time.Millisecond
)

// fetcher is a member's record with leases.
type fetcher struct {
	// benched is until when others are preferred: it failed, was slow, or sat on pieces.
	benched time.Time
	spell   time.Duration
	denials int
}

func (t *Table) fetcher(m *census.Member) *fetcher {
	if t.fetchers[m] == nil {
		t.fetchers[m] = &fetcher{}
	}
	return t.fetchers[m]
}

// bench sets a fetcher aside, for longer each time: a slow machine stays slow, and
// one more try near the end of a download would be everyone's tail.
func (f *fetcher) bench(now time.Time) {
	if !now.Before(f.benched) {
		f.spell = min(max(4*f.spell, minBench), maxBench)
	}
	f.benched = now.Add(f.spell)
}

// rest gives others a turn after a failure that may be no fault of the fetcher's.
func (f *fetcher) rest(now time.Time) {
	if until := now.Add(restTime); until.After(f.benched) {
		f.benched = until
	}
}

// denied ends a member's pull once the origin has refused its token repeatedly.
// Others may have better tokens.
func (t *Table) denied(m *census.Member, key source.Key, why *problem.Error) {
	f := t.fetcher(m)
	if f.denials++; f.denials%failingAfter == 0 {
		t.Send(m.Addr, &wire.Notice{Key: key, Problem: why})
	}
}

// choose returns the best of the eligible members to take a lease, or nil. Leases
// spread over as many members as there are slots, and then stay with them, since
// each new fetcher costs the hub a request.
func (p *plan) choose(candidates []*census.Holding, eligible func(*census.Holding) bool) *census.Member {
	load := map[*census.Member]int{}
	for _, l := range p.leases {
		load[l.to]++
	}
	unfit := func(m *census.Member) int { return flag(m.Behind || p.benched(m)) }
	// If most are unfit, the fault is not theirs, and the few left must not get all.
	benched := 0
	for _, h := range candidates {
		benched += unfit(h.Member)
	}
	handicap := maxSlots
	if len(candidates)-benched < min(benched, minSlots) {
		handicap = 1
	}
	var best *census.Member
	var bestCost []int
	for _, h := range candidates {
		if !eligible(h) {
			continue
		}
		m, record := h.Member, p.fetchers[h.Member]
		cost := [...]int{
			handicap*unfit(m) + minSlots*flag(record == nil && len(load) >= p.origin.slots) + load[m],
			unfit(m),
			flag(slices.Contains(p.Officers, m.Addr)), // so that one fault does not take both roles
			flag(record == nil),
		}
		if best == nil || slices.Compare(cost[:], bestCost) < 0 {
			best, bestCost = m, append(bestCost[:0], cost[:]...)
		}
	}
	return best
}

func (p *plan) benched(m *census.Member) bool {
	record := p.fetchers[m]
	return record != nil && p.now.Before(record.benched)
}

// hoarded follows a file's fetched runs until they have a second copy. It
// benches the fetchers that are slow to pass theirs on, and returns those pieces.
func (p *plan) hoarded(f *census.File, a *account) *bitset.BitSet {
	hoarded, tally := f.None(), f.Tally()
	patience := max(time.Second, 4*p.spread)
	a.lone = slices.DeleteFunc(a.lone, func(r loneRun) bool {
		holding := r.by.Holding(f.Key)
		if holding == nil || !slices.ContainsFunc(tally.Wanters, func(h *census.Holding) bool { return h != holding }) {
			return true
		}
		lone := run(f, r.first, r.count)
		lone.InPlaceIntersection(holding.Held())
		lone.InPlaceDifference(tally.Twice)
		age := p.now.Sub(r.since)
		if lone.None() {
			p.spread += (min(age, patience) - p.spread) / 16
			return true
		}
		if age > patience && r.by.Usable() {
			p.fetcher(r.by).bench(p.now)
			hoarded.InPlaceUnion(lone)
		}
		return false
	})
	hoarded.InPlaceUnion(p.lingering(f, a, patience))
	return hoarded
}

// lingering returns the pieces that have long been with benched members only. A
// second copy is no help if it is on a member as slow as the first.
func (p *plan) lingering(f *census.File, a *account, patience time.Duration) *bitset.BitSet {
	pieces := f.None()
	for m := range p.fetchers {
		if h := m.Holding(f.Key); h != nil && p.benched(m) && h.Usable() {
			pieces.InPlaceUnion(h.Held())
		}
	}
	for _, h := range f.Holdings {
		if pieces.None() {
			break
		}
		if h.Usable() && !p.benched(h.Member) {
			pieces.InPlaceDifference(h.Held())
		}
	}
	if a.lingering != nil {
		a.lingering.InPlaceIntersection(pieces)
	}
	if a.lingering == nil || a.lingering.None() {
		a.lingering, a.lingeringSince = pieces, p.now
	}
	if p.now.Sub(a.lingeringSince) <= patience {
		return f.None()
	}
	return a.lingering
}

func flag(b bool) int {
	if b {
		return 1
	}
	return 0
}
