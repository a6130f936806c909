package names

import (
	"maps"
	"slices"
	"sync"
	"time"
)

// A registrar asks its members which of the releases without a keeper they have in their caches. When another site is cut off,
// that may be thousands, and each answer takes a read of the catalog. A poll also decides who has a vote, so it must not wait
// for that. It is answered from what a worker has found so far.

const (
	// wantLife is how long a release is looked for after the last poll that asked for it.
	wantLife = 5 * pollPause
	// restPerLook is how many times as long as a repeated look took the worker then rests.
	restPerLook = 20
)

// finds is what the cache is known to have of the releases that a registrar wants.
type finds struct {
	wake chan struct{}

	mu    sync.Mutex
	byKey map[uint64]find
}

type find struct {
	asked          time.Time
	looked, cached bool
}

// among returns those of some bindings that were in the cache at the last look, and has the rest looked for.
func (f *finds) among(wanted []uint64) (cached []uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, key := range wanted {
		last, known := f.byKey[key]
		last.asked = time.Now()
		if f.byKey[key] = last; last.cached {
			cached = append(cached, key)
		} else if !known {
			signal(f.wake)
		}
	}
	return cached
}

// due returns the bindings that have never been looked for, or else all that are still wanted.
func (f *finds) due() (keys []uint64, again bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	maps.DeleteFunc(f.byKey, func(_ uint64, last find) bool { return time.Since(last.asked) > wantLife })
	all := slices.Collect(maps.Keys(f.byKey))
	if fresh := slices.DeleteFunc(slices.Clone(all), func(key uint64) bool { return f.byKey[key].looked }); len(fresh) > 0 {
		return fresh, false
	}
	return all, true
}

func (f *finds) note(key uint64, cached bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	last := f.byKey[key]
	last.looked, last.cached = true, cached
	f.byKey[key] = last
}

// searchCache keeps the finds up to date until the service stops.
func (s *Service) searchCache() {
	for pause(s.ctx, s.tick(pollPause), s.finds.wake) {
		keys, again := s.finds.due()
		for _, key := range keys {
			began := time.Now()
			b, bound := s.binding(key)
			s.finds.note(key, bound && s.cached(b))
			if again && len(s.finds.wake) > 0 { // New ones go first.
				break
			}
			if again && !pause(s.ctx, max(restPerLook*time.Since(began), time.Millisecond), nil) || s.ctx.Err() != nil {
				return
			}
		}
	}
}
