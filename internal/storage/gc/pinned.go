package gc

import (
	"github.com/kettle-swarm/kettle/internal/source"
)

// Pinned reports whether a file is pinned. While the pins cannot be read, any file may be.
func (g *Collector) Pinned(key source.Key) bool {
	if _, err := g.pins.read(); err != nil {
		return true
	}
	set := g.pins.known.Load()
	return set != nil && set.keys[key]
}
