package coordinator

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// holdersNamed is how many holders a member is given to read ranges from.
	holdersNamed = 4
	// holdersLife is how long the holders of a file are remembered. Finding them takes a pass over all members, and a
	// whole site may ask at once.
	holdersLife = 250 * time.Millisecond
)

// holderFinder answers wire.FindHolders.
type holderFinder struct {
	since time.Time
	found map[source.Key]*holders
}

// holders are the usable members that have all of one file.
type holders struct {
	all    []wire.Addr
	byRack map[string][]wire.Addr
	// These are as in wire.Holders.
	unsure, coming bool
}

// answer names holders in the asker's rack, or else any. A member is given the same ones for each file that they all have,
// so that a few links serve a whole release.
func (f *holderFinder) answer(now time.Time, tracker *availability.Tracker, rack string, rank uint64, m *wire.FindHolders) *wire.Holders {
	key := m.Key
	if now.Sub(f.since) > holdersLife {
		f.since, f.found = now, map[source.Key]*holders{}
	}
	found := f.found[key]
	if found == nil {
		found = findHolders(now, tracker, key)
		f.found[key] = found
	}
	named := someOf(found.byRack[rack], rank, m.Failed)
	if len(named) == 0 {
		named = someOf(found.all, rank, m.Failed)
	}
	if len(named) == 0 {
		named = someOf(found.all, rank, nil)
	}
	return &wire.Holders{Key: key, Addrs: named, Unsure: found.unsure, Coming: found.coming}
}

func someOf(holders []wire.Addr, rank uint64, except []wire.Addr) (named []wire.Addr) {
	for i, count := uint64(0), uint64(len(holders)); i < count && len(named) < holdersNamed; i++ {
		if addr := holders[(rank+i)%count]; !slices.Contains(except, addr) {
			named = append(named, addr)
		}
	}
	return named
}

func findHolders(now time.Time, tracker *availability.Tracker, key source.Key) *holders {
	found := &holders{byRack: map[string][]wire.Addr{}}
	file := tracker.Lookup(now, key)
	found.unsure = file != nil && (file.MayBeStored() || file.Searching())
	found.coming = file != nil && len(file.Tally().Wanters) > 0
	for c := range tracker.Copies(key) {
		// A member that has restarted has only unproven copies, and hashes each piece before it is read.
		switch h := c.Member.Holding(key); {
		case !c.Sealed && h != nil && h.State != wire.Unproven:
		case !c.Usable:
			found.unsure = true
		default:
			found.all = append(found.all, c.Member.Addr)
			found.byRack[c.Member.Rack] = append(found.byRack[c.Member.Rack], c.Member.Addr)
		}
	}
	return found
}

// seat answers a member that streams a release.
func (c *Coordinator) seat(member wire.Addr, m *wire.TakeSeat) *wire.Seat {
	return c.seating.Seat(c.now, member, c.tracker.Member(member).Rack, m, func(addr wire.Addr) bool {
		entry := c.roster.Member(addr)
		return entry != nil && entry.Present() && !entry.Leaving()
	})
}
