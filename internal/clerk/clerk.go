// Package clerk is a machine's end of orders and surveys: it writes down every
// pull, answers the coordinator's musters, and runs the errands that they bring.
package clerk

import (
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/internal/fleet"
	"github.com/kettle-swarm/kettle/internal/label"
	"github.com/kettle-swarm/kettle/internal/loop"

	"github.com/kettle-swarm/kettle/internal/muster"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/status"
	"github.com/kettle-swarm/kettle/internal/store"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Host is the node that a clerk speaks for.
type Host interface {
	// Resolve pins a target to a listing, and tells waiting what holds it up.
	Resolve(ctx context.Context, target source.Target, token string, waiting func(reason string),
	) (listing source.Listing, remembered bool, err error)
	// Fetch is Clerk.Fetch without the logbook.
	Fetch(ctx context.Context, target source.Target, listing source.Listing, want []source.Entry, token string,
		update func(status.File), sealed func(e source.Entry, r store.Record, path string) error) error
	// Reserve keeps files from being evicted until release is called.
	Reserve(files []source.Entry) (release func())
	// Received returns the bytes received so far. Only the loop calls it.
	Received() status.Bytes
}

// Config is a clerk's settings.
type Config struct {
	Labels label.Set
	Key    fleet.Key
	Log    *slog.Logger
}

// Clerk answers musters. The loop owns it, except where mu says otherwise.
type Clerk struct {
	cfg  Config
	loop *loop.Loop
	host Host
	name string

	errands              map[uint64]*errand
	origin, site, remote muster.Meter

	// mu guards the logbook and every job, so that a pull's progress does not have
	// to wake the loop to be written down.
	mu      sync.Mutex
	logbook muster.Logbook
}

// New returns a clerk whose errands are workers of l.
func New(cfg Config, l *loop.Loop, host Host) *Clerk {
	name, _ := os.Hostname() // Without one, the address will do.
	return &Clerk{cfg: cfg, loop: l, host: host, name: muster.Clip(name), errands: map[uint64]*errand{}}
}

func (c *Clerk) locked(f func(now time.Time)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f(time.Now())
}

// Card carries out a muster's orders, and describes the node. Only the loop calls it.
func (c *Clerk) Card(m *wire.Muster) *wire.Card {
	card := &wire.Card{Name: c.name, Labels: c.cfg.Labels, Received: wire.Sources(c.host.Received())}
	c.locked(func(now time.Time) {
		card.Rates = wire.Sources{
			Origin: c.origin.Read(now, card.Received.Origin),
			Site:   c.site.Read(now, card.Received.Site),
			Remote: c.remote.Read(now, card.Received.Remote),
		}
		for _, order := range m.Orders {
			if job := c.obey(order); job != nil {
				card.Errands = append(card.Errands, job.Describe(now))
			}
		}
		c.logbook.Fill(now, card, m)
	})
	return card
}

// Fetch has the host fetch files, and writes the pull down in the logbook. Any
// goroutine but the loop may call it.
func (c *Clerk) Fetch(ctx context.Context, target source.Target, listing source.Listing, want []source.Entry, token string,
	update func(status.File), sealed func(e source.Entry, r store.Record, path string) error,
) error {
	var entry *muster.Entry
	c.locked(func(now time.Time) { entry = c.logbook.Begin(now, c.releaseNumber(target, listing), listing, want) })
	err := c.host.Fetch(ctx, target, listing, want, token,
		func(f status.File) {
			c.locked(func(now time.Time) { entry.Update(now, f) })
			update(f)
		},
		func(e source.Entry, r store.Record, path string) error {
			c.locked(func(now time.Time) { entry.Sealed(now, e.Path) })
			return sealed(e, r, path)
		})
	failure := err
	if ctx.Err() != nil {
		failure = nil
	}
	c.locked(func(now time.Time) { c.logbook.End(now, entry, failure) })
	return err
}

// releaseNumber is the same on every node of the fleet, and means nothing outside it.
func (c *Clerk) releaseNumber(target source.Target, l source.Listing) uint64 {
	name := fmt.Sprintln("release", l.Repo, l.Commit)
	if l.Repo == "" && len(l.Files) > 0 {
		name = fmt.Sprintln("release", target, l.Files[0].Key)
	}
	sum := c.cfg.Key.Fingerprint(name)
	return binary.BigEndian.Uint64(sum[:]) | 1
}
