package ranges

import (
	"context"
	"sync"
	"sync/atomic"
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
//   - they are downloading it in equal chunks from its start, or reading it for a second time;
//   - a crowd is reading the same pieces from one holder (crowd.go); or
//   - the site's ranges from other sites have cost more than the file.
//
// journal/ranges-from-holders.md has the alternatives.

const (
	// maxHeader is the longest range that never waits for the whole file.
	maxHeader = 256 << 10
	// maxGlance is enough for a header with a whole vocabulary in it, as GGUF has.
	maxGlance = 32 << 20
	// minDownloadChunk is longer than the chunks in which such a header is read.
	minDownloadChunk = 8 << 20
	// demandLife is how long a node remembers what was asked of a file that nobody reads, and maxDemands for how many files.
	demandLife = 2 * time.Minute
	maxDemands = 1 << 12
)

// glance returns how much of a file is always read from its holders.
func glance(size int64) int64 { return min(size/16, maxGlance) }

// crowdGlance is glance in a crowd, where each machine's adds to what the holder sends in vain.
func crowdGlance(size int64) int64 { return min(size/100, maxGlance) }

// NearlyAll reports whether a range is so long that the whole file is at most 1.2 times as much.
func NearlyAll(length, size int64) bool { return 6*length >= 5*size }

// demand is what the callers on this machine have asked of a file.
type demand struct {
	mu sync.Mutex
	// asked counts the bytes that have been sent to them, or are about to be.
	asked  int64
	chunks chunks
	// whole is set once they seem to want all of the file.
	whole bool
	// roomless is set once the node has found no room for it.
	roomless atomic.Bool
}

// demands has the demand for each file. It outlasts a [File], which a client loses by stalling between two ranges.
type demands struct {
	byKey *ttlcache.Cache[source.Key, *demand]
}

func newDemands() demands {
	return demands{ttlcache.New(ttlcache.WithTTL[source.Key, *demand](demandLife), ttlcache.WithCapacity[source.Key, *demand](maxDemands))}
}

func (f *File) demand() *demand {
	item, _ := f.service.demands.byKey.GetOrSet(f.key, &demand{})
	return item.Value()
}

// Forget drops what has been asked of a file, once its callers are served from a copy on this node.
func (s *Service) Forget(key source.Key) { s.demands.byKey.Delete(key) }

// Admit reports whether a range should be read from the holders, and not from a copy of the whole file. Fetching says
// whether the node is getting one anyway. The caller must pass whatever it does not read of an admitted range to Forgo.
func (f *File) Admit(ctx context.Context, start, end int64, fetching bool) bool {
	if f.demand().roomless.Load() {
		return true
	}
	asked, admitted := f.demand().add(f.key.Size, start, end, fetching)
	if admitted && end-start > maxHeader && f.crowded(ctx, start, end) && asked > crowdGlance(f.key.Size) {
		f.Forgo(end - start)
		return false
	}
	return admitted
}

// crowded tells a holder of a range, and returns its verdict. Each reader tells only its first holder, so the more
// holders there are, the fewer readers each counts.
func (f *File) crowded(ctx context.Context, start, end int64) bool {
	if holders := f.usable(nil); len(holders.Addrs) > 0 && !f.inCrowd.Load() {
		length := f.key.Layout().PieceLength
		r := f.service.call(ctx, f.service.choose(holders.Addrs[:1], holders.Site), firstPatience, func(id uint32) wire.Message {
			return &wire.Demand{ID: id, Key: f.key, First: int(start / length), Last: int((end - 1) / length)}
		})
		f.inCrowd.CompareAndSwap(false, r.crowded)
	}
	return f.inCrowd.Load()
}

// NoteNoRoom has every later range admitted. Finding that there is no room takes seconds, which each would pay again.
func (f *File) NoteNoRoom() { f.demand().roomless.Store(true) }

// Forgo takes back some bytes of an admitted range.
func (f *File) Forgo(bytes int64) {
	d := f.demand()
	d.mu.Lock()
	defer d.mu.Unlock()
	d.asked = max(d.asked-bytes, 0)
}

// add counts a range if this machine knows no reason against it, and returns the total.
func (d *demand) add(size, start, end int64, fetching bool) (asked int64, admitted bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	length := end - start
	// After a sixteenth, too much would be moved twice.
	d.whole = d.whole || d.chunks.follow(start, length) && d.asked <= size/16 || d.asked > size+glance(size)
	glancing := length <= maxHeader || d.asked+length <= glance(size) && (length < minDownloadChunk || !d.whole)
	if (d.whole || fetching) && !glancing {
		return d.asked, false
	}
	d.asked += length
	return d.asked, true
}

// chunks looks for a download in equal parts. Those are asked for together, so they arrive in any order.
type chunks struct {
	// probed is set once the first byte alone has been asked for, which is how downloaders learn a size.
	probed bool
	// These are the lengths of the latest ranges that could be the first chunk, the second, and any.
	first, second, any int64
}

// follow notes a range, and reports whether it continues such a download.
func (c *chunks) follow(start, length int64) bool {
	if c.probed = c.probed || start == 0 && length == 1; length <= maxHeader || start%length != 0 {
		return false
	}
	switch start {
	case 0:
		c.first = length
	case length:
		c.second = length
	}
	repeated := c.any == length
	c.any = length
	return repeated && (c.probed || c.first == length && c.second == length)
}
