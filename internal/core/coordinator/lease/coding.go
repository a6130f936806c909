package lease

import (
	"slices"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/core/coordinator/uplink"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Pieces may cross between sites compressed, or as deltas against a file that both ends store. The table sees only the
// result: each returned lease says how many bytes it saved. A link's rate, and the length and the deadline of each
// lease on it, are counted in the bytes that really cross.

const (
	// minRatio keeps a run of unchanged tensors from making the next ones look free.
	minRatio = 1.0 / 128
	// maxOverdraft is how many seconds of its rate a link's leases may take if none of them shrinks after all.
	maxOverdraft = 4
	// maxTried is how many suppliers a member tries in the search for one with a base. A site that holds a file offers
	// three.
	maxTried = 3
)

// savings is how one release has been coding on the link from one site.
type savings struct {
	// ratio is the share of the next lease's bytes that is expected to cross the link.
	ratio     float64
	importers map[wire.Addr]importer
}

// importer is one member's record of imports.
type importer struct {
	// tried are its first few suppliers. One comes twice if a trial found no other.
	tried []wire.Addr
	// partner is the supplier that served it last, or last with a delta. It is zero after a failure.
	partner wire.Addr
	// delta is set if the partner has sent a delta, which shows that both have a base.
	delta bool
}

func (l *importLink) savingsOf(release uint64) *savings {
	if l.savings[release] == nil {
		l.savings[release] = &savings{ratio: 1, importers: map[wire.Addr]importer{}}
	}
	return l.savings[release]
}

// affordable returns how many pieces of some length the link's rate allows the next lease, at a forecast ratio.
func (l *importLink) affordable(pieceLength int64, ratio float64) int {
	pieces := l.bucket.Pieces(int64(float64(pieceLength) * ratio))
	if l.bucket.Rate == 0 {
		return pieces
	}
	return min(pieces, max(1, int(maxOverdraft*l.bucket.Rate/int64(l.Slots())/pieceLength)))
}

// observe learns from a lease that has ended. The forecast moves half of the way to each result,
// so it falls step by step, and one lease that codes badly raises it at once.
func (s *savings) observe(l *lease, ret wire.Return) {
	record := s.importers[l.to.Addr]
	switch {
	case ret.Problem != nil || l.askedBack(): // A pair that fails must not keep all the work, however well it codes.
		record = importer{tried: record.tried}
	case ret.Bytes < l.Key.Layout().PieceLength: // A configuration file says nothing about the weights.
		return
	case ret.Delta || !record.delta:
		record.partner = l.From
		record.delta = ret.Delta
	}
	if len(record.tried) < maxTried && (l.trial || !slices.Contains(record.tried, l.From)) {
		record.tried = append(record.tried, l.From)
	}
	s.importers[l.to.Addr] = record
	if ret.Bytes > 0 {
		s.ratio = max((s.ratio+float64(ret.Bytes-ret.Saved)/float64(ret.Bytes))/2, minRatio)
	}
}

// hasBase reports whether a member has had deltas, or expects them and has suppliers left to try.
func (s *savings) hasBase(h *availability.Holding) bool {
	record := s.importers[h.Member.Addr]
	return record.delta || (h.Want.HasBase && len(record.tried) < maxTried)
}

// onTrial reports whether a member is one of the first few to import, and has suppliers left to try. It may have a
// base without knowing, since shards that are cut differently have other sizes.
func (s *savings) onTrial(h *availability.Holding) bool {
	record, begun := s.importers[h.Member.Addr]
	return len(record.tried) < maxTried && (begun || len(s.importers) < uplink.MinSlots)
}

// based returns the suppliers that have sent deltas.
func (s *savings) based() map[wire.Addr]bool {
	based := map[wire.Addr]bool{}
	for _, record := range s.importers {
		if record.delta {
			based[record.partner] = true
		}
	}
	return based
}

// linkBytes returns how many bytes the lease was expected to take on its link.
func (l *lease) linkBytes() int64 { return l.onLink(l.Bytes()) }

// onLink is the same for some of the lease's bytes.
func (l *lease) onLink(bytes int64) int64 { return int64(float64(bytes) * l.ratio) }

// imported ends a lease from another site. The rate limit was charged with a forecast of its bytes, which is now
// corrected.
func (t *Table) imported(l *lease, ret wire.Return) {
	link := t.importLink(l.Site)
	link.bucket.Refund(l.onLink(ret.Bytes) - (ret.Bytes - ret.Saved))
	link.savingsOf(l.release).observe(l, ret)
}
