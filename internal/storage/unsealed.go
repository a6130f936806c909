package storage

import "github.com/kettle-swarm/kettle/internal/manifest"

// ExcerptBy returns an excerpt of a file that need not be sealed. It gives the held pieces that have the hashes in layer.
func (f *File) ExcerptBy(layer []manifest.Hash) Excerpt {
	return Excerpt{Data: f, Layout: f.layout, Layer: layer, annex: f.annex()}
}
