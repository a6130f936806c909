package ranges

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/rows"
	"github.com/kettle-swarm/kettle/internal/node/window"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// A crowd forms as its machines start, so a machine asks for its seat again after firstRenewal. While nothing changes, it doubles the pause
// up to busyRenewal. Once its streams have ended, it keeps the seat for as long as the window keeps the stripe.
const (
	firstRenewal = 25 * time.Millisecond
	busyRenewal  = time.Second
	idleRenewal  = rows.SeatLife / 3
	// maxIdleSeats bounds the seats that are kept with no stream. A machine that loads one training step after another soon has no stripe of the old ones.
	maxIdleSeats = 4
	// startTime is how long a new stream may take to open its files and to say what it will read.
	startTime = time.Second
)

// seats has this machine's seat in each crowd.
type seats struct {
	mu   sync.Mutex // guards what follows, and the fields of each seat
	byID map[uint64]*Seat
	// idle has the seats that no stream uses, the oldest first.
	idle []*Seat
	// taken is when a stream last began.
	taken time.Time
}

// Seat is this machine's place among those that stream one release. Its methods are safe for concurrent use.
type Seat struct {
	service *Service
	id      uint64
	// nudge asks for a renewal, and giveUp ends them.
	nudge  chan struct{}
	giveUp context.CancelFunc
	// inCompany is set while view has another machine.
	inCompany atomic.Bool

	streams int
	// left is when the last stream ended.
	left time.Time
	view wire.Seat
	// column counts from 1, and is zero until the coordinator has answered.
	column int
	// changed is closed and replaced whenever view changes.
	changed chan struct{}
}

// TakeSeat joins the crowd that streams a release, without waiting for the coordinator. The caller must call Leave.
func (s *Service) TakeSeat(release uint64) *Seat {
	all := &s.seats
	all.mu.Lock()
	seat := all.byID[release]
	var renewals context.Context
	if seat == nil {
		seat = &Seat{service: s, id: release, nudge: make(chan struct{}, 1), changed: make(chan struct{})}
		renewals, seat.giveUp = context.WithCancel(s.ctx)
		if all.byID == nil {
			all.byID = map[uint64]*Seat{}
		}
		all.byID[release] = seat
	}
	seat.streams, all.taken = seat.streams+1, time.Now()
	all.idle = slices.DeleteFunc(all.idle, func(other *Seat) bool { return other == seat })
	all.mu.Unlock()
	if renewals != nil {
		s.work(func() { seat.keep(renewals) })
		return seat
	}
	select {
	case seat.nudge <- struct{}{}:
	default:
	}
	return seat
}

// Leave ends one stream's use of the seat.
func (seat *Seat) Leave() {
	all := &seat.service.seats
	all.mu.Lock()
	defer all.mu.Unlock()
	if seat.streams--; seat.streams == 0 {
		if seat.left, all.idle = time.Now(), append(all.idle, seat); len(all.idle) > maxIdleSeats {
			all.drop(all.idle[0])
		}
	}
}

// drop gives up an idle seat. The caller holds the lock.
func (all *seats) drop(seat *Seat) {
	seat.giveUp()
	delete(all.byID, seat.id)
	all.idle = slices.DeleteFunc(all.idle, func(other *Seat) bool { return other == seat })
}

// keep renews the seat until ctx ends.
func (seat *Seat) keep(ctx context.Context) {
	for pause := firstRenewal; ; {
		changed, idle := seat.renew(ctx)
		switch pause = min(2*pause, busyRenewal); {
		case idle:
			pause = idleRenewal
		case changed:
			pause = firstRenewal
		}
		select {
		case <-time.After(pause):
		case <-seat.nudge:
			pause = firstRenewal
		case <-ctx.Done():
			return
		}
	}
}

// renew asks the coordinator for the seat. The last view stays in use while there is no answer.
func (seat *Seat) renew(ctx context.Context) (changed, idle bool) {
	s, all := seat.service, &seat.service.seats
	view, err := s.world.takeSeat(ctx, &wire.TakeSeat{Crowd: seat.id, Column: seat.column}) // Only this goroutine sets the column.
	all.mu.Lock()
	defer all.mu.Unlock()
	if changed = err == nil && (!slices.Equal(view.Row, seat.view.Row) || !slices.Equal(view.Parent, seat.view.Parent)); changed {
		close(seat.changed)
		seat.inCompany.Store(slices.ContainsFunc(slices.Concat(view.Row, view.Parent), func(a wire.Addr) bool { return a.IsValid() && a != s.cfg.Self }))
		seat.view, seat.column, seat.changed = view, slices.Index(view.Row, s.cfg.Self)+1, make(chan struct{})
	}
	if idle = seat.streams == 0; idle && ctx.Err() == nil && time.Since(seat.left) > window.Life {
		all.drop(seat)
	}
	return changed, idle
}

func (seat *Seat) inStripe(key source.Key, piece int) bool {
	seat.service.seats.mu.Lock()
	defer seat.service.seats.mu.Unlock()
	return rows.Turn(key, piece)%rows.Width == seat.column-1
}

// nextRelay returns the first relay on a piece's route that has not been tried, or the zero address. Sideways says that the relay
// could not be asked on behalf of a peer. The channel is closed when the rows change.
func (seat *Seat) nextRelay(key source.Key, piece int, forPeers bool, tried []wire.Addr) (_ wire.Addr, sideways bool, changed <-chan struct{}) {
	s, turn := seat.service, rows.Turn(key, piece)
	s.seats.mu.Lock()
	view, changed := seat.view, seat.changed
	s.seats.mu.Unlock()
	shunned := s.shunned()
	for _, relay := range rows.Route(view, s.cfg.Self, turn, forPeers, func(a wire.Addr) bool { return slices.Contains(shunned, a) }) {
		if !slices.Contains(tried, relay) {
			column := slices.Index(view.Row, relay)
			return relay, column >= 0 && column != turn%rows.Width, changed
		}
	}
	return wire.Addr{}, false, changed
}

// starting reports whether some stream has begun so lately that it may have yet to say what it will read.
func (all *seats) starting() bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	return time.Since(all.taken) < startTime
}
