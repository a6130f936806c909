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
	"github.com/kettle-swarm/kettle/internal/manifest/sha256x"
	"github.com/kettle-swarm/kettle/internal/node/window"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// maxCalls bounds the questions that one holder has yet to answer, and so how long a header waits behind other ranges.
	maxCalls = 32
	// usualPace is how long a holder is expected to take for a part, until it has sent one.
	usualPace = time.Millisecond
)

var (
	errRefused = errors.New("it no longer has the file")
	errBroken  = errors.New("its link broke")
	errSilent  = errors.New("it does not answer")
	errLate    = errors.New("it is far slower than the others")
	errWrong   = errors.New("its copy is damaged")
)

// peer is a holder or a relay, as its readers on this node know it.
type peer struct {
	addr wire.Addr
	site string // as in wire.Holders
	// turns has an element for each question on the first lane.
	turns chan struct{}

	// lanes are the connections. The first carries questions and parts, so those never wait behind whole pieces.
	lanes []*lane
	calls map[uint32]*openCall
	// users counts the calls, and those that wait for their turn.
	users int
	// heard is when it last answered, or was asked after a rest. Pace is the usual time from then to the next part.
	heard time.Time
	pace  time.Duration
	flow  flow
	// shunnedFor is for how long it was last passed over.
	shunnedFor time.Duration
}

// lane is one connection to a peer.
type lane struct {
	link wire.Link // nil until it is needed, and after it has ended
	// owed counts the bytes of the whole pieces that have been asked for on it, and have yet to come.
	owed int64
}

// openCall is a question that has been sent.
type openCall struct {
	id      uint32
	lane    *lane
	replies chan reply
	// whole is set if the answer is a whole piece. Start is then the state of the file's SHA-256 before that piece, or zero.
	whole bool
	start sha256x.State
}

// reply is the answer to any question. Whoever gets it must release it.
type reply struct {
	data    chunk.Buffer
	hashes  []manifest.Hash
	digest  manifest.Hash
	owned   bool
	crowded bool
	// piece has yet to be judged, by its hash and by the state of the file's SHA-256 that it leads to.
	piece window.Piece
	hash  manifest.Hash
	end   sha256x.State
	err   error
}

func (r reply) release() {
	r.data.Release()
	r.piece.Release()
}

// question makes a message that has the given ID.
type question func(id uint32) wire.Message

// peer returns what is known of a machine. The caller holds the lock.
func (s *Service) peer(addr wire.Addr, site string) *peer {
	if s.peers[addr] == nil {
		s.peers[addr] = &peer{
			addr: addr, site: site, turns: make(chan struct{}, maxCalls), lanes: []*lane{{}}, calls: map[uint32]*openCall{},
			heard: time.Now(), pace: usualPace,
		}
	}
	return s.peers[addr]
}

// use counts one more user.
func (p *peer) use() {
	if p.users++; p.users == 1 {
		p.heard = time.Now()
	}
}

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
	p := s.peer(slices.MinFunc(holders, func(a, b wire.Addr) int { return cmp.Compare(wait(a), wait(b)) }), site)
	p.use()
	return p
}

// call asks a holder, and waits for as long as it sends anything within each span of patience.
func (s *Service) call(ctx context.Context, p *peer, patience time.Duration, q question) reply {
	defer func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		p.users--
	}()
	watch := s.watch(p, patience)
	defer watch.looks.Stop()
	for {
		select {
		case p.turns <- struct{}{}:
			defer func() { <-p.turns }()
			s.mu.Lock()
			c := s.send(p, &openCall{lane: p.lanes[0]}, q)
			s.mu.Unlock()
			return watch.await(ctx, c, func() bool { return false })
		case <-watch.looks.C:
			if watch.silent() {
				return reply{err: errSilent}
			}
		case <-ctx.Done():
			return reply{err: ctx.Err()}
		}
	}
}

// send gives a call its ID, and sends its question. The caller holds the lock.
func (s *Service) send(p *peer, c *openCall, q question) *openCall {
	s.lastID = max(s.lastID+1, 1)
	c.id, c.replies = s.lastID, make(chan reply, 1)
	p.calls[c.id] = c
	s.linkOf(p, c.lane).Send(q(c.id))
	return c
}

// linkOf returns a lane's link, which may be new. The caller holds the lock.
func (s *Service) linkOf(p *peer, l *lane) wire.Link {
	if l.link == nil {
		l.link = s.cfg.Dial(p.addr, p.site)
	}
	return l.link
}

