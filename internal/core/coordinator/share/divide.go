package share

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Holders' ports are taken to be equally fast. One that is done with its parts goes on to the others'.

// golden spreads the numbers of releases, so that their sums differ.
const golden = 0x9e3779b97f4a7c15

// maxParts is how many holders a lot is divided among, at most. Each part takes a few connections.
const maxParts = 4

// divide gives each lot its parts, and each demand its weight.
func (s *Sharer) divide(lots []*lot) {
	var demands []*demand
	for _, l := range lots {
		for _, d := range l.demands {
			if !slices.Contains(demands, d) {
				demands = append(demands, d)
			}
		}
	}
	slices.SortStableFunc(demands, func(a, b *demand) int { return cmp.Compare(a.size, b.size) })
	var ahead int64
	for i, d := range demands {
		if d.urgent = slices.ContainsFunc(demands[i+1:], func(long *demand) bool { return d.outranks(long, ahead) && d.sharesHolders(long) }); d.urgent {
			ahead += d.size
		}
	}
	for _, d := range demands {
		d.weigh(demands)
	}
	owners := s.owners
	s.assignOwners(demands)
	// The lots with the least choice come first, and then the largest.
	lots = slices.Clone(lots)
	slices.SortStableFunc(lots, func(a, b *lot) int {
		return cmp.Or(cmp.Compare(len(a.holders), len(b.holders)), cmp.Compare(b.demands[0].size, a.demands[0].size))
	})
	// Holders repeat the pieces that are on their way when parts change hands, so a new division must be clearly better.
	const worthwhile = 0.85
	if kept := s.pourAll(lots, s.parts); s.pourAll(lots, nil) > worthwhile*kept && maps.Equal(owners, s.owners) {
		s.pourAll(lots, s.parts)
	}
	s.parts = map[uint64][]int{}
	users := map[*availability.Member][]*demand{}
	for _, l := range lots {
		s.parts[l.id] = l.parts
		for i, m := range l.holders {
			if d := l.demands[0]; l.parts[i] > 0 && d.main == l && (!d.urgent || s.owners[m] == d.release) {
				users[m] = append(users[m], d)
			}
		}
	}
	s.chooseSources(demands, users)
}

// pourAll gives the lots their parts, but for those that are to keep some, and returns the greatest load of a holder.
func (s *Sharer) pourAll(lots []*lot, keep map[uint64][]int) (most float64) {
	loads := map[*availability.Member]float64{}
	for _, l := range lots {
		if l.parts = keep[l.id]; len(l.parts) != len(l.holders) {
			l.parts = nil
		}
		for i, places := range l.parts {
			loads[l.holders[i]] += float64(l.scarce) * float64(places) / wire.Places
		}
	}
	for _, l := range lots {
		if l.parts == nil {
			l.pour(loads, func(m *availability.Member) bool {
				return s.owners[m] == 0 || slices.ContainsFunc(l.demands, func(d *demand) bool { return d.release == s.owners[m] })
			})
		}
	}
	for _, load := range loads {
		most = max(most, load)
	}
	return most
}

// chooseSources keeps each release's plan away from the holders that others use, unless it has no choice. That is settled anew only when
// the releases change, since askers that have completed a file become its holders too.
func (s *Sharer) chooseSources(demands []*demand, users map[*availability.Member][]*demand) {
	var rivals uint64
	for _, d := range demands {
		rivals += d.release * golden
	}
	if rivals == s.rivals {
		return
	}
	s.rivals, s.sources = rivals, map[uint64]func(*availability.Member) bool{}
	for _, d := range demands {
		if len(d.main.holders) > 1 {
			free := func(m *availability.Member) bool {
				return !slices.ContainsFunc(users[m], func(other *demand) bool { return other != d })
			}
			if !d.urgent || slices.ContainsFunc(d.main.holders, free) {
				s.sources[d.release] = free
			}
		}
	}
}

