package coordinator

import (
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
	unsure bool
}

// answer names holders in the asker's rack, or else any. A member is given the same ones for each file that they all have,
// so that a few links serve a whole release.
func (f *holderFinder) answer(now time.Time, tracker *availability.Tracker, rack string, rank uint64, key source.Key) *wire.Holders {
	if now.Sub(f.since) > holdersLife {
		f.since, f.found = now, map[source.Key]*holders{}
	}
	found := f.found[key]
	if found == nil {
		found = findHolders(now, tracker, key)
		f.found[key] = found
	}
	choice := found.byRack[rack]
	if len(choice) == 0 {
		choice = found.all
	}
	answer := &wire.Holders{Key: key, Unsure: found.unsure}
	for i := range uint64(min(len(choice), holdersNamed)) {
		answer.Addrs = append(answer.Addrs, choice[(rank+i)%uint64(len(choice))])
	}
	return answer
}

func findHolders(now time.Time, tracker *availability.Tracker, key source.Key) *holders {
	found := &holders{byRack: map[string][]wire.Addr{}}
	file := tracker.Lookup(now, key)
	found.unsure = file != nil && (file.MayBeStored() || file.Searching())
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
