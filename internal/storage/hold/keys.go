package hold

import (
	"maps"
	"slices"

	"github.com/kettle-swarm/kettle/internal/source"
)

// Keys returns the files that are held. It does no I/O.
func (s *Set) Keys() []source.Key {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Keys(s.keys))
}
