package gc

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/evict"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/storage/catalog"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/internal/storage/kept"
)

// This file has `kettle rm` and `kettle gc`. They work on a full disk, since they write only into the store's ballast.

// removeChosen ends the caller's additions of the chosen releases, or everyone's for an operator. It then removes the files
// that nothing else needs.
func (c *chore) removeChosen(ctx context.Context) error {
	if err := c.checkRemovable(); err != nil {
		return err
	}
	if err := c.endAdditions(); err != nil {
		return err
	}
	return c.removeUnneeded(ctx, c.cfg.Catalog.All())
}

// removeUnneeded removes the files of the chosen releases that nothing else needs, and then their listings, which are among some items.
func (c *chore) removeUnneeded(ctx context.Context, items iter.Seq[catalog.Item]) error {
	shared := c.snapshot.Others(c.chosen)
	held := inventory.Keys(c.snapshot.HeldOf(c.chosen))
	for _, f := range c.filesOf(c.chosen) {
		// Neighbours cannot keep a file that has been named: in a busy site one of them is always reading.
		f.InUse = f.InUse && !f.Traded
		switch {
		case held[f.Key]:
			c.spare(f, inventory.OnHold)
		case shared[f.Key]:
			c.spare(f, inventory.Shared)
		default:
			if err := c.remove(ctx, f); err != nil {
				return err
			}
		}
	}
	// A release that could not be removed keeps its name, for a second try.
	if c.report.Spared[inventory.InUse].Files+c.report.Spared[inventory.OnHold].Files > 0 {
		return nil
	}
	return c.forget(items, func(r inventory.Release) bool {
		return slices.ContainsFunc(c.chosen, r.Same) && len(c.entriesOf(r)) == 0
	})
}

func (c *chore) checkRemovable() error {
	for _, r := range c.chosen {
		switch {
		case r.Published:
			return errcode.New(errcode.Invalid, "%s@%s is published, and this machine keeps one of its two copies; "+
				"only `kettle unpublish` removes it", r.Name, strings.Join(r.Revisions, ","))
		case !slices.ContainsFunc(c.request.Names, func(name string) bool { return c.snapshot.Names(r, name) }):
			return errcode.New(errcode.Invalid, "that means only some files of %s@%.12s; name that to remove them all", r.Name, r.Version)
		case r.Pinned && c.snapshot.Caller.Operator: // A user may still give up an addition that the operator has pinned.
			return errcode.New(errcode.Invalid, "%s@%.12s is pinned; `kettle unpin` it first", r.Name, r.Version)
		case r.Ordered && len(r.Additions) > 0 && c.MayKeep() != nil: // Its drain needs the addition ended. The order keeps the files.
		case r.Ordered && c.snapshot.Caller.Operator:
			return errcode.New(errcode.Invalid, "a standing order has this machine keep %s@%.12s; `kettle unkeep` it first", r.Name, r.Version)
		}
	}
	return nil
}

// endAdditions comes before the removal of any file, so that a crash leaves cache, and never an addition with holes.
func (c *chore) endAdditions() error {
	var named []inventory.Release
	for _, name := range c.request.Names {
		more, err := c.snapshot.AdditionsNamed(c.chosen, name)
		if err != nil {
			return err
		}
		named = append(named, more...)
	}
	if err := c.snapshot.CheckDoubts(named, c.request.Names); err != nil {
		return err
	}
	ends := func(e kept.Entry) bool {
		return e.Reason == inventory.Added && slices.ContainsFunc(named, func(r inventory.Release) bool {
			return r.Same(e.Release) && slices.Contains(r.Additions, e.Addition())
		})
	}
	var rest []kept.Entry
	for _, e := range c.entries {
		if !ends(e) {
			rest = append(rest, e)
		} else if c.request.DryRun {
			continue
		} else if err := c.kept.Delete(e); err != nil {
			return fmt.Errorf("cannot remove the record of %s: %w", e.Release.Name, err)
		}
	}
	if len(rest) == len(c.entries) {
		return nil
	}
	c.entries = rest
	files, err := c.surveyWith(rest)
	c.snapshot.SetFiles(files)
	return err
}

// collect removes abandoned downloads, unpublished releases and old files, then whatever is over the
// limits, then the listings of which nothing is left.
func (c *chore) collect(ctx context.Context) error {
	need, err := c.cfg.Store.Excess()
	if err == nil && !c.request.DryRun {
		need, err = c.squeezeFor(ctx, c.cfg.Store.Excess)
	}
	if err != nil {
		return err
	}
	var rest []evict.File
	unpublished := c.unpublishedFiles()
	for _, f := range c.filesOf(c.chosen) {
		old := c.request.UnusedFor > 0 && time.Since(f.Used) > c.request.UnusedFor
		abandoned := !f.Sealed && !c.cfg.Store.MayBeWhole(f.Key)
		if !old && !abandoned && !unpublished[f.Key] {
			rest = append(rest, f.File)
		} else if err := c.remove(ctx, f); err != nil {
			return err
		}
	}
	excess, err := c.choose(ctx, rest, need.Minus(evict.Room{Quota: c.report.Done.Bytes, Disk: c.report.Freed}))
	if err != nil {
		return err
	}
	for _, f := range excess {
		if err := c.remove(ctx, c.snapshot.Files[f.Key]); err != nil {
			return err
		}
	}
	c.report.Releases = nil
	return c.forget(c.cfg.Catalog.All(), func(r inventory.Release) bool {
		i := slices.IndexFunc(c.snapshot.Releases, r.Same) // A listing saved meanwhile is not there.
		return i >= 0 && !c.snapshot.Releases[i].Kept() && !c.snapshot.Has(c.snapshot.Releases[i])
	})
}

func (c *chore) remove(ctx context.Context, f inventory.File) (err error) {
	if f.Kept {
		c.spare(f, f.KeptFor)
		return nil
	}
	removed := !f.InUse
	if !c.request.DryRun {
		if removed, err = c.removeFile(ctx, f.Key, c.request.Action == inventory.Remove); err != nil {
			return err
		}
	}
	if !removed {
		c.spare(f, inventory.InUse)
		return nil
	}
	if !c.request.DryRun {
		c.cfg.Log.Info("removed a file", "key", f.Key, "command", c.request.Action)
	}
	c.done(f)
	c.report.Freed += f.Frees
	delete(c.snapshot.Files, f.Key)
	return nil
}

func (c *chore) forget(items iter.Seq[catalog.Item], match func(inventory.Release) bool) error {
	if c.request.DryRun {
		return nil
	}
	isOrdered := c.orderedListings()
	for item := range items {
		if !slices.ContainsFunc(c.releasesOf(item), func(r inventory.Release) bool { return !match(r) }) && !isOrdered(item) {
			if err := c.cfg.Catalog.Forget(item); err != nil {
				return err
			}
		}
	}
	return nil
}
