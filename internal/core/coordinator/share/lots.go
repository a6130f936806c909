package share

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// A piece is scarce while only holders have it. When several releases compete for the same few holders, their ports are what
// everybody waits for, so each scarce piece should leave them once. This file sorts the scarce pieces into lots, divide.go gives each
// holder its part of each lot, and the holder does the rest (package swarm).

const (
	// maxHolders is the most holders that a file can have, and still be short of them.
	maxHolders = 16
	// leastLot is the size of the smallest lot that is worth dividing.
	leastLot = manifest.MinPieceLength
	// allotPause is the time between two divisions while the demand stays the same.
	allotPause = 500 * time.Millisecond
	// takersPerPart is how many askers are sent to each holder of a part. One would do, but it may be busy or stop.
	takersPerPart = 3
)

// lot is some files that have the same holders, and that the same releases wait for.
type lot struct {
	id      uint64
	files   []*availability.File
	holders []*availability.Member // in the order of their addresses
	// demands are those that wait for it, the shortest first.
	demands []*demand
	// scarce is how many bytes of size have yet to leave the holders, and parts says how many places each holder has.
	size, scarce int64
	parts        []int
}

// allotter is what the sharer has told holders.
type allotter struct {
	allotted time.Time
	// outline changes with the releases, the files and the holders of the last division.
	outline uint64
	told    []*availability.Member
	// owners are the holders that a release has to itself.
	owners map[*availability.Member]uint64
	// sources says where each release's plan may start, and rivals stands for the releases that it was worked out for.
	rivals  uint64
	sources map[uint64]func(*availability.Member) bool
	// introduced has the askers that have been sent to a holder for a lot.
	introduced map[introduction]bool
}

type introduction struct {
	lot           uint64
	asker, holder *availability.Member
}

// MayPlan reports whether a release's plan may start at a holder. A plan takes all of a holder's port, so it may not start at one
// that other releases need.
func (s *Sharer) MayPlan(release uint64, holder *availability.Member) bool {
	source := s.sources[release]
	return source == nil || source(holder)
}

// reviewLots divides the holders' ports among the warm demands, which are in order of size.
func (s *Sharer) reviewLots(now time.Time, demands []*demand) {
	var outline uint64
	for _, d := range demands {
		for _, f := range d.files {
			outline += d.release * uint64(1+len(f.Tally().Sealed))
		}
	}
	if outline == s.outline && now.Sub(s.allotted) < allotPause {
		return
	}
	s.outline, s.allotted = outline, now
	var lots []*lot
	if len(demands) > 1 {
		lots = contested(lotsOf(demands))
	}
	s.divide(lots)
	s.tellHolders(lots)
	s.introduceTakers(lots)
}

// lotsOf returns the lots that have scarce pieces, and fills in what their demands have of them.
func lotsOf(demands []*demand) (lots []*lot) {
	waiting := map[*availability.File][]*demand{}
	var files []*availability.File
	for _, d := range demands {
		for _, f := range d.files {
			if waiting[f] = append(waiting[f], d); len(waiting[f]) == 1 {
				files = append(files, f)
			}
		}
	}
	byID, listed := map[uint64]*lot{}, 0
	for _, f := range files {
		holders, scarce := holdersOf(f)
		if scarce == 0 || listed == wire.MaxAllotted {
			continue
		}
		var id uint64
		for _, m := range holders {
			id += m.Rank
		}
		for _, d := range waiting[f] {
			id += d.release * golden
		}
		l := byID[id]
		if l == nil {
			if len(lots) == wire.MaxLots {
				continue
			}
			l = &lot{id: id, holders: holders, demands: waiting[f]}
			byID[id], lots = l, append(lots, l)
		}
		l.files, l.size, l.scarce, listed = append(l.files, f), l.size+f.Key.Size, l.scarce+scarce, listed+1
	}
	lots = slices.DeleteFunc(lots, func(l *lot) bool { return l.size < leastLot })
	for _, l := range lots {
		for _, d := range l.demands {
			if d.scarce += l.scarce; d.main == nil || l.scarce > d.main.scarce {
				d.main = l
			}
		}
	}
	return lots
}

