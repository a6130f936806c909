package registry

import (
	"bytes"
	"slices"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
)

// Home is the record of where a binding was published, and in which parts. It needs no agreement. A binding has none if it is
// from an earlier release, and several if it was published in several ways.
type Home struct {
	Key  uint64 `json:"key"`
	Site string `json:"site"`
	// Parts has the PartMark of each, in order.
	Parts []byte `json:"parts,omitempty"`
}

// partMarkSize lets the most parts that a release can have fit in a record.
const partMarkSize = 6

// PartMark stands for a part whose files have a sum.
func PartMark(sum manifest.Hash) []byte { return sum[:partMarkSize] }

// Record returns what to merge.
func (h Home) Record() []byte { return encode(record{Home: &h}) }

// Homes returns the sites in which the binding or the share with a key is known to have been published.
func (t *Table) Homes(key uint64) (sites []string) {
	if share, found := t.share(key); found {
		key = Key(share)
	}
	for _, h := range t.homes[key] {
		sites = append(sites, h.Site)
	}
	return sites
}

// HadPart reports whether a binding has been published with a part whose files had a sum, and whether it has been in as many parts at all.
func (t *Table) HadPart(key uint64, part source.Part, sum manifest.Hash) (had, divided bool) {
	alike := slices.DeleteFunc(slices.Clone(t.homes[key]), func(h Home) bool { return len(h.Parts) != part.Count*partMarkSize })
	return slices.ContainsFunc(alike, func(h Home) bool {
		return bytes.HasPrefix(h.Parts[(part.Index-1)*partMarkSize:], PartMark(sum))
	}), len(alike) > 0
}
