// Package window keeps verified pieces in memory, so that all the readers of a machine fetch each piece once, and so that peers
// can be served without a disk.
//
// A reader says in a [Plan] which pieces it will read, and the window fetches those ahead of the reader. Nothing here is durable, and
// the site never counts a piece in a window as held.
package window

import (
	"container/list"
	"context"
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
)

const (
	// Life is how long a piece stays after its last use.
	Life = 10 * time.Minute
	// reviewPause spaces the checks of what depends on time, while any plan is open.
	reviewPause = 100 * time.Millisecond
	// Memory that is touched for the first time can cost several times what fetching into it does. So a machine that streams alone fetches
	// only loneReach, or lonePieces if that is more, ahead of a reader. It keeps loneReach of the pieces that have been read, and as much again
	// for each second of the stream, for readers that start later. journal/a-window-in-memory.md has the figures.
	loneReach  = 128 << 20
	lonePieces = 32
)

// Name identifies a piece, and what it has been checked against. Readers that expect different hashes share nothing.
type Name struct {
	Key   source.Key
	Index int
	// Proof stands for all the hashes of the file that the piece's source checks.
	Proof manifest.Hash
}

func (n Name) length() int64 { return n.Key.Layout().Length(n.Index) }

// Source supplies the pieces of one file.
type Source interface {
	Name(index int) Name
	// Fetch returns a piece that has been verified. Pieces of a lower order are needed sooner.
	Fetch(ctx context.Context, index int, order uint64) (Piece, error)
	// InStripe reports whether other machines will look for a piece on this one, long after its own readers have passed it.
	InStripe(index int) bool
	// InCompany reports whether other machines are streaming the file too.
	InCompany() bool
}

// Window is one machine's pieces in memory. Its methods are safe for concurrent use.
type Window struct {
	ctx      context.Context // It is the lifetime of the fetches.
	capacity int64
	workers  sync.WaitGroup

	mu      sync.Mutex // guards what follows, and the fields of each entry and plan
	entries map[Name]*entry
	// used counts the bytes of the entries that are present or being fetched. It exceeds capacity only for a single piece.
	used int64
	// wanted is the part of used that some reader has yet to read.
	wanted int64
	// Each present entry is on one shelf. Room is taken from spent first, then from stripe, and from unread only for a reader that waits.
	spent, stripe, unread shelf
	plans                 []*Plan
	fetches               uint64 // ever started
	// changed is closed and replaced whenever a reader that could not start its fetch should try again.
	changed chan struct{}
	review  *time.Timer // nil while the window is empty
}

// entry is a piece that is present, being fetched, or within the horizon of some plan.
type entry struct {
	name   Name
	source Source
	// wanters counts the plans that have the piece within their horizons, and the callers that wait for it.
	wanters int
	// fetch is nil until room has been taken for the piece.
	fetch *fetch
	// These are set while the piece is present.
	shelf   *shelf
	place   *list.Element
	piece   Piece
	shelved time.Time
}

// fetch is one attempt to get a piece.
type fetch struct {
	cancel context.CancelFunc
	done   chan struct{} // closed once the piece is present, or err is set
	err    error
}

// shelf is some present entries, the longest there first.
type shelf struct {
	entries list.List
	bytes   int64
}

func (s *shelf) oldest() *entry {
	if first := s.entries.Front(); first != nil {
		return first.Value.(*entry)
	}
	return nil
}

// New returns a window of so many bytes, which works until ctx ends. The caller must then call Wait.
func New(ctx context.Context, capacity int64) *Window {
	return &Window{ctx: ctx, capacity: capacity, entries: map[Name]*entry{}, changed: make(chan struct{})}
}

// Wait returns once the window's context has ended and its fetches have returned.
func (w *Window) Wait() {
	<-w.ctx.Done()
	w.mu.Lock() // No fetch starts after this.
	if w.review != nil {
		w.review.Stop()
	}
	w.mu.Unlock()
	w.workers.Wait()
}

// Used returns the bytes of the pieces that are present or being fetched.
func (w *Window) Used() int64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.used
}

// want returns a piece's entry, with one more wanter.
func (w *Window) want(from Source, name Name) *entry {
	e := w.entries[name]
	if e == nil {
		e = &entry{name: name, source: from}
		w.entries[name] = e
	}
	if e.wanters++; e.wanters == 1 && e.fetch != nil {
		w.wanted += name.length()
		w.shelve(e)
	}
	return e
}

// unwant takes back one call of want. A fetch that nobody wants any more is cancelled.
func (w *Window) unwant(e *entry) {
	if e.wanters--; e.wanters > 0 {
		return
	}
	if e.shelf == nil {
		w.evict(e)
		return
	}
	w.wanted -= e.name.length()
	w.shelve(e)
}

