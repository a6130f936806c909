package transport

import (
	"sync"
	"time"
)

// streamSet is a bounded set of streams. When it is full, a new stream replaces the one that has been quiet for
// longest. Refusing new streams instead would let anyone who can hold connections open lock the whole site out.
type streamSet struct {
	limit int

	mu      sync.Mutex // guards streams
	streams map[*stream]struct{}
}

func newStreamSet(limit int) *streamSet {
	return &streamSet{limit: limit, streams: map[*stream]struct{}{}}
}

func (set *streamSet) enter(s *stream) {
	s.heard.Store(time.Now().UnixNano())
	set.mu.Lock()
	defer set.mu.Unlock()
	if len(set.streams) >= set.limit {
		var quietest *stream
		for other := range set.streams {
			if quietest == nil || other.heard.Load() < quietest.heard.Load() {
				quietest = other
			}
		}
		quietest.close()
		delete(set.streams, quietest)
	}
	set.streams[s] = struct{}{}
}

func (set *streamSet) leave(s *stream) {
	set.mu.Lock()
	defer set.mu.Unlock()
	delete(set.streams, s)
}
