package gc

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/evict"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
)

// This file is the collector's part in looking after packs.

// The pause before an unread pack is tried again doubles from the first of these to the last.
const firstPackPause, lastPackPause = 500 * time.Millisecond, 15 * time.Second

// retryPacks tries the packs that could not be read at the start, until all have been or ctx ends.
func (g *Collector) retryPacks(ctx context.Context) {
	for pause := firstPackPause; g.cfg.Store.UnreadPacks() > 0; pause = min(2*pause, lastPackPause) {
		began := time.Now()
		if err := g.cfg.Store.RetryPacks(); err != nil && pause == firstPackPause {
			g.cfg.Log.Warn("cannot read some packs of small files; they are kept, and will be tried again", "error", err)
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(min(pause+10*time.Since(began), guardPause)): // A failing disk can take long.
		}
	}
}

// repack gives back the room of the files that have been removed from packs. With squeeze it also drops the second copies that packs
// have. The patrol tries again if it fails. The caller is on duty.
func (g *Collector) repack(ctx context.Context, squeeze bool) {
	for _, key := range g.cfg.Store.BrokenPacks(squeeze) {
		removed, err := g.host.Remove(ctx, key, true)
		if removed {
			err = g.cfg.Store.Repack(key)
		}
		if ctx.Err() != nil {
			return
		} else if err != nil && !errors.Is(err, storage.ErrOpen) {
			g.cfg.Log.Warn("cannot give back the room of some small files yet", "pack", key, "error", err)
		}
	}
}

// mendPacks writes again the packs whose tables have gone bad. The caller must not be on duty.
func (g *Collector) mendPacks(ctx context.Context) {
	g.cfg.Store.CheckTables(ctx)
	_ = g.onDuty(ctx, func() error { g.repack(ctx, false); return nil }) // It fails only if ctx ends.
}

// squeezeFor returns the room that is short once no pack has a needless row, which costs less than any eviction. The caller is on duty.
func (g *Collector) squeezeFor(ctx context.Context, shortage func() (evict.Room, error)) (evict.Room, error) {
	short, err := shortage()
	if err != nil || !short.Any() {
		return short, err
	}
	g.repack(ctx, true)
	return shortage()
}

// indivisible is the files of each pack that gives its room back only as a whole.
type indivisible [][]source.Key

// protect makes each file of such a pack as hard to evict as the hardest of them.
func (packs indivisible) protect(files []inventory.File) {
	if len(packs) == 0 {
		return
	}
	byKey := make(map[source.Key]*inventory.File, len(files))
	for i := range files {
		byKey[files[i].Key] = &files[i]
	}
	for _, keys := range packs {
		var members []*inventory.File
		all, wanted := inventory.File{}, false
		for _, key := range keys {
			if f := byKey[key]; f != nil {
				members, wanted = append(members, f), wanted || f.InUse && !f.Traded
				all.KeptFor, all.InUse = inventory.FirstReason(all.KeptFor, f.KeptFor), all.InUse || f.InUse
				if f.Used.After(all.Used) {
					all.Used = f.Used
				}
			}
		}
		for _, f := range members {
			f.Kept, f.KeptFor, f.InUse, f.Traded, f.Used = all.KeptFor != "", all.KeptFor, all.InUse, all.InUse && !wanted, all.Used
		}
	}
}

// complete adds to some chosen files the rest of their packs.
func (packs indivisible) complete(chosen []evict.File, files []inventory.File) []evict.File {
	isChosen, rest := map[source.Key]bool{}, map[source.Key]bool{}
	for _, f := range chosen {
		isChosen[f.Key] = true
	}
	for _, keys := range packs {
		if slices.ContainsFunc(keys, func(key source.Key) bool { return isChosen[key] }) {
			for _, key := range keys {
				rest[key] = !isChosen[key]
			}
		}
	}
	for _, f := range files {
		if rest[f.Key] && !f.Kept && !f.InUse {
			chosen = append(chosen, f.File)
		}
	}
	return chosen
}
