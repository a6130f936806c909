package membership

import (
	"cmp"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// rival is another coordinator, and for how long other nodes have kept naming it.
type rival struct {
	addr         wire.Addr
	since, heard time.Time
}

// confirmed notes that a node names a rival, and reports whether the rival must exist.
// Unless it speaks for itself, that takes time: a follower may be speaking of a
// coordinator that it has yet to miss.
func (rv *rival) confirmed(now time.Time, from wire.Addr, theirs *wire.CoordinatorInfo) bool {
	missedAfter := silence(interval(theirs.Members)) + patience(theirs.Members)
	if rv.addr != theirs.Coordinator || now.Sub(rv.heard) > 2*missedAfter {
		rv.addr, rv.since = theirs.Coordinator, now
	}
	rv.heard = now
	return from == rv.addr || now.Sub(rv.since) >= missedAfter
}

// hearCoordinatorInfo takes another node's standing, and reports whether this coordinator
// should yield to the one it names.
func (r *Roster) hearCoordinatorInfo(now time.Time, link wire.Link, theirs *wire.CoordinatorInfo) (yield bool) {
	r.probes.finish(link)
	if m := r.members[link.Peer()]; m != nil {
		m.mayBeRunning()
	}
	if !theirs.Coordinator.IsValid() || theirs.Coordinator == r.cfg.Self {
		return false
	}
	if !r.rival.confirmed(now, link.Peer(), theirs) {
		r.probe(now, theirs.Coordinator)
		return false
	}
	return outranks(theirs, r.standing())
}

// outranks orders coordinators, the same way for both: by their members, then one
// that has gathered its site before one that has not, then by the line of succession.
func outranks(a, b *wire.CoordinatorInfo) bool {
	if a.Members == b.Members && a.Syncing != b.Syncing {
		return b.Syncing
	}
	return cmp.Or(cmp.Compare(a.Members, b.Members), cmp.Compare(Rank(b.Coordinator), Rank(a.Coordinator))) > 0
}

// refer tells the members whom their coordinator yields to, lest they found yet
// another site.
func (r *Roster) refer(to wire.Addr) {
	for m := range r.all {
		if m.Link != nil {
			m.Link.Send(&wire.CoordinatorInfo{Coordinator: to})
		}
	}
}
