package registry

import (
	"slices"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// A silent site may have moved an alias to any tag that it has heard of, so no retirement ends those. A tag counts as heard of unless
// a record, made before the tag was bound, says otherwise. A site that gets the tag all the same gets that record too, and moves no
// alias to the tag while the record's author is silent. Only the author lifts the record.

// Absence is the record that a site did not answer another while that bound a new tag.
type Absence struct {
	Key  uint64 `json:"key"`
	Site string `json:"site"`
	By   string `json:"by"`
}

// Unheard returns the records to merge before a site binds a proposal without some others. A binding that exists needs none.
func (t *Table) Unheard(proposal wire.Binding, by string, silent []string) (records [][]byte) {
	if key := Key(proposal); len(t.publishes(key)) == 0 {
		for _, site := range silent {
			records = append(records, encode(record{Unheard: &Absence{key, site, by}}))
		}
	}
	return records
}

// Heard returns the records to merge once a site has answered another.
func (t *Table) Heard(site, by string) (records [][]byte) {
	for key, authors := range t.unheard[site] {
		if slices.Contains(authors, by) {
			records = append(records, encode(record{Heard: &Absence{key, site, by}}))
		}
	}
	return records
}

// mergeAbsence takes in the record of an absence, or of its end, in either order.
func (t *Table) mergeAbsence(a Absence, lifted bool) {
	ofSite := t.unheard[a.Site]
	authors := slices.DeleteFunc(ofSite[a.Key], func(by string) bool { return by == a.By })
	if lifted {
		put(&t.heard, a, true)
	} else if !t.heard[a] {
		authors = append(authors, a.By)
	}
	if put(&ofSite, a.Key, authors); len(authors) == 0 {
		delete(ofSite, a.Key)
	}
	put(&t.unheard, a.Site, ofSite)
}

// MayBeAliased reports whether any of some silent sites may have heard of a binding.
func (t *Table) MayBeAliased(b wire.Binding, silent []string) bool {
	return slices.ContainsFunc(silent, func(site string) bool { return len(t.unheard[site][Key(b)]) == 0 })
}

// MayRetireUnseen returns one of some silent sites that would retire a move's tag without waiting for the site that makes the move.
func (t *Table) MayRetireUnseen(m Move, site string, silent []string) (by string, found bool) {
	for _, b := range t.Tagged(m.Name, m.Tag) {
		for _, by := range t.unheard[site][Key(b)] {
			if slices.Contains(silent, by) {
				return by, true
			}
		}
	}
	return "", false
}
