package budget

import (
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// landingTime is how long a piece that has been sent may take to be held.
const landingTime = 250 * time.Millisecond

// trail follows the pieces that have been in the site. The census is always a report
// behind, so a piece whose last known holder is gone may have been passed on. It
// stays paid until everyone who could have received it has reported again.
type trail struct {
	seen *bitset.BitSet
	// gone are those of seen that nobody is known to hold, the latest since a time.
	gone  *bitset.BitSet
	since time.Time
}

func (t *trail) add(pieces *bitset.BitSet) {
	if t.seen == nil {
		t.seen, t.gone = bitset.New(pieces.Len()), bitset.New(pieces.Len())
	}
	t.seen.InPlaceUnion(pieces)
}

// follow brings the trail up to date, and reports whether it let go of any pieces.
func (t *trail) follow(now time.Time, f *availability.File) (released bool) {
	t.add(f.Tally().Once)
	gone := t.seen.Difference(f.Tally().Paid)
	if !t.gone.IsSuperSet(gone) {
		t.since = now
	}
	t.gone = gone
	if gone.None() || slices.ContainsFunc(f.Holdings, func(h *availability.Holding) bool {
		return h.State == wire.Partial && h.Member.Reported.Before(t.since.Add(landingTime))
	}) {
		return false
	}
	t.seen.InPlaceDifference(gone)
	t.gone.ClearAll()
	return true
}
