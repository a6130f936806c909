package node

import (
	"context"
	"os"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
)

// Recognises is [storage.Store.Recognises], for a caller's file. How long it takes shows which pieces are right, so only the operator
// may ask about a private file.
func (n *Node) Recognises(ctx context.Context, key source.Key, root manifest.Hash, file *os.File, operator bool,
	readers *storage.Readers,
) bool {
	if !n.store.IsSealed(key) || !operator && len(n.listings.Ledger().Owners(key)) > 0 {
		return false
	}
	n.rush(1, key.Size)
	return n.store.Recognises(ctx, key, root, file, readers)
}
