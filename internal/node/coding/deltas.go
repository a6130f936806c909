package coding

import (
	"bytes"
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/internal/codec"
)

// Delta is the blocks of a coded frame.
type Delta struct {
	Blocks []byte
	// Bases are those that a machine needs to decode them.
	Bases  []uint64
	Effort codec.Effort
}

// WorthKeeping reports whether a delta is short enough, beside the length that it stands for, to keep for other peers.
// A frame with no base is never kept: if a disk had spoilt it, this node would be blamed again for every copy.
func (d Delta) WorthKeeping(length int) bool {
	return len(d.Bases) > 0 && len(d.Blocks) <= length/leastKeptGain
}

// Clone returns a delta that has its own blocks.
func (d Delta) Clone() Delta {
	d.Blocks = bytes.Clone(d.Blocks)
	return d
}

func (d Delta) footprint() int { return len(d.Blocks) + 8*len(d.Bases) + deltaOverhead }

// Keep remembers a delta for a while, so that it is sent to other peers as it is. It must have decoded to the frame's
// true bytes, and the caller must not change it.
func (l *Library) Keep(frame Frame, delta Delta) { l.deltas.put(frame, delta) }

// deltaCache holds the latest deltas, and empties itself once a step has passed. It is safe for concurrent use.
type deltaCache struct {
	capacity int // in bytes

	mu      sync.Mutex // guards what follows
	byFrame map[Frame]Delta
	order   []Frame // the keys of byFrame, the oldest first
	bytes   int     // the sum of their footprints, which is at most capacity
	expiry  *time.Timer
}

func (c *deltaCache) get(frame Frame) (Delta, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delta, found := c.byFrame[frame]
	return delta, found
}

func (c *deltaCache) put(frame Frame, delta Delta) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.byFrame == nil {
		c.byFrame, c.expiry = map[Frame]Delta{}, time.AfterFunc(keepTime, c.empty)
	}
	c.expiry.Reset(keepTime)
	if old, found := c.byFrame[frame]; found {
		c.bytes -= old.footprint()
	} else {
		c.order = append(c.order, frame)
	}
	c.byFrame[frame] = delta
	for c.bytes += delta.footprint(); c.bytes > c.capacity; c.order = c.order[1:] {
		c.bytes -= c.byFrame[c.order[0]].footprint()
		delete(c.byFrame, c.order[0])
	}
}

func (c *deltaCache) empty() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.byFrame, c.order, c.bytes = nil, nil, 0
}
