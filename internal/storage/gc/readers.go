package gc

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/kettle-swarm/kettle/internal/core/evict"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// This file decides which cache may go although neighbours are reading it. A slow reader must not keep its room from the next release.

// readersGrace is how long neighbours get to finish before the coordinator is asked, and asked again.
const readersGrace = 2 * time.Second

// freeFromReaders marks as unused, and returns, those of the files that only neighbours use which have been unpublished, or are published and not
// the site's last copy. A file from an origin stays: its last copy may go next, and the readers would then fetch it again. The caller is on duty.
func (g *Collector) freeFromReaders(ctx context.Context, files []inventory.File, short evict.Room) map[source.Key]bool {
	if _, lacking := evict.Choose(forEviction(withoutPeers(files)), short); lacking.Any() {
		return nil
	}
	live, spare := g.publishedFiles()
	read := forEviction(slices.DeleteFunc(slices.Clone(files), func(f inventory.File) bool { return !f.Traded || f.Kept || !f.Sealed || !live[f.Key] }))
	freed := map[source.Key]bool{}
	switch waited := time.Since(g.awaitingReaders); {
	case waited > roomPatience: // That was another wait.
		g.awaitingReaders = time.Now()
	case waited > readersGrace:
		for batch := range slices.Chunk(read, wire.MaxSurplus) {
			if g.markLastCopies(ctx, batch) != nil {
				break
			}
			for _, f := range batch {
				spare[f.Key] = spare[f.Key] || !f.LastCopy
			}
		}
		g.awaitingReaders = time.Now()
	}
	for i, f := range files {
		if f.Traded && spare[f.Key] {
			files[i].InUse, freed[f.Key] = false, true
		}
	}
	return freed
}

// readByPeers is ErrReadByPeers, with the first few machines whose streams use stored files. A stream lasts as long as its program likes.
func (g *Collector) readByPeers() error {
	const most = 4
	var names []string
	if g.cfg.Streamers != nil {
		for _, addr := range g.cfg.Streamers() {
			names = append(names, addr.String())
		}
	}
	if len(names) == 0 {
		return ErrReadByPeers
	} else if len(names) > most {
		names = append(names[:most], fmt.Sprint(len(names)-most, " more"))
	}
	return fmt.Errorf("%w: let the streams on %s end, or free the room with `kettle rm`", ErrReadByPeers, english.WordSeries(names, "and"))
}

// publishedFiles returns the files of the listings that are published, and of those that were.
func (g *Collector) publishedFiles() (live, ended map[source.Key]bool) {
	live, ended = map[source.Key]bool{}, map[source.Key]bool{}
	if g.cfg.Published == nil {
		return live, ended
	}
	for item := range g.cfg.Catalog.All() {
		switch titles := g.cfg.Published.Titles(item.Sum()); {
		case len(titles) == 0:
		case len(titles[0].Revisions) == 0:
			maps.Copy(ended, setOf(source.Keys(item.Files)))
		default:
			maps.Copy(live, setOf(source.Keys(item.Files)))
		}
	}
	return live, ended
}