func (d *demand) sharesHolders(other *demand) bool {
	return slices.ContainsFunc(d.main.holders, func(m *availability.Member) bool { return slices.Contains(other.main.holders, m) })
}

// weigh works out the demand's share of its holders' ports. Releases get equal shares, so those with the least left end first. But an
// asker has only one port. With k holders, a port would be idle once fewer than k releases were left. So each of the k longest gets
// more until then, if its askers could not take the rest as fast as the holders could send it.
func (d *demand) weigh(demands []*demand) {
	// What the longest gain, the others lose. So the longest's last stretch may overrun by this factor, and all are about equally late.
	const overrun = 1.15
	var lefts []float64
	for _, other := range demands {
		if other.urgent == d.urgent && other.sharesHolders(d) {
			lefts = append(lefts, float64(other.scarce+other.later))
		}
	}
	k := len(d.main.holders)
	if d.weight = 1; len(lefts) <= k {
		return
	}
	slices.Sort(lefts)
	// The holders are contested until level bytes of each ordinary release have left, and then need the time of last bytes on one port.
	level, last := lefts[len(lefts)-k-1], 0.0
	for _, left := range lefts[len(lefts)-k:] {
		last += (left - level) / float64(k)
	}
	if k > 1 {
		d.weight = min(max((float64(d.scarce+d.later)-overrun*last)/level, 1), wire.Places)
	}
}

// assignOwners gives each release a holder to itself, if there are enough. A release keeps the one that it has, since a plan may have
// started there. An urgent release is soon over, so it takes one only if that is left over.
func (s *Sharer) assignOwners(demands []*demand) {
	demands = slices.Clone(demands)
	wanted := map[*availability.Member]int{}
	for _, d := range demands {
		for _, m := range d.main.holders {
			wanted[m]++
		}
	}
	slices.SortStableFunc(demands, func(a, b *demand) int {
		return cmp.Or(cmp.Compare(one(a.urgent), one(b.urgent)), cmp.Compare(len(a.main.holders), len(b.main.holders)), a.began.Compare(b.began))
	})
	owners := map[*availability.Member]uint64{}
	for _, d := range demands {
		free := slices.DeleteFunc(slices.Clone(d.main.holders), func(m *availability.Member) bool { return owners[m] != 0 })
		if len(free) == 0 && !d.urgent {
			s.owners = nil
			return
		}
		if len(free) > 0 {
			owners[slices.MinFunc(free, func(a, b *availability.Member) int {
				return cmp.Or(cmp.Compare(one(s.owners[b] == d.release), one(s.owners[a] == d.release)),
					cmp.Compare(one(s.owners[a] != 0), one(s.owners[b] != 0)), cmp.Compare(wanted[a], wanted[b]))
			})] = d.release
		}
	}
	s.owners = owners
}

func one(b bool) int {
	if b {
		return 1
	}
	return 0
}

// pour divides a lot among the least loaded of the holders that it may use, or else of all, so that their loads become level.
func (l *lot) pour(loads map[*availability.Member]float64, may func(*availability.Member) bool) {
	holders := slices.DeleteFunc(slices.Clone(l.holders), func(m *availability.Member) bool { return !may(m) })
	if len(holders) == 0 {
		holders = slices.Clone(l.holders)
	}
	slices.SortStableFunc(holders, func(a, b *availability.Member) int { return cmp.Compare(loads[a], loads[b]) })
	sum, level, used := float64(l.scarce), math.Inf(1), 0
	for ; used < min(len(holders), maxParts) && loads[holders[used]] < level; used++ {
		sum += loads[holders[used]]
		level = sum / float64(used+1)
	}
	l.parts = make([]int, len(l.holders))
	poured, places := 0.0, 0
	for i, m := range l.holders {
		if slices.Contains(holders[:used], m) {
			poured, loads[m] = poured+level-loads[m], level
			l.parts[i] = int(math.Round(poured/float64(l.scarce)*wire.Places)) - places
			places += l.parts[i]
		}
	}
}
