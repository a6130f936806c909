package names

import (
	"context"
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// A publish that must evict first finds a machine that could keep its second copy. That machine promises the same room to no
// other such publish until this one has ended, or has fallen silent.

// reservationLife is how long a reservation outlasts the last word from its publisher.
const reservationLife = 5 * pollPause

// Reservation is one publish's claim to the room for its second copy.
type Reservation struct {
	*Service
	ticket uint64
	stop   context.CancelFunc
	done   chan struct{}

	guard sync.Mutex
	at    []peer // has the machine that has said yes, if any
	bytes int64
}

// Reserve returns a reservation that claims nothing yet. End must follow.
func (s *Service) Reserve(ctx context.Context) *Reservation {
	r := &Reservation{Service: s, ticket: rand.Uint64() | 1, done: make(chan struct{})}
	ctx, r.stop = context.WithCancel(ctx)
	go func() {
		defer close(r.done)
		for pause(ctx, pollPause, nil) {
			r.tell(ctx, wire.RoomQuery{Ticket: r.ticket})
		}
	}()
	return r
}

// End gives the room back.
func (r *Reservation) End() {
	r.stop()
	<-r.done
	r.tell(r.ctx, wire.RoomQuery{Ticket: r.ticket, Ended: true})
	r.grantedBy(nil)
}

// tell ignores a failure, since a reservation lapses by itself.
func (r *Reservation) tell(ctx context.Context, q wire.RoomQuery) {
	r.guard.Lock()
	at := r.at
	r.guard.Unlock()
	for _, node := range at {
		_, _ = r.ask(ctx, node, wire.NameRequest{Room: &q}, memberTimeout)
	}
}

// grantedBy notes the machine that has said yes to some files, or that there is none.
func (r *Reservation) grantedBy(keys []source.Key, node ...peer) {
	r.guard.Lock()
	defer r.guard.Unlock()
	r.reservations.own.Add(sizeOf(keys) - r.bytes)
	r.at, r.bytes = node, sizeOf(keys)
}

func sizeOf(keys []source.Key) (bytes int64) {
	for _, key := range keys {
		bytes += key.Size
	}
	return bytes
}

// reservations are those that this node has granted.
type reservations struct {
	// own is the size of this node's publishes that have been granted one, which is not on offer meanwhile. None of them
	// waits for room, so two nodes cannot wait for each other.
	own atomic.Int64

	mu       sync.Mutex
	byTicket map[uint64]reserved
}

type reserved struct {
	keys    []source.Key
	renewed time.Time
}

// enter records a query, and returns the files of all other reservations. A query with no files only renews or ends its own.
func (rs *reservations) enter(now time.Time, q wire.RoomQuery) (others []source.Key) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if len(q.Keys) == 0 {
		if own, ok := rs.byTicket[q.Ticket]; ok && !q.Ended {
			rs.byTicket[q.Ticket] = reserved{own.keys, now}
		} else {
			delete(rs.byTicket, q.Ticket)
		}
		return nil
	}
	maps.DeleteFunc(rs.byTicket, func(ticket uint64, r reserved) bool {
		return ticket == q.Ticket || now.Sub(r.renewed) > reservationLife
	})
	for ticket, r := range rs.byTicket {
		for _, key := range r.keys { // A key may be a guess from the file's name, which two releases can share.
			binary.BigEndian.PutUint64(key.Digest[:], ticket)
			others = append(others, key)
		}
	}
	if rs.byTicket == nil {
		rs.byTicket = map[uint64]reserved{}
	}
	rs.byTicket[q.Ticket] = reserved{q.Keys, now}
	return others
}

func (s *Service) serveRoom(ctx context.Context, q wire.RoomQuery) (err error) {
	others := s.reservations.enter(time.Now(), q)
	if len(q.Keys) == 0 {
		return nil
	}
	if err = s.copies.checkUndrained(); err == nil {
		err = s.host.CouldKeep(ctx, q.Keys)
	}
	if err == nil && (s.reservations.own.Load() > 0 && sizeOf(q.Keys)+sizeOf(others) > s.copies.report(nil).Room ||
		len(others) > 0 && errcode.Is(s.host.CouldKeep(ctx, slices.Concat(q.Keys, others)), errcode.NoSpace)) {
		err = errcode.New(errcode.Unavailable, "its room is reserved for another publish, until that ends")
	}
	s.reservations.enter(time.Now(), wire.RoomQuery{Ticket: q.Ticket, Ended: err != nil})
	return err
}
