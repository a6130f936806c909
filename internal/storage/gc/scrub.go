package gc

import (
	"context"
	"maps"
	"slices"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
)

// This file is the collector's part in the scrub of package keep.

// KeptFiles returns the sealed files that are kept for any reason, in no fixed order.
func (g *Collector) KeptFiles() []source.Key {
	published, _ := g.published() // Warnings say what cannot be read.
	keys := slices.Collect(maps.Keys(g.reasons(g.kept.Known(), published)))
	return slices.DeleteFunc(keys, func(key source.Key) bool { return !g.cfg.Store.IsSealed(key) })
}

// CheckHolds reads the files in held folders that are copies, and not links to the store's files. It also reads the other
// bytes that no stored file has: the tables of packs.
func (g *Collector) CheckHolds(ctx context.Context) {
	g.mendPacks(ctx)
	for _, h := range g.holds.List() {
		if paths, _ := g.holds.Check(ctx, h.ID); len(paths) > 0 {
			g.noteBadHold(h.ID, paths[0])
		}
	}
}

func (g *Collector) noteBadHold(id, path string) {
	if _, known := g.damagedHolds.Swap(id, nil); !known {
		g.cfg.Log.Warn("a file in a held folder has gone bad, or cannot be read", "path", path)
	}
}

// checkHold is [hold.Set.Check], and remembers the verdict for Warnings.
func (g *Collector) checkHold(ctx context.Context, id string) (damaged []string, _ error) {
	damaged, err := g.holds.Check(ctx, id)
	if err != nil {
		return nil, err
	}
	if len(damaged) > 0 {
		g.noteBadHold(id, damaged[0])
	} else {
		g.damagedHolds.Delete(id)
	}
	return damaged, nil
}

// forgetEndedHolds drops the verdicts on holds that have ended.
func (g *Collector) forgetEndedHolds() {
	for id := range g.damagedHolds.Range {
		if !slices.ContainsFunc(g.holds.List(), func(h inventory.Held) bool { return h.ID == id }) {
			g.damagedHolds.Delete(id)
		}
	}
}
