package ranges

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest/sha256x"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// A window starts hundreds of fetches at once. Each waits here until one of its suppliers owes little, and is bound to a supplier
// only then. So faster suppliers are asked for more, and a fetch can still change its route when the crowd changes.

const (
	// A peer may owe minOwed pieces, and as much again as it has sent in about the last flowTime. So the limit always leaves
	// room for the peer to show that it is faster.
	minOwed  = 2
	flowTime = 50 * time.Millisecond
	// distantOwed is what a peer in another site may always owe, since its round trip may be longer than flowTime.
	distantOwed = 8 << 20
	// One core at each end serves a connection. So a peer gets another for each laneRate bytes a second that it sends, while all
	// peers together have fewer than maxLanes. Any more would only make every piece take longer, which a row cannot afford.
	laneRate = 200e6
	maxLanes = 16

	// A piece is late once overtakers others have come from elsewhere, and it has taken lateAfter more than lateFactor times the usual.
	overtakers = 8
	lateAfter  = 500 * time.Millisecond
	lateFactor = 4
	// Others are asked in the place of a peer that has been late, or has failed, for minShun. That doubles each time, since every
	// new trial may hold up a row.
	minShun, maxShun = 5 * time.Second, idleLife
)

// errRerouted ends a wait for a supplier that may no longer be the right one.
var errRerouted = errors.New("the piece has a new route")

// flow is how much a peer owes in whole pieces, and how much it has lately sent.
type flow struct {
	owed      int64
	pieces    int // owed
	delivered int // pieces, ever
	// recent counts the bytes that had come by the time counted, each of which fades over flowTime.
	recent  float64
	counted time.Time
}

func (f *flow) add(bytes int64) {
	now := time.Now()
	f.recent, f.counted = f.recent*math.Exp(-float64(now.Sub(f.counted))/float64(flowTime))+float64(bytes), now
}

func (p *peer) hasRoom() bool {
	p.flow.add(0)
	return p.flow.pieces < minOwed || float64(p.flow.owed)*(1-minOwed/float64(p.flow.pieces)) < p.flow.recent ||
		p.site != "" && p.flow.owed < distantOwed
}

// laneFor returns the lane for a peer's next whole piece. The caller holds the lock.
func (s *Service) laneFor(p *peer, length int64) *lane {
	owing := 0
	for _, other := range s.peers {
		if other == p || other.flow.pieces > 0 {
			owing++
		}
	}
	useful := max(min(1+int((p.flow.recent-float64(length))/(laneRate*flowTime.Seconds())), maxLanes/owing), 1)
	for len(p.lanes) <= useful {
		p.lanes = append(p.lanes, &lane{})
	}
	return slices.MinFunc(p.lanes[1:1+useful], func(a, b *lane) int { return cmp.Compare(a.owed, b.owed) })
}

// ticket is a request for a whole piece, which any of some machines can supply.
type ticket struct {
	request wire.Request
	start   sha256x.State // as in openCall
	order   uint64
	from    []wire.Addr
	site    string
	// optional is set if the piece can be had elsewhere, should it be late.
	optional bool

	// sent is closed once the rest is set.
	sent chan struct{}
	peer *peer
	call *openCall
	// asked is when it was sent, and others is how many pieces had come from other peers by then.
	asked  time.Time
	others int
}

func (t *ticket) length() int64 { return t.request.Key.Layout().Length(t.request.Index) }

// callForPiece sends a ticket once its turn has come, unless reroute is closed first. It returns the peer that it has asked, if any.
func (s *Service) callForPiece(ctx context.Context, t *ticket, patience time.Duration, reroute <-chan struct{}) (*peer, reply) {
	s.enqueue(t)
	var err error
	select {
	case <-t.sent:
	case <-reroute:
		err = errRerouted
	case <-ctx.Done():
		err = ctx.Err()
	}
	if err != nil && s.withdraw(t) {
		return nil, reply{err: err}
	}
	if t.peer == nil {
		return nil, reply{err: errRerouted}
	}
	watch := s.watch(t.peer, patience)
	defer watch.looks.Stop()
	r := watch.await(ctx, t.call, func() bool { return s.isLate(t) })
	s.settle(t, r.err)
	return t.peer, r
}

