package local

import (
	"context"
	"os"
	"sync"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/node/files"
	"github.com/kettle-swarm/kettle/internal/source"
)

const (
	// maxReads bounds the reads that one stream has under way. Further requests are not read meanwhile.
	maxReads = 1 << 12
)

// Streamer is a Node that can read files without storing them.
type Streamer interface {
	OpenRelease(ctx context.Context, r files.Request) (*files.Release, error)
	SpareStep(ctx context.Context, listing source.Listing, entries []source.Entry) *files.Step
	ResolveRetired(ctx context.Context, target source.Target, waiting func(reason string)) (source.Listing, error)
}

// reopen returns the listing of a commit whose lookup has been refused, if the reason is only that --keep has retired it.
func (x *exchange) reopen(ctx context.Context, target source.Target, refusal error) (source.Listing, error) {
	node, streams := x.node.(Streamer)
	if !streams || !errcode.From(refusal).Retired {
		return source.Listing{}, refusal
	}
	return node.ResolveRetired(ctx, target, x.waiting)
}

func (x *exchange) maySpare(listing source.Listing) bool {
	_, streams := x.node.(Streamer)
	return streams && listing.Published != nil
}

// nextChoice returns the request that follows a listing. If [Pull.Spare] comes first, it also returns a step, even with an error.
func (x *exchange) nextChoice(ctx context.Context, listing source.Listing) (r received, step *files.Step, err error) {
	if r, err = x.next(ctx); err != nil || r.Spare == nil {
		return r, nil, err
	}
	entries, err := chosen(r.Spare, listing)
	if err != nil || r.file != nil || !x.maySpare(listing) {
		return r, nil, errUnexpected
	}
	step = x.node.(Streamer).SpareStep(ctx, listing, entries)
	r, err = x.next(ctx)
	return r, step, err
}

// receiveMemory takes the message that follows the beginning of a stream, and returns its descriptor. It runs on the reader.
func (x *exchange) receiveMemory(ctx context.Context) (*os.File, error) {
	if err := x.account.additions.Acquire(ctx, 1); err != nil { // Closing a descriptor may block.
		return nil, err
	}
	defer x.account.additions.Release(1)
	x.isStream = true
	return x.receive(&request{})
}

// stream is the node's side of one stream.
type stream struct {
	*exchange
	release *files.Release
	entries []source.Entry
	memory  *SharedMemory
	// fail ends the stream with an error.
	fail context.CancelCauseFunc

	// open has the handle of each file that is open. It belongs to the goroutine that takes the requests.
	open    map[int]*streamed
	workers sync.WaitGroup
	// unfinished has an element for each read that is under way. So reads, which has those that wait for the copiers, is never full.
	unfinished chan struct{}
	reads      chan *reading
	done       chan int64
}

// streamed is an open file.
type streamed struct {
	*files.File
	checked bool

	mu sync.Mutex
	// parked has the reads that wait for the file to get a source.
	parked []*reading
}

// stream serves a stream until the caller leaves. It writes nothing to the memory after it has returned, and a daemon lets go of its data
// folder only after that. So a caller may repeat its reads with the next daemon, and use their memory again once that has answered.
func (x *exchange) stream(ctx context.Context, r files.Request, entries []source.Entry, shared *os.File) error {
	node, ok := x.node.(Streamer)
	if !ok || shared == nil {
		return errUnexpected
	}
	memory, unmap, err := x.account.mapMemory(shared)
	if err != nil {
		return err
	}
	defer unmap()
	r.User, r.Waiting = x.account, x.waiting
	release, err := node.OpenRelease(ctx, r)
	if err != nil {
		return err
	}
	defer release.Close()
	x.noteStream(len(entries))
	s := &stream{
		exchange: x, release: release, entries: entries, memory: memory, open: map[int]*streamed{},
		unfinished: make(chan struct{}, maxReads), reads: make(chan *reading, maxReads), done: make(chan int64, maxReads),
	}
	ctx, s.fail = context.WithCancelCause(release.Context())
	s.startCopying(ctx)
	for ctx.Err() == nil {
		if next, err := x.next(ctx); err == nil && next.Stream == nil {
			s.fail(errUnexpected)
		} else if err == nil {
			s.take(ctx, *next.Stream)
		}
	}
	s.workers.Wait()
	for index := range s.open {
		s.close(index)
	}
	return context.Cause(ctx)
}

