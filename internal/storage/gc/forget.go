package gc

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/catalog"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
)

// tidyCatalog calls forgetEvicted, and then rests for sweepPause.
func (g *Collector) tidyCatalog(ctx context.Context) {
	if err := g.onDuty(ctx, g.forgetEvicted); err != nil && ctx.Err() == nil {
		g.cfg.Log.Warn("cannot remove the listing of an evicted release", "error", err)
	}
	select {
	case <-ctx.Done():
	case <-time.After(sweepPause):
	}
}

// forgetEvicted removes the listings of the published versions that have been evicted, since a training run makes one every few
// minutes. Their keepers still have them. A version counts as evicted once all that is left of it is also in later ones.
// The caller is on duty.
func (g *Collector) forgetEvicted() error {
	if g.cfg.Published == nil {
		return nil
	}
	named, isOrdered := map[source.Key]bool{}, g.orderedListings()
	for item := range g.cfg.Catalog.WithSums(func(sum manifest.Hash) bool { return len(g.cfg.Published.Titles(sum)) > 0 }) {
		left := slices.DeleteFunc(source.Keys(item.Files), func(key source.Key) bool { return !g.cfg.Store.Has(key) })
		needed := item.Origin() != source.NoOrigin || item.Added() || len(left) == len(item.Files)
		for _, key := range left {
			needed, named[key] = needed || !named[key], true
		}
		if needed || isOrdered(item) {
			continue
		}
		if err := g.cfg.Catalog.Forget(item); err != nil {
			return err
		}
	}
	return nil
}

// orderedListings returns a function that reports whether a listing may be that by which an ordered identifier is pulled. It looks at the
// kept releases once, since a keeper may have thousands. The caller is on duty, which a new order waits for.
func (g *Collector) orderedListings() (isOrdered func(catalog.Item) bool) {
	ordered := sync.OnceValues(func() ([]inventory.Release, error) {
		releases, err := g.published()
		return slices.DeleteFunc(slices.Clone(releases), func(r inventory.Release) bool { return !r.ByIdentifier }), err
	})
	return func(item catalog.Item) bool {
		releases, err := ordered()
		return err != nil || slices.ContainsFunc(releases, func(r inventory.Release) bool { return item.Has(r.OrderedAs) })
	}
}
