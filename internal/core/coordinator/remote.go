package coordinator

import (
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/federation"
	"github.com/kettle-swarm/kettle/internal/core/membership"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// repliesGather is how long after a round of planning the replies of other sites wait for each other. A round looks at all sites.
const repliesGather = 25 * time.Millisecond

// ReceiveRemote takes a message from a ForRemote link, whichever site opened it.
func (c *Coordinator) ReceiveRemote(now time.Time, link wire.Link, m wire.Message) {
	c.now = now
	if c.sites.Scouted(now, link, m) {
		return
	}
	polled := c.sites.On(link)
	switch m := m.(type) {
	case *wire.Poll:
		c.sites.PolledBy(link)
		c.table.Lend(now, link.Site(), m.Borrows)
		c.urgent = c.urgent || len(m.Borrows) > 0
		link.Send(c.siteStatus(link.Site(), m))
	case *wire.Refusal:
		c.lookups.RefusedRemotely(c.now, *m)
	case *wire.Recall:
		c.lookups.Recall(now, m.Question, func(memory *wire.Memory) { link.Send(memory) })
	case *wire.Memory:
		c.lookups.RememberedRemotely(now, link.Site(), link.Peer(), m)
	case *wire.Order, *wire.JobStatus, *wire.Survey, *wire.Summary,
		*wire.MachineQuery, *wire.MachineList, *wire.Command, *wire.CommandResult:
		c.board.Receive(now, link, m)
	case *wire.FindHolders:
		link.Send(c.finder.answer(now, c.tracker, "", membership.Rank(link.Peer()), m))
	case *wire.Holders:
		c.foundElsewhere(link.Site(), m)
	case *wire.CoordinatorInfo:
		if polled != nil {
			polled.Redirect(now, m)
		}
	case *wire.SiteStatus:
		if polled != nil {
			if polled.Read(m); m.Stray {
				polled.Stray(now)
			}
			c.lookups.SiteUsesHub(now, polled.Name, link.Peer(), m.Hub)
			c.urgent = c.urgent || len(m.Files) > 0 && (!c.sites.Answering() || now.Sub(c.planned) > repliesGather)
		}
	}
}

// SiteContacts is [federation.Sites.Contacts].
func (c *Coordinator) SiteContacts(site string) []wire.Addr { return c.sites.Contacts(site) }

// ClosedRemote takes the end of a ForRemote link.
func (c *Coordinator) ClosedRemote(link wire.Link, cause wire.Cause) {
	if polled := c.sites.On(link); polled != nil {
		polled.Closed(cause)
	}
}

// siteStatus answers another site's poll.
func (c *Coordinator) siteStatus(site string, poll *wire.Poll) *wire.SiteStatus {
	failed := map[wire.Addr]bool{}
	for _, addr := range poll.Shunned {
		failed[addr] = true
	}
	c.applyRosterChanges()
	b := &wire.SiteStatus{Rate: c.table.Throughput(), Hub: c.lookups.HubName()}
	b.Stray = !c.roster.Majority() && c.now.Sub(c.began) > warnBlockedAfter
	for _, m := range c.replicas.candidates() {
		b.Successors = append(b.Successors, m.Addr)
	}
	blocked := c.roster.Blocked(c.now) != ""
	unsure := blocked || c.coverage.Awaited() > 0
	answered := map[source.Key]bool{}
	for _, key := range poll.Keys {
		f := c.tracker.Lookup(c.now, key)
		lending := !blocked && c.table.Lending(c.now, key)
		if (f == nil && !lending && !unsure) || answered[key] || !key.Valid() {
			continue
		}
		answered[key] = true
		if f == nil { // Its helpers, or its holders, have yet to report.
			b.Files = append(b.Files, wire.Availability{Key: key, Pooling: lending, Unsure: unsure})
			continue
		}
		c.prover.ask(c.now, f)
		lending = lending && len(f.Tally().Sealed) == 0 // A site that has the file fetches nothing.
		suppliers := federation.Suppliers(f, c.sites.Place(site))
		suppliers = append(suppliers, federation.Substitutes(c.tracker, f, suppliers, failed)...)
		b.Files = append(b.Files, wire.Availability{
			Key: key, Suppliers: suppliers, Fetching: wire.Pack(c.table.Fetching(f)),
			Pooling: lending || (!blocked && c.table.Pooling(c.now, f)),
			Proving: f.Proving() || f.Searching(),
			Unsure: unsure || len(f.Tally().Doubted) > 0 || !f.Tally().Once.IsSuperSet(f.Tally().Paid) ||
				f.MayBeStored() && !f.Tally().Once.All(),
			Waiting: len(f.Tally().Wanters) > 0 && !f.Tally().Once.All(), Imports: wire.Pack(c.table.Imports(f)),
			Doubted: federation.DoubtedSupplier(f, failed),
		})
	}
	return b
}
