package lookup

import (
	"slices"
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

// handed returns the listing that a question's next agent is given, or nil. For a prefix, any that a member has read unaided will
// do, with whatever credential: the agent still asks about every object, and takes only the sizes of their parts.
func (b *Broker) handed(now time.Time, q *query) *source.Listing {
	if !q.Target.Origin().HasPrefixes() {
		return q.confirmed(now)
	}
	inParts := func(e source.Entry) bool { return e.Key.Kind == source.Checked && e.Key.Checksum().PartSize > 0 }
	for _, other := range b.queries {
		if a := other.answer; other.Target.URL == q.Target.URL && other.Realm == q.Realm && a != nil && a.Listing != nil && !a.Handed && !a.Remembered {
			if slices.ContainsFunc(a.Listing.Files, inParts) {
				return a.Listing
			}
			break
		}
	}
	return nil
}

// confirmed returns the listing that two members have read, or nil.
func (q *query) confirmed(now time.Time) *source.Listing {
	if q.route == "" || q.answer == nil || q.answer.Listing == nil || q.answer.Remembered ||
		now.Sub(q.witnesses.confirmed) >= confirmedFor || q.answer.Listing.Sum() != q.witnesses.sum {
		return nil
	}
	return q.answer.Listing
}
