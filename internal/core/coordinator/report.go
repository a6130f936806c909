package coordinator

import (
	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/core/coordinator/uplink"
	"github.com/kettle-swarm/kettle/internal/core/membership"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// report handles a member's report. It records the holdings before the returned leases, so that fetched pieces are
// never seen as neither held nor leased, which would have them fetched again.
func (c *Coordinator) report(from *membership.Entry, r *wire.Report) {
	first := c.roster.Reported(c.now, from, r)
	c.applyRosterChanges()
	m := c.tracker.Member(from.Addr)
	m.Neighbours = r.Neighbours
	m.Reported, m.Left = c.now, false
	c.tracker.SetUplink(m, r.Uplink)
	if first {
		c.tracker.StartSession(m, r.Inventory, c.coverage.ForeignTerm())
		c.tracker.SetRack(m, from.Rack)
		m.Spot = from.Spot
		c.forgetSession(m)
		c.statuses.forget(from.Addr)
	}
	c.statuses.hear(from.Addr, r.Status)
	c.tracker.Accuse(m, r.Banned, r.Suspects)
	c.tracker.SetStalled(m, r.Stalled)
	if c.tracker.UpdateInventory(m, r.Inventory) {
		c.urgent = true
	}
	meeting := meeting{mesh: &c.mesh, now: c.now, member: m}
	for _, h := range r.Holdings {
		old := m.Holding(h.Key)
		fromIndex := old != nil && old.FromIndex
		newGateway := h.Gateway && (old == nil || !old.Gateway())
		if f := c.record(m, h); f != nil {
			c.checkIdentifier(m, f, h, fromIndex)
			if len(h.Replaced) > 0 {
				c.table.Mended(c.now, h.Key, h.Replaced)
			}
			if h.Helping != wire.NotHelping && c.table.Helps(c.now, m, f) {
				c.urgent = true
			}
			c.planner.Reported(m.Holding(h.Key))
			meeting.introduce(m.Holding(h.Key), h, newGateway)
		}
	}
	meeting.rescueAll()
	if first {
		c.table.Adopt(c.now, m, r.Leases)
		c.settleInheritedLeases(from)
	}
	c.reviewReceipts(from.Link, r.Receipts)
	for _, lent := range r.Lent {
		c.table.Book().NoteLent(c.now, lent.Key, lent.Pieces.Unpack(lent.Key.Layout().Pieces()))
	}
	for _, ret := range r.Returns {
		c.table.Return(c.now, m, ret)
		c.urgent = true
	}
}

// record updates the tracker with one holding. It returns the file, or nil if the member no longer has a holding for
// it. If the member has just begun to want the file, leases are planned at once, and the member is told of any reason
// why the file is not moving.
func (c *Coordinator) record(m *availability.Member, h wire.Holding) *availability.File {
	old := m.Holding(h.Key)
	newWant := h.Want.Any() && (old == nil || !old.Want.Any() || old.State == wire.Unproven || old.Opening)
	f := c.tracker.Update(m, h)
	c.urgent = c.urgent || h.State == wire.Gone // The replicas may name the member as a holder.
	// A member that has the file needs no other copy, except to compare identifiers.
	if f != nil && newWant && (h.State != wire.Sealed || h.Key.Kind == source.URL) {
		c.tracker.Need(c.now, f, m)
	}
	if f != nil && newWant {
		tally := f.Tally() // With a whole copy or many askers, one more asker changes no lease.
		c.urgent = c.urgent || (len(tally.Sealed) == 0 && len(tally.Wanters) <= 2*uplink.MinSlots && c.table.HasRoom())
		if waiting := c.table.Waiting(h.Key); waiting != "" {
			c.send(m.Addr, &wire.Notice{Key: h.Key, Waiting: waiting})
		}
	}
	return f
}

// goodbye takes a member's last word. What is on its disk stays paid, since it may be restarting. Its leases and its
// cache end with its process.
func (c *Coordinator) goodbye(from *membership.Entry) {
	m := c.tracker.Member(from.Addr)
	c.table.Leave(c.now, m)
	c.tracker.Leave(m)
	c.forgetSession(m)
	c.workAround(m)
	c.roster.Goodbye(c.now, from)
}

// receiveFromLeaver takes a message from a member that has said goodbye. It votes until that is answered, but does no work.
func (c *Coordinator) receiveFromLeaver(from *membership.Entry, m wire.Message) {
	switch m := m.(type) {
	case *wire.Report:
		c.roster.Reported(c.now, from, m)
	case *wire.ReplicateAck:
		c.replicas.confirm(c.now, from.Link, m.Round)
	case *wire.Goodbye:
		c.roster.Goodbye(c.now, from)
	}
}

// workAround stops counting on a member that may still be alive.
func (c *Coordinator) workAround(m *availability.Member) {
	c.tracker.SetPresent(m, false)
	c.table.Lapse(c.now, m)
	c.lookups.Silent(m.Addr)
	c.hub.Silent(m.Addr)
	c.urgent = true
}

// giveUp takes the operator's word, once it is shown to be recent. A ticket is the coordinator's age, pauses included.
func (c *Coordinator) giveUp(link wire.Link, m *wire.GiveUp) {
	switch age := c.now.Sub(c.began) + c.slept + 1; {
	case m.Ticket == 0:
		link.Send(&wire.GiveUp{Ticket: age})
	case age-m.Ticket < wire.GiveUpLife:
		c.roster.GiveUp(c.now)
		c.tracker.GiveUpSuspects()
		if c.roster.AllHeardSince(c.now.Add(-m.Waited)) {
			link.Send(&wire.GiveUp{Done: true})
		}
	}
}

// forgetSession drops what a member asked, and was asked, in a session that is over.
func (c *Coordinator) forgetSession(m *availability.Member) {
	c.lookups.Forget(m.Addr)
	c.prover.forget(m)
}

// applyRosterChanges tells each part of the coordinator which members have become present, silent, dormant or dead.
func (c *Coordinator) applyRosterChanges() {
	for _, change := range c.roster.Changes() {
		m := c.tracker.Member(change.Addr)
		c.statuses.notePresence(change.Addr)
		switch change.Presence {
		case membership.Present:
			c.tracker.SetPresent(m, true)
			c.lookups.Returned(c.now, m.Addr)
		case membership.Silent:
			c.workAround(m)
		case membership.Dormant, membership.Dead:
			if change.Presence == membership.Dead {
				c.table.MarkDead(m)
				c.tracker.MarkDead(m)
				c.statuses.forget(m.Addr)
			} else {
				c.tracker.SetDormant(m)
				c.table.MarkDormant(m)
			}
			c.board.Forget(m.Addr)
			c.hub.Forget(m.Addr)
			c.forgetSession(m)
		}
	}
}
