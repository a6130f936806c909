package transport

import (
	"sync"
	"time"
)

// crowd is a bounded set of streams. When it is full, a newcomer takes the place
// of the stream that has been quiet for longest. Turning newcomers away instead
// would let anyone who can hold connections open lock the whole site out.
type crowd struct {
	limit int

	mu      sync.Mutex // guards streams
	streams map[*stream]struct{}
}

func newCrowd(limit int) *crowd { return &crowd{limit: limit, streams: map[*stream]struct{}{}} }

func (c *crowd) enter(s *stream) {
	s.heard.Store(time.Now().UnixNano())
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.streams) >= c.limit {
		var quietest *stream
		for other := range c.streams {
			if quietest == nil || other.heard.Load() < quietest.heard.Load() {
				quietest = other
			}
		}
		quietest.close()
		delete(c.streams, quietest)
	}
	c.streams[s] = struct{}{}
}

func (c *crowd) leave(s *stream) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.streams, s)
}
