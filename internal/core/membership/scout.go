package membership

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// scout visits those who are not with the coordinator, longest unvisited first: to learn
// that they have exited, to call them in, or to find that they follow a rival.
func (r *Roster) scout(now time.Time) {
	for _, v := range r.visits.expire(now) {
		if m := r.members[v.link.Peer()]; m != nil && m.refusals.last.Before(v.began) {
			m.mayBeRunning()
		}
	}
	if r.visits.full() {
		return
	}
	absent := r.absent(now)
	slices.SortStableFunc(absent, r.visits.compareTurns)
	for _, addr := range absent {
		if !r.visits.full() {
			r.visit(now, addr)
		}
	}
}

func (r *Roster) absent(now time.Time) []wire.Addr {
	sought := slices.Concat([]wire.Addr{r.start.predecessor, r.rival.addr}, r.cfg.Seeds, r.graves)
	// A successor's members are on their way, and need no calling.
	if r.present < len(r.members) && (r.start.gathered || now.Sub(r.start.at) > retryPause) {
		sought = append(sought, r.line.addrs()...)
	}
	return slices.DeleteFunc(sought, func(addr wire.Addr) bool {
		return !addr.IsValid() || addr == r.cfg.Self || r.isPresent(addr)
	})
}

// visit comes to each address less often as more are absent.
func (r *Roster) visit(now time.Time, addr wire.Addr) {
	pause := visitPause * time.Duration(1+(len(r.members)-r.present)/(4*maxVisits))
	r.visits.start(now, addr, pause, *r.standing())
}
