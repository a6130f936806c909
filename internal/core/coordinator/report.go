package coordinator

import (
	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/core/membership"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// report takes a member's report. Holdings come before leases, so that a run is
// never seen as neither held nor leased.
func (c *Coordinator) report(from *membership.Entry, r *wire.Report) {
	first := c.roster.Reported(c.now, from, r)
	c.applyRosterChanges()
	m := c.tracker.Member(from.Addr)
	m.Rack, m.Neighbours, m.Behind, m.Reported = from.Rack, r.Neighbours, r.Behind, c.now
	m.Uplink = r.Rates.Up
	if r.Behind {
		m.Uplink = min(r.Rates.Up, r.Rates.Down) // It cannot pass pieces on faster than it gets them.
	}
	if first {
		c.tracker.StartSession(m, r.Inventory, c.coverage.ForeignTerm())
		c.forgetSession(m)
	}
	c.tracker.Accuse(m, r.Banned)
	if c.tracker.UpdateInventory(m, r.Inventory) {
		c.urgent = true
	}
	var met []*availability.Member
	for _, h := range r.Holdings {
		old := m.Holding(h.Key)
		fromIndex := old != nil && old.FromIndex
		if f := c.record(m, h); f != nil {
			c.checkIdentifier(m, f, h, fromIndex)
			if h.Helping != wire.NotHelping && c.table.Helps(c.now, m, f) {
				c.urgent = true
			}
			met = c.mesh.introduce(m, f, h, met)
		}
	}
	if first {
		c.table.Adopt(c.now, m, r.Leases)
	}
	for _, lent := range r.Lent {
		c.table.NoteLent(c.now, lent.Key, lent.Pieces.Unpack(lent.Key.Layout().Pieces()))
	}
	for _, ret := range r.Returns {
		c.table.Return(c.now, m, ret)
		c.urgent = true
	}
}

// record puts a holding in the tracker, and returns its file unless the member has
// no more part in it. A new want is acted on at once, or told what it waits for.
func (c *Coordinator) record(m *availability.Member, h wire.Holding) *availability.File {
	old := m.Holding(h.Key)
	newWant := h.Want.Any() && (old == nil || !old.Want.Any() || old.State == wire.Unproven || old.Opening)
	f := c.tracker.Update(m, h)
	// A member that has the file needs no other copy, except to compare identifiers.
	if f != nil && newWant && (h.State != wire.Sealed || h.Key.Kind == source.URL) {
		c.tracker.Need(c.now, f, m)
	}
	if f != nil && newWant {
		c.urgent = c.urgent || c.table.HasRoom()
		if waiting := c.table.Waiting(h.Key); waiting != "" {
			c.send(m.Addr, &wire.Notice{Key: h.Key, Waiting: waiting})
		}
	}
	return f
}

// forgetSession drops what a member asked, and was asked, in a session that is over.
func (c *Coordinator) forgetSession(m *availability.Member) {
	c.lookups.Forget(m.Addr)
	c.prover.forget(m)
}

// applyRosterChanges carries the roster's changes into everything that depends on them.
func (c *Coordinator) applyRosterChanges() {
	for _, change := range c.roster.Changes() {
		m := c.tracker.Member(change.Addr)
		switch change.Presence {
		case membership.Present:
			c.tracker.SetPresent(m, true)
		case membership.Silent:
			c.tracker.SetPresent(m, false)
			c.table.Lapse(c.now, m)
			c.lookups.Silent(m.Addr)
			c.hub.Silent(m.Addr)
			c.urgent = true
		case membership.Dead:
			c.table.MarkDead(m)
			c.tracker.MarkDead(m)
			c.board.Forget(m.Addr)
			c.hub.Forget(m.Addr)
			c.forgetSession(m)
		}
	}
}
