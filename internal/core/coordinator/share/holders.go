package share

import (
	"cmp"
	"maps"
	"slices"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// fewHolders is the most holders that a release can have, and still be short of them.
const fewHolders = 4

// spareHolders gives each release that has few holders one of them for its own, those with the fewest first, and then the longest. A holder
// that some release has for its own is told to put last the releases that have another holder.
func (s *Sharer) spareHolders(demands []*demand) {
	demands = slices.Clone(demands)
	slices.Reverse(demands)
	holders := func(d *demand) []*availability.Holding { return d.lead.Tally().Sealed }
	slices.SortStableFunc(demands, func(a, b *demand) int { return cmp.Compare(len(holders(a)), len(holders(b))) })
	taken, spared := map[*availability.Member]bool{}, map[*availability.Member][]uint32{}
	for _, d := range demands {
		free := slices.IndexFunc(holders(d), func(h *availability.Holding) bool { return !taken[h.Member] && !h.Member.Uplink.Slow })
		if free < 0 {
			continue
		}
		for m := range taken {
			if h := m.Holding(d.lead.Key); h != nil && h.State == wire.Sealed {
				spared[m] = append(spared[m], uint32(d.release))
			}
		}
		if len(holders(d)) <= fewHolders {
			taken[holders(d)[free].Member] = true
		}
	}
	told := slices.Concat(slices.Collect(maps.Keys(spared)), slices.Collect(maps.Keys(s.spared)))
	slices.SortFunc(told, func(a, b *availability.Member) int { return a.Addr.Compare(b.Addr) })
	for _, m := range slices.Compact(told) {
		if slices.Sort(spared[m]); !slices.Equal(spared[m], s.spared[m]) {
			s.send(m.Addr, &wire.Spare{Releases: spared[m]})
		}
	}
	s.spared = spared
}
