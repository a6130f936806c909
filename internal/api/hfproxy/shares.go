package hfproxy

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"
)

// maxAbandoned bounds the unfinished work that goes on after one caller's requests have left. Its share of connections does
// not bound that, since the caller can hang up and ask for something else.
const maxAbandoned = 64

// shares lets requests for one thing share the work of getting it, and keeps that
// work alive for a while after the last of them, since another usually follows.
type shares[K comparable, V any] struct {
	ctx     context.Context // It is the workers' lifetime.
	workers *sync.WaitGroup

	mu   sync.Mutex // guards what follows, and the last group of each share's fields
	open map[K]*share[V]
	// abandoned has the shares that were not ready when their last user left. Some may have changed since.
	abandoned []abandonment[K, V]
}

type abandonment[K comparable, V any] struct {
	caller any
	key    K
	*share[V]
}

// share is one piece of work.
type share[V any] struct {
	ready chan struct{} // closed once value or err is set
	ended chan struct{} // closed once the work has returned
	value V
	err   error
	// retire makes later requests start afresh. Those that have joined go on.
	retire func()

	users  int
	idle   *time.Timer
	cancel context.CancelFunc
}

func (sh *share[V]) isReady() bool {
	select {
	case <-sh.ready:
		return true
	default:
		return false
	}
}

// work produces a value, and calls offer with it at most once. The value is given
// to new requests until work returns. Its context ends when nobody is left.
type work[V any] func(ctx context.Context, offer func(V)) error

func newShares[K comparable, V any](ctx context.Context, workers *sync.WaitGroup) *shares[K, V] {
	return &shares[K, V]{ctx: ctx, workers: workers, open: map[K]*share[V]{}}
}

// join returns the share of a key, starting do if there is none. The caller must
// call leave, which says how long the share should outlive it. For zero, the last user waits for its end.
func (s *shares[K, V]) join(key K, do work[V]) (sh *share[V], leave func(linger time.Duration)) {
	return s.joinAs(nil, key, do)
}

// joinAs is join for a request. Equal values stand for one caller.
func (s *shares[K, V]) joinAs(caller any, key K, do work[V]) (sh *share[V], leave func(linger time.Duration)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if sh = s.open[key]; sh == nil {
		sh = s.start(key, do)
	}
	if sh.users++; sh.idle != nil {
		sh.idle.Stop()
	}
	return sh, func(linger time.Duration) {
		if s.leave(abandonment[K, V]{caller, key, sh}, linger) {
			<-sh.ended
		}
	}
}

// leave reports whether it has ended the share.
func (s *shares[K, V]) leave(a abandonment[K, V], linger time.Duration) (ended bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if a.users--; a.users > 0 {
		return false
	}
	if linger == 0 {
		s.remove(a.key, a.share)
		a.cancel()
		return true
	}
	a.idle = time.AfterFunc(linger, func() { s.endIfIdle(a.key, a.share) })
	if !a.isReady() {
		s.abandon(a)
	}
	return false
}

// abandon lets a share go on with nobody waiting for it. If its last caller has left too many, the oldest of those ends.
func (s *shares[K, V]) abandon(latest abandonment[K, V]) {
	s.abandoned = append(slices.DeleteFunc(s.abandoned, func(a abandonment[K, V]) bool {
		return a.share == latest.share || a.users > 0 || a.isReady()
	}), latest)
	count := 0
	for i, a := range slices.Backward(s.abandoned) {
		if a.caller != latest.caller {
			continue
		}
		if count++; count > maxAbandoned {
			s.abandoned = slices.Delete(s.abandoned, i, i+1)
			s.remove(a.key, a.share)
			a.cancel()
			return
		}
	}
}

func (s *shares[K, V]) start(key K, do work[V]) *share[V] {
	ctx, cancel := context.WithCancel(s.ctx)
	sh := &share[V]{ready: make(chan struct{}), ended: make(chan struct{}), cancel: cancel}
	sh.retire = func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.remove(key, sh)
	}
	s.open[key] = sh
	s.workers.Go(func() {
		defer close(sh.ended)
		defer cancel()
		offered := false
		err := do(ctx, func(value V) {
			sh.value, offered = value, true
			close(sh.ready)
		})
		if sh.retire(); !offered {
			sh.err = err
			close(sh.ready)
		}
	})
	return sh
}

// retire makes later requests start afresh, for every key that matches.
func (s *shares[K, V]) retire(match func(K) bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.open, func(key K, _ *share[V]) bool { return match(key) })
}

func (s *shares[K, V]) endIfIdle(key K, sh *share[V]) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if sh.users == 0 {
		s.remove(key, sh)
		sh.cancel()
	}
}

func (s *shares[K, V]) remove(key K, sh *share[V]) {
	if s.open[key] == sh {
		delete(s.open, key)
	}
}
