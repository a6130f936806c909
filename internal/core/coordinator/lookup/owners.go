package lookup

import (
	"slices"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// addOwnership takes a reply to FindOwners. One node's word that the file is the owner's settles the question.
func (r *recall) addOwnership(m *wire.Ownership) {
	if slices.Contains(m.Owned, r.question.Key) {
		r.ownership, r.owned = wire.Ownership{Owned: m.Owned}, true
	}
	if r.owned {
		return
	}
	r.ownership.Partial = r.ownership.Partial || m.Partial
	for _, news := range m.Sources {
		known := r.ownership.Sources
		if i := slices.IndexFunc(known, func(s wire.FileSource) bool { return s.Owner == news.Owner }); i >= 0 {
			known[i].Whole = known[i].Whole || news.Whole
		} else if len(known) < wire.MaxOwners {
			r.ownership.Sources = append(r.ownership.Sources, news)
		}
	}
}
