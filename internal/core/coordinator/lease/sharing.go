package lease

import (
	"slices"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/uplink"
)

// sharing follows whether imports displace what the origin brings. The finding holds for the releases that were wanted
// when it was made, since another may come in far fewer bytes, coded or as deltas.
type sharing struct {
	uplink.Sharing
	// returned counts what the leases that have ended brought.
	returned uplink.Intake
	releases map[uint64]bool
}

func (l *lease) addTo(count *uplink.Intake, bytes int64) {
	if l.imports() {
		count.Imported += bytes
	} else if l.fetches() {
		count.Origin += bytes
	}
}

// watchSharing measures what enters the site, while the origin link has work waiting.
func (p *plan) watchSharing() {
	s := &p.sharing
	waiting := slices.IndexFunc(p.needs, func(n *need) bool { return n.origin != nil && n.lacking.Any() })
	switch {
	case len(p.needs) == 0:
		*s = sharing{}
	case p.cfg.WANRate == 0 || waiting < 0:
		s.Idle()
	case s.Due(p.now):
		if !s.Paused(p.now) {
			s.releases = map[uint64]bool{}
			for _, n := range p.needs {
				s.releases[n.release] = true
			}
		}
		s.Observe(p.now, p.intake(), p.needs[waiting].Layout.PieceLength)
	}
}

// intake counts what leases have brought, including those that are still running.
func (p *plan) intake() uplink.Intake {
	count := p.sharing.returned
	for _, l := range p.leases {
		if h, f := l.to.Holding(l.Key), p.cfg.Tracker.File(l.Key); h != nil && f != nil {
			l.addTo(&count, f.Bytes(f.Run(l.First, l.Count).Intersection(h.Held())))
		}
	}
	return count
}

// alone reports whether the site should take a file from the origin as if it did not pool its link.
func (p *plan) alone(n *need) bool {
	return p.sharing.Paused(p.now) && p.sharing.releases[n.release] && !p.originFails(n) && n.returnable.None() &&
		n.lacking.IntersectionCardinality(n.budget.Paid) == 0
}