// noteStream logs a stream as it begins, since only its caller knows when it is complete.
func (x *exchange) noteStream(files int) {
	e := &x.event
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.command = "stream"; e.listing.Published != nil {
		e.release = e.listing.Repo + "@" + e.listing.Published.Tag
	}
	x.log("opened a release", "version", e.listing.Commit, "files", files)
}

// take carries out one request.
func (s *stream) take(ctx context.Context, r StreamRequest) {
	s.prepare(r.Open, r.Roots)
	for _, index := range r.Check {
		if f := s.file(index); f != nil && !f.checked {
			f.checked = true
			s.workers.Go(func() { s.answer(StreamReply{Checked: &index}, f.CheckDigest(ctx)) })
		}
	}
	for _, e := range r.Expect {
		if f := s.fileOf(e); f != nil && ctx.Err() == nil {
			for start, end := range e.parts() {
				f.Expect(start, end)
			}
		}
	}
	for _, read := range r.Read {
		s.enqueue(ctx, read)
	}
	for _, index := range r.Close {
		if s.file(index) != nil {
			s.close(index)
		}
	}
}

func (s *stream) answer(r StreamReply, err error) {
	if err != nil {
		s.fail(err)
	} else {
		s.tell(reply{Stream: &r})
	}
}

func (s *stream) prepare(indexes []int, roots []manifest.Hash) {
	var handles []*files.File
	indexOf := map[*files.File]int{}
	for i, index := range indexes {
		if index < 0 || index >= len(s.entries) || s.open[index] != nil {
			s.fail(errcode.New(errcode.Invalid, "the stream cannot open file %d: there is none, or it is open already", index))
			return
		}
		if !s.account.streamed.TryAcquire(1) {
			s.fail(overShare("files open in streams"))
			return
		}
		var f *files.File
		if i < len(roots) {
			f = s.release.Resume(s.entries[index], roots[i])
		} else {
			f = s.release.File(s.entries[index])
		}
		s.open[index], handles, indexOf[f] = &streamed{File: f}, append(handles, f), index
	}
	if len(handles) > 0 {
		s.release.Prepare(handles, func(f *files.File, err error) { s.answer(StreamReply{Ready: new(indexOf[f]), Root: f.Root()}, err) })
	}
}

// file returns a file that is ready. Otherwise it fails the stream, and returns nil.
func (s *stream) file(index int) *streamed {
	f := s.open[index]
	if f == nil || f.Root().IsZero() && s.entries[index].Key.Size > 0 {
		s.fail(errcode.New(errcode.Invalid, "the stream names file %d, which is not ready", index))
		return nil
	}
	return f
}

// fileOf is file for an extent, which must lie in the file.
func (s *stream) fileOf(e Extent) *streamed {
	f := s.file(e.File())
	if f != nil && !e.fits(s.entries[e.File()].Key.Size) {
		s.fail(errcode.New(errcode.Invalid, "the stream asks for bytes that %s does not have: %v", s.entries[e.File()].Path, e[1:]))
		return nil
	}
	return f
}

func (s *stream) close(index int) {
	s.open[index].Close()
	s.account.streamed.Release(1)
	delete(s.open, index)
}

func (s *stream) enqueue(ctx context.Context, r Read) {
	f := s.fileOf(r.Extent())
	if f == nil {
		return
	}
	if start, length := r.Place(); !s.memory.has(start, length) {
		s.fail(errcode.New(errcode.Invalid, "the stream asks for a read that does not fit in its memory"))
		return
	}
	select {
	case s.unfinished <- struct{}{}:
		s.reads <- &reading{Read: r, file: f}
	case <-ctx.Done():
	}
}
