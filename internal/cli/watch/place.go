// Package watch has the parts of `kettle watch` that need no daemon: which tag comes next, and when the reader is done with one.
package watch

import (
	"slices"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Place is how far a watcher has come through the tags of a name.
type Place struct {
	skip bool
	// tag is the last that was printed, and sequence that of the last which was printed or skipped, if known.
	tag      string
	sequence uint64
	known    bool
	// trying is what Next last chose, or zero for the latest. Digest is that of its list.
	trying wire.Binding
	digest uint64
	// settled is the digest of the last list for which the latest tag has been dealt with.
	settled uint64
}

// NewPlace returns the place of a watcher that starts with some tags published. With skip, it always goes to the latest.
func NewPlace(tags []wire.Binding, skip bool) *Place {
	return &Place{skip: skip, known: len(tags) == 0}
}

// Next returns the revision to get, if any, given the live tags with the latest last, and their digest.
//
// That is the tag after the last. If there is none, and yet the last is not the latest, it is whatever the fleet says is the latest.
// The list alone must not take a reader back, because it may come from a daemon that is catching up.
func (p *Place) Next(digest uint64, tags []wire.Binding) (revision string, due bool) {
	p.trying, p.digest = wire.Binding{}, digest
	if i := slices.IndexFunc(tags, func(b wire.Binding) bool { return b.Tag == p.tag }); i >= 0 && !p.known {
		p.sequence, p.known = tags[i].Sequence, true
	}
	if i := slices.IndexFunc(tags, func(b wire.Binding) bool { return b.Sequence > p.sequence }); i >= 0 && p.known && !p.skip {
		p.trying = tags[i]
		return p.trying.Tag, true
	}
	return source.LatestTag, len(tags) > 0 && tags[len(tags)-1].Tag != p.tag && p.settled != digest
}

// Printed says which tag the last revision from Next turned out to be.
func (p *Place) Printed(tag string) {
	p.Skip()
	p.tag, p.known = tag, p.trying.Tag != ""
}

// Skip moves past the last revision from Next.
func (p *Place) Skip() {
	if p.trying.Tag == "" {
		p.settled = p.digest
	} else {
		p.sequence = p.trying.Sequence
	}
}

// Hurry makes the latest tag come next.
func (p *Place) Hurry() { *p = Place{skip: p.skip} }
