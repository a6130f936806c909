package lease

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"
	"github.com/dustin/go-humanize"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Holdups returns the members that others are waiting for at this moment, those with the most waiters first. It only
// explains: no decision depends on it. A member that is slow or silent is not listed while others can do without it.
func (t *Table) Holdups(now time.Time) []wire.Holdup {
	found := map[wire.Addr]wire.Holdup{}
	for _, f := range t.cfg.Tracker.Wanted() {
		t.findHoldups(now, f, func(m *availability.Member, pieces *bitset.BitSet, why string) {
			if waiting := waitingFor(f, m, pieces); waiting > found[m.Addr].Waiting {
				found[m.Addr] = wire.Holdup{Addr: m.Addr, Why: why, Waiting: waiting}
			}
		})
	}
	return slices.SortedFunc(maps.Values(found), func(a, b wire.Holdup) int {
		return cmp.Or(cmp.Compare(b.Waiting, a.Waiting), a.Addr.Compare(b.Addr))
	})
}

// findHoldups calls blame for each member that some pieces of a file depend on, and that does not deliver them.
func (t *Table) findHoldups(now time.Time, f *availability.File,
	blame func(m *availability.Member, pieces *bitset.BitSet, why string),
) {
	tally := f.Tally()
	absent := f.All().Difference(tally.Once)
	absent.InPlaceDifference(t.leased(f, func(l *lease) bool { return l.brings() && !l.lapsed }))
	for _, l := range t.leasesOf[f.Key] {
		if l.lapsed && !l.to.Present() {
			blame(l.to, f.Run(l.First, l.Count).Intersection(absent),
				"it fell silent while it was fetching pieces for the site")
		}
	}
	if m := t.silentPackFetcher(f.Key); m != nil {
		blame(m, absent, "it fell silent while it was fetching pieces for the site")
	}
	if absent.Any() && (t.situation.BudgetUnknown || f.MayBeStored()) {
		for _, m := range t.mayStore(f) {
			blame(m, absent, "it is silent, and may store pieces that no other machine has")
		}
	}
	// An uplink that is good enough beside the origin link still holds others up if it has the only whole copy.
	limits := func(m *availability.Member) bool {
		return slow(m) || (m.Uplink.Limiting && m.Holding(f.Key).State == wire.Sealed)
	}
	lags := func(m *availability.Member) bool { return limits(m) || t.fetchers.lags(now, m) }
	stuck := heldOnlyBy(f, slices.DeleteFunc(slices.Clone(f.Holdings), func(h *availability.Holding) bool { return !lags(h.Member) }))
	for _, h := range f.Holdings {
		switch m := h.Member; {
		case !m.Present() && h.State == wire.Unproven:
			blame(m, absent, "it is silent, and may store pieces that no other machine has")
		case !m.Present():
			blame(m, h.Held().Intersection(absent), "it is silent, and holds pieces that no other machine has")
		case !h.Usable():
		case h.State == wire.Unproven:
			blame(m, absent, "it has not finished opening its stored copy; its disk may be slow or frozen")
		case stuck.None() || !lags(m):
		case limits(m):
			blame(m, h.Held().Intersection(stuck), fmt.Sprintf(
				"it uploads at only %s/s, and no faster machine has some of its pieces",
				humanize.IBytes(uint64(m.Uplink.Rate))))
		default:
			blame(m, h.Held().Intersection(stuck),
				"it is slow to pass on pieces that it fetched; check its uplink and its disk")
		}
	}
}

// mayStore returns the silent members that are known to store a file for which they have no holding. If there are none,
// it returns those that have not told this coordinator all that they store.
func (t *Table) mayStore(f *availability.File) (members []*availability.Member) {
	for stored := range t.cfg.Tracker.Copies(f.Key) {
		if m := stored.Member; !m.Present() && m.Holding(f.Key) == nil {
			members = append(members, m)
		}
	}
	if len(members) > 0 {
		return members
	}
	for _, addr := range t.situation.Unheard {
		members = append(members, &availability.Member{Addr: addr})
	}
	return append(members, t.cfg.Tracker.SilentUnlisted()...)
}

// waitingFor counts the members, other than one, that want a file and lack any of some pieces.
func waitingFor(f *availability.File, other *availability.Member, pieces *bitset.BitSet) (count int) {
	if pieces.None() {
		return 0
	}
	for _, h := range f.Tally().Wanters {
		if h.Member != other && pieces.DifferenceCardinality(h.Held()) > 0 {
			count++
		}
	}
	return count
}
