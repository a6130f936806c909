package lease

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// remaining is how much the site lacks of each release that someone waits for, as a wire.Effort.
type remaining map[uint64]int64

func remainingOf(files []*availability.File) remaining {
	b := remaining{}
	later := map[uint64]uint64{} // The latest want of a release has the least.
	counted := map[uint64]*availability.File{}
	for _, f := range files {
		tally := f.Tally()
		for _, want := range tally.Wants {
			if counted[want.Release] != f {
				counted[want.Release] = f
				b[want.Release] += wire.Effort(f.Key.Size - f.Bytes(tally.Once))
			}
			if least, seen := later[want.Release]; !seen || want.Later < least {
				later[want.Release] = want.Later
			}
		}
	}
	for release, bytes := range later {
		b[release] += int64(min(bytes, math.MaxInt64/2))
	}
	return b
}

// leadWant returns the want that decides how a file is fetched. It prefers one that knows the origin, and among those
// the one whose release has the least left to fetch.
func (b remaining) leadWant(wants []wire.Want) wire.Want {
	return slices.MinFunc(wants, func(x, y wire.Want) int {
		return cmp.Or(flag(y.Origin)-flag(x.Origin), cmp.Compare(b[x.Release], b[y.Release]))
	})
}

// turns shares a link between releases. The one with the least left goes first, and what it cannot use goes to the
// next. That gives the shortest mean wait, and costs the last release nothing. So that none stops, a tenth of the link
// goes to whichever release has waited longest, and a new one gets its first lease at once.
type turns struct {
	// owed is how many bytes are due to the releases that are not first.
	owed int64
	// served numbers the latest lease of each release.
	served map[uint64]int64
	count  int64
}

// rank is lowest for the release that should have the link's next lease.
func (t *turns) rank(release uint64, left remaining) int64 {
	if t.owed > 0 || t.served[release] == 0 {
		return math.MinInt64 + t.served[release]
	}
	return left[release]
}

// granted notes a lease.
func (t *turns) granted(release uint64, bytes int64) {
	if t.served == nil {
		t.served = map[uint64]int64{}
	}
	if bytes = wire.Effort(bytes); t.owed > 0 || t.served[release] == 0 {
		t.owed = max(t.owed, 0) - bytes
	} else {
		t.owed += bytes/9 + 1
	}
	t.count++
	t.served[release] = t.count
}

// expire forgets the releases that nobody waits for.
func (t *turns) expire(over func(release uint64) bool) {
	maps.DeleteFunc(t.served, func(release uint64, _ int64) bool { return over(release) })
}

// briefLease is as short as a lease need be for its own release's sake.
const briefLease = 250 * time.Millisecond

// unleased returns about how much of a release no lease is bringing yet. Its leases shorten by that, even while other releases
// keep the link full. Otherwise it would wait for a long last one that has only a slot's share of the link. But a
// fraction of a second is no wait, and a fast link would need thousands of such leases a second.
func (p *plan) unleased(release uint64) int64 {
	left, wanted := p.remaining[release]
	if !wanted {
		return p.lacking
	}
	for _, l := range p.leases {
		if l.release == release && l.brings() {
			left -= l.Bytes() / 2 // About half has come, and is not in the sum.
		}
	}
	route := p.origin.routeOf(release)
	brief := int64(2 * float64(route.Slots()) * route.Rate() * briefLease.Seconds())
	return min(max(left, brief), p.lacking)
}
