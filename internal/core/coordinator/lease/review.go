package lease

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/uplink"
	"github.com/kettle-swarm/kettle/internal/manifest"
)

const (
	// returnWait is how long a revoked lease has to come back, before it lapses.
	returnWait = 2 * time.Second
	// hungAfter is how late a lease of a present member may be before it is revoked, whatever that costs.
	hungAfter = time.Minute
)

// revive restores the lapsed leases of members who are back, where nobody has taken over.
func (p *plan) revive() {
	for _, l := range p.leases {
		if l.lapsed && !l.askedBack() && l.to.Present() {
			l.lapsed = false
			l.granted, l.redated = p.now, true
			l.epoch = 0
		}
	}
}

// noteSilence finds the releases of which every lease on the origin is long overdue.
func (p *plan) noteSilence() {
	silent := map[uint64]bool{}
	for _, l := range p.leases {
		if so, seen := silent[l.release]; l.fetches() && !l.lapsed && !l.draft() {
			silent[l.release] = (so || !seen) && p.lateness(l) > uplink.DownAfter
		}
	}
	for release, health := range p.origin.releases {
		if silent[release] {
			health.Silence()
		}
	}
}

// review revokes the leases that other members would finish sooner. It also writes off those that were revoked long ago
// and never returned, as happens when a member's disk hangs.
func (p *plan) review() {
	for _, n := range p.needs {
		p.takeBack(n)
	}
	// While a replica is slow, drafts pile up. Those for a member that has since turned out late go to others.
	p.retract(p.now, func(draft *lease) bool {
		return slices.ContainsFunc(p.leases, func(l *lease) bool { return l.to == draft.to && l.revoked.After(draft.granted) })
	})
	for _, l := range p.leases {
		l.lapsed = l.lapsed || (l.askedBack() && p.now.Sub(l.revoked) > returnWait)
	}
	p.writeOff(func(l *lease) bool { return l.lapsed && l.to.Present() && p.now.Sub(l.revoked) > hungAfter })
}

// takeBack revokes a file's late leases. Interrupting an import costs the origin nothing. Interrupting a lease on the
// origin costs slack, but that is charged only when the lease is returned, so the pending costs are added up here.
func (p *plan) takeBack(n *need) {
	var risked int64
	for _, l := range p.leasesOf[n.Key] {
		if l.fetches() && l.askedBack() && !l.lapsed {
			risked += l.abandonCost()
		}
	}
	for _, l := range p.leasesOf[n.Key] {
		if !l.brings() || l.draft() || l.askedBack() {
			continue
		}
		late := p.lateness(l)
		cutOff := l.onHub() && !p.cfg.Hub.Reaches(l.to.Addr)
		if late > 0 && l.onHub() {
			p.cfg.Hub.Doubt(l.granted, l.to.Addr)
		}
		switch {
		case l.imports():
			if late > 0 || !p.reachable(l.Site) {
				p.revoke(p.now, l)
			}
		case late > 0 && (len(n.fetchers) > 1 || cutOff):
			// Another member would do no better with a failing origin, and would have to restart a whole-file download.
			helps := cutOff || (!l.Whole() && (n.origin == nil || !n.origin.Failing()))
			risked += l.abandonCost()
			if late > p.hungLimit(n, l) || (helps && n.affordsAfter(late, risked)) {
				p.revoke(p.now, l)
				p.fetchers.of(l.to).heldUp(p.now)
			}
		}
	}
}

// lateness returns how overdue a lease is. One that is longer than a usual run, as the first leases of a download can
// be, is judged one run at a time. A fetcher that begins to crawl then gets no credit for its earlier speed.
func (p *plan) lateness(l *lease) time.Duration {
	route := p.route(l)
	bytes := l.linkBytes()
	if l.imports() { // Small imports share a slot, so each may take as long as a piece.
		bytes = max(bytes, l.onLink(manifest.MinPieceLength))
	}
	if l.unranged() {
		return p.stalledFor(l)
	}
	crowding := max(1, l.crowding)
	late := route.Lateness(crowding*bytes, p.now.Sub(l.granted))
	run, known := route.RunBytes()
	run = max(run, l.onLink(l.Key.Layout().PieceLength))
	h := l.to.Holding(l.Key)
	f := p.cfg.Tracker.File(l.Key)
	if !known || h == nil || run >= l.linkBytes() || l.Audit || l.fetches() && isPack(l.Key) {
		return late
	}
	brought := l.onLink(f.Bytes(f.Run(l.First, l.Count).Intersection(h.Held())))
	if brought >= l.milestone.bytes+run {
		l.milestone = milestone{bytes: brought, reached: p.now}
	}
	return max(late, route.Lateness(crowding*run, min(p.now.Sub(l.granted), p.now.Sub(l.milestone.reached))))
}

// stalledFor is the lateness of a file that comes in one response. Beginning it again costs all that has come, so it is
// on time however slow it is, as long as its pieces keep coming at about their own pace.
func (p *plan) stalledFor(l *lease) time.Duration {
	var held int64
	if h, f := l.to.Holding(l.Key), p.cfg.Tracker.File(l.Key); h != nil && f != nil {
		held = max(f.Bytes(h.Held()), int64(min(h.Arrived, l.Count))*f.Layout.PieceLength)
	}
	if held > max(l.milestone.bytes, l.heldBefore) {
		l.milestone = milestone{bytes: held, reached: p.now}
	}
	piece := l.Key.Layout().PieceLength
	if !l.milestone.reached.After(l.granted) { // The response may have to pass pieces that the fetcher had already.
		return p.route(l).Lateness(l.heldBefore+piece, p.now.Sub(l.granted))
	}
	waited := p.now.Sub(l.milestone.reached)
	usual := time.Duration(float64(l.milestone.reached.Sub(l.granted)) * float64(piece) / float64(l.milestone.bytes))
	return min(p.route(l).Lateness(piece, waited), waited-time.Second-3*usual)
}

// hungLimit returns how late a lease may be before it is revoked, whatever that costs. That grows to fit an origin that is
// slow to begin, which may also be asked to confirm what it has sent. A response that cannot be resumed is
// also given the time that its next piece would take from a very slow origin.
func (p *plan) hungLimit(n *need, l *lease) time.Duration {
	const verySlow = 16 << 10 // bytes a second
	limit := hungAfter
	if n.origin != nil {
		limit += n.origin.Patience()
	}
	if !l.unranged() {
		return limit
	}
	bytes := l.Key.Layout().PieceLength
	if !l.milestone.reached.After(l.granted) {
		bytes += l.heldBefore
	}
	return limit + time.Duration(bytes/verySlow)*time.Second
}
