package membership

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	maxProbes    = 16
	probePause   = 2 * retryPause
	probeTimeout = time.Second
)

// probes are short links on which a node tells another its standing, and asks for
// the other's. Each ends with the answer, or after visitTimeout.
type probes struct {
	cfg    Config
	dialer wire.Dialer
	open   []probe
	tried  map[wire.Addr]time.Time
}

type probe struct {
	link  wire.Link
	began time.Time
}

func newProbes(cfg Config, dialer wire.Dialer) probes {
	return probes{cfg: cfg, dialer: dialer, tried: map[wire.Addr]time.Time{}}
}

func (vs *probes) full() bool { return len(vs.open) >= maxProbes }

// compareTurns puts first the address that has waited longest for a visit.
func (vs *probes) compareTurns(a, b wire.Addr) int { return vs.tried[a].Compare(vs.tried[b]) }

// forget drops the record of an address that will not be visited again.
func (vs *probes) forget(addr wire.Addr) { delete(vs.tried, addr) }

// start visits an address, unless that was done within the pause or is under way.
func (vs *probes) start(now time.Time, addr wire.Addr, pause time.Duration, ours wire.CoordinatorInfo) {
	overlap := probeTimeout
	// A seed must be found before it founds a site, even if it was off a moment ago,
	// and TCP waits a second before it tries a handshake again.
	if vs.cfg.isSeed(addr) {
		pause, overlap = foundingWait/8, foundingWait/2
	}
	under := slices.ContainsFunc(vs.open, func(v probe) bool { return v.link.Peer() == addr && now.Sub(v.began) <= overlap })
	if under || now.Sub(vs.tried[addr]) < pause {
		return
	}
	link := vs.dialer.Dial(addr, vs.cfg.Name, wire.ForSite)
	ours.Ask = true
	link.Send(&ours)
	vs.open, vs.tried[addr] = append(vs.open, probe{link, now}), now
}

// expire ends the visits that have had their time, and returns them.
func (vs *probes) expire(now time.Time) (expired []probe) {
	vs.open = slices.DeleteFunc(vs.open, func(v probe) bool {
		over := now.Sub(v.began) > probeTimeout
		if over {
			v.link.Close()
			expired = append(expired, v)
		}
		return over
	})
	return expired
}

// finish ends the visit on a link, and reports whether there was one.
func (vs *probes) finish(link wire.Link) bool {
	at := slices.IndexFunc(vs.open, func(v probe) bool { return v.link == link })
	if at >= 0 {
		link.Close()
		vs.open = slices.Delete(vs.open, at, at+1)
	}
	return at >= 0
}

func (vs *probes) end() {
	for _, v := range vs.open {
		v.link.Close()
	}
	vs.open = nil
}
