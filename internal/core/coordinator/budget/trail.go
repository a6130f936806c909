package budget

import (
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// landingTime is how long a piece that has been sent may take to be verified and stored by its receiver.
const landingTime = 250 * time.Millisecond

// trail remembers the pieces that have been in the site. Reports are always a little out of date, so when a piece's
// last known holder is gone, it may already have passed the piece on. The piece therefore stays paid until every member
// that could have received it has reported again.
type trail struct {
	seen *bitset.BitSet
	// gone are the pieces of seen that no member is known to hold, and since is when the latest of them went.
	gone  *bitset.BitSet
	since time.Time
	// lost are the pieces that have ever stopped being paid.
	lost *bitset.BitSet
}

func (t *trail) add(pieces *bitset.BitSet) {
	if t.seen == nil {
		t.seen = bitset.New(pieces.Len())
		t.gone = bitset.New(pieces.Len())
		t.lost = bitset.New(pieces.Len())
	}
	t.seen.InPlaceUnion(pieces)
}

// follow brings the trail up to date, and reports whether any pieces have stopped being paid.
func (t *trail) follow(now time.Time, f *availability.File) (released bool) {
	t.add(f.Tally().Once)
	gone := t.seen.Difference(f.Tally().Paid)
	if !t.gone.IsSuperSet(gone) {
		t.since = now
	}
	t.gone = gone
	if gone.None() || slices.ContainsFunc(f.Holdings, func(h *availability.Holding) bool {
		return h.State == wire.Partial && !h.Member.Idle() && h.Member.Reported.Before(t.since.Add(landingTime))
	}) {
		return false
	}
	t.seen.InPlaceDifference(gone)
	t.lost.InPlaceUnion(gone)
	t.gone.ClearAll()
	return true
}
