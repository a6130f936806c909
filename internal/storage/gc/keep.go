package gc

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
)

// This file has what all kinds of kept files go through, once their records protect them.

// guardPause is the time between two looks at every kept file. After a failure it starts at a second.
const guardPause = 5 * time.Minute

// MayKeep fails if the machine is being retired, since whatever it took on now would be wiped. A record that is written on duty
// after this has passed is seen by a drain that calls Await.
func (g *Collector) MayKeep() error {
	if g.cfg.Drained != nil && g.cfg.Drained() {
		return errcode.New(errcode.Invalid, "this machine is drained, and keeps nothing new; use another, or have the operator run `kettle drain --undo`")
	}
	return nil
}

// securePins makes sure that the files which have just been pinned stay as they are, and then that they are right. Until now root
// may have been able to write to them. It takes long, so the caller must not be on duty.
func (c *chore) securePins(ctx context.Context) error {
	if watch := c.snapshot.Caller.Watch; watch != nil {
		moved, stop := c.cfg.Store.Watch(slices.Collect(maps.Keys(inventory.Keys(c.chosen))))
		defer stop()
		watch(moved)
	}
	atRisk := c.unshareKept(ctx, c.chosen)
	for _, f := range c.filesOf(c.chosen) {
		if !f.Sealed {
			continue
		}
		if health, err := c.host.Verify(ctx, f.Key); err != nil {
			return err
		} else if health != Whole {
			c.noteDamage(f.Key)
		}
	}
	if len(c.report.Damaged) == 0 {
		return atRisk
	}
	return errcode.New(errcode.Corrupt, "%s has gone bad; what is left is pinned, and `kettle pull --force-download` repairs it",
		c.report.Damaged[0])
}

// Unshare gives a kept file an inode of its own, if somebody could save over the one that it has. Its twins follow it, or they would
// take room that nothing counts.
func (g *Collector) Unshare(ctx context.Context, key source.Key) error {
	for _, twin := range g.cfg.Store.Alike(key) {
		if !g.cfg.Store.Overwritable(twin) {
			continue
		}
		err := g.WithRoomFor(ctx, key.Size, func() error { return g.host.Unshare(ctx, twin) })
		if err != nil && twin == key { // A twin may have been saved over already.
			return err
		}
	}
	return ctx.Err()
}

// MakeRoomToUnshare makes the room for all the copies that Unshare needs of some files. If they cannot all fit, it evicts nothing.
func (g *Collector) MakeRoomToUnshare(ctx context.Context, keys []source.Key) error {
	var need storage.Need
	counted := map[source.Key]bool{}
	spares := func(twin source.Key) bool { return counted[twin] || !g.cfg.Store.Overwritable(twin) }
	for _, key := range keys {
		if !slices.ContainsFunc(g.cfg.Store.Alike(key), spares) {
			need.Extra.Disk, counted[key] = need.Extra.Disk+blocksOf([]source.Key{key}), true
		}
	}
	if need.Extra.Disk == 0 || g.cfg.Store.HasReflinks() {
		return nil
	}
	room, err := g.Reserve(ctx, need)
	if err == nil {
		room.Release()
	}
	return err
}

// AtRisk explains that a kept release could not be unshared.
func AtRisk(name string, cause error) error {
	return fmt.Errorf("saving over a delivered, held or added copy of %s would destroy the kept one, "+
		"and the node cannot make a copy of its own: %w", name, cause)
}

// unshareKept is Unshare for the kept files of some releases. It goes on after a failure, and returns the first.
func (g *Collector) unshareKept(ctx context.Context, releases []inventory.Release) (err error) {
	ended := func(key source.Key) bool { return !g.cfg.Store.Kept(key) }
	for _, r := range releases {
		if r.Lost() {
			continue
		}
		keys := slices.DeleteFunc(slices.Collect(maps.Keys(r.Paths)), ended)
		if failure := g.MakeRoomToUnshare(ctx, keys); failure != nil {
			shared := keys[max(slices.IndexFunc(keys, g.cfg.Store.Overwritable), 0)]
			err = cmp.Or(err, AtRisk(r.Paths[shared]+" of "+r.Name, failure))
			continue
		}
		for _, key := range keys {
			if ended(key) { // The copies before it may have taken long.
				continue
			}
			if failure := g.Unshare(ctx, key); failure != nil {
				err = cmp.Or(err, AtRisk(r.Paths[key]+" of "+r.Name, failure))
			}
		}
	}
	return err
}

// guardKept looks after the kept releases until ctx ends. It mends their records, and unshares the files that are not
// yet: because `kettle pin` was interrupted or found no room, or they come from an earlier release, or have been restored.
func (g *Collector) guardKept(ctx context.Context) {
	for retry := time.Second; ctx.Err() == nil; {
		g.kept.Mend()
		entries, unread := g.kept.Entries() // Warnings say what cannot be read.
		releases, _ := g.published()
		releases = slices.DeleteFunc(releases, func(r inventory.Release) bool { return !r.Promised })
		for _, e := range entries {
			releases = append(releases, e.Release)
		}
		err := g.unshareKept(ctx, releases)
		if g.atRisk.Store(err != nil); err != nil && ctx.Err() == nil {
			g.cfg.Log.Warn("a kept file is at risk", "error", err)
		}
		pause := guardPause
		if err == nil && unread == nil {
			retry = time.Second
		} else {
			pause, retry = retry, min(2*retry, guardPause)
		}
		select {
		case <-g.keptChanged:
		case <-ctx.Done():
		case <-time.After(pause):
		}
	}
}
