package lease

import (
	"slices"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
)

// remaining is how many bytes the site lacks of each release that someone waits for.
type remaining map[uint64]int64

func remainingOf(files []*availability.File) remaining {
	b := remaining{}
	var releases []uint64
	for _, f := range files {
		releases = releases[:0]
		for _, h := range f.Tally().Wanters {
			if !slices.Contains(releases, h.Want.Release) {
				releases = append(releases, h.Want.Release)
				b[h.Want.Release] += f.Key.Size - f.Bytes(f.Tally().Once)
			}
		}
	}
	return b
}

// leadWanter returns the member whose want decides how a file is fetched. It prefers one that knows the origin, and
// among those the one whose release has the least left to fetch.
func (b remaining) leadWanter(wanters []*availability.Holding) *availability.Holding {
	best := wanters[0]
	for _, h := range wanters[1:] {
		if h.Want == best.Want || (best.Want.Origin && !h.Want.Origin) {
			continue
		}
		if h.Want.Origin != best.Want.Origin || b[h.Want.Release] < b[best.Want.Release] {
			best = h
		}
	}
	return best
}

// rank is lowest for the release that should have a link's next slot. Every release keeps one lease running, and the
// other slots are shared in inverse proportion to what each has left. An equal split would double a small release's
// wait to save a large one a few percent.
func (b remaining) rank(release uint64, running int) int64 { return int64(running) * b[release] }
