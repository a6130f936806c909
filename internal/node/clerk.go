package node

import (
	"context"
	"encoding/binary"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/internal/muster"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/status"
	"github.com/kettle-swarm/kettle/internal/store"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// clerk answers the coordinator's musters, and runs the errands that they bring.
type clerk struct {
	node                 *Node
	name                 string
	errands              map[uint64]*errand
	origin, site, remote muster.Meter

	// mu guards the logbook and every job, so that a pull's progress does not have
	// to wake the loop to be written down.
	mu      sync.Mutex
	logbook muster.Logbook
}

func newClerk(n *Node) *clerk {
	name, _ := os.Hostname() // Without one, the address will do.
	return &clerk{node: n, name: muster.Clip(name), errands: map[uint64]*errand{}}
}

func (c *clerk) locked(f func(now time.Time)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f(time.Now())
}

// Heard implements member.Clerk.
func (c *clerk) Heard(m wire.Message) { c.node.heard(m) }

// Card implements member.Clerk.
func (c *clerk) Card(m *wire.Muster) *wire.Card {
	card := &wire.Card{Name: c.name, Labels: c.node.cfg.Labels, Received: wire.Sources(c.node.shelf.received)}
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

// Fetch gets the wanted files of a listing. It calls update as they progress, and
// sealed for each as soon as it is proven, with a path that is valid during the call.
func (n *Node) Fetch(ctx context.Context, target source.Target, listing source.Listing, want []source.Entry, token string,
	update func(status.File), sealed func(e source.Entry, r store.Record, path string) error,
) error {
	c := n.clerk
	var entry *muster.Entry
	c.locked(func(now time.Time) { entry = c.logbook.Begin(now, n.releaseNumber(target, listing), listing, want) })
	err := n.fetch(ctx, target, listing, want, token,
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
func (n *Node) releaseNumber(target source.Target, l source.Listing) uint64 {
	name := fmt.Sprintln("release", l.Repo, l.Commit)
	if l.Repo == "" && len(l.Files) > 0 {
		name = fmt.Sprintln("release", target, l.Files[0].Key)
	}
	sum := n.cfg.Key.Fingerprint(name)
	return binary.BigEndian.Uint64(sum[:]) | 1
}
