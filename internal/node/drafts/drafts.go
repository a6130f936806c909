// Package drafts moves the large files of a publish while the publisher is still hashing them. A draft is such a publish.
//
// The publisher offers its draft to the machines that are likely to keep the release, and to the coordinator. Machines that follow the
// name, for `kettle watch` or a standing order, hear of it there. Each takes the files through the swarm: under draft keys at first,
// and under their real keys once those are known.
//
// Nothing depends on any of this. The files are cache, and closed to every user. A keeper is still asked to keep the release, and a
// follower still pulls it once the tag is bound. They only find that they have most of it. So a message that is lost costs time.
//
//	offer.go   the publisher's end
//	board.go   the coordinator's list of drafts
//	follow.go  which names this machine follows, and asking the coordinator about them
//	take.go    taking a draft's files
package drafts

import (
	"context"
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/internal/node/call"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// repeatPause spaces the offers of a draft that does not change. One that has not been heard of for draftLife has ended.
	repeatPause = 2 * time.Second
	draftLife   = 5 * repeatPause
	// retryPause follows a call that has failed.
	retryPause = 500 * time.Millisecond
)

// Host is the node that a service belongs to. Its methods are safe for concurrent use.
type Host interface {
	// MakeRoom evicts cache so that some files fit, or evicts nothing and fails.
	MakeRoom(ctx context.Context, files []source.Key) error
	// Fetch gets a file from peers, as one of a release. It returns once the file is sealed, has failed, or ctx has ended.
	Fetch(ctx context.Context, key source.Key, release uint64)
	// EndDraft closes a real key to users, and gives it the pieces that are stored under a draft key. With a zero key it removes those.
	EndDraft(draft, key source.Key)
	// HasLatest reports whether the store has what a filter selects of a name's latest tag, if there is any.
	HasLatest(name string, filter source.Filter) bool
	// SiteSize returns the number of members.
	SiteSize() int
}

// Service is one node's part in drafts. It is safe for concurrent use.
type Service struct {
	host  Host
	calls *call.Calls

	ctx     context.Context // It is the service's lifetime.
	workers sync.WaitGroup
	// No worker starts once stopped is set. Spawning guards that.
	spawning sync.Mutex
	stopped  bool

	board   *board
	follows *follows
	taker   *taker
}

// New returns a service that works until ctx ends, and takes so many files at once. Run must follow.
func New(ctx context.Context, host Host, calls *call.Calls, filesAtOnce int) *Service {
	s := &Service{host: host, calls: calls, ctx: ctx, board: newBoard(), follows: newFollows()}
	s.taker = newTaker(s, filesAtOnce)
	call.Handle(calls, func(_ context.Context, _ wire.Link, offer *wire.OfferDraft) (wire.NoResult, error) {
		if offer.Take {
			s.taker.hear(offer.Draft, func(string) bool { return true })
		} else {
			s.board.post(offer.Draft, time.Now())
		}
		return wire.NoResult{}, nil
	})
	call.Handle(calls, func(ctx context.Context, _ wire.Link, request *wire.AwaitDrafts) (wire.DraftNews, error) {
		return s.board.await(ctx, *request), nil
	})
	return s
}

// Run serves until the service's context ends.
func (s *Service) Run() {
	s.listen()
	s.spawning.Lock()
	s.stopped = true
	s.spawning.Unlock()
	s.workers.Wait()
}

// spawn starts a worker, unless the service has stopped.
func (s *Service) spawn(work func()) {
	s.spawning.Lock()
	defer s.spawning.Unlock()
	if !s.stopped {
		s.workers.Go(work)
	}
}

// signal wakes the goroutine that waits on a channel with room for one value.
func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// pause waits for d, or until wake is signalled, and reports false if ctx ends first.
func pause(ctx context.Context, d time.Duration, wake <-chan struct{}) bool {
	select {
	case <-ctx.Done():
	case <-wake:
	case <-time.After(d):
	}
	return ctx.Err() == nil
}
