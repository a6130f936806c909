package gc

import (
	"context"
	"maps"
	"slices"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
)

// verify hashes the chosen releases' files again, one at a time, and then their held folders. An unfinished file is passed over as a download,
// unless the node has promised to keep it.
func (c *chore) verify(ctx context.Context) error {
	needed := map[source.Key]bool{}
	for _, e := range c.entries {
		for _, key := range e.Files {
			needed[key] = needed[key] || key.Size > 0 && !e.Lost() // An empty file need not be stored.
		}
	}
	copies, err := c.published() // A chosen release lists all its files, where a copy may be of a share or a selection.
	if err != nil {
		return err
	}
	for _, r := range copies {
		if r.Promised {
			for _, key := range r.Wanted() {
				needed[key] = true
			}
		}
	}
	var damaged []source.Key
	defer func() { c.noteDamages(damaged) }()
	for _, key := range slices.SortedFunc(maps.Keys(inventory.Keys(c.chosen)), source.Key.Compare) {
		f, stored := c.snapshot.Files[key]
		whole := f.Sealed || stored && c.cfg.Store.MayBeWhole(key)
		if !whole && f.KeptFor != inventory.Published && !needed[key] {
			continue
		}
		health, err := c.host.Verify(ctx, key)
		if err != nil {
			return err
		}
		// Nothing on the disk says whether a small file was ever whole, and one that is empty goes when its pull ends.
		begun := !f.Sealed && storage.Small(key.Size)
		if !needed[key] && (health == Unfinished && (!whole || begun) || begun && !c.cfg.Store.Has(key)) {
			continue // It is a download, perhaps a new keeper's.
		}
		if health != Whole {
			if removed, err := c.wasRemoved(ctx, key); err != nil {
				return err
			} else if removed {
				continue
			}
			damaged = append(damaged, key)
		}
		if stored {
			c.done(f)
		}
	}
	return c.verifyHolds(ctx)
}

func (c *chore) verifyHolds(ctx context.Context) error {
	for _, h := range c.snapshot.Holds {
		if !slices.ContainsFunc(c.chosen, h.Release.Same) {
			continue
		}
		paths, err := c.checkHold(ctx, h.ID)
		if err != nil {
			return err
		}
		for _, path := range paths {
			c.report.Damaged = append(c.report.Damaged, h.Release.Name+": "+path)
		}
	}
	return nil
}

// wasRemoved reports whether a file has been evicted or removed since the verification began. It may be back by now.
func (c *chore) wasRemoved(ctx context.Context, key source.Key) (removed bool, _ error) {
	err := c.onDuty(ctx, func() error {
		removed = c.removed[key]
		return nil
	})
	return removed, err
}

// noteRemoval tells the verifications that are under way. The caller is on duty.
func (g *Collector) noteRemoval(key source.Key) {
	for c := range g.verifying.Range {
		c.(*chore).removed[key] = true
	}
}

// noteDamages reports each file once: not again under a key that no release lists.
func (c *chore) noteDamages(keys []source.Key) {
	listed := func(key source.Key) bool {
		return slices.ContainsFunc(c.snapshot.Releases, func(r inventory.Release) bool { return r.Paths[key] != "" })
	}
	named := map[int64]bool{} // by size, since a damaged file may have no identifier
	for _, key := range keys {
		named[key.Size] = named[key.Size] || listed(key)
	}
	for _, key := range keys {
		if listed(key) || !named[key.Size] {
			c.noteDamage(key)
		}
	}
}

func (c *chore) noteDamage(key source.Key) {
	name := key.String()
	if i := slices.IndexFunc(c.chosen, func(r inventory.Release) bool { return r.Paths[key] != "" }); i >= 0 {
		name = c.chosen[i].Name + ": " + c.chosen[i].Paths[key]
	}
	c.report.Damaged = append(c.report.Damaged, name)
	c.cfg.Log.Warn("a stored file has gone bad", "key", key)
}
