package lookup

import (
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// confirmedFor is how long a confirmed file list is handed on before some member has to read it from the hub again.
const confirmedFor = time.Minute

// witnesses records which members have read a question's latest file list from the hub themselves. One member's list
// proves nothing, since the hub's address may lead elsewhere on that machine. Once a second member has read the same
// list, it is confirmed and is handed to later agents. They need only ask the hub which commit the revision names, and
// whether they may read it.
type witnesses struct {
	commit    string
	sum       manifest.Hash
	first     wire.Addr
	confirmed time.Time // when another member last read the same list
}

// add takes what the hub told an agent. A list that the agent was handed confirms nothing.
func (w *witnesses) add(now time.Time, agent wire.Addr, said *wire.Correction, handed bool) {
	switch {
	case handed:
	case said.Commit != w.commit || said.Sum != w.sum:
		*w = witnesses{commit: said.Commit, sum: said.Sum, first: agent}
	case agent != w.first:
		w.confirmed = now
	}
}

// confirmed returns the listing that the next agent may be handed, or nil.
func (q *query) confirmed(now time.Time) *source.Listing {
	if q.hub == "" || q.answer == nil || q.answer.Listing == nil || q.answer.Remembered ||
		now.Sub(q.witnesses.confirmed) >= confirmedFor || q.answer.Listing.Sum() != q.witnesses.sum {
		return nil
	}
	return q.answer.Listing
}
