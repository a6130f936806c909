// Package courier carries long listings and tables between the nodes of a site, so that none lies in the way of a heartbeat, and a
// coordinator sends each only a few times however many members ask.
//
// On the session, a [wire.Parcel] stands for the message (send.go). It names the contents by their digest, and some earlier
// recipients, who make a tree. The receiver fetches the contents from those, checks them, and only then passes the message on
// (receive.go). It supplies later recipients meanwhile. So the core sees whole messages, though later ones may overtake them.
package courier

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/node/loop"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// keepFor is how long contents are kept after their last use, and maxKept how many of their bytes are.
	keepFor = 30 * time.Second
	maxKept = wire.MaxMessage + 32<<20
	// maxWaiting bounds the memory of the messages and requests that wait, each of which takes waiterWeight at least.
	maxWaiting   = 256 << 20
	waiterWeight = 8 << 10
	// maxFetching bounds the bytes of the contents that are on their way.
	maxFetching = wire.MaxMessage + 32<<20
)

// Config connects a courier to its node.
type Config struct {
	Self wire.Addr
	Site string
	// Post runs a function on the goroutine that owns the sessions.
	Post func(func())
	// Deliver is given each message whose contents have come. It may block.
	Deliver func(session wire.Link, m wire.Message)
}

// Courier is one node's end. Its methods are safe for concurrent use, and none but Run blocks.
type Courier struct {
	cfg               Config
	ctx               context.Context // It is the workers' lifetime.
	workers           sync.WaitGroup
	waiting, fetching *semaphore.Weighted
	// dialer is set before started is closed.
	dialer  wire.Dialer
	started chan struct{}

	mu    sync.Mutex // guards what follows, and the fields of each load
	loads map[manifest.Hash]*load
	// packed has the loads that were made from this node's own listings.
	packed map[identity]*load
	// replies has a channel for each part that is awaited.
	replies map[exchange]chan []byte
	// opening has the parcels whose contents are being fetched.
	opening map[*opening]struct{}
}

// load is some contents that the node has, or is getting.
type load struct {
	digest manifest.Hash
	frame  []byte // so far, and unchecked until contents is set
	// grown is closed and replaced when frame changes. Done is closed when the work has ended, with contents set unless it failed.
	grown, done chan struct{}
	contents    *wire.Contents
	used        time.Time
	// recipients are the nodes that have been sent a parcel of it, in order. Places has the index of each.
	recipients []wire.Addr
	places     map[wire.Addr]int
}

func newLoad() *load {
	return &load{grown: make(chan struct{}), done: make(chan struct{}), places: map[wire.Addr]int{}}
}

// New returns a courier that works until ctx ends. The caller must then call Start.
func New(ctx context.Context, cfg Config) *Courier {
	return &Courier{
		cfg: cfg, ctx: ctx, started: make(chan struct{}),
		waiting: semaphore.NewWeighted(maxWaiting), fetching: semaphore.NewWeighted(maxFetching),
		loads: map[manifest.Hash]*load{}, packed: map[identity]*load{}, replies: map[exchange]chan []byte{},
		opening: map[*opening]struct{}{},
	}
}

// Start gives the courier its dialer. From then on it forgets the contents that are no longer used. Wait must follow.
func (c *Courier) Start(dialer wire.Dialer) {
	c.dialer = dialer
	close(c.started)
	loop.Every(c.ctx, keepFor, c.tidy)
}

// Wait returns once the courier's context has ended and the workers have returned.
func (c *Courier) Wait() {
	<-c.ctx.Done()
	c.tidy() // It takes the lock, so no worker starts after it.
	c.workers.Wait()
}

func (c *Courier) tidy() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.trim()
}

// send sends a message from a worker.
func (c *Courier) send(link wire.Link, m wire.Message) { c.cfg.Post(func() { link.Send(m) }) }

// work starts a worker, unless the courier has stopped.
func (c *Courier) work(job func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ctx.Err() == nil {
		c.workers.Go(job)
	}
}

// trim forgets the loads that are old, or too many. The caller holds mu.
func (c *Courier) trim() {
	kept := 0
	for _, l := range slices.SortedFunc(maps.Values(c.loads), func(a, b *load) int { return b.used.Compare(a.used) }) {
		if kept += len(l.frame); l.contents != nil && (kept > maxKept || time.Since(l.used) > keepFor) {
			delete(c.loads, l.digest)
		}
	}
	maps.DeleteFunc(c.packed, func(_ identity, l *load) bool { return l.contents != nil && c.loads[l.digest] != l })
}
