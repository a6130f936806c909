package ranges

import (
	"context"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// searchPatience outlasts the replacement of a coordinator. The question is repeated after each searchPause.
	searchPatience = 5 * time.Second
	searchPause    = 500 * time.Millisecond
)

// search is a question to the coordinator, which all who read a file share.
type search struct {
	done   chan struct{} // closed once answer is set
	answer wire.Holders
}

// find asks the coordinator for the holders of a file. If it does not answer, the result is unsure.
func (s *Service) find(ctx context.Context, q wire.FindHolders) (wire.Holders, error) {
	s.mu.Lock()
	open, shared := s.searches[q.Key]
	if !shared {
		open = &search{done: make(chan struct{})}
		s.searches[q.Key] = open
	}
	s.mu.Unlock()
	if !shared && !s.work(func() { s.repeat(q, open) }) {
		s.found(&wire.Holders{Key: q.Key, Unsure: true})
	}
	select {
	case <-open.done:
		return open.answer, nil
	case <-ctx.Done():
		return wire.Holders{}, ctx.Err()
	}
}

// repeat asks until a search is done.
func (s *Service) repeat(q wire.FindHolders, open *search) {
	ctx, cancel := context.WithTimeout(s.ctx, searchPatience)
	defer cancel()
	for {
		s.cfg.Ask(&q)
		select {
		case <-open.done:
			return
		case <-ctx.Done():
			s.found(&wire.Holders{Key: q.Key, Unsure: true})
			return
		case <-time.After(searchPause):
		}
	}
}

// found ends a search.
func (s *Service) found(answer *wire.Holders) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if open := s.searches[answer.Key]; open != nil {
		delete(s.searches, answer.Key)
		open.answer = *answer
		open.answer.Addrs = slices.DeleteFunc(slices.Clone(answer.Addrs), func(a wire.Addr) bool { return a == s.cfg.Self })
		close(open.done)
	}
}
