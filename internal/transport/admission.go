package transport

import (
	"context"
	"sync"
	"time"
)

// When thousands of nodes dial at once, their handshakes must not starve the links that are up, nor each other. So the node
// works on a few at a time, and the rest wait in the kernel's queue, in the order in which they came.

const (
	// maxGreeting is how many handshakes are worked on at once. One that has taken greetingTime is waiting for its peer, and no
	// longer counts.
	maxGreeting  = 64
	greetingTime = 25 * time.Millisecond
	// handshakeTenure and linkTenure are how long a stream may be quiet before it has to give its place to a new one. The latter
	// is longer than any member goes without a report.
	handshakeTenure = time.Second
	linkTenure      = 2 * time.Minute
	// crowdedPause is the time between two looks for room among the handshakes.
	crowdedPause = 10 * time.Millisecond
)

// turnstile has an element for each handshake that is being worked on.
type turnstile chan struct{}

// pass waits for a turn, unless ctx ends first. It returns the function that ends the turn early.
func (t turnstile) pass(ctx context.Context) (done func()) {
	select {
	case t <- struct{}{}:
	case <-ctx.Done():
		return func() {}
	}
	overdue := time.AfterFunc(greetingTime, func() { <-t })
	return func() {
		if overdue.Stop() {
			<-t
		}
	}
}

// streamSet is a bounded set of streams. When it is full, a new stream replaces the one that has been quiet for longest, or
// anyone who can hold connections open could lock the whole site out. But it replaces none that is in use.
type streamSet struct {
	limit  int
	tenure time.Duration

	mu      sync.Mutex // guards streams
	streams map[*stream]struct{}
}

func newStreamSet(limit int, tenure time.Duration) *streamSet {
	return &streamSet{limit: limit, tenure: tenure, streams: map[*stream]struct{}{}}
}

// enter adds a stream, and reports whether there was room.
func (set *streamSet) enter(s *stream) bool {
	now := time.Now().UnixNano()
	s.heard.Store(now)
	set.mu.Lock()
	defer set.mu.Unlock()
	if len(set.streams) >= set.limit {
		quietest := s
		for other := range set.streams {
			if other.heard.Load() < quietest.heard.Load() {
				quietest = other
			}
		}
		if time.Duration(now-quietest.heard.Load()) < set.tenure {
			return false
		}
		quietest.close()
		delete(set.streams, quietest)
	}
	set.streams[s] = struct{}{}
	return true
}

// await adds a stream once there is room, unless ctx ends first.
func (set *streamSet) await(ctx context.Context, s *stream) {
	for !set.enter(s) && ctx.Err() == nil {
		time.Sleep(crowdedPause)
	}
}

func (set *streamSet) leave(s *stream) {
	set.mu.Lock()
	defer set.mu.Unlock()
	delete(set.streams, s)
}
