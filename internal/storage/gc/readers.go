package gc

import (
	"context"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/evict"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// This file decides which cache may go although neighbours are reading it. A slow reader must not keep its room from the next release.

// readersGrace is how long neighbours get to finish before the coordinator is asked, and asked again.
const readersGrace = 2 * time.Second

// freeFromReaders marks as unused, and returns, those of the files that only neighbours use which have been unpublished, or which they can
// read elsewhere. The caller is on duty.
func (g *Collector) freeFromReaders(ctx context.Context, files []inventory.File, short evict.Room) map[source.Key]bool {
	if _, lacking := evict.Choose(forEviction(withoutPeers(files)), short); lacking.Any() {
		return nil
	}
	read := forEviction(slices.DeleteFunc(slices.Clone(files), func(f inventory.File) bool { return !f.Traded || f.Kept || !f.Sealed }))
	switch waited := time.Since(g.awaitingReaders); {
	case waited > roomPatience: // That was another wait.
		g.awaitingReaders = time.Now()
	case waited > readersGrace:
		for batch := range slices.Chunk(read, wire.MaxSurplus) {
			if g.markLastCopies(ctx, batch) != nil {
				break
			}
		}
		g.awaitingReaders = time.Now()
	}
	live, ended := g.publishedFiles()
	spare, freed := map[source.Key]bool{}, map[source.Key]bool{}
	for _, f := range read {
		spare[f.Key] = f.Spare && (!f.LastCopy || live[f.Key]) // Other copies may be going at this moment, unless they are kept.
	}
	for i, f := range files {
		if f.Traded && (ended[f.Key] || spare[f.Key]) {
			files[i].InUse, freed[f.Key] = false, true
		}
	}
	return freed
}

// publishedFiles returns the files of the listings that are published, and of those that were.
func (g *Collector) publishedFiles() (live, ended map[source.Key]bool) {
	if g.cfg.Published == nil {
		return nil, nil
	}
	live, ended = map[source.Key]bool{}, map[source.Key]bool{}
	for item := range g.cfg.Catalog.All() {
		titles, into := g.cfg.Published.Titles(item.Sum()), live
		if len(titles) == 0 {
			continue
		} else if len(titles[0].Revisions) == 0 {
			into = ended
		}
		for _, e := range item.Files {
			into[e.Key] = true
		}
	}
	return live, ended
}
