package node

import (
	"slices"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/catalog"
	"github.com/kettle-swarm/kettle/internal/storage/published"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// mirrored returns the files of a published release that the node has whole, but under a public origin's listing. An origin may know
// a file by another key, as the hub does its small ones. Those are given the release's keys too, so that a keeper can fetch them.
func (n *Node) mirrored(b wire.Binding) []source.Entry {
	store := n.store
	listing, _ := n.catalog.Search(source.Target{ID: b.ID}, func(item catalog.Item) bool {
		return !item.Secret() && item.Origin() != source.NoOrigin
	})
	files := slices.Clone(listing.Files)
	for i, e := range files {
		record, _ := store.Record(e.Key)
		files[i] = source.Entry{Path: e.Path, Key: source.Key{Kind: source.SHA256, Digest: record.SHA256, Size: e.Key.Size}, Root: record.Root}
		if b.File != "" {
			files[i].Path = b.File
		}
	}
	if len(files) == 0 || !published.Describes(files, b) {
		return nil
	}
	for _, e := range files {
		if !store.Has(e.Key) {
			_ = n.transfer.LinkToTwin(e.Key) // If that fails, the release counts as here in part.
		}
	}
	return files
}
