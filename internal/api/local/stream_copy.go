package local

import (
	"context"
	"errors"
	"runtime"
	"sync/atomic"

	"github.com/kettle-swarm/kettle/internal/node/files"
)

// maxCopiers bounds the goroutines that copy for one stream.
const maxCopiers = 16

// reading is a read that is under way.
type reading struct {
	Read
	file *streamed
	// from is where in the file the present attempt begins. It is the start of a part, or zero.
	from int64
	// parts counts those of the attempt that have yet to be copied, and one more until all have been handed out.
	parts atomic.Int64
	// missed, unless it is nil, is the start of the first part that found the file with no source.
	missed atomic.Pointer[int64]
}

// part is as in [Extent.parts].
type part struct {
	*reading
	start, end int64
}

// startCopying starts the goroutines that carry out the reads, in their order and on many cores.
func (s *stream) startCopying(ctx context.Context) {
	copiers := min(runtime.NumCPU(), maxCopiers)
	parts := make(chan part, copiers)
	s.workers.Go(func() {
		defer close(parts)
		for {
			select {
			case r := <-s.reads:
				s.handOut(ctx, r, parts)
			case <-ctx.Done():
				return
			}
		}
	})
	for range copiers {
		s.workers.Go(func() {
			for p := range parts {
				s.copy(ctx, p)
			}
		})
	}
	s.workers.Go(func() { s.sendDone(ctx) })
}

func (s *stream) handOut(ctx context.Context, r *reading, parts chan<- part) {
	r.parts.Add(1)
	for start, end := range r.Extent().parts() {
		if ctx.Err() != nil {
			return
		} else if r.missed.Load() != nil {
			break
		}
		if start >= r.from {
			r.parts.Add(1)
			parts <- part{r, start, end}
		}
	}
	s.finishPart(ctx, r)
}

func (s *stream) copy(ctx context.Context, p part) {
	place, _ := p.Place()
	to := &rowWriter{extent: p.Extent(), rows: s.memory.bytes[place:], at: p.start}
	to.check = func(start, end int64) error { return s.memory.checkPaid(place+start, place+end) }
	_, err := p.file.TryCopy(ctx, to, p.start, p.end)
	if errors.Is(err, files.ErrNoSource) {
		p.miss(p.start)
	} else if err != nil {
		s.fail(err)
		return
	}
	s.finishPart(ctx, p.reading)
}

func (r *reading) miss(start int64) {
	for {
		if first := r.missed.Load(); first != nil && *first < start || r.missed.CompareAndSwap(first, &start) {
			return
		}
	}
}

func (s *stream) finishPart(ctx context.Context, r *reading) {
	if r.parts.Add(-1) > 0 {
		return
	}
	if missed := r.missed.Swap(nil); missed != nil {
		r.from = *missed
		s.park(ctx, r)
		return
	}
	<-s.unfinished
	select {
	case s.done <- r.ID():
	case <-ctx.Done():
	}
}

// park sets a read aside until its file has a source. If it kept a copier, the file could wait for the room of one whose reads are behind it.
func (s *stream) park(ctx context.Context, r *reading) {
	f := r.file
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.parked = append(f.parked, r); len(f.parked) > 1 {
		return
	}
	s.workers.Go(func() {
		if err := f.Await(ctx); err != nil {
			s.fail(err)
			return
		}
		f.mu.Lock()
		defer f.mu.Unlock()
		for _, r := range f.parked {
			s.reads <- r
		}
		f.parked = nil
	})
}

// sendDone tells the caller of the reads that have ended, several at a time if they end quickly.
func (s *stream) sendDone(ctx context.Context) {
	for {
		select {
		case id := <-s.done:
			ids := []int64{id}
			for range len(s.done) {
				ids = append(ids, <-s.done)
			}
			s.tell(reply{Stream: &StreamReply{Done: ids}})
		case <-ctx.Done():
			return
		}
	}
}
