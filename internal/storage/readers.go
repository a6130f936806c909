package storage

import (
	"context"
	"sync/atomic"
	"time"
)

// hangTime is how long all readers must have been busy with the same stripes, to count as hung.
const hangTime = 10 * time.Second

// Readers bounds the reads of files that are checked at once. It is safe for concurrent use.
type Readers struct {
	busy  chan struct{}
	moved atomic.Pointer[time.Time] // when one was last taken
}

// NewReaders returns a bound of which one file takes at most half.
func NewReaders() *Readers { return newReaders(2 * fileReaders()) }

func newReaders(count int) *Readers {
	r := &Readers{busy: make(chan struct{}, count)}
	r.moved.Store(new(time.Now()))
	return r
}

// take waits for a reader, which the caller must release. It reports false if ctx ends, or if they all hang.
func (r *Readers) take(ctx context.Context) bool {
	for {
		select {
		case r.busy <- struct{}{}:
			r.moved.Store(new(time.Now()))
			return true
		case <-ctx.Done():
			return false
		case <-time.After(max(r.patience(), time.Millisecond)):
			if r.patience() <= 0 {
				return false
			}
		}
	}
}

func (r *Readers) patience() time.Duration { return hangTime - time.Since(*r.moved.Load()) }

func (r *Readers) release() { <-r.busy }
