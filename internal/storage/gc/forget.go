package gc

import (
	"context"
	"slices"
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
	named := map[source.Key]bool{}
	for item := range g.cfg.Catalog.WithSums(func(sum manifest.Hash) bool { return len(g.cfg.Published.Titles(sum)) > 0 }) {
		left := slices.DeleteFunc(source.Keys(item.Files), func(key source.Key) bool { return !g.cfg.Store.Has(key) })
		needed := item.Origin() != source.NoOrigin || item.Added() || len(left) == len(item.Files)
		for _, key := range left {
			needed, named[key] = needed || !named[key], true
		}
		if needed || g.isOrdered(item) {
			continue
		}
		if err := g.cfg.Catalog.Forget(item); err != nil {
			return err
		}
	}
	return nil
}

// isOrdered reports whether a listing may be that by which an ordered identifier is pulled.
func (g *Collector) isOrdered(item catalog.Item) bool {
	releases, err := g.published()
	return err != nil || slices.ContainsFunc(releases, func(r inventory.Release) bool { return r.ByIdentifier && item.Has(r.OrderedAs) })
}
