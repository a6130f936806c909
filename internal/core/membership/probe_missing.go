package membership

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// probeMissing visits those who are not with the coordinator, longest unvisited first: to learn
// that they have exited, to call them in, or to find that they follow a rival.
func (r *Roster) probeMissing(now time.Time) {
	for _, v := range r.probes.expire(now) {
		if m := r.members[v.link.Peer()]; m != nil && m.refusals.last.Before(v.began) {
			m.mayBeRunning()
		}
	}
	if r.probes.full() {
		return
	}
	absent := r.absent(now)
	slices.SortStableFunc(absent, r.probes.compareTurns)
	for _, addr := range absent {
		if !r.probes.full() {
			r.probe(now, addr)
		}
	}
}

func (r *Roster) absent(now time.Time) []wire.Addr {
	sought := slices.Concat([]wire.Addr{r.start.predecessor, r.rival.addr}, r.cfg.Seeds, r.tombstones)
	// A successor's members are on their way, and need no calling.
	if r.present < len(r.members) && (r.start.gathered || now.Sub(r.start.at) > retryPause) {
		sought = append(sought, r.line.addrs()...)
	}
	return slices.DeleteFunc(sought, func(addr wire.Addr) bool {
		return !addr.IsValid() || addr == r.cfg.Self || r.isPresent(addr)
	})
}

// probe comes to each address less often as more are absent.
func (r *Roster) probe(now time.Time, addr wire.Addr) {
	pause := probePause * time.Duration(1+(len(r.members)-r.present)/(4*maxProbes))
	r.probes.start(now, addr, pause, *r.standing())
}
