package node

import (
	"sync"

	"github.com/kettle-swarm/kettle/internal/transport/descriptors"
)

const (
	// maxUnderWay is how many files all of a node's pulls have under way together. Each costs descriptors here, and
	// memory and time at the coordinator, which takes only so many wants from one member.
	maxUnderWay = 2048
	// minWindow is how many files a pull may have under way even beyond that, so that it never waits for other pulls.
	minWindow = 2
)

// windows shares out between a node's pulls the files that may be under way. It is safe for concurrent use.
type windows struct {
	mu           sync.Mutex
	taken        map[*pull]int
	total, limit int
}

// resize is told how many files a pull has under way, and how many it would like to have. It returns how many it may.
func (w *windows) resize(p *pull, has, wished int) int {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.taken == nil {
		w.taken = map[*pull]int{}
	}
	if _, begun := w.taken[p]; !begun {
		w.limit = max(pullWindow(), min(descriptors.StoredFiles()/2, maxUnderWay))
	}
	others := w.total - w.taken[p]
	w.taken[p] = 0
	share := min(w.limit/len(w.taken), w.limit-others)
	w.taken[p] = max(has, min(wished, max(share, minWindow)))
	w.total = others + w.taken[p]
	return w.taken[p]
}

// leave gives back the window of a pull that has ended.
func (w *windows) leave(p *pull) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.total -= w.taken[p]
	delete(w.taken, p)
}
