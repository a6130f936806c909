package window

import (
	"context"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
)

// The ranks of one job read nearly the same pieces, and the job waits for the slowest rank. So a piece is not fetched while such a
// companion is too far behind to use it: the piece would be evicted, and fetched again. A companion that stalls is not waited for.

const (
	// together is how soon after each other the plans of companions are opened.
	together = 10 * time.Second
	// stallTime is how long a reader may read nothing before others go on without it, and may take the room of its unread pieces.
	stallTime = time.Second
)

// Plan is the pieces that one reader will read, in order. Its methods are safe for concurrent use.
type Plan struct {
	window *Window
	group  any
	opened time.Time

	// pending has the steps that the reader has not finished. Each is in horizon or in later.
	pending map[Name]*step
	// files has those that have had steps, until they are forgotten. It is nil until the first step.
	files map[source.Key]bool
	// horizon has the first steps, which are fetched ahead, and later the others. Both may still have steps that are finished.
	horizon, later []*step
	// ahead is the length of the pending pieces in horizon, and unstarted has those of their steps that have yet to be fetched.
	ahead     int64
	unstarted []*step

	// reads counts the reads that wait for a fetch, and lastRead is when one last ended or the plan last grew.
	reads    int
	lastRead time.Time
}

// step is one piece of a plan.
type step struct {
	source Source
	name   Name
	// left counts the bytes of the piece that the reader has yet to read. It is zero once the step is finished.
	left int64
	// entry is set while the step is pending and within the horizon.
	entry *entry
}

// NewPlan returns an empty plan, which the caller must close. Plans of equal groups that are opened together are companions.
func (w *Window) NewPlan(group any) *Plan {
	w.mu.Lock()
	defer w.mu.Unlock()
	p := &Plan{window: w, group: group, opened: time.Now(), lastRead: time.Now(), pending: map[Name]*step{}}
	w.plans = append(w.plans, p)
	if w.review == nil {
		w.review = time.AfterFunc(reviewPause, w.reviewTimes)
	}
	w.review.Reset(reviewPause)
	return p
}

// Expect adds some bytes of a piece to the end of the plan.
func (p *Plan) Expect(from Source, index int, bytes int64) {
	w, name := p.window, from.Name(index)
	w.mu.Lock()
	defer w.mu.Unlock()
	if p.files == nil {
		p.files = map[source.Key]bool{}
	}
	p.lastRead, p.files[name.Key] = time.Now(), true
	if s := p.pending[name]; s != nil {
		s.left += bytes
		return
	}
	s := &step{source: from, name: name, left: bytes}
	p.pending[name], p.later = s, append(p.later, s)
	if len(p.later) == 1 && p.ahead < w.reach(s) {
		w.advance()
	}
}

// Expects reports whether the reader has yet to read some of a piece.
func (p *Plan) Expects(name Name) bool {
	p.window.mu.Lock()
	defer p.window.mu.Unlock()
	return p.pending[name] != nil
}

// Read returns a piece, which need not be in the plan, and counts some of its bytes as read. The caller must release the piece.
func (p *Plan) Read(ctx context.Context, from Source, index int, bytes int64) (Piece, error) {
	w, name := p.window, from.Name(index)
	w.mu.Lock()
	defer w.mu.Unlock()
	e := w.want(from, name)
	p.reads++
	piece, err := w.await(ctx, e, func() error {
		if p.pending[name] == nil || !p.tooEarly(name) {
			w.start(e, true)
		}
		return w.ctx.Err()
	})
	p.reads--
	w.unwant(e)
	stalled := p.stalled()
	p.lastRead = time.Now()
	if s := p.pending[name]; s != nil && err == nil {
		if s.left -= bytes; s.left <= 0 {
			p.finish(s)
			stalled = true
		}
	}
	if stalled {
		w.advance()
	}
	return piece, err
}

