package membership

import (
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// An upgrade that changes the protocol splits a site, and a count of votes cannot settle which side goes on. The machines
// that have yet to be upgraded have heard each of the others say goodbye, so however few they are, they are a majority of
// their own roster. The upgraded side therefore has no quorum once any voter has answered with the older protocol.
// That lasts through a silence, in which the older side may be going on, until the voter joins, exits or is given up.

// runsOlder records that a member has answered a probe with an earlier version of the protocol. If it has done so before, that
// counts even after its death: a firewall may have refused for it, while it went on with the rest of the older side.
func (r *Roster) runsOlder(now time.Time, addr wire.Addr) {
	m := r.members[addr]
	if m == nil && r.ranOlder[addr] {
		m = r.findOrAdd(now, addr)
		r.addToLine(m, voteless)
	}
	if m != nil && m.Link == nil && (m.role != voteless || r.ranOlder[addr]) {
		m.mayBeRunning()
		m.older, m.heard, r.ranOlder[addr] = true, now, true
		r.review(now)
	}
}

// followUpgradedMoves stops the wait for the older machines if they have all come back upgraded, at other addresses. An older
// disk does not say which address it had, so there must be as many such disks as there are addresses that have gone.
func (r *Roster) followUpgradedMoves(now time.Time) {
	if !r.older.IsValid() {
		return
	}
	gone := 0
	for _, addr := range r.tombstones {
		if r.members[addr] == nil {
			gone++
		}
	}
	for _, m := range r.members {
		if m.older && !m.quietFor(now, r.cfg.DeadAfter) {
			return
		}
		if !m.Present() {
			gone++
		}
	}
	if r.count(func(m *Entry) bool { return m.Present() && m.unnamed }) >= gone {
		for _, m := range r.members {
			m.older = false
		}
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
