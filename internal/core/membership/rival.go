package membership

import (
	"cmp"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// rival is another coordinator that nodes have been naming, with the first and the last time that one did.
type rival struct {
	addr         wire.Addr
	since, heard time.Time
}

// confirmed notes that a node names a rival, and reports whether the rival is sure to be running. Unless the rival
// speaks for itself, that takes time: a follower may name a coordinator whose loss it has not noticed yet.
func (rv *rival) confirmed(now time.Time, from wire.Addr, theirs *wire.CoordinatorInfo) bool {
	missedAfter := silenceTimeout(reportInterval(theirs.Members)) + replyTimeout(theirs.Members)
	if rv.addr != theirs.Coordinator || now.Sub(rv.heard) > 2*missedAfter {
		rv.addr = theirs.Coordinator
		rv.since = now
	}
	rv.heard = now
	return from == rv.addr || now.Sub(rv.since) >= missedAfter
}

// hearInfo takes another node's word on whom it follows, and reports whether this coordinator should yield to that one.
func (r *Roster) hearInfo(now time.Time, link wire.Link, theirs *wire.CoordinatorInfo) (yield bool) {
	r.prober.answered(now, link)
	if m := r.members[link.Peer()]; m != nil {
		r.mayBeRunning(m)
		if !m.Present() { // It is alive, although its link may be too slow for it to join just now.
			r.noteReturn(now, m)
			m.heard, m.unmet = now, false
		}
	}
	if !theirs.Coordinator.IsValid() || theirs.Coordinator == r.cfg.Self {
		return false
	}
	if !r.rival.confirmed(now, link.Peer(), theirs) {
		r.prober.probeSoon(now, theirs.Coordinator)
		return false
	}
	return outranks(theirs, r.info())
}

// outranks reports whether coordinator b should yield to a. Both reach the same verdict: the one with more members
// wins, then the one that has finished syncing, and then the one that is earlier in the line of succession.
func outranks(a, b *wire.CoordinatorInfo) bool {
	if a.Members == b.Members && a.Syncing != b.Syncing {
		return b.Syncing
	}
	return cmp.Or(cmp.Compare(a.Members, b.Members), cmp.Compare(Rank(b.Coordinator), Rank(a.Coordinator))) > 0
}

// refer tells the members whom their coordinator is yielding to, so that they do not elect yet another.
func (r *Roster) refer(to wire.Addr) {
	for m := range r.all {
		if m.Link != nil {
			m.Link.Send(&wire.CoordinatorInfo{Coordinator: to})
		}
	}
}
