package sim

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/core"
	"github.com/kettle-swarm/kettle/internal/core/coordinator/plan"
	"github.com/kettle-swarm/kettle/internal/core/membership"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// turnTime is how long a node's loop takes over one turn. Inputs that come
// meanwhile are handled together, as a busy daemon handles them.
const turnTime = 50 * time.Microsecond

// place is a site.
type place struct {
	Site
	index    int
	name     string
	machines []*machine
	racks    []*rack
	seeds    []wire.Addr
	hub      hub
	bills    map[source.Key]*bill
	rifts    []*rift
	// These are for sides.go. Healed is when the last Shatter ended, and givenUp is set once the operator has stepped in.
	sides   []*side
	census  census
	healed  time.Duration
	givenUp bool
	taken   int64 // the bytes of the distinct pieces that have entered the site
}

func (w *world) newPlace(index int, s Site) *place {
	s.HelperCache = cmp.Or(s.HelperCache, 512*MiB)
	p := &place{Site: s, index: index, name: siteName(index), bills: map[source.Key]*bill{}}
	p.hub = hub{link: pipe{rate: s.Origin}, faults: map[Kind]int{}, throttled: map[uint64]time.Duration{}}
	for i, addr := range w.addresses(index, s.Nodes) {
		rate := cmp.Or(s.Ports[i], s.Link)
		m := &machine{
			world: w, site: p, name: fmt.Sprint(p.name, i), addr: addr,
			up: pipe{rate: rate}, down: pipe{rate: rate}, disk: newDisk(),
		}
		m.spot = slices.Contains(s.Spot, i)
		m.firewalled = s.Gateways > 0 && i < s.Nodes-s.Gateways
		m.credential = uint64(1 + i%max(w.Tokens, 1))
		if s.IsWeak(i) {
			m.up.rate = s.WeakUp
		}
		for j, r := range w.releases {
			if s.holds(i, j) {
				m.disk.hold([]*release{r})
			}
		}
		p.machines, w.machines, w.network.machines[m.addr] = append(p.machines, m), append(w.machines, m), m
		if i < s.Seeds {
			p.seeds = append(p.seeds, m.addr)
		}
	}
	p.buildRacks()
	return p
}

// addresses returns those of a site's machines. The port varies the line of succession from run to run.
func (w *world) addresses(site, nodes int) []wire.Addr {
	addrs := make([]wire.Addr, nodes)
	for i := range addrs {
		ip := netip.AddrFrom4([4]byte{10, byte(site), byte(i >> 8), byte(i)})
		addrs[i] = netip.AddrPortFrom(ip, uint16(1024+w.Seed%60000))
	}
	if w.Ordered {
		slices.SortFunc(addrs, func(a, b wire.Addr) int { return cmp.Compare(membership.Rank(a), membership.Rank(b)) })
	}
	return addrs
}

// machine is what outlasts a process.
type machine struct {
	world    *world
	site     *place
	name     string
	addr     wire.Addr
	up, down pipe
	rack     *rack // or nil
	disk     disk
	backups  []backup
	pulls    []*pull
	// credential stands for the token of all its pulls.
	credential uint64
	// firewalled is set if it never reaches the hub.
	firewalled bool
	spot       bool
	// booted is set from its first boot, at bootedAt.
	booted, destroyed bool
	bootedAt          time.Duration
	// side is the one that it is on, if the site is divided, and lastSide the one that it was last cut off with.
	side, lastSide *side

	process *process // nil while none runs
	off     bool     // it has no power
	downs   int      // the faults that keep its process from starting
	hubCuts int      // the faults that keep it from the hub
	leaver  *process // one that has stopped, except for its goodbye
	struck  bool     // a fault has been aimed at it
	life    life
	usage   usage
}

// process is one run of a node's daemon, and its member's host.
type process struct {
	*machine
	core *core.Node
	processor

	inbox     []func()
	busyUntil time.Duration
	woken     bool // a turn is planned for busyUntil
	due       time.Time
	pauses    int
	ended     bool
	unplugged bool // it ended with its kernel, which sends nothing more

	links    []*link
	slots    map[source.Key]*slot
	fetches  []*fetch
	patience time.Duration // with a silent hub
	follows  wire.Addr     // as last traced
	uplink   wire.Uplink   // as last traced
}

var _ core.Host = (*process)(nil)

