package files

import (
	"io"
	"slices"
	"sync"

	"github.com/kettle-swarm/kettle/internal/storage"
)

// Excerpts bounds the stored files that loans have open. Only a copy that is under way needs its file open, so the others make way,
// and are opened again later. Its methods are safe for concurrent use.
type Excerpts struct {
	mu    sync.Mutex
	freed sync.Cond
	limit int
	open  map[*loan]*excerpt
	// idle has the loans of open that have no copy under way, the least recently used first.
	idle []*loan
}

type excerpt struct {
	get    func() (storage.Excerpt, error)
	copies int
}

// NewExcerpts returns room for some files. Each takes two descriptors.
func NewExcerpts(limit int) *Excerpts {
	all := &Excerpts{limit: max(limit, 1), open: map[*loan]*excerpt{}}
	all.freed.L = &all.mu
	return all
}

// copy is [storage.Excerpt.Copy] for a loan. It may wait for other copies, so w must not block unless the loan is the only one.
func (all *Excerpts) copy(l *loan, w io.Writer, s span) (int64, error) {
	e := all.take(l)
	defer all.put(l, e)
	file, err := e.get()
	if err != nil {
		return 0, err
	}
	return file.Copy(w, s.start, s.end)
}

func (all *Excerpts) take(l *loan) *excerpt {
	all.mu.Lock()
	defer all.mu.Unlock()
	for all.open[l] == nil {
		switch {
		case len(all.open) < all.limit:
			all.open[l] = &excerpt{get: sync.OnceValues(l.openStored)}
		case len(all.idle) > 0:
			all.closeIdle(all.idle[0])
		default:
			all.freed.Wait()
		}
	}
	all.unlist(l)
	all.open[l].copies++
	return all.open[l]
}

func (all *Excerpts) put(l *loan, e *excerpt) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if e.copies--; e.copies == 0 {
		all.idle = append(all.idle, l)
		all.freed.Broadcast()
	}
}

// close is for a loan that will have no more copies.
func (all *Excerpts) close(l *loan) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.open[l] != nil {
		all.closeIdle(l)
	}
}

func (all *Excerpts) closeIdle(l *loan) {
	file, _ := all.open[l].get() // One that failed has nothing open.
	file.Close()
	delete(all.open, l)
	all.unlist(l)
}

func (all *Excerpts) unlist(l *loan) {
	all.idle = slices.DeleteFunc(all.idle, func(other *loan) bool { return other == l })
}
