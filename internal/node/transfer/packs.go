package transfer

import (
	"slices"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/access"
)

// unpacked tells the site of the files that a pack has brought, so that each can be asked for by itself and is not fetched again.
// It runs off the loop.
func (s *openFiles) unpacked(pack source.Key, files []storage.Record) {
	s.loop.Post(func() { s.imported(files) })
	if slices.Contains(s.private.Owners(pack), access.Unsettled) { // Its files have that owner now, and nobody would settle the pack.
		_ = s.private.Settle([]source.Key{pack}) // The ledger tries again.
	}
}

// owners returns the owners that go with a file's pieces. Those of an unpacked pack are its files', which may have changed since it
// came. So it may not leave while it has the bytes of a file that has been removed, whose owners may have been forgotten.
func (s *openFiles) owners(key source.Key) (_ []access.Owner, mayLeave bool) {
	files := s.store.Unpacked(key)
	if files == nil {
		return s.private.Owners(key), true
	}
	return s.private.PackOwners(files), s.store.HasAll(files)
}
