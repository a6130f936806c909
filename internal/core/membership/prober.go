package membership

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// prober is a coordinator's search for the nodes that are not with it. A probe tells a node that is looking where the
// coordinator is. It tells the coordinator if the node has exited, or follows a rival. The prober only reads the roster.
type prober struct {
	probes
	roster *Roster

	// queue has the absent that have yet to have their turn in this tick.
	queue []wire.Addr
	dead  tombstones
	// vanished are the tombstones that died in silence, with when their machines first accepted a probe since, if ever.
	vanished map[wire.Addr]time.Time
	// acquaintances are those of the Config, in the order in which to probe them. They are nil until they are needed.
	acquaintances []wire.Addr
}

func newProber(r *Roster, dialer wire.Dialer) prober {
	return prober{probes: newProbes(r.cfg, dialer), roster: r, vanished: map[wire.Addr]time.Time{}}
}

// probeAbsent starts the probes of one tick.
func (p *prober) probeAbsent(now time.Time) {
	r := p.roster
	for _, seed := range r.missingSeeds() {
		if seed != r.cfg.Self {
			p.start(now, seed, seedPace(), r.info)
		}
	}
	p.probeInTurn(now, p.dead[:len(p.dead)-len(p.dead.fresh())])
	p.probeInTurn(now, r.cfg.Contacts)
	if r.edition.Unnamed {
		p.probeInTurn(now, p.unnamed())
	}
	if len(p.queue) > defaultHead { // So many are not sorted again until they have had their turns. A rival cannot wait for that.
		p.probeInTurn(now, []wire.Addr{r.predecessor})
		p.probeInTurn(now, []wire.Addr{r.rival.addr})
		first, _ := r.line.head(heirs, nil)
		p.probeInTurn(now, first)
	} else {
		p.queue = p.absent(now)
		slices.SortStableFunc(p.queue, p.compareTurns)
	}
	p.probeNext(now)
}

// probeInTurn probes one of some addresses in each probePause. Any of them may be in another part of the site.
func (p *prober) probeInTurn(now time.Time, addrs []wire.Addr) {
	if len(addrs) == 0 {
		return
	}
	if addr := addrs[int(now.Sub(p.roster.began)/probePause)%len(addrs)]; p.isSought(addr) {
		p.probeSoon(now, addr)
	}
}

// probeSoon probes an address that may be a rival's, however many members are absent.
func (p *prober) probeSoon(now time.Time, addr wire.Addr) {
	p.start(now, addr, pace{probePause, probeTimeout}, p.roster.info)
}

// probeNext starts as many of this tick's probes as there is room for. The more members are absent, the less often each is probed.
func (p *prober) probeNext(now time.Time) {
	present, all := p.roster.Size()
	pause := probePause * time.Duration(1+(all-present)/(4*maxProbes))
	for ; len(p.queue) > 0 && !p.full(now); p.queue = p.queue[1:] {
		if addr := p.queue[0]; p.isSought(addr) {
			p.start(now, addr, pace{pause, probeTimeout}, p.roster.info)
		}
	}
}

func (p *prober) isSought(addr wire.Addr) bool {
	return addr.IsValid() && addr != p.roster.cfg.Self && !p.roster.isPresent(addr)
}

func (p *prober) absent(now time.Time) []wire.Addr {
	r := p.roster
	sought := slices.Concat([]wire.Addr{r.predecessor, r.rival.addr}, p.dead.fresh())
	// In a coordinator's first moments its members are on their way to it anyway.
	if r.present < len(r.members) && (!r.phase.starting() || now.Sub(r.began) > retryPause) {
		for m, present := range r.All() {
			if !present {
				sought = append(sought, m.Addr)
			}
		}
	}
	if r.abridged {
		sought = append(sought, p.unnamed()...)
	}
	return slices.DeleteFunc(sought, func(addr wire.Addr) bool { return !p.isSought(addr) })
}

// unnamed returns where to look for the members that an abridged roster does not name.
func (p *prober) unnamed() []wire.Addr {
	if cfg := &p.roster.cfg; p.acquaintances == nil {
		p.acquaintances = cfg.nearestFirst(cfg.Acquaintances.Unpack())
	}
	return p.acquaintances
}

// bury goes on probing a member that has died.
func (p *prober) bury(addr wire.Addr) { p.forget(p.dead.add(addr)) }

// noteVanished is called for a member that is about to be declared dead; see Returning.
func (p *prober) noteVanished(m *Entry) {
	if !m.exited() && !m.left {
		p.vanished[m.Addr] = time.Time{}
	}
}

// noteAccepted records that the machine at an address has accepted a probe.
func (p *prober) noteAccepted(now time.Time, addr wire.Addr) {
	if since, vanished := p.vanished[addr]; vanished && since.IsZero() {
		p.vanished[addr] = now
	}
}

// Returning reports whether a member that died in silence seems to be on its way back. Its machine accepts connections
// again, but on a congested link it can take many seconds to join. It has Config.DeadAfter for that.
func (r *Roster) Returning(now time.Time) (returning bool) {
	p := &r.prober
	for addr, since := range p.vanished {
		switch m := r.members[addr]; {
		case r.isPresent(addr) || (m == nil || !m.vanished) && !slices.Contains(p.dead.fresh(), addr):
			delete(p.vanished, addr)
		case !since.IsZero() && now.Sub(since) < r.cfg.DeadAfter:
			returning = true
		}
	}
	return returning
}
