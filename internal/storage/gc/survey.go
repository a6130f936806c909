package gc

import (
	"cmp"
	"slices"

	"github.com/kettle-swarm/kettle/internal/core/evict"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/internal/storage/kept"
)

// This file decides which stored files are kept, and why. All others are cache.

// protection is [storage.Store.Protection]. Holds do not count, since their own links are what the user has.
func (g *Collector) protection(key source.Key) storage.Protection {
	protection := storage.Unprotected
	if g.cfg.Published != nil {
		protection = g.cfg.Published.Protection(key)
	}
	if protection == storage.Unprotected && g.kept.Has(key) {
		return storage.Unshared
	}
	return protection
}

// reasons returns why each kept file is kept: for the first reason that applies. It does no I/O.
func (g *Collector) reasons(entries []kept.Entry, published []inventory.Release) map[source.Key]inventory.Reason {
	reasons := map[source.Key]inventory.Reason{}
	keep := func(why inventory.Reason, keys []source.Key) {
		for _, key := range keys {
			reasons[key] = inventory.FirstReason(reasons[key], why)
		}
	}
	for _, r := range published {
		if r.Ordered {
			keep(inventory.Ordered, r.Wanted())
		} else {
			keep(inventory.Published, r.Wanted())
		}
	}
	for _, e := range entries {
		keep(e.Reason, e.Files)
	}
	keep(inventory.OnHold, g.holds.Keys())
	return reasons
}

// KeptBytes returns the size of the files that are kept for each reason. It does no I/O.
func (g *Collector) KeptBytes() map[inventory.Reason]int64 {
	published, _ := g.published() // Warnings say what cannot be read.
	sizes := map[inventory.Reason]int64{}
	for key, why := range g.reasons(g.kept.Known(), published) {
		if g.cfg.Store.Has(key) {
			sizes[why] += key.Size
		}
	}
	return sizes
}

// survey describes every stored file. While it fails, nothing may be removed. The ordered copies that yield count as cache,
// and no other copy of their versions does.
func (g *Collector) survey(yielding ...inventory.Release) ([]inventory.File, error) {
	entries, err := g.kept.Entries()
	if err != nil {
		return nil, err
	}
	return g.surveyWith(entries, yielding...)
}

func (g *Collector) surveyWith(entries []kept.Entry, yielding ...inventory.Release) ([]inventory.File, error) {
	published, err := g.published()
	if err != nil {
		return nil, err
	}
	for _, old := range yielding {
		published = slices.DeleteFunc(published, func(r inventory.Release) bool { return r.Ordered && r.Copy == old.Copy && r.Same(old) })
	}
	g.holds.List() // The links of holds that have ended must be gone before the files' links are counted.
	reasons, frees := g.reasons(entries, published), g.cfg.Store.Frees()
	return g.describe(g.cfg.Store.Inventory(), reasons, frees)
}

// describe is survey for some records, which include all their twins.
func (g *Collector) describe(records []storage.Record, reasons map[source.Key]inventory.Reason, frees map[source.Key]int64,
) ([]inventory.File, error) {
	keys := make([]source.Key, len(records))
	ofContent := map[manifest.Hash]inventory.Reason{} // Twins are kept together, as a small file is under its name in git.
	for i, r := range records {
		if keys[i] = r.Key; r.Sealed {
			ofContent[r.ID] = inventory.FirstReason(ofContent[r.ID], reasons[r.Key])
		}
	}
	uses, err := g.host.Uses(keys)
	if err != nil {
		return nil, err
	}
	files := make([]inventory.File, len(records))
	for i, r := range records {
		why, use := cmp.Or(ofContent[r.ID], reasons[r.Key]), uses[i]
		files[i] = inventory.File{
			File:   evict.File{Key: r.Key, ID: r.ID, Used: r.Used, Frees: frees[r.Key], Kept: why != "", InUse: use.Wanted || use.Traded},
			Sealed: r.Sealed, KeptFor: why, Traded: use.Traded && !use.Wanted,
		}
	}
	return files, nil
}

func forEviction(files []inventory.File) []evict.File {
	plain := make([]evict.File, len(files))
	for i, f := range files {
		plain[i] = f.File
	}
	return plain
}

// divide says what keeps the space of some files, which are all that are stored.
func (g *Collector) divide(files []inventory.File) inventory.Space {
	space := inventory.DivideSpace(files, g.holds.List(), g.deliveries.current(files))
	for _, e := range g.kept.Known() {
		if e.Reason == inventory.Added {
			space.Adders = append(space.Adders, e.UID)
		}
	}
	space.Adders = slices.Compact(slices.Sorted(slices.Values(space.Adders)))
	space.Reserved = g.cfg.Store.ReservedRoom().Quota
	return space
}
