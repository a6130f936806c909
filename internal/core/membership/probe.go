package membership

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// probes are short-lived links on which a node tells another whom it follows, and asks the same in return. Each ends
// with the answer, or after probeTimeout if the other machine has not even accepted the connection.
//
// Each probe costs its target a handshake, and many nodes may be probing one seed. If they kept starting afresh, a
// target with a thin uplink would never finish any handshake, nor get to join the site. So a probe that has been
// accepted is left to finish, and the longer it takes, the longer the next one waits. One that a paused daemon's
// machine has accepted stays open for the whole pause, since that machine queues only so many.
type probes struct {
	cfg    Config
	dialer wire.Dialer
	open   []probe
	tried  map[wire.Addr]time.Time // from when the pause before the next probe counts
}

type probe struct {
	link  wire.Link
	began time.Time
}

func newProbes(cfg Config, dialer wire.Dialer) probes {
	return probes{cfg: cfg, dialer: dialer, tried: map[wire.Addr]time.Time{}}
}

// full reports whether no more probes may start just now. If many are overdue, this node's own uplink may be the slow
// one. A few still start, in case the overdue ones have only gone to nodes that are paused.
func (ps *probes) full(now time.Time) bool {
	return len(ps.open) >= maxProbes && now.Sub(ps.open[len(ps.open)-minProbes].began) <= probeTimeout
}

// compareTurns puts first the address that has waited longest for a probe.
func (ps *probes) compareTurns(a, b wire.Addr) int { return ps.tried[a].Compare(ps.tried[b]) }

// forget drops the record of an address that need not be probed any more.
func (ps *probes) forget(addr wire.Addr) { delete(ps.tried, addr) }

// pace is the least time between two probes of one address, and between two while the first is unanswered.
type pace struct{ pause, overlap time.Duration }

// seedPace reaches a seed within its discoveryWait, even if its machine was off a moment ago. That is sooner than
// TCP repeats a handshake, so probes of a seed overlap.
func seedPace() pace { return pace{pause: discoveryWait / 8, overlap: discoveryWait / 2} }

// start probes an address, unless it is too soon.
func (ps *probes) start(now time.Time, addr wire.Addr, pace pace, ours func() *wire.CoordinatorInfo) {
	underWay := slices.ContainsFunc(ps.open, func(p probe) bool {
		return p.link.Peer() == addr && (now.Sub(p.began) <= pace.overlap || p.link.Delivery().Accepted)
	})
	if underWay || now.Sub(ps.tried[addr]) < pace.pause {
		return
	}
	link := ps.dialer.Dial(addr, ps.cfg.Name, wire.ForSite)
	question := ours()
	question.Ask = true
	link.Send(question)
	ps.open = append(ps.open, probe{link, now})
	ps.tried[addr] = now
}

// expire ends the probes that have timed out. It returns those and the others that are overdue.
func (ps *probes) expire(now time.Time) (overdue []probe) {
	ps.open = slices.DeleteFunc(ps.open, func(p probe) bool {
		age := now.Sub(p.began)
		if age <= probeTimeout {
			return false
		}
		overdue = append(overdue, p)
		if d := p.link.Delivery(); d.Accepted && (age <= acceptedProbeTimeout || !d.Established) {
			return false
		}
		p.link.Close()
		return true
	})
	return overdue
}

// answered ends the probe on a link, if there is one, and holds the next back by a few times as long as it took. The next
// must still come in time to show that the node is paused again, and not dead.
func (ps *probes) answered(now time.Time, link wire.Link) {
	for _, p := range ps.open {
		if p.link == link {
			ps.tried[link.Peer()] = now.Add(min(4*now.Sub(p.began), acceptedProbeTimeout, ps.cfg.DeadAfter/4))
		}
	}
	ps.finish(link)
}

// finish ends the probe on a link, and reports whether there was one.
func (ps *probes) finish(link wire.Link) bool {
	at := slices.IndexFunc(ps.open, func(p probe) bool { return p.link == link })
	if at >= 0 {
		link.Close()
		ps.open = slices.Delete(ps.open, at, at+1)
	}
	return at >= 0
}

func (ps *probes) end() {
	for _, p := range ps.open {
		p.link.Close()
	}
	ps.open = nil
}

// probeAbsent probes the nodes that are not with this coordinator, each in its turn. A probe tells a node that is
// looking where the coordinator is. It tells the coordinator if the node has exited, or follows a rival.
func (r *Roster) probeAbsent(now time.Time) {
	for _, p := range r.probes.expire(now) {
		if m := r.members[p.link.Peer()]; m != nil && m.refusals.last.Before(p.began) {
			r.mayBeRunning(m)
		}
	}
	for _, seed := range r.missingSeeds() {
		if seed != r.cfg.Self {
			r.probes.start(now, seed, seedPace(), r.info)
		}
	}
	r.probeInTurn(now, r.tombstones[:len(r.tombstones)-len(r.tombstones.fresh())])
	r.probeInTurn(now, r.cfg.Contacts)
	if r.edition.Unnamed {
		r.probeInTurn(now, r.unnamed())
	}
	if len(r.unprobed) > defaultHead { // So many are not sorted again until they have had their turns. A rival cannot wait for that.
		r.probeInTurn(now, []wire.Addr{r.predecessor})
		r.probeInTurn(now, []wire.Addr{r.rival.addr})
		first, _ := r.line.head(heirs, nil)
		r.probeInTurn(now, first)
	} else {
		r.unprobed = r.absent(now)
		slices.SortStableFunc(r.unprobed, r.probes.compareTurns)
	}
	r.probeNext(now)
}

// probeInTurn probes one of some addresses in each probePause. Any of them may be in another part of the site.
func (r *Roster) probeInTurn(now time.Time, addrs []wire.Addr) {
	if len(addrs) == 0 {
		return
	}
	if addr := addrs[int(now.Sub(r.began)/probePause)%len(addrs)]; r.isSought(addr) {
		r.probeSoon(now, addr)
	}
}

// probeSoon probes an address that may be a rival's, however many members are absent.
func (r *Roster) probeSoon(now time.Time, addr wire.Addr) {
	r.probes.start(now, addr, pace{probePause, probeTimeout}, r.info)
}

// probeNext starts as many of this tick's probes as there is room for.
func (r *Roster) probeNext(now time.Time) {
	for len(r.unprobed) > 0 && !r.probes.full(now) {
		if addr := r.unprobed[0]; r.isSought(addr) {
			r.probe(now, addr)
		}
		r.unprobed = r.unprobed[1:]
	}
}

func (r *Roster) isSought(addr wire.Addr) bool {
	return addr.IsValid() && addr != r.cfg.Self && !r.isPresent(addr)
}

func (r *Roster) absent(now time.Time) []wire.Addr {
	sought := slices.Concat([]wire.Addr{r.predecessor, r.rival.addr}, r.tombstones.fresh())
	// In a coordinator's first moments its members are on their way to it anyway.
	if r.present < len(r.members) && (!r.phase.starting() || now.Sub(r.began) > retryPause) {
		for m, present := range r.All() {
			if !present {
				sought = append(sought, m.Addr)
			}
		}
	}
	if r.abridged {
		sought = append(sought, r.unnamed()...)
	}
	return slices.DeleteFunc(sought, func(addr wire.Addr) bool { return !r.isSought(addr) })
}

// probe probes one address. The more members are absent, the less often each is probed.
func (r *Roster) probe(now time.Time, addr wire.Addr) {
	present, all := r.Size()
	pause := probePause * time.Duration(1+(all-present)/(4*maxProbes))
	r.probes.start(now, addr, pace{pause, probeTimeout}, r.info)
}