// shelve puts a present entry at the end of the shelf where it belongs now.
func (w *Window) shelve(e *entry) {
	switch {
	case e.wanters > 0:
		w.move(e, &w.unread)
	case e.source.InStripe(e.name.Index):
		for w.move(e, &w.stripe); w.stripe.bytes > w.capacity/2; {
			w.move(w.stripe.oldest(), &w.spent)
		}
	default:
		w.move(e, &w.spent)
	}
}

// move takes an entry off its shelf, and puts it on another unless that is nil.
func (w *Window) move(e *entry, to *shelf) {
	if e.shelf != nil {
		e.shelf.entries.Remove(e.place)
		e.shelf.bytes -= e.name.length()
	}
	if e.shelf, e.place = to, nil; to != nil {
		e.place, e.shelved = to.entries.PushBack(e), time.Now()
		to.bytes += e.name.length()
	}
}

// evict gives up an entry's piece or its fetch. The entry itself stays while it has wanters.
func (w *Window) evict(e *entry) {
	if e.fetch != nil {
		if w.used -= e.name.length(); e.wanters > 0 || e.shelf == nil {
			w.wanted -= e.name.length()
		}
		e.fetch.cancel()
		e.piece.Release()
		w.move(e, nil)
		e.fetch, e.piece = nil, Piece{}
	}
	if e.wanters == 0 {
		delete(w.entries, e.name)
	}
}

// start begins to fetch a wanted entry, and reports whether there was room. Only an urgent fetch may take the last half of the
// window, or the place of a piece that is unread.
func (w *Window) start(e *entry, urgent bool) bool {
	length := e.name.length()
	if w.ctx.Err() != nil || !urgent && w.wanted+length > w.capacity/2 {
		return false
	}
	if w.spent.bytes > w.worthKeeping(e.source) {
		w.evict(w.spent.oldest())
	}
	for w.used > 0 && w.used+length > w.capacity {
		switch {
		case w.spent.bytes > 0:
			w.evict(w.spent.oldest())
		case w.stripe.bytes > 0:
			w.evict(w.stripe.oldest())
		case w.unread.bytes > 0:
			w.evict(w.unread.entries.Back().Value.(*entry))
		default:
			return false
		}
	}
	ctx, cancel := context.WithCancel(w.ctx)
	f := &fetch{cancel: cancel, done: make(chan struct{})}
	e.fetch, w.used, w.wanted = f, w.used+length, w.wanted+length
	w.fetches++
	order := w.fetches
	w.workers.Go(func() {
		piece, err := e.source.Fetch(ctx, e.name.Index, order)
		w.finish(e, f, piece, err)
	})
	if w.review == nil {
		w.review = time.AfterFunc(reviewPause, w.reviewTimes)
	}
	return true
}

// worthKeeping returns how much of the pieces that have been read should stay, if a new piece would otherwise take new memory.
func (w *Window) worthKeeping(from Source) int64 {
	if len(w.plans) == 0 || from.InCompany() {
		return w.capacity
	}
	return int64(loneReach * (1 + time.Since(w.plans[0].opened).Seconds()))
}

func (w *Window) finish(e *entry, f *fetch, piece Piece, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	defer close(f.done)
	switch f.err = err; {
	case e.fetch != f: // It was cancelled.
		piece.Release()
	case err != nil:
		w.evict(e)
	default:
		e.piece = piece
		w.shelve(e)
	}
	w.wake()
}

func (w *Window) wake() {
	close(w.changed)
	w.changed = make(chan struct{})
}

// reviewTimes drops the pieces that have not been used for long, and lets plans go on without those that have stalled.
func (w *Window) reviewTimes() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, s := range []*shelf{&w.spent, &w.stripe} {
		for s.bytes > 0 && time.Since(s.oldest().shelved) > Life {
			w.evict(s.oldest())
		}
	}
	w.advance()
	switch {
	case w.ctx.Err() != nil:
	case len(w.plans) > 0:
		w.review.Reset(reviewPause)
	case w.used > 0:
		w.review.Reset(Life / 10)
	default:
		w.review = nil
	}
}

// await returns a wanted entry's piece, which the caller must release. While the piece is not being fetched it calls begin, with the
// lock held, as it is on entry and on return.
func (w *Window) await(ctx context.Context, e *entry, begin func() error) (Piece, error) {
	for e.shelf == nil {
		if e.fetch == nil {
			if err := begin(); err != nil {
				return Piece{}, err
			}
		}
		f, news := e.fetch, w.changed
		if f != nil {
			news = f.done
		}
		w.mu.Unlock()
		var err error
		select {
		case <-news:
			if f != nil {
				err = f.err
			}
		case <-ctx.Done():
			err = ctx.Err()
		}
		if w.mu.Lock(); err != nil {
			return Piece{}, err
		}
	}
	e.piece.Retain()
	return e.piece, nil
}
