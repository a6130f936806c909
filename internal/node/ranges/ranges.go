// Package ranges reads parts of a file from the members that have sealed it, and stores nothing. It never uses the origin.
//
// A reader asks the coordinator for some holders (holders.go), and one of those for the file's piece hashes (file.go). For
// each piece that it touches it gets the hashes of the blocks, which must add up to the piece's. It can then ask for just
// the blocks that it needs, and check each (read.go). That happens on links of their own (peer.go), so it never waits
// for the swarm's upload slots. serve.go is the holder's side. Bytes from another site need the coordinator's leave (crossing.go).
//
// Readers of blocks pass nothing on to each other, so demand.go says when the whole file should be fetched through the swarm instead.
//
// A stream reads whole pieces into the machine's window (pieces.go, lanes.go). The machines that stream one release sit in rows (seat.go),
// and serve each other from their windows (relay.go). They tell the holders which files they are using (uses.go).
package ranges

import (
	"context"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/kettle-swarm/kettle/internal/node/call"
	"github.com/kettle-swarm/kettle/internal/node/loop"
	"github.com/kettle-swarm/kettle/internal/node/window"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/transport"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// idleLife is how long an unused link is kept, with what is known of its holder's speed.
const idleLife = 30 * time.Second

// Config connects a service to its node.
type Config struct {
	Self  wire.Addr
	Store *storage.Store
	// Window has the pieces that streams read.
	Window *window.Window
	// Readers is told which stored files are being streamed.
	Readers *Readers
	// Dial opens a link to a machine. The site is empty for this one.
	Dial  func(holder wire.Addr, site string) wire.Link
	Calls *call.Calls
	// Owns reports whether the readers of a source may have a file that is stored here.
	Owns func(source.Owner, source.Key) bool
	// Verify checks a stored file that has a bad piece, and tells the site.
	Verify func(context.Context, source.Key)
	// Serving is called for each request for bytes, since the node's loop does not see that load. It must not block.
	Serving func()
	// Counted is told of the bytes that have been received and verified. It must not block.
	Counted func(bytes int64, remote bool)
}

// Service is one node's end, as a reader and as a holder. Its methods are safe for concurrent use.
type Service struct {
	cfg     Config
	world   world
	ctx     context.Context // It is the workers' lifetime.
	workers sync.WaitGroup

	// ahead bounds the parts that all readers together have asked for before they need them.
	ahead *semaphore.Weighted
	// verified has the leaves that this node has checked as a reader, and hashed those that it has made as a holder.
	verified, hashed *leafCache
	hashing          *semaphore.Weighted
	// checking has the stored files that are being checked after a complaint.
	checking sync.Map
	crowds   crowds
	demands  demands
	searches singleflight.Group
	relays   *relays
	seats    seats
	users    users

	mu     sync.Mutex // guards what follows, and the fields of each peer
	peers  map[wire.Addr]*peer
	lastID uint32
	// tickets are the requests for whole pieces that wait to be sent, in their order.
	tickets []*ticket
	// delivered counts the whole pieces that have come, and usual is how long one takes from its request.
	delivered int
	usual     time.Duration
	shuns     map[wire.Addr]shun
}

// world is what a service needs besides its links. The simulation of many streams replaces it.
type world interface {
	findHolders(context.Context, *wire.FindHolders) (wire.Holders, error)
	takeSeat(context.Context, *wire.TakeSeat) (wire.Seat, error)
	upload(wire.Link, *wire.Request, transport.Source)
}

type realWorld struct{ calls *call.Calls }

func (w realWorld) findHolders(ctx context.Context, m *wire.FindHolders) (wire.Holders, error) {
	return call.Coordinator(ctx, w.calls, m)
}

func (w realWorld) takeSeat(ctx context.Context, m *wire.TakeSeat) (wire.Seat, error) {
	return call.Coordinator(ctx, w.calls, m)
}

func (realWorld) upload(link wire.Link, m *wire.Request, from transport.Source) {
	transport.Upload(link, &wire.Piece{ID: m.ID, Key: m.Key, Index: m.Index, Offset: m.Offset, End: m.End}, from, transport.Coder{})
}

// New returns a service that works until ctx ends. The caller must then call Wait.
func New(ctx context.Context, cfg Config) *Service {
	s := &Service{
		cfg: cfg, ctx: ctx, ahead: semaphore.NewWeighted(maxAhead), hashing: semaphore.NewWeighted(int64(runtime.NumCPU())),
		crowds: newCrowds(), peers: map[wire.Addr]*peer{}, demands: newDemands(), relays: newRelays(),
		shuns: map[wire.Addr]shun{}, world: realWorld{cfg.Calls}, users: users{changed: make(chan struct{}, 1)},
	}
	s.verified, s.hashed = newLeafCache(s.work), newLeafCache(s.work)
	loop.Every(ctx, idleLife, s.closeIdle)
	loop.Every(ctx, window.Life, s.relays.files.DeleteExpired)
	if cfg.Readers != nil {
		loop.Every(ctx, useRenewal, cfg.Readers.expire)
	}
	return s
}

// Wait returns once the service's context has ended and the workers have returned.
func (s *Service) Wait() {
	<-s.ctx.Done()
	s.closeIdle() // It takes the lock, so no worker starts after it.
	s.workers.Wait()
}

// work starts a worker, and reports whether it has. It has not if the service has stopped.
func (s *Service) work(job func()) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ctx.Err() != nil {
		return false
	}
	s.workers.Go(job)
	return true
}

// Received takes a message from a ForRanges link, on the link's goroutine.
func (s *Service) Received(link wire.Link, m wire.Message) {
	switch m := m.(type) {
	case *wire.Hashes:
		s.answer(link, m.ID, reply{hashes: m.Hashes, owned: m.Owned, digest: m.SHA256})
	case *wire.DemandReply:
		s.answer(link, m.ID, reply{crowded: m.Crowded})
	case *wire.Refuse:
		s.answer(link, m.ID, reply{err: errRefused})
	case *wire.Fetching:
		s.answer(link, 0, reply{}) // No call has that ID, so it only shows that the peer is alive.
	default:
		s.serve(link, m)
	}
}
