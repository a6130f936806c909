package node

import (
	"context"
	"os"
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/wire/status"
)

// Lend fetches one file of a listing and, once it is sealed, calls use with it.
// The file stays on the disk until use returns.
func (n *Node) Lend(ctx context.Context, target source.Target, listing source.Listing, entry source.Entry, token string,
	use func(storage.Excerpt),
) error {
	ignore := func(status.File) {}
	how := manner{expected: effortOf(listing.Files)} // A client that asks for one file at a time usually goes on to the rest.
	return n.fetchPart(ctx, target, listing, []source.Entry{entry}, how, token, ignore, func(
		_ source.Entry, r storage.Record, _ string,
	) error {
		excerpt, err := n.store.Excerpt(r.Key)
		if err != nil {
			return err
		}
		defer excerpt.Close()
		if manifest.Root(excerpt.Layout, excerpt.Layer) != r.Root { // A repair has changed it since it was sealed.
			return storage.ErrChanged
		}
		use(excerpt)
		return nil
	})
}

// ExpectRoom tells those who find no room that a loan may end after some time.
func (n *Node) ExpectRoom(after time.Duration) { n.collector.ExpectRoom(after) }

// Share is [storage.Store.Share].
func (n *Node) Share(key source.Key, data *os.File, verified storage.Version, to storage.Recipient, link func() error) error {
	return n.store.Share(key, data, verified, to, link)
}

// Doubt makes the node hash a piece of an open file again, before it serves any later Fetch of the file.
func (n *Node) Doubt(key source.Key, piece int) { n.transfer.Doubt(key, piece) }

// Sealed returns the record of a file that is sealed on this node and matches.
func (n *Node) Sealed(match func(storage.Record) bool) (storage.Record, bool) {
	for _, r := range n.store.Inventory() {
		if r.Sealed && match(r) {
			return r, true
		}
	}
	return storage.Record{}, false
}
