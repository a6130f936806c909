package site

import (
	"cmp"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// maxBuried is how many of the dead are still visited. Any one of them is
// enough to join two sides that have given each other up.
const maxBuried = 16

// scout is the coordinator's search for those who are not with it: to learn that
// they have exited, to call them in, or to find that they follow a rival.
type scout struct {
	visits
	buried graves

	// rival is a coordinator that others say they follow, and have said so since.
	rival      wire.Addr
	rivalSince time.Time
	rivalHeard time.Time
}

// explore visits the absent that have waited longest for a visit.
func (r *Roster) explore(now time.Time) {
	s := &r.scout
	for _, v := range s.expire(now) {
		if m := r.members[v.link.Peer()]; m != nil && m.refused.Before(v.began) {
			m.exited = time.Time{} // Its machine has stopped refusing.
		}
	}
	if s.full() {
		return
	}
	absent := slices.Concat([]wire.Addr{r.predecessor, s.rival}, r.cfg.Seeds, s.buried)
	// A successor's members are on their way, and need no calling.
	if r.present < len(r.members) && (r.settled || now.Sub(r.began) > retryPause) {
		for _, entry := range r.line.order {
			absent = append(absent, entry.addr)
		}
	}
	absent = slices.DeleteFunc(absent, func(addr wire.Addr) bool {
		m := r.members[addr]
		return !addr.IsValid() || addr == r.cfg.Self || (m != nil && m.presence == Present)
	})
	slices.SortStableFunc(absent, func(a, b wire.Addr) int { return s.tried[a].Compare(s.tried[b]) })
	for _, addr := range absent {
		if !s.full() {
			r.visit(now, addr)
		}
	}
}

func (r *Roster) visit(now time.Time, addr wire.Addr) {
	pause := visitPause * time.Duration(1+(len(r.members)-r.present)/(4*maxVisits))
	r.scout.start(now, addr, pause, *r.standing())
}

// outranked takes another node's standing, and reports whether this coordinator
// should yield to the one it names.
func (r *Roster) outranked(now time.Time, link wire.Link, theirs *wire.Standing) bool {
	s := &r.scout
	s.finish(link)
	if m := r.members[link.Peer()]; m != nil {
		m.exited = time.Time{}
	}
	if !theirs.Coordinator.IsValid() || theirs.Coordinator == r.cfg.Self {
		return false
	}
	limit := silence(interval(theirs.Members)) + patience(theirs.Members)
	if s.rival != theirs.Coordinator || now.Sub(s.rivalHeard) > 2*limit {
		s.rival, s.rivalSince = theirs.Coordinator, now
	}
	s.rivalHeard = now
	// A follower may be speaking of a coordinator that it has yet to miss.
	if theirs.Coordinator != link.Peer() && now.Sub(s.rivalSince) < limit {
		r.visit(now, theirs.Coordinator)
		return false
	}
	ours := r.standing()
	return cmp.Or(
		cmp.Compare(theirs.Members, ours.Members),
		compareBools(ours.Gathering, theirs.Gathering),
		cmp.Compare(Rank(ours.Coordinator), Rank(theirs.Coordinator)),
	) > 0
}

func compareBools(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	default:
		return -1
	}
}

// graves are the latest of the dead. Every member keeps them, so that a successor
// goes on visiting: they may come back with a roster that names nobody still alive.
type graves []wire.Addr

// add returns the address that it displaces, if any.
func (g *graves) add(addr wire.Addr) (forgotten wire.Addr) {
	if slices.Contains(*g, addr) {
		return forgotten
	}
	if len(*g) == maxBuried {
		forgotten, *g = (*g)[0], (*g)[1:]
	}
	*g = append(*g, addr)
	return forgotten
}
