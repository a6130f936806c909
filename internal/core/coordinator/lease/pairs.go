package lease

import (
	"maps"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/core/coordinator/federation"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// A new connection between sites spends some ten round trips on its handshake and slow start, and one that has idled starts slowly
// too. So a link's imports keep to as few paths as they need: each has one lease flowing and another queued behind it. Only one lease
// at a time, a trial, goes to another path, to see whether both ends have a base for deltas.

const (
	// A member is spared so many leases' worth of its load if one of its paths has room, or else if one is warm and idle.
	roomBonus, warmBonus = 3, 2
	// warmFor is how long a path stays warm without a delivery. Members close an unused connection after about as long.
	warmFor = 3 * time.Second
)

// delivery is the last on a path.
type delivery struct {
	to *availability.Member
	at time.Time
}

func (l *importLink) isWarm(of path) bool { return l.warm[of].to != nil }

func (l *importLink) cool(now time.Time) {
	maps.DeleteFunc(l.warm, func(_ path, last delivery) bool { return now.Sub(last.at) > warmFor })
}

// pathLoads returns how many leases each path from a site has, apart from a trial.
func (p *plan) pathLoads(site string) map[path]int {
	loads := map[path]int{}
	for _, l := range p.leases {
		if l.Site == site && l.brings() && !l.askedBack() && !l.trial {
			loads[l.path()]++
		}
	}
	return loads
}

func hasRoom(leases int) bool { return leases%importsPerSlot != 0 }

// trialDue reports whether the next import from a site should look for a base.
func (p *plan) trialDue(site string, s *savings) bool {
	return len(s.importers) > 0 && len(s.based()) == 0 && p.leases.running(func(l *lease) bool { return l.Site == site && l.trial }) == 0
}

// chooseImporter returns the member to take a lease from another site, and whether that is a trial. If possible the member has a
// base and is fit.
func (p *plan) chooseImporter(site string, n *need, s *savings, able func(*availability.Holding) bool) (to *availability.Member, trial bool) {
	trial = p.trialDue(site, s)
	loads := func() map[*availability.Member]int { return p.importerLoads(site) }
	for _, preferred := range []func(*availability.Holding) bool{s.hasBase, func(h *availability.Holding) bool { return trial && s.onTrial(h) }} {
		to := p.chooseBy(loads, n, n.tally.Wanters, func(h *availability.Holding) bool {
			m := h.Member
			fit := !p.fetchers.deprioritised(p.now, m) && !slow(m)
			return fit && able(h) && preferred(h) && (s.hasBase(h) || !p.spares(m, n, len(n.tally.Wanters)))
		})
		if to != nil {
			return to, trial
		}
	}
	return p.chooseBy(loads, n, n.tally.Wanters, able), false
}

// importerLoads is loads for choosing who imports from a site.
func (p *plan) importerLoads(site string) map[*availability.Member]int {
	load, paths := p.loads(), p.pathLoads(site)
	bonus := map[*availability.Member]int{}
	for of, last := range p.importLink(site).warm {
		if paths[of] == 0 {
			bonus[last.to] = warmBonus
		}
	}
	for _, l := range p.leases {
		if l.Site == site && hasRoom(paths[l.path()]) {
			bonus[l.to] = roomBonus
		}
	}
	for m, spared := range bonus {
		load[m] -= spared
	}
	return load
}

// chooseSupplier returns the node of another site from which a member takes a lease. Those that have just failed others come last.
// Suppliers that have sent deltas come first, and in a trial those that the member has not tried. Then it keeps to a path that has
// room, or to a warm one that is idle. A new path goes to the supplier with the least to do.
func (p *plan) chooseSupplier(site string, to *availability.Member, all []federation.Supplier, s *savings, trial bool) federation.Supplier {
	record, based, paths := s.importers[to.Addr], s.based(), p.pathLoads(site)
	supplying := map[wire.Addr]int{}
	for of, leases := range paths {
		supplying[of.supplier] += leases
	}
	var best federation.Supplier
	var bestCost []int
	for _, supplier := range all {
		working := paths[path{to.Addr, supplier.Addr}]
		cost := []int{
			flag(supplier.Addr != record.partner && p.importLink(site).paths.failedLately(p.now, supplier.Addr)),
			flag(!based[supplier.Addr]),
			flag(trial && slices.Contains(record.tried, supplier.Addr)),
			flag(!hasRoom(working)),
			flag(working > 0 || !p.importLink(site).isWarm(path{to.Addr, supplier.Addr})),
			supplying[supplier.Addr],
			p.cfg.Rand.Int(),
		}
		if bestCost == nil || slices.Compare(cost, bestCost) < 0 {
			best = supplier
			bestCost = cost
		}
	}
	return best
}
