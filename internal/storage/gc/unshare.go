package gc

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/internal/storage/kept"
)

// guardPause is the time between two looks at every pinned or added file. After a failure it starts at a second.
const guardPause = 5 * time.Minute

// securePins makes sure that the files which have just been pinned are right, and stay so. Until now root may have been
// able to write to them. It takes long, so the caller must not be on duty.
func (c *chore) securePins(ctx context.Context) error {
	if watch := c.snapshot.Caller.Watch; watch != nil {
		moved, stop := c.cfg.Store.Watch(slices.Collect(maps.Keys(inventory.Keys(c.chosen))))
		defer stop()
		watch(moved)
	}
	for _, f := range c.filesOf(c.chosen) {
		if !f.Sealed || c.cfg.Store.Overwritable(f.Key) { // Unsharing hashes it too.
			continue
		}
		if health, err := c.host.Verify(ctx, f.Key); err != nil {
			return err
		} else if health != Whole {
			c.noteDamage(f.Key)
		}
	}
	c.entries = c.kept.Known()
	if err := c.unshareKept(ctx, c.entriesOf(c.chosen...)); err != nil || len(c.report.Damaged) == 0 {
		return err
	}
	return errcode.New(errcode.Corrupt, "%s has gone bad; what is left is pinned, and `kettle pull --force-download` repairs it",
		c.report.Damaged[0])
}

// Unshare gives a stored file an inode of its own, if somebody could save over the one that it has.
func (g *Collector) Unshare(ctx context.Context, key source.Key) error {
	if !g.cfg.Store.Overwritable(key) {
		return nil
	}
	return g.WithRoomFor(ctx, key.Size, func() error { return g.host.Unshare(ctx, key) })
}

// unshareKept is Unshare for the files of some entries. It goes on after a failure, and returns the first.
func (g *Collector) unshareKept(ctx context.Context, entries []kept.Entry) (err error) {
	for _, e := range entries {
		for _, key := range e.Files {
			if e.Lost() || !g.Pinned(key) { // It may have ended meanwhile.
				continue
			}
			if failure := g.Unshare(ctx, key); failure != nil && err == nil {
				err = fmt.Errorf("%s is %s, but saving over a delivered or added copy of %s would destroy it, "+
					"and the node cannot make a copy of its own: %w", e.Release.Name, e.Reason, e.Release.Paths[key], failure)
			}
		}
	}
	return err
}

// guardKept looks after the pins and additions until ctx ends. It mends their records, and unshares the files that are not
// yet: because `kettle pin` was interrupted or found no room, or they come from an earlier release, or have been restored.
func (g *Collector) guardKept(ctx context.Context) {
	for retry := time.Second; ctx.Err() == nil; {
		g.kept.Mend()
		entries, unread := g.kept.Entries() // Warnings reports that.
		err := g.unshareKept(ctx, entries)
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
