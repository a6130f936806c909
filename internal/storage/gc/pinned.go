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
)

// unsharePause is the time between two looks at every pinned file. After a failure it starts at a second.
const unsharePause = 5 * time.Minute

// Pinned reports whether a file is pinned. While the pins cannot be read, any file may be.
func (g *Collector) Pinned(key source.Key) bool {
	if _, err := g.pins.read(); err != nil {
		return true
	}
	set := g.pins.known.Load()
	return set != nil && set.keys[key]
}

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
	if err := c.unshare(ctx, c.chosen); err != nil || len(c.report.Damaged) == 0 {
		return err
	}
	return errcode.New(errcode.Corrupt, "%s has gone bad; what is left is pinned, and `kettle pull --force-download` repairs it",
		c.report.Damaged[0])
}

// unshare gives an inode of their own to the pinned files of some releases that somebody could save over.
func (g *Collector) unshare(ctx context.Context, releases []inventory.Release) (err error) {
	for _, r := range releases {
		for key, path := range r.Paths {
			if !g.cfg.Store.Overwritable(key) || !g.Pinned(key) {
				continue
			}
			if failure := g.WithRoomFor(ctx, key.Size, func() error { return g.host.Unshare(ctx, key) }); failure != nil && err == nil {
				err = fmt.Errorf("%s is pinned, but saving over a delivered or added copy of %s would destroy it, "+
					"and the node cannot make a copy of its own: %w", r.Name, path, failure)
			}
		}
	}
	return err
}

// guardPins unshares, until ctx ends, what `kettle pin` has not: because it was interrupted or found no room, or was an
// older build's, or because the file has been restored since.
func (g *Collector) guardPins(ctx context.Context) {
	for retry := time.Second; ctx.Err() == nil; {
		pins, _ := g.Pins() // The patrol reports that.
		pins = slices.DeleteFunc(pins, func(r inventory.Release) bool { return r.Name == lostPins })
		err := g.unshare(ctx, pins)
		if g.pinsAtRisk.Store(err != nil); err != nil && ctx.Err() == nil {
			g.cfg.Log.Warn("a pinned file is at risk", "error", err)
		}
		pause := unsharePause
		if err == nil {
			retry = time.Second
		} else {
			pause, retry = retry, min(2*retry, unsharePause)
		}
		select {
		case <-g.pinsChanged:
		case <-ctx.Done():
		case <-time.After(pause):
		}
	}
}
