package lease

import (
	"maps"
	"slices"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/core/coordinator/federation"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Pieces may cross between sites coded, or as deltas against a file that both ends store. The table knows this
// only by its cost: each return says how many bytes it saved. A link's rate, and the length and the deadline
// of each lease on it, are reckoned in the bytes that really cross.

// minRatio bounds how far a wrong forecast can overdraw a link.
const minRatio = 1.0 / 128

// savings is how one release has been coding on the link from one site.
type savings struct {
	// ratio is the share of the next lease's bytes that is expected to cross the link.
	ratio float64
	// partners has an entry for each member that has imported. It is the supplier from which the member last
	// had a delta, which shows that both have a base, or zero.
	partners map[wire.Addr]wire.Addr
}

func (l *importLink) savingsOf(release uint64) *savings {
	if l.savings[release] == nil {
		l.savings[release] = &savings{ratio: 1, partners: map[wire.Addr]wire.Addr{}}
	}
	return l.savings[release]
}

// observe learns from a lease that has ended. The forecast moves half of the way to each result,
// so it falls step by step, and one lease that codes badly raises it at once.
func (s *savings) observe(l *lease, ret wire.Return) {
	partner := s.partners[l.to.Addr]
	switch {
	case ret.Problem != nil || l.askedBack(): // However well they code, the two must not keep all the work.
		partner = wire.Addr{}
	case ret.Bytes < l.Key.Layout().PieceLength: // A configuration file says nothing about the weights.
		return
	case ret.Delta:
		partner = l.From
	}
	s.partners[l.to.Addr] = partner
	if ret.Bytes > 0 {
		s.ratio = max((s.ratio+float64(ret.Bytes-ret.Saved)/float64(ret.Bytes))/2, minRatio)
	}
}

// hasBase reports whether a member has had deltas, or expects them and has not been tried.
func (s *savings) hasBase(h *availability.Holding) bool {
	partner, tried := s.partners[h.Member.Addr]
	return partner.IsValid() || (h.Want.HasBase && !tried)
}

// chooseSupplier returns the node of another site from which a member takes a lease. A new connection costs four
// round trips, in which many deltas could cross, so a member keeps to its partner unless they are at work already.
// Otherwise chance decides, among the suppliers that are known to have a base if there are any.
func (p *plan) chooseSupplier(to *availability.Member, all []federation.Supplier, s *savings) federation.Supplier {
	var based []federation.Supplier
	partners := slices.Collect(maps.Values(s.partners))
	for _, supplier := range all {
		working := func(l *lease) bool { return l.to == to && l.From == supplier.Addr }
		if supplier.Addr == s.partners[to.Addr] && p.leases.running(working) == 0 {
			return supplier
		}
		if slices.Contains(partners, supplier.Addr) {
			based = append(based, supplier)
		}
	}
	if len(based) == 0 {
		based = all
	}
	return based[p.cfg.Rand.IntN(len(based))]
}

// chooseImporter returns the member to take a lease from another site: if possible, one that has a base and is fit.
func (p *plan) chooseImporter(n *need, s *savings) *availability.Member {
	based := p.choose(n, n.tally.Wanters, func(h *availability.Holding) bool {
		m := h.Member
		return filling(h) && s.hasBase(h) && !m.Behind && !p.fetchers.deprioritised(p.now, m) && !n.uploaders.weak(m)
	})
	if based != nil {
		return based
	}
	return p.choose(n, n.tally.Wanters, filling)
}

// linkBytes returns how many bytes the lease was expected to take on its link.
func (l *lease) linkBytes() int64 { return l.onLink(l.Bytes()) }

// onLink is the same for some of the lease's bytes.
func (l *lease) onLink(bytes int64) int64 { return int64(float64(bytes) * l.ratio) }

// imported ends a lease from another site. The rate was charged with a forecast, which is now put right.
func (t *Table) imported(l *lease, ret wire.Return) {
	link := t.importLink(l.Site)
	link.bucket.Refund(l.onLink(ret.Bytes) - (ret.Bytes - ret.Saved))
	link.savingsOf(l.release).observe(l, ret)
}