func (m *machine) boot() {
	if m.process != nil || m.downs > 0 {
		return
	}
	w := m.world
	w.say(m.name, "boots")
	if !m.booted {
		m.booted, m.bootedAt = true, w.now
	}
	m.endLeaving()
	if w.BootstrapExpect == 0 && m.amnesiac() {
		r := m.site.openRift(w.now)
		r.long, r.amnesia = true, true
	}
	if m.disk.machine == 0 { // Drawing it would change what every seed means.
		m.disk.machine = wire.MachineID(membership.Rank(m.addr) + uint64(w.now))
	}
	p := &process{machine: m, slots: map[source.Key]*slot{}, patience: minPatience}
	m.process, m.off = p, false
	cfg := core.Config{
		Site: membership.Config{
			Self: m.addr, Machine: m.disk.machine, Name: m.site.name, Seeds: m.joinList(), Spot: m.spot,
			DeadAfter: w.DeadAfter, SplitWait: w.nodesSplitWait(), RestartGrace: w.RestartGrace,
			GiveUpAfter: cmp.Or(w.GiveUpAfter, membership.Forever), BootstrapExpect: w.BootstrapExpect, Head: w.Head,
		},
		Hub:     "https://hub",
		Remotes: map[string][]wire.Addr{}, WANRate: w.WANRate, Receipts: m.disk.receipts, Loans: m.disk.loans,
		HelperCache: m.site.HelperCache, NoLending: m.site.NoLending, OriginRate: w.OriginLimit,
		Roster: m.disk.roster,
		Rand:   rand.New(rand.NewPCG(w.rand.Uint64(), 0)),
	}
	cfg.Site.Rack = m.rackName()
	cfg.Site.Acquaintances, cfg.Site.KeepAcquaintances = m.disk.acquaintances, func(addrs wire.PackedAddrs) { m.disk.acquaintances = addrs }
	cfg.PlanEnded = func(e plan.Ending) { w.say(m.name, "ends a plan: %s (%s)", e.Cause, w.nameOf(e.Machine)) }
	cfg.InventoryPage = w.InventoryPage
	cfg.Paused, cfg.KeepPaused = m.disk.paused, func(record *wire.ReplicateBudget) { m.disk.paused = record }
	for _, other := range w.sites {
		if other != m.site {
			cfg.Remotes[other.name] = other.seeds
		}
	}
	p.core = core.New(w.date(), cfg, p)
	p.post(p.reportStored)
	for _, pull := range m.pulls {
		pull.resume()
	}
}

// stop ends the machine's process, if it has one.
func (m *machine) stop(how Kind) {
	p := m.process
	m.endLeaving()
	if how == PowerOff {
		m.off = true
		m.loseLastWrites()
	}
	if p == nil {
		return
	}
	for _, f := range p.fetches {
		f.excuseUnstored()
	}
	if how == Leave && p.pauses == 0 {
		m.leaver, m.life.left = p, true
	} else {
		m.disk.distrust()
	}
	m.life.exited = how != PowerOff
	m.process, p.ended, p.unplugged = nil, true, how == PowerOff
	p.loseCaches()
	for _, l := range slices.Clone(p.links) {
		if m.leaver != p || l.purpose != wire.ForSite {
			l.Close()
		}
	}
	for _, pull := range m.pulls {
		pull.suspend()
	}
	if m.leaver == p {
		p.inbox = append(p.inbox, p.core.Leave)
		p.rouse()
		m.world.after(core.LeaveWait, func() {
			if m.leaver == p {
				m.endLeaving()
			}
		})
	}
}

// endLeaving ends the process that is saying goodbye, if there is one.
func (m *machine) endLeaving() {
	if p := m.leaver; p != nil {
		m.leaver = nil
		for _, l := range slices.Clone(p.links) {
			l.Close()
		}
	}
}

func (p *process) running() bool { return (!p.ended || p.leaver == p) && p.pauses == 0 }

// post gives the member an input, on the process's next turn.
func (p *process) post(input func()) {
	if p.ended {
		return
	}
	p.inbox = append(p.inbox, input)
	p.rouse()
}

// later posts an input after a while.
func (p *process) later(d time.Duration, input func()) { p.world.after(d, func() { p.post(input) }) }

func (p *process) rouse() {
	switch w := p.world; {
	case !p.running() || p.woken:
	case w.now >= p.busyUntil:
		p.turn()
	default:
		p.woken = true
		w.at(p.busyUntil, func() {
			p.woken = false
			p.rouse()
		})
	}
}

func (p *process) turn() {
	w, inputs := p.world, p.inbox
	p.inbox, p.busyUntil = nil, w.now+turnTime
	if w.Processors.Timed {
		defer p.timeTurn()()
	}
	p.core.Wake(w.date())
	for _, input := range inputs {
		input()
	}
	if next := p.core.Flush(); !next.Equal(p.due) {
		p.due = next
		w.at(next.Sub(epoch), func() {
			if p.due.Equal(next) {
				p.rouse()
			}
		})
	}
	if p.leaver == p && p.core.Left() {
		p.endLeaving()
	}
	if w.trace != nil {
		p.traceCoordinator()
	}
}

// resume ends a pause. The timer may be seen before what came in meanwhile.
func (p *process) resume() {
	if p.pauses--; !p.running() {
		return
	}
	queued := p.inbox
	if p.world.rand.IntN(2) == 0 {
		p.inbox = nil
		p.turn()
		p.inbox = append(queued, p.inbox...)
	}
	p.rouse()
}

// Remember implements core.Host.
func (p *process) Remember(r membership.Record) bool {
	if !r.Guess {
		p.disk.roster = r
		p.backups = append(p.backups, backup{at: p.world.now, roster: r})
	}
	return true
}

// backup is a roster that a machine once saved.
type backup struct {
	at     time.Duration
	roster membership.Record
}

// restore puts on the disk the roster that was there at an earlier time.
func (m *machine) restore(at time.Duration) {
	for _, b := range m.backups {
		if b.at < at {
			m.disk.roster = b.roster
		}
	}
}

// KeepLoans implements core.Host.
func (p *process) KeepLoans(loans []core.Loan) { p.disk.loans = loans }

// KeepReceipts implements core.Host.
func (p *process) KeepReceipts(receipts map[source.Key]int64) { p.disk.receipts = receipts }
