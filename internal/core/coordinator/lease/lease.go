package lease

import (
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/core/coordinator/uplink"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// lease is the table's record of a lease, until it is returned or written off. One on the origin starts as a draft,
// and runs once it is dispatched to its fetcher. It may then be revoked, or lapse because its fetcher has gone silent, or both. Unless
// it has lapsed, no other lease from the same source covers its pieces.
type lease struct {
	wire.Lease
	to      *availability.Member
	release uint64
	granted time.Time
	route   *uplink.Route // when it was granted
	epoch   uplink.Epoch  // none if its time says nothing about the link
	ratio   float64       // the share of its bytes that was expected to cross the link
	charged int64         // slack paid in advance
	// crowding is as in Table.crowding.
	crowding int64
	// round is set while the lease is a draft, which its fetcher has not been sent.
	round   uint64
	revoked time.Time // zero until it is asked back
	// redated is set if it is older than granted says: it was adopted from its fetcher, or has been revived.
	redated bool
	// races is set for an import of a piece that another lease is bringing too.
	races bool
	// widens is set if it is part of a trial of its link's width.
	widens bool
	// cold is set for an import over a path that has brought nothing lately.
	cold bool
	// trial is set for an import that looks for a base; see pairs.go.
	trial bool
	// linkTime is its part of the time for which its link has worked; see Table.meter.
	linkTime time.Duration
	// forFleet is set if other sites count on it: they pool their origin links, and none had begun on its pieces.
	forFleet bool
	// guided is set for an audit whose member has another site's piece hashes.
	guided bool
	// lapsed is set once its fetcher has gone silent, and may or may not have the pieces.
	lapsed bool
	// milestone is updated each time the fetcher has downloaded as much as a usual lease covers; see plan.lateness.
	milestone milestone
	// heldBefore is how many bytes of the file its fetcher had when it was granted.
	heldBefore int64
}

// milestone is how much a lease had brought at some time.
type milestone struct {
	bytes   int64
	reached time.Time
}

func (l *lease) draft() bool     { return l.round != 0 }
func (l *lease) askedBack() bool { return !l.revoked.IsZero() }
func (l *lease) imports() bool   { return l.Site != "" }

// fetches reports whether the lease takes pieces from the origin. An audit only compares them.
func (l *lease) fetches() bool { return !l.imports() && !l.Audit }

// unranged reports whether the lease is for a file of several pieces that has to come from the origin in one response.
func (l *lease) unranged() bool { return l.fetches() && l.Whole() && l.Count > 1 && !isPack(l.Key) }

// onHub reports whether the lease reads from the hub, and not from another origin or site.
func (l *lease) onHub() bool {
	var want wire.Want
	if h := l.to.Holding(l.Key); h != nil {
		want = h.Want
	}
	return !l.imports() && (l.Source != nil || fromHub(l.Key, want))
}

// brings reports whether the lease can be expected to bring its pieces into the site.
func (l *lease) brings() bool { return !l.lapsed && !l.Audit }

func (l *lease) overlaps(w wire.Lease) bool {
	return l.Key == w.Key && l.First < w.First+w.Count && w.First < l.First+l.Count
}

// abandonCost bounds the bytes wasted by interrupting a lease: one partial piece, and what is in socket buffers.
func (l *lease) abandonCost() int64 {
	return min(l.Bytes(), l.Key.Layout().PieceLength+wire.InFlight)
}

// leases is a list of leases, oldest first. Their number follows the slots of the links, however large the site.
type leases []*lease

func (ls leases) find(m *availability.Member, id wire.LeaseID) *lease {
	for _, l := range ls {
		if l.ID == id && l.to == m {
			return l
		}
	}
	return nil
}

// running returns how many leases match, of those that have not lapsed.
func (ls leases) running(match func(*lease) bool) int {
	n := 0
	for _, l := range ls {
		if !l.lapsed && match(l) {
			n++
		}
	}
	return n
}

// leased returns a new set of the pieces under the file's leases that match.
func (t *Table) leased(f *availability.File, match func(*lease) bool) *bitset.BitSet {
	pieces := f.None()
	for _, l := range t.leasesOf[f.Key] {
		if match(l) {
			pieces.InPlaceUnion(f.Run(l.First, l.Count))
		}
	}
	return pieces
}

// onOrigin returns a new list of a file's leases on the origin.
func (t *Table) onOrigin(key source.Key) (list []wire.Leased) {
	for _, l := range t.leasesOf[key] {
		if l.fetches() && l.Source != nil {
			list = append(list, wire.Leased{First: l.First, Count: l.Count})
		} else if l.fetches() {
			list = append(list, wire.Leased{To: wire.Tag(l.to.Rank), First: l.First, Count: l.Count})
		}
	}
	return append(list, t.unreportedLeases(key)...)
}

// take removes the leases that match, and returns them.
func (t *Table) take(match func(*lease) bool) (taken leases) {
	t.leases = slices.DeleteFunc(t.leases, func(l *lease) bool {
		if !match(l) {
			return false
		}
		taken = append(taken, l)
		return true
	})
	for _, l := range taken {
		t.leasesOf[l.Key] = slices.DeleteFunc(t.leasesOf[l.Key], func(other *lease) bool { return other == l })
		if len(t.leasesOf[l.Key]) == 0 {
			delete(t.leasesOf, l.Key)
		}
	}
	return taken
}
