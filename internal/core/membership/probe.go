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
	// extra is how many may be open beyond maxProbes.
	extra int
	tried map[wire.Addr]time.Time // from when the pause before the next probe counts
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
	return len(ps.open) >= maxProbes+ps.extra && now.Sub(ps.open[len(ps.open)-minProbes].began) <= probeTimeout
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
