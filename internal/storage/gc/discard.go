package gc

import (
	"context"
	"maps"
	"slices"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/catalog"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
)

// Discard is `kettle rm` for the published releases with some sums, if all their tags have ended. It passes over any that is pinned or
// otherwise kept. A training run ends one every few seconds, so this looks only at their files, and at the releases that share those.
func (g *Collector) Discard(ctx context.Context, sums []manifest.Hash) error {
	c := newChore(g, inventory.Request{Action: inventory.Remove})
	return g.onDuty(ctx, func() error {
		items, err := c.takeSnapshotAround(sums)
		if err != nil || len(c.chosen) == 0 {
			return err
		}
		return c.freeing(ctx, func(ctx context.Context) error { return c.removeUnneeded(ctx, slices.Values(items)) })
	})
}

// takeSnapshotAround is takeSnapshot for Discard. It returns the listings with the sums.
func (c *chore) takeSnapshotAround(sums []manifest.Hash) (items []catalog.Item, err error) {
	if err := c.host.AwaitListings(); err != nil {
		return nil, err
	}
	if c.entries, err = c.kept.Entries(); err != nil {
		return nil, err
	}
	published, err := c.published()
	if err != nil {
		return nil, err
	}
	items = slices.Collect(c.cfg.Catalog.WithSums(func(sum manifest.Hash) bool { return slices.Contains(sums, sum) }))
	var own []inventory.Release
	ended := map[[2]string]bool{} // by name and version
	for _, item := range items {
		own = append(own, c.releasesOf(item)...)
		for _, title := range c.cfg.Published.Titles(item.Sum()) {
			ended[[2]string{title.Name, title.Version}] = len(title.Revisions) == 0
		}
	}
	keys, near := c.withTwins(inventory.Keys(own)), slices.Clone(own)
	maps.DeleteFunc(keys, func(key source.Key, _ bool) bool { return !c.cfg.Store.Has(key) })
	for item := range c.cfg.Catalog.WithAny(maps.Keys(keys)) {
		near = append(near, c.releasesOf(item)...)
	}
	c.snapshot.Holds = c.holds.List()
	near = append(near, listingAny(c.keptReleases(published), keys)...)
	for _, r := range near {
		c.snapshot.Add(r)
	}
	files, err := c.describe(c.records(c.withTwins(inventory.Keys(near))), c.reasons(c.entries, published), nil)
	c.snapshot.SetFiles(files)
	c.snapshot.FindTwins()
	c.snapshot.FindRemnants()
	for _, r := range c.snapshot.Releases {
		if !r.Kept() && ended[[2]string{r.Name, r.Version}] {
			c.chosen = append(c.chosen, r)
		}
	}
	return items, err
}

// listingAny returns the releases that list any of some keys.
func listingAny(releases []inventory.Release, keys map[source.Key]bool) []inventory.Release {
	return slices.DeleteFunc(releases, func(r inventory.Release) bool {
		few, many := maps.Keys(r.Paths), func(key source.Key) bool { return keys[key] }
		if len(keys) < len(r.Paths) {
			few, many = maps.Keys(keys), func(key source.Key) bool { _, listed := r.Paths[key]; return listed }
		}
		for key := range few {
			if many(key) {
				return false
			}
		}
		return true
	})
}

// withTwins adds to some keys the others that have their content.
func (g *Collector) withTwins(keys map[source.Key]bool) map[source.Key]bool {
	for _, key := range slices.Collect(maps.Keys(keys)) {
		for _, twin := range g.cfg.Store.Alike(key) {
			keys[twin] = true
		}
	}
	return keys
}

// records returns those of some keys that are stored.
func (g *Collector) records(keys map[source.Key]bool) (records []storage.Record) {
	for key := range keys {
		if r, stored := g.cfg.Store.Record(key); stored {
			records = append(records, r)
		}
	}
	return records
}