// watch looks for signs of life from a peer, on behalf of one call.
type watch struct {
	service *Service
	peer    *peer
	looks   *time.Ticker
	// heard and progress change whenever something comes from the peer, and quiet counts the looks since they last did.
	heard    time.Time
	progress int64
	quiet    int
}

// looksPerPatience spaces a watch's looks. Silence is counted in looks, so a pause of this process is not taken for it.
const looksPerPatience = 4

func (s *Service) watch(p *peer, patience time.Duration) *watch {
	w := &watch{service: s, peer: p, looks: time.NewTicker(patience / looksPerPatience)}
	w.moved()
	return w
}

func (w *watch) moved() bool {
	w.service.mu.Lock()
	defer w.service.mu.Unlock()
	heard, progress := w.heard, w.progress
	w.heard, w.progress = w.peer.heard, 0
	for _, l := range w.peer.lanes {
		if l.link != nil {
			w.progress += l.link.Progress()
		}
	}
	return w.heard != heard || w.progress != progress
}

// silent takes a look, and hangs up on a peer that has sent nothing for the whole span of patience.
func (w *watch) silent() bool {
	if w.quiet++; w.moved() {
		w.quiet = 0
	}
	if w.quiet < looksPerPatience {
		return false
	}
	w.service.hangUp(w.peer, nil, errSilent)
	return true
}

// await returns a call's reply. It gives the call up if the peer falls silent, or once late says so.
func (w *watch) await(ctx context.Context, c *openCall, late func() bool) reply {
	var err error
	for err == nil {
		select {
		case r := <-c.replies:
			return r
		case <-w.looks.C:
			if w.silent() {
				err = errSilent
			} else if late() {
				err = errLate
			}
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	w.service.mu.Lock()
	defer w.service.mu.Unlock()
	if w.peer.calls[c.id] == nil {
		(<-c.replies).release()
	} else if delete(w.peer.calls, c.id); c.whole {
		c.lane.link.Send(&wire.Cancel{ID: c.id})
	}
	return reply{err: err}
}

// complain has a holder check its disk.
func (s *Service) complain(p *peer, complaint *wire.Complaint) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if i := slices.IndexFunc(p.lanes, func(l *lane) bool { return l.link != nil }); i >= 0 {
		p.lanes[i].link.Send(complaint)
	}
}

// peerOn returns the peer that one of this node's own links leads to, or nil. The caller holds the lock.
func (s *Service) peerOn(link wire.Link) *peer {
	if p := s.peers[link.Peer()]; p != nil && slices.ContainsFunc(p.lanes, func(l *lane) bool { return l.link == link }) {
		return p
	}
	return nil
}

// answer passes a reply to the call that waits for it.
func (s *Service) answer(link wire.Link, id uint32, r reply) {
	s.mu.Lock()
	defer s.mu.Unlock()
	p := s.peerOn(link)
	if p == nil {
		r.release()
		return
	}
	now := time.Now()
	if len(r.data.Bytes) == partLength {
		p.pace += (now.Sub(p.heard) - p.pace) / 4
	}
	p.heard = now
	if c := p.calls[id]; c != nil {
		delete(p.calls, id)
		c.replies <- r
	} else {
		r.release()
	}
}

// Closed takes the end of a ForRanges link.
func (s *Service) Closed(link wire.Link) {
	s.mu.Lock()
	p := s.peerOn(link)
	s.mu.Unlock()
	if p != nil {
		s.hangUp(p, link, errBroken)
	}
}

// hangUp ends a peer's links, or only the given one unless that is nil. Other holders are preferred from then on.
func (s *Service) hangUp(p *peer, link wire.Link, why error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, l := range p.lanes {
		if l.link != nil && (link == nil || link == l.link) {
			l.link.Close()
			l.link, p.pace = nil, firstPatience
		}
	}
	for id, c := range p.calls {
		if c.lane.link == nil {
			delete(p.calls, id)
			c.replies <- reply{err: why}
		}
	}
}

func (s *Service) closeIdle() {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.peers, func(_ wire.Addr, p *peer) bool {
		idle := p.users == 0 && time.Since(p.heard) > idleLife
		for _, l := range p.lanes {
			if idle && l.link != nil {
				l.link.Close()
			}
		}
		return idle
	})
}
