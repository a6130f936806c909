package gc

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/evict"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

var errNoCoordinator = errcode.New(errcode.Unavailable, "no coordinator says which files are the site's last copies; try again")

// choose is evict.Choose, asking the coordinator about as few files as it can.
// With errNoCoordinator it still returns a choice, made by age alone.
func (g *Collector) choose(ctx context.Context, files []evict.File, need evict.Room) (_ []evict.File, err error) {
	order := evict.Order(markUnpublished(files, g.unpublishedFiles()), need)
	for asked := 0; asked < len(order) && err == nil; {
		batch := order[asked:min(asked+wire.MaxSurplus, len(order))]
		err = g.markLastCopies(ctx, batch)
		asked += len(batch)
		chosen, lacking := evict.Choose(order[:asked], need)
		if !lacking.Any() && !slices.ContainsFunc(chosen, func(f evict.File) bool { return f.LastCopy }) {
			return chosen, err
		}
	}
	chosen, _ := evict.Choose(order, need)
	return chosen, err
}

func (g *Collector) markLastCopies(ctx context.Context, files []evict.File) error {
	surplus := &wire.Surplus{}
	for _, f := range files {
		surplus.Keys = append(surplus.Keys, f.Key)
	}
	asking, cancel := context.WithTimeout(ctx, keepPatience)
	defer cancel()
	keep, err := g.host.Ask(asking, surplus)
	if err != nil {
		return cmp.Or(ctx.Err(), error(errNoCoordinator))
	}
	for i, f := range files {
		files[i].LastCopy = !f.Unpublished && slices.Contains(keep.Keys, f.Key)
	}
	return nil
}

func (g *Collector) evict(ctx context.Context, files []evict.File, need evict.Room, forced map[source.Key]bool) error {
	before, _ := g.cfg.Store.Free()
	freed := g.cfg.Store.Unfreed()
	var gone []evict.File
	defer func() { g.count(gone) }()
	if len(files) > 0 {
		defer offer(g.evictedSome, struct{}{})
	}
	for _, f := range files {
		removed, err := g.removeFile(ctx, f.Key, forced[f.Key])
		if err != nil {
			return err
		}
		if removed {
			freed, gone = freed+f.Frees, append(gone, f)
			g.cfg.Log.Info("evicted a file", "key", f.Key, "used", f.Used, "freed", f.Frees, "last_copy", f.LastCopy)
		}
	}
	if g.repack(ctx, false); need.Disk > 0 {
		g.awaitFree(ctx, before+min(freed-g.cfg.Store.Unfreed(), need.Disk))
	}
	return nil
}

func (g *Collector) removeFile(ctx context.Context, key source.Key, force bool) (removed bool, _ error) {
	removed, err := g.host.Remove(ctx, key, force)
	if removed || err != nil { // After an error it may still go.
		g.noteRemoval(key)
	}
	return removed, err
}

func (g *Collector) count(evicted []evict.File) {
	for _, f := range evict.Distinct(evicted) {
		if g.evicted.Add(f.Key.Size); f.LastCopy {
			g.evictedLastCopy.Add(f.Key.Size)
		}
	}
}

// awaitFree waits briefly for the disk to report the given free space. XFS frees blocks in the background, so just
// after a removal it may still look as full as before.
func (g *Collector) awaitFree(ctx context.Context, bytes int64) {
	for deadline := time.Now().Add(freeingTime); ctx.Err() == nil && time.Now().Before(deadline); time.Sleep(freeingTime / 200) {
		if free, err := g.cfg.Store.Free(); err != nil || free >= bytes {
			return
		}
	}
}
