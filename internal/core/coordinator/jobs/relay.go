package jobs

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// The board relays queries and commands, and remembers only which link each came from. Its issuer repeats what is lost.

// maxRoutes is how many queries and commands can be under way through one coordinator.
const maxRoutes = 1024

// route notes where the answers to an ID go. It returns nil if too many are under way.
func (b *Board) route(now time.Time, link wire.Link, id uint64) *subscription {
	if b.routes[id] == nil && len(b.routes) == maxRoutes {
		return nil
	}
	b.routes[id] = &subscription{link, now}
	return b.routes[id]
}

func (b *Board) query(now time.Time, link wire.Link, q *wire.MachineQuery) {
	issuer := b.route(now, link, q.ID)
	if issuer == nil {
		return
	}
	link.Send(b.list(now, q.ID))
	if issuer.local() {
		for _, site := range b.cfg.Others {
			b.cfg.Site.Forward(site, q)
		}
	}
}

func (b *Board) command(now time.Time, link wire.Link, c *wire.Command) {
	switch issuer := b.route(now, link, c.ID); {
	case issuer == nil:
	case c.Site == b.cfg.Name:
		for _, m := range b.cfg.Site.Members() {
			if m.Link != nil && slices.Contains(c.To, m.Addr) {
				m.Link.Send(&wire.Command{ID: c.ID, Site: c.Site, Body: c.Body})
			}
		}
	case issuer.local():
		b.cfg.Site.Forward(c.Site, c)
	}
}

// passBack gives another site's answer to the member that asked.
func (b *Board) passBack(from wire.Link, id uint64, site string, m wire.Message) {
	if issuer := b.routes[id]; issuer != nil && issuer.local() && site == from.Site() {
		issuer.link.Send(m)
	}
}

// Result takes a member's answer to a command.
func (b *Board) Result(from wire.Addr, r *wire.CommandResult) {
	if issuer := b.routes[r.ID]; issuer != nil {
		issuer.link.Send(&wire.CommandResult{ID: r.ID, Site: b.cfg.Name, From: from, Body: r.Body})
	}
}
