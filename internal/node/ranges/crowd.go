package ranges

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/bits-and-blooms/bitset"
	"github.com/jellydator/ttlcache/v3"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// crowdSize is how many machines of a crowd read the same pieces at once. Two cost their holder at most two
	// copies, and often much less than the one that the swarm would take.
	crowdSize = 3
	// readingPause is how long a machine may ask for nothing, and still count as reading.
	readingPause = 250 * time.Millisecond
	// crowdLife is how long a holder remembers the readers of a file that nobody reads, and maxCrowds for how many files.
	crowdLife = 2 * time.Second
	maxCrowds = 256
)

// crowd is the readers of one file, as its holder sees them.
type crowd struct {
	mu    sync.Mutex
	heard map[wire.Link]time.Time
	// pieces has those that each machine has asked for.
	pieces map[wire.Link]*bitset.BitSet
	// readers has the machines that are reading each piece. It stays as it is once they are a crowd.
	readers map[int][]wire.Link
	// shared counts the bytes of the pieces that have a crowd, and asked those of each reader's pieces.
	shared, asked int64
}

// crowds has the crowd of each file that is being read.
type crowds struct {
	byKey *ttlcache.Cache[source.Key, *crowd]
}

func newCrowds() crowds {
	return crowds{ttlcache.New(ttlcache.WithTTL[source.Key, *crowd](crowdLife), ttlcache.WithCapacity[source.Key, *crowd](maxCrowds))}
}

// add notes the pieces that a machine is about to read, and reports whether the file's readers should use the swarm. They
// should once a crowd has read the same pieces, and all together have asked for more than the file.
func (all crowds) add(reader wire.Link, m *wire.Demand) (crowded bool) {
	item, _ := all.byKey.GetOrSet(m.Key, &crowd{
		heard: map[wire.Link]time.Time{}, pieces: map[wire.Link]*bitset.BitSet{}, readers: map[int][]wire.Link{},
	})
	c := item.Value()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.heard[reader] = time.Now()
	maps.DeleteFunc(c.heard, func(l wire.Link, at time.Time) bool { return time.Since(at) > readingPause && l.Queued() == 0 })
	gone := func(l wire.Link) bool { return c.heard[l].IsZero() }
	maps.DeleteFunc(c.pieces, func(l wire.Link, _ *bitset.BitSet) bool { return gone(l) })
	if c.pieces[reader] == nil {
		c.pieces[reader] = &bitset.BitSet{}
	}
	for piece := m.First; piece <= m.Last; piece++ {
		if c.pieces[reader].Test(uint(piece)) || slices.Contains(c.readers[piece], reader) {
			continue
		}
		c.pieces[reader].Set(uint(piece))
		if c.asked += m.Key.Layout().Length(piece); len(c.readers[piece]) == crowdSize {
			continue
		}
		if c.readers[piece] = append(slices.DeleteFunc(c.readers[piece], gone), reader); len(c.readers[piece]) == crowdSize {
			c.shared += m.Key.Layout().Length(piece)
		}
	}
	return c.shared > crowdGlance(m.Key.Size) && c.asked > m.Key.Size
}

// hear notes that a machine is still reading a file.
func (all crowds) hear(reader wire.Link, key source.Key) {
	if item := all.byKey.Get(key); item != nil {
		c := item.Value()
		c.mu.Lock()
		defer c.mu.Unlock()
		c.heard[reader] = time.Now()
	}
}
