package files

import (
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kettle-swarm/kettle/internal/node/ranges"
	"github.com/kettle-swarm/kettle/internal/node/window"
)

// A stream holds room: in this machine's store for its stored files and its fetches, and in the holders' for the others. Its caller reads
// the files in the order in which they became ready, which is their turn. A file that needs room therefore takes it from those with a
// later turn, since none of those will be closed before it has been read.

// lastTurn is that of a file which is not ready yet.
const lastTurn = math.MaxInt64

// holding is what one release holds. Its methods are safe for concurrent use.
type holding struct {
	// published is set for a release that its keepers remove as a whole, once it is retired and none of its files is in use.
	published bool
	// reads counts those under way, and active is when one last ended or a file last got a source.
	reads  atomic.Int64
	active atomic.Pointer[time.Time]

	mu      sync.Mutex // guards what follows
	loans   map[*loan]bool
	fetches map[*fetching]bool
	// searches has those that reads have begun.
	searches map[*search]*File
	// spared has the files of a [Step], which are in use with or without a loan.
	spared []ranges.Use
}

// fetching is a fetch into the store, of files whose earliest has some turn.
type fetching struct {
	turn   int64
	cancel context.CancelCauseFunc
}

// madeWay ends a fetch, which is to begin again once an earlier file's search is done.
type madeWay struct{ done <-chan struct{} }

func (madeWay) Error() string { return "an earlier file needs the room" }

func newHolding(published bool) *holding {
	h := &holding{published: published, loans: map[*loan]bool{}, fetches: map[*fetching]bool{}, searches: map[*search]*File{}}
	h.touch()
	return h
}

func (h *holding) touch() { h.active.Store(new(time.Now())) }

func (h *holding) beginRead() (end func()) {
	h.reads.Add(1)
	return func() {
		h.touch()
		h.reads.Add(-1)
	}
}

func (h *holding) addLoan(l *loan) {
	h.touch()
	h.mu.Lock()
	defer h.mu.Unlock()
	h.loans[l] = true
}

func (h *holding) removeLoan(l *loan) {
	h.mu.Lock()
	defer h.mu.Unlock()
	delete(h.loans, l)
}

func (h *holding) spare(uses []ranges.Use) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.spared = append(h.spared, uses...)
}

func (h *holding) addFetch(f *fetching) (remove func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.fetches[f] = true
	return func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		delete(h.fetches, f)
	}
}

func (h *holding) addSearch(s *search, f *File) (remove func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.searches[s] = f
	return func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		delete(h.searches, s)
	}
}

// searchBefore returns the end of the last search that is under way for a file before some turn, or nil. A later file that was fetched
// meanwhile could take the room, and then have to make way unread.
func (h *holding) searchBefore(turn int64) (done <-chan struct{}) {
	h.mu.Lock()
	defer h.mu.Unlock()
	var last int64
	for s, f := range h.searches {
		select {
		case <-s.done:
		default:
			if other := f.turn.Load(); last < other && other < turn {
				last, done = other, s.done
			}
		}
	}
	return done
}

// makeWay lets go of the room that later files have in the store, for a file that waits for room. A read of those finds a source again.
func (h *holding) makeWay(waiting *File) {
	waiting.mu.Lock()
	s, turn := waiting.search, waiting.turn.Load()
	waiting.mu.Unlock()
	if s == nil {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	for f := range h.fetches {
		if f.turn > turn {
			f.cancel(madeWay{s.done})
		}
	}
	for l := range h.loans {
		if l.holders == nil && l.file.turn.Load() > turn {
			l.file.endLoan(l, nil)
		}
	}
}

// Uses implements ranges.User. A holder may have to wait for the room of an origin's file, so those are in use only while the stream is
// getting on, and not behind a file that may itself be waiting for room. A published file never keeps a holder waiting for long.
func (h *holding) Uses() []ranges.Use {
	patience := ranges.UseLife
	if h.published {
		patience = window.Life
	}
	if h.reads.Load() == 0 && time.Since(*h.active.Load()) > patience {
		return nil
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	uses, fetched := slices.Clone(h.spared), int64(lastTurn)
	for f := range h.fetches {
		fetched = min(fetched, f.turn)
	}
	for l := range h.loans {
		if h.published || l.holders != nil && l.file.turn.Load() <= fetched {
			uses = append(uses, l.use())
		}
	}
	return uses
}
