package transfer

import (
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
)

// diskWaits are the operations of one kind that wait for the disk. They tell a disk that has hung from one that is only
// slow. Any goroutine may use them.
type diskWaits struct {
	mu      sync.Mutex
	pending map[*diskWait]bool
	moved   time.Time // when any of them last made progress
}

type diskWait struct {
	key   source.Key
	began time.Time
}

func (d *diskWaits) begin(key source.Key) *diskWait {
	w := &diskWait{key, time.Now()}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.pending == nil {
		d.pending = map[*diskWait]bool{}
	}
	d.pending[w] = true
	return w
}

func (d *diskWaits) progress() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.moved = time.Now()
}

func (d *diskWaits) end(w *diskWait) {
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.pending, w)
}

// stalled returns for how long some operation has waited, with no progress in any.
func (d *diskWaits) stalled() time.Duration { return d.stalledOn(source.Key{}) }

// stalledOn is like stalled, but the progress of others does not excuse an operation on the given file.
func (d *diskWaits) stalledOn(key source.Key) (longest time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for w := range d.pending {
		waited := time.Since(w.began)
		if w.key != key {
			waited = min(waited, time.Since(d.moved))
		}
		longest = max(longest, waited)
	}
	return longest
}
