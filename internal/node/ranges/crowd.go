package ranges

import (
	"slices"
	"sync"
	"time"

	"github.com/jellydator/ttlcache/v3"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// crowdSize is how many machines that read the same pieces at once are a crowd. Two cost their holder at most two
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
	// readers has those that have asked for each piece. It stays as it is once they are a crowd.
	readers map[int][]wire.Link
	// shared counts the bytes of the pieces that have a crowd.
	shared int64
}

// crowds has the crowd of each file that is being read.
type crowds struct {
	byKey *ttlcache.Cache[source.Key, *crowd]
}

func newCrowds() crowds {
	return crowds{ttlcache.New(ttlcache.WithTTL[source.Key, *crowd](crowdLife), ttlcache.WithCapacity[source.Key, *crowd](maxCrowds))}
}

// add notes the pieces that a machine is about to read, and reports whether the file's readers should use the swarm.
func (all crowds) add(reader wire.Link, m *wire.Demand) (crowded bool) {
	item, _ := all.byKey.GetOrSet(m.Key, &crowd{heard: map[wire.Link]time.Time{}, readers: map[int][]wire.Link{}})
	c := item.Value()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.heard[reader] = time.Now()
	outdated := func(l wire.Link) bool { return l == reader || l.Queued() == 0 && time.Since(c.heard[l]) > readingPause }
	for piece := m.First; piece <= m.Last; piece++ {
		if len(c.readers[piece]) == crowdSize {
			continue
		}
		if c.readers[piece] = append(slices.DeleteFunc(c.readers[piece], outdated), reader); len(c.readers[piece]) == crowdSize {
			c.shared += m.Key.Layout().Length(piece)
		}
	}
	return c.shared > crowdGlance(m.Key.Size)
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