func (s *Service) enqueue(t *ticket) {
	s.mu.Lock()
	defer s.mu.Unlock()
	t.sent = make(chan struct{})
	if willing := slices.DeleteFunc(slices.Clone(t.from), s.isShunned); len(willing) > 0 {
		t.from = willing
	}
	t.optional = t.request.Relay || len(t.from) > 1
	at, _ := slices.BinarySearchFunc(s.tickets, t.order, func(other *ticket, order uint64) int { return cmp.Compare(other.order, order) })
	s.tickets = slices.Insert(s.tickets, at, t)
	for _, addr := range t.from {
		s.dispatch(s.peer(addr, t.site))
	}
}

// withdraw reports whether a ticket was still waiting.
func (s *Service) withdraw(t *ticket) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	at := slices.Index(s.tickets, t)
	if at >= 0 {
		s.tickets = slices.Delete(s.tickets, at, at+1)
	}
	return at >= 0
}

// dispatch sends a peer the first tickets that it can supply, while it has room. The caller holds the lock.
func (s *Service) dispatch(p *peer) {
	for p.hasRoom() {
		at := slices.IndexFunc(s.tickets, func(t *ticket) bool { return slices.Contains(t.from, p.addr) })
		if at < 0 {
			return
		}
		t := s.tickets[at]
		s.tickets = slices.Delete(s.tickets, at, at+1)
		p.use()
		t.peer, t.asked, t.others = p, time.Now(), s.delivered-p.flow.delivered
		t.call = s.send(p, &openCall{lane: s.laneFor(p, t.length()), whole: true, start: t.start}, func(id uint32) wire.Message {
			t.request.ID = id
			return &t.request
		})
		t.call.lane.owed, p.flow.owed, p.flow.pieces = t.call.lane.owed+t.length(), p.flow.owed+t.length(), p.flow.pieces+1
		close(t.sent)
	}
}

// settle takes the outcome of a ticket that was sent.
func (s *Service) settle(t *ticket, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	p := t.peer
	p.users--
	t.call.lane.owed, p.flow.owed, p.flow.pieces = t.call.lane.owed-t.length(), p.flow.owed-t.length(), p.flow.pieces-1
	switch {
	case err == nil:
		p.flow.add(t.length())
		p.flow.delivered++
		s.delivered++
		s.usual += (time.Since(t.asked) - s.usual) / time.Duration(min(s.delivered, 2*overtakers))
	case errors.Is(err, errSilent), errors.Is(err, errBroken), errors.Is(err, errLate):
		s.shun(p, errors.Is(err, errLate))
	}
	s.dispatch(p)
}

// shun says until when others are asked in a peer's place, and whether only its speed is the reason.
type shun struct {
	until time.Time
	late  bool
}

// shun has others asked in a peer's place for a while. The tickets that wait for it are sent back for a new route. The
// caller holds the lock.
func (s *Service) shun(p *peer, late bool) {
	if !s.isShunned(p.addr) {
		p.shunnedFor = min(max(2*p.shunnedFor, minShun), maxShun)
		s.shuns[p.addr] = shun{time.Now().Add(p.shunnedFor), late}
	}
	s.tickets = slices.DeleteFunc(s.tickets, func(t *ticket) bool {
		affected := slices.Contains(t.from, p.addr)
		if affected {
			close(t.sent)
		}
		return affected
	})
}

// isShunned needs the lock.
func (s *Service) isShunned(addr wire.Addr) bool {
	maps.DeleteFunc(s.shuns, func(_ wire.Addr, why shun) bool { return time.Now().After(why.until) })
	_, shunned := s.shuns[addr]
	return shunned
}

// shunned returns the peers that are passed over now.
func (s *Service) shunned() []wire.Addr {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.DeleteFunc(slices.Collect(maps.Keys(s.shuns)), func(addr wire.Addr) bool { return !s.isShunned(addr) })
}

// isLate reports whether a ticket should be given up for another supplier. If a quarter of the peers seem late, then the cause lies
// behind them all, and going to the holders instead would add to it.
func (s *Service) isLate(t *ticket) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	overtaken := s.delivered-t.peer.flow.delivered-t.others >= overtakers
	if !t.optional || !overtaken || time.Since(t.asked) < lateAfter+lateFactor*s.usual {
		return false
	}
	late := 0
	for addr, why := range s.shuns {
		if addr != t.peer.addr && why.late && time.Now().Before(why.until) {
			late++
		}
	}
	return late <= len(s.peers)/4
}