// holdersOf returns the holders that a file depends on, and how many of its bytes no other sound machine has.
func holdersOf(f *availability.File) (holders []*availability.Member, scarce int64) {
	sealed := f.Tally().Sealed
	if len(sealed) > maxHolders {
		return nil, 0
	}
	sources := slices.Clone(sealed)
	for _, h := range f.SlowHolders() {
		if h.State != wire.Sealed {
			sources = append(sources, h)
		}
	}
	anySound := slices.ContainsFunc(sealed, func(h *availability.Holding) bool { return !h.Member.Uplink.Slow })
	for _, h := range sealed {
		if !anySound || !h.Member.Uplink.Slow {
			holders = append(holders, h.Member)
		}
	}
	slices.SortFunc(holders, byAddress)
	return holders, f.Bytes(f.HeldOnlyBy(sources))
}

func byAddress(a, b *availability.Member) int { return a.Addr.Compare(b.Addr) }

// contested returns the lots that share a holder with a lot of another release.
func contested(lots []*lot) []*lot {
	first, shared := map[*availability.Member]*demand{}, map[*availability.Member]bool{}
	for _, l := range lots {
		for _, m := range l.holders {
			first[m] = cmp.Or(first[m], l.demands[0])
			shared[m] = shared[m] || first[m] != l.demands[0]
		}
	}
	return slices.DeleteFunc(lots, func(l *lot) bool {
		return !slices.ContainsFunc(l.holders, func(m *availability.Member) bool { return shared[m] })
	})
}

func (s *Sharer) tellHolders(lots []*lot) {
	messages := map[*availability.Member]*wire.Allot{}
	for _, l := range lots {
		var files wire.Fingerprints
		for _, f := range l.files {
			files.Add(f.Fingerprint(), false)
		}
		weight, urgent, from := 0.0, false, 0
		for _, d := range l.demands {
			weight, urgent = weight+d.weight*float64(l.scarce)/float64(d.scarce), urgent || d.urgent
		}
		for i, m := range l.holders {
			const unit = 1024 // is the weight of one place of an ordinary release
			to := from + l.parts[i]
			if messages[m] == nil {
				messages[m] = &wire.Allot{}
			}
			messages[m].Lots = append(messages[m].Lots, wire.Lot{
				ID: l.id, Files: files, From: uint8(from), To: uint8(to), Urgent: urgent,
				Weight: uint32(min(math.Ceil(weight*float64(l.parts[i]*unit)), math.MaxUint32)),
			})
			from = to
		}
	}
	for _, m := range s.told {
		if messages[m] == nil {
			s.send(m.Addr, &wire.Allot{})
		}
	}
	s.told = slices.SortedFunc(maps.Keys(messages), byAddress)
	for _, m := range s.told {
		s.send(m.Addr, messages[m])
	}
}

// introduceTakers sees to it that somebody asks each holder for its part. Different holders get different askers.
func (s *Sharer) introduceTakers(lots []*lot) {
	introduced := map[introduction]bool{}
	for _, l := range lots {
		f := l.files[len(l.files)-1] // It is the last to be complete.
		askers := f.Tally().Wanters
		for i, holder := range l.holders {
			for j, takers := 0, 0; j < len(askers) && takers < takersPerPart && l.parts[i] > 0; j++ {
				h := askers[(i*takersPerPart+j)%len(askers)]
				if h.Rack() != nil && !h.Gateway() && h.Member.Rack != holder.Rack {
					continue
				}
				takers++
				key := introduction{l.id, h.Member, holder}
				if introduced[key] = true; !s.introduced[key] {
					s.send(h.Member.Addr, &wire.Introduce{Key: f.Key, Partners: []wire.Addr{holder.Addr}})
				}
			}
		}
	}
	s.introduced = introduced
}
