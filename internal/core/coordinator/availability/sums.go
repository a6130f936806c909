package availability

import (
	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Invariant: whatever changes a holding, or its member's presence or uplink, calls Holding.count before the file is read
// again. That costs a few operations for each 64 pieces, however many members there are. So neither a report nor a
// round of planning has to visit every holder of a file.

// role is one of the lists that a holding may be in.
type role int

const (
	// These are lists of a file.
	asHolder role = iota
	asWanter
	asUnproven
	asDoubted
	asSealed
	asUnidentified
	asSlow
	asHelper
	asSilent
	asAccuser
	asExporter
	// These are lists of a file in one rack.
	asMate
	asGateway
	// This is a list of a member.
	asStarved
	roles
)

// place puts the holding in a list, or takes it out, in constant time. The last of the list fills the gap.
func (h *Holding) place(list *[]*Holding, as role, belongs bool) {
	switch at := h.places[as]; {
	case belongs && at == 0:
		*list = append(*list, h)
		h.places[as] = int32(len(*list))
	case !belongs && at != 0:
		end := len(*list) - 1
		last := (*list)[end]
		(*list)[at-1], last.places[as] = last, at
		(*list)[end], h.places[as] = nil, 0
		*list = (*list)[:end]
	}
}

// sums are the running totals of a file's holdings, from which its Tally is made.
type sums struct {
	// usable counts the usable holders of each piece, and proven and waiting those of them that have proved their
	// uplinks, and that wait for the file. paid counts the members that may hold it.
	usable, proven, waiting, paid counter
	lists                         [asMate][]*Holding
	racks                         map[string]*Rack
	askers                        Askers
	wants                         bag[wire.Want]
	ids                           bag[manifest.Hash]
	silentSealed                  int
}

// counted is what a holding has added to the sums.
type counted struct {
	usable, proven, waiting, paid *bitset.BitSet
	askers                        Askers
	want                          wire.Want
	silentSealed                  bool
}

// count brings the holding's part in its file's sums up to date.
func (h *Holding) count() {
	f, m := h.file, h.Member
	attached := h.places[asHolder] != 0
	believed := attached && !h.discounted
	usable := believed && m.present
	waits := usable && h.Wants()

	var now counted
	if believed {
		now.paid = h.Held()
		now.silentSealed = !m.present && !m.dormant && h.State == wire.Sealed
	}
	if believed && h.State == wire.Unproven && !m.dormant {
		now.paid = f.All()
	}
	if usable {
		now.usable = h.Held()
	}
	if usable && m.Uplink.Proven {
		now.proven = h.Held()
	}
	if waits {
		now.waiting, now.want = h.Held(), h.Want
		now.want.Credential = 0
		now.askers = Askers{Proven: one(m.Uplink.Proven), Slow: one(m.Uplink.Slow), Lasting: one(!m.Spot)}
	}
	f.sums.replace(h.counted, now)
	h.counted = now

	for as, belongs := range [...]bool{
		asWanter:       waits,
		asUnproven:     usable && h.State == wire.Unproven,
		asDoubted:      usable && h.State == wire.Doubted,
		asSealed:       usable && h.State == wire.Sealed,
		asUnidentified: usable && h.State == wire.Sealed && h.FromIndex,
		asSlow:         usable && m.Uplink.Slow,
		asHelper:       attached && h.Helping != wire.NotHelping && !h.Want.Any(),
		asSilent:       believed && !m.present,
		asAccuser:      attached && m.present && h.Wants() && len(m.accused)+len(m.suspects) > 0,
		asExporter:     usable && (!waits || h.gateway || m.Rack == ""),
	} {
		if role(as) != asHolder {
			h.place(&f.sums.lists[as], role(as), belongs)
		}
	}
	if h.rack != nil {
		h.place(&h.rack.Holdings, asMate, usable)
		h.place(&h.rack.Gateways, asGateway, waits && h.gateway)
	}
	h.place(&m.starved, asStarved, attached && h.starved && h.Wants())
	f.tracker.touch(f)
}

func (s *sums) replace(before, after counted) {
	s.usable.replace(before.usable, after.usable)
	s.proven.replace(before.proven, after.proven)
	s.waiting.replace(before.waiting, after.waiting)
	s.paid.replace(before.paid, after.paid)
	s.wants.replace(before.want, after.want)
	s.askers.Proven += after.askers.Proven - before.askers.Proven
	s.askers.Slow += after.askers.Slow - before.askers.Slow
	s.askers.Lasting += after.askers.Lasting - before.askers.Lasting
	s.silentSealed += int(one(after.silentSealed) - one(before.silentSealed))
}

func one(b bool) int32 {
	if b {
		return 1
	}
	return 0
}

// bag is a multiset that lists its distinct values in an order that replays. It ignores the zero value.
type bag[T comparable] struct {
	values  []T
	entries map[T]bagEntry
}

type bagEntry struct{ at, count int }

func (b *bag[T]) replace(before, after T) {
	var zero T
	if before != after && after != zero {
		b.add(after)
	}
	if before != after && before != zero {
		b.remove(before)
	}
}

func (b *bag[T]) add(value T) {
	e, known := b.entries[value]
	if !known {
		e.at = len(b.values)
		b.values = append(b.values, value)
	}
	if b.entries == nil {
		b.entries = map[T]bagEntry{}
	}
	b.entries[value] = bagEntry{e.at, e.count + 1}
}

func (b *bag[T]) remove(value T) {
	e := b.entries[value]
	if e.count > 1 {
		b.entries[value] = bagEntry{e.at, e.count - 1}
		return
	}
	last := b.values[len(b.values)-1]
	b.values[e.at], b.entries[last] = last, bagEntry{e.at, b.entries[last].count}
	b.values = b.values[:len(b.values)-1]
	delete(b.entries, value)
}
