package ranges

import (
	"context"
	"sync"
	"time"

	"github.com/jellydator/ttlcache/v3"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// The swarm takes one copy of a file from its holder however many machines want it, and leaves each with a copy. Ranges cost
// the holder every byte that anyone reads. So once a machine's callers have asked for more than a glance, the file is
// better fetched whole if
//
//   - it is on its way already;
//   - they are downloading it in equal chunks from its start; or
//   - a holder's readers have together asked it for more than the file.
//
// journal/ranges-from-holders.md has the alternatives.

const (
	// maxGlance bounds a glance, which is enough for any header and otherwise a sixteenth of the file.
	maxGlance = 32 << 20
	// crowdLife is how long a holder remembers the demand for a file that nobody reads, and maxCrowds for how many files.
	crowdLife = 2 * time.Second
	maxCrowds = 1 << 10
)

// NearlyAll reports whether a range is so long that the whole file is at most 1.2 times as much.
func NearlyAll(length, size int64) bool { return 6*length >= 5*size }

// demand is what the callers on this machine have asked of a file.
type demand struct {
	mu sync.Mutex
	// asked counts the bytes that have been sent to them or are about to be, and told is how many a holder has heard of.
	asked, told int64
	// first and second are the lengths of the last ranges that could be a download's first two chunks.
	first, second int64
	// whole is set once the file is better fetched whole.
	whole bool
}

// Admit reports whether a range should be read from the holders, and not from a copy of the whole file. Fetching says
// whether the node is getting one anyway. The caller must pass whatever it does not read of an admitted range to Forgo.
func (f *File) Admit(ctx context.Context, start, end int64, fetching bool) bool {
	admitted, untold := f.demand.add(f.key.Size, start, end, fetching)
	if untold == 0 {
		return admitted
	}
	holders, _ := f.usable(nil)
	if len(holders) == 0 {
		return true
	}
	// Each reader tells only its first holder. So a holder hears from a part of its readers, but of all that they read.
	r := f.service.call(ctx, f.service.choose(holders[:1]), firstPatience, func(id uint32) wire.Message {
		return &wire.Demand{ID: id, Key: f.key, Bytes: untold}
	})
	if r.demand <= f.key.Size+f.key.Size/8 {
		return true
	}
	f.demand.mu.Lock()
	defer f.demand.mu.Unlock()
	f.demand.whole = true
	f.demand.asked -= end - start
	return false
}

// Forgo takes back some bytes of an admitted range.
func (f *File) Forgo(bytes int64) {
	f.demand.mu.Lock()
	defer f.demand.mu.Unlock()
	f.demand.asked -= bytes
}

// add counts a range if this machine knows no reason against it. It returns the total too, if a holder should be told.
func (d *demand) add(size, start, end int64, fetching bool) (admitted bool, untold int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	length, glance := end-start, min(size/16, maxGlance)
	if length > partLength { // A header never waits for the file.
		switch start {
		case 0:
			d.first = length
		case length:
			d.second = length
		}
		chunked := d.first == length && d.second == length && d.asked <= size/16 // Any later, too much would be moved twice.
		if d.whole = d.whole || chunked; (d.whole || fetching) && d.asked+length > glance {
			return false, 0
		}
	}
	if d.asked += length; d.asked-d.told <= glance {
		return true, 0
	}
	d.told = d.asked
	return true, d.asked
}

// crowd is what the readers of one file have told its holder.
type crowd struct {
	mu    sync.Mutex
	asked map[wire.Addr]int64
	total int64
}

func newDemands() *ttlcache.Cache[source.Key, *crowd] {
	return ttlcache.New(ttlcache.WithTTL[source.Key, *crowd](crowdLife), ttlcache.WithCapacity[source.Key, *crowd](maxCrowds))
}

// addDemand notes a reader's demand, and returns that of all the file's readers.
func (s *Service) addDemand(reader wire.Addr, m *wire.Demand) int64 {
	item, _ := s.demands.GetOrSet(m.Key, &crowd{asked: map[wire.Addr]int64{}})
	c := item.Value()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.total += m.Bytes - c.asked[reader]
	c.asked[reader] = m.Bytes
	return c.total
}
