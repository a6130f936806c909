package names

import (
	"maps"
	"slices"
	"sync"
	"time"
)

// A coordinator tells its members which releases have no keeper, and those that have one in their caches report it. When another
// site is cut off, that may be thousands, and each look takes a read of the catalog. So a worker does it, and rests.

// restPerLook is how many times as long as a repeated look took the worker then rests.
const restPerLook = 20

// finds is what the cache is known to have of the releases that the coordinator wants.
type finds struct {
	wake chan struct{}

	mu    sync.Mutex
	byKey map[uint64]find
}

type find struct{ looked, cached bool }

// want replaces the bindings that are looked for.
func (f *finds) want(keys []uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	last := f.byKey
	f.byKey = map[uint64]find{}
	for _, key := range keys {
		if f.byKey[key] = last[key]; !last[key].looked {
			signal(f.wake)
		}
	}
}

// found returns those that were in the cache at the last look.
func (f *finds) found() (cached []uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for key, last := range f.byKey {
		if last.cached {
			cached = append(cached, key)
		}
	}
	return cached
}

// due returns the bindings that have never been looked for, or else all.
func (f *finds) due() (keys []uint64, again bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	all := slices.Collect(maps.Keys(f.byKey))
	if fresh := slices.DeleteFunc(slices.Clone(all), func(key uint64) bool { return f.byKey[key].looked }); len(fresh) > 0 {
		return fresh, false
	}
	return all, true
}

// note records a look, and reports whether the coordinator should hear of it.
func (f *finds) note(key uint64, cached bool) (news bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	last, wanted := f.byKey[key]
	if wanted {
		f.byKey[key] = find{looked: true, cached: cached}
	}
	return wanted && last.cached != cached
}

// searchCache keeps the finds up to date until the service stops.
func (s *Service) searchCache() {
	for pause(s.ctx, s.tick(beatPause), s.finds.wake) {
		keys, again := s.finds.due()
		for _, key := range keys {
			began := time.Now()
			if b, bound := s.binding(key); s.finds.note(key, bound && s.cached(b)) {
				signal(s.wake)
			}
			if again && len(s.finds.wake) > 0 { // New ones go first.
				break
			}
			if again && !pause(s.ctx, max(restPerLook*time.Since(began), time.Millisecond), nil) || s.ctx.Err() != nil {
				return
			}
		}
	}
}
