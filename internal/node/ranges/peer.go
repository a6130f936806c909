package ranges

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/chunk"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/transport"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// maxCalls bounds the questions that one holder has yet to answer, and so how long a header waits behind tensors.
	maxCalls = 32
	// usualPace is how long a holder is expected to take for a part, until it has sent one.
	usualPace = time.Millisecond
)

var (
	errRefused = errors.New("it no longer has the file")
	errBroken  = errors.New("its link broke")
	errSilent  = errors.New("it does not answer")
	errWrong   = errors.New("its copy is damaged")
)

// peer is a holder, as its readers on this node know it.
type peer struct {
	addr wire.Addr
	site string // as in wire.Holders
	// turns has an element for each of calls.
	turns chan struct{}

	link  wire.Link // nil until it is needed, and after it has ended
	calls map[uint32]chan<- reply
	// users counts the calls, and those that wait for their turn.
	users int
	// heard is when it last answered, or was asked after a rest. Pace is the usual time from then to the next part.
	heard time.Time
	pace  time.Duration
}

// reply is the answer to any question. Whoever gets it releases the data.
type reply struct {
	data    chunk.Buffer
	hashes  []manifest.Hash
	digest  manifest.Hash
	owned   bool
	crowded bool
	err     error
}

// question makes a message that has the given ID.
type question func(id uint32) wire.Message

// choose returns the one of some holders that should answer soonest. The caller must pass it to call.
func (s *Service) choose(holders []wire.Addr, site string) *peer {
	s.mu.Lock()
	defer s.mu.Unlock()
	wait := func(addr wire.Addr) time.Duration {
		if p := s.peers[addr]; p != nil {
			return time.Duration(p.users+1) * p.pace
		}
		return usualPace
	}
	addr := slices.MinFunc(holders, func(a, b wire.Addr) int { return cmp.Compare(wait(a), wait(b)) })
	if s.peers[addr] == nil {
		s.peers[addr] = &peer{addr: addr, site: site, turns: make(chan struct{}, maxCalls), calls: map[uint32]chan<- reply{}, pace: usualPace}
	}
	p := s.peers[addr]
	if p.users++; p.users == 1 {
		p.heard = time.Now()
	}
	return p
}

// call asks a holder, and waits for as long as it sends anything within each span of patience.
func (s *Service) call(ctx context.Context, p *peer, patience time.Duration, q question) reply {
	replies := make(chan reply, 1)
	turns, id := p.turns, uint32(0)
	defer func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if p.users--; turns == nil {
			delete(p.calls, id)
			<-p.turns
		}
	}()
	looks := time.NewTicker(patience)
	defer looks.Stop()
	for before := s.activity(p); ; {
		select {
		case turns <- struct{}{}:
			turns, id = nil, s.send(p, q, replies)
		case r := <-replies:
			return r
		case <-looks.C:
			now := s.activity(p)
			if now == before {
				s.hangUp(p, nil, errSilent)
				return reply{err: errSilent}
			}
			before = now
		case <-ctx.Done():
			return reply{err: ctx.Err()}
		}
	}
}

// activity changes whenever something comes from a holder.
type activity struct {
	heard    time.Time
	progress int64
}

func (s *Service) activity(p *peer) activity {
	s.mu.Lock()
	defer s.mu.Unlock()
	if p.link == nil {
		return activity{heard: p.heard}
	}
	return activity{p.heard, p.link.Progress()}
}

func (s *Service) send(p *peer, q question, replies chan<- reply) (id uint32) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if p.link == nil {
		p.link = s.cfg.Dial(p.addr, p.site)
	}
	s.lastID++
	p.calls[s.lastID] = replies
	p.link.Send(q(s.lastID))
	return s.lastID
}

// complain has a holder check its disk.
func (s *Service) complain(p *peer, complaint *wire.Complaint) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if p.link != nil {
		p.link.Send(complaint)
	}
}

// answer passes a reply to the call that waits for it.
func (s *Service) answer(link wire.Link, id uint32, r reply) {
	s.mu.Lock()
	defer s.mu.Unlock()
	p := s.peers[link.Peer()]
	if p == nil || p.link != link {
		r.data.Release()
		return
	}
	now := time.Now()
	if len(r.data.Bytes) == partLength {
		p.pace += (now.Sub(p.heard) - p.pace) / 4
	}
	p.heard = now
	if replies := p.calls[id]; replies != nil {
		delete(p.calls, id)
		replies <- r
	} else {
		r.data.Release()
	}
}

// Closed takes the end of a ForRanges link.
func (s *Service) Closed(link wire.Link) {
	s.mu.Lock()
	p := s.peers[link.Peer()]
	s.mu.Unlock()
	if p != nil {
		s.hangUp(p, link, errBroken)
	}
}

// hangUp ends a holder's link, provided that it is the given one or that is nil. Other holders are preferred from then on.
func (s *Service) hangUp(p *peer, link wire.Link, why error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if p.link == nil || link != nil && link != p.link {
		return
	}
	p.link.Close()
	p.link, p.pace = nil, firstPatience
	for id, replies := range p.calls {
		delete(p.calls, id)
		replies <- reply{err: why}
	}
}

func (s *Service) closeIdle() {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.peers, func(_ wire.Addr, p *peer) bool {
		idle := p.users == 0 && time.Since(p.heard) > idleLife
		if idle && p.link != nil {
			p.link.Close()
		}
		return idle
	})
}

// Sink returns where the bytes of a piece on a ForRanges link go. The transport has checked that they were asked for.
func (s *Service) Sink(link wire.Link, piece *wire.Piece) transport.Sink {
	return &sink{service: s, link: link, id: piece.ID, length: int(piece.DataEnd() - piece.Offset)}
}

// sink gathers one part.
type sink struct {
	service        *Service
	link           wire.Link
	id             uint32
	data           chunk.Buffer
	filled, length int
}

func (k *sink) Write(data chunk.Buffer) {
	switch {
	case len(data.Bytes) == k.length:
		data.Retain()
		k.data = data
		return
	case k.filled == 0:
		k.data = chunk.Get(k.length)
	}
	k.filled += copy(k.data.Bytes[k.filled:], data.Bytes)
}

// Decode does nothing, since no coding is offered on these links. The part then fails its check.
func (*sink) Decode(_, _ []byte, _ int64) {}

func (k *sink) Commit() { k.service.answer(k.link, k.id, reply{data: k.data}) }

func (k *sink) Abort() { k.data.Release() }
