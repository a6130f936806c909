package gc

import (
	"slices"

	"github.com/kettle-swarm/kettle/internal/core/evict"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/catalog"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
)

// A worker that follows a training run caches every step, and each is more recently used than its base model. So the steps whose
// tags have ended are evicted before all other cache, and `kettle gc` removes them.

// unpublishedFiles returns the stored files that only unpublished releases list, or that have come for a tag that was never bound.
func (g *Collector) unpublishedFiles() map[source.Key]bool {
	files := map[source.Key]bool{}
	if g.cfg.Published == nil {
		return files
	}
	for item := range g.cfg.Catalog.WithSums(g.tagsEnded) {
		for _, e := range item.Files {
			if g.cfg.Store.Has(e.Key) {
				files[e.Key] = true
			}
		}
	}
	for _, key := range g.cfg.Store.Keys() {
		if key.Kind == source.Draft || g.cfg.Unbound != nil && g.cfg.Unbound(key) {
			files[key] = true
		}
	}
	if len(files) == 0 { // The rest of the catalog need not be read.
		return files
	}
	for item := range g.cfg.Catalog.All() {
		if g.isUnpublished(item) {
			continue
		}
		for _, e := range item.Files {
			for _, twin := range g.cfg.Store.Alike(e.Key) {
				delete(files, twin)
			}
		}
	}
	return files
}

// tagsEnded reports whether a list of files has been published, and has no tag left.
func (g *Collector) tagsEnded(sum manifest.Hash) bool {
	titles := g.cfg.Published.Titles(sum)
	return len(titles) > 0 && !slices.ContainsFunc(titles, func(t inventory.Title) bool { return len(t.Revisions) > 0 })
}

// isUnpublished reports whether a listing came only from tags that have ended.
func (g *Collector) isUnpublished(item catalog.Item) bool {
	return item.Origin() == source.NoOrigin && !item.Added() && g.tagsEnded(item.Sum())
}

// markUnpublished returns a copy of files with [evict.File.Unpublished] set.
func markUnpublished(files []evict.File, unpublished map[source.Key]bool) []evict.File {
	files = slices.Clone(files)
	for i, f := range files {
		files[i].Unpublished = unpublished[f.Key]
	}
	return files
}
