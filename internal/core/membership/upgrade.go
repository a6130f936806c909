package membership

import (
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// An upgrade that changes the protocol splits a site, and a count of votes cannot settle which side goes on. The machines
// that have yet to be upgraded have heard each of the others say goodbye, so however few they are, they are a majority of
// their own roster. The upgraded side therefore has no quorum once any voter has answered with the older protocol.
// That lasts through a silence, in which the older side may be going on, until the voter joins, exits or is given up.

// runsOlder records that a member has answered a probe with an earlier version of the protocol.
func (r *Roster) runsOlder(now time.Time, addr wire.Addr) {
	if m := r.members[addr]; m != nil && m.Link == nil && m.role != voteless {
		m.mayBeRunning()
		m.older, m.heard = true, now
		r.review(now)
	}
}

// findOlder returns a voter that is running an older release, as far as is known, or the zero address.
func (r *Roster) findOlder() (first wire.Addr) {
	for addr, m := range r.members {
		if m.older && !m.waived && (!first.IsValid() || addr.Compare(first) < 0) {
			first = addr
		}
	}
	return first
}