// Forget takes a file's pieces out of the plan.
func (p *Plan) Forget(key source.Key) {
	p.window.mu.Lock()
	defer p.window.mu.Unlock()
	for _, s := range p.pending {
		if s.name.Key == key {
			p.finish(s)
		}
	}
	delete(p.files, key)
	p.later = slices.DeleteFunc(p.later, (*step).finished)
	p.window.advance()
}

// Close ends the plan.
func (p *Plan) Close() {
	w := p.window
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, s := range p.pending {
		p.finish(s)
	}
	w.plans = slices.DeleteFunc(w.plans, func(other *Plan) bool { return other == p })
	w.advance()
}

func (s *step) finished() bool { return s.left == 0 }

func (p *Plan) finish(s *step) {
	delete(p.pending, s.name)
	s.left = 0
	p.leaveHorizon(s)
}

func (p *Plan) leaveHorizon(s *step) {
	if s.entry != nil {
		p.window.unwant(s.entry)
		s.entry, p.ahead = nil, p.ahead-s.name.length()
	}
}

// reach is how many bytes are fetched ahead of one reader.
func (w *Window) reach(next *step) int64 {
	most := w.capacity * 3 / 8
	if next.source.InCompany() {
		return most
	}
	return min(max(loneReach, lonePieces*next.name.Key.Layout().PieceLength), most)
}

// stalled reports whether the reader has stopped for a reason of its own, or for a companion that is not moving either.
func (p *Plan) stalled() bool {
	if time.Since(p.lastRead) < stallTime {
		return false
	}
	fetching := func(s *step) bool { return s.entry != nil && s.entry.fetch != nil && s.entry.shelf == nil }
	return p.reads == 0 || !slices.ContainsFunc(p.horizon, fetching)
}

// tooEarly reports whether a companion has yet to come near a piece that it wants, or to say what it wants.
func (p *Plan) tooEarly(name Name) bool {
	return slices.ContainsFunc(p.window.plans, func(other *Plan) bool {
		companion := other != p && other.group == p.group && other.opened.Sub(p.opened).Abs() < together
		s := other.pending[name]
		mayWant := s != nil && s.entry == nil || other.files == nil
		return companion && mayWant && !other.stalled()
	})
}

// advance moves the horizons, and starts the fetches that have room.
func (w *Window) advance() {
	for _, p := range w.plans {
		if p.reads > 0 || !p.stalled() {
			p.extend()
		}
	}
	for _, p := range w.plans {
		if !p.fetchAhead() {
			w.setStalledAside()
		}
	}
	w.wake()
}

func (p *Plan) extend() {
	for len(p.horizon) > 0 && p.horizon[0].finished() {
		p.horizon = p.horizon[1:]
	}
	for ; len(p.later) > 0 && p.ahead < p.window.reach(p.later[0]); p.later = p.later[1:] {
		if s := p.later[0]; !s.finished() {
			s.entry, p.ahead = p.window.want(s.source, s.name), p.ahead+s.name.length()
			p.horizon, p.unstarted = append(p.horizon, s), append(p.unstarted, s)
		}
	}
}

// fetchAhead starts fetches in the plan's order, and reports false if one has found no room. Each step is tried once, so a fetch
// that fails is repeated only when the reader gets there.
func (p *Plan) fetchAhead() (hadRoom bool) {
	for ; len(p.unstarted) > 0; p.unstarted = p.unstarted[1:] {
		switch s := p.unstarted[0]; {
		case s.entry == nil || s.entry.fetch != nil:
		case p.tooEarly(s.name):
			return true
		case !p.window.start(s.entry, false):
			return false
		}
	}
	return true
}

// setStalledAside empties the horizons of the readers that have stopped, so that others can use the room.
func (w *Window) setStalledAside() {
	for _, p := range w.plans {
		if p.ahead > 0 && p.reads == 0 && p.stalled() {
			for _, s := range p.horizon {
				p.leaveHorizon(s)
			}
			p.horizon, p.unstarted, p.later = nil, nil, slices.Concat(p.horizon, p.later)
		}
	}
}
