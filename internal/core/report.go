package core

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// peerRequestPause is the least time between two reports that ask for more peers for the same file, or
// only for the sake of the same release.
const peerRequestPause = 450 * time.Millisecond

// openingPatience is how long the news of a pull waits for the rest of its files to be opened. The next input or tick then sends it.
const openingPatience = 25 * time.Millisecond

// reporter is the state of the reports that the node sends during one session with a coordinator.
type reporter struct {
	session wire.Link
	first   bool
	urgent  bool
	opening time.Time // since when some news has waited for files to be opened, or zero
	sent    time.Time // by the host's time, because the coordinator goes on counting while this node is paused
	term    uint64    // as last reported
	stamp   uint64    // likewise
	saving  bool      // likewise
	changed []*holding
	returns []wire.Return
	status  wire.MemberStatus // the parts that have yet to be reported

	inventory inventory
}

// touch puts a holding in the next report, which goes at once if urgent is set.
func (n *Node) touch(h *holding, urgent bool) {
	r := &n.reporter
	r.urgent = r.urgent || urgent
	if !h.changed {
		h.changed = true
		r.changed = append(r.changed, h)
	}
}

// touchOpening puts a holding in a report that goes once every wanted file is open. A pull opens its files side by side, and
// a report for each would multiply the coordinator's work just when thousands of members wait for it.
func (n *Node) touchOpening(h *holding) {
	if n.touch(h, false); n.reporter.opening.IsZero() {
		n.reporter.opening = n.now
	}
}

// opening reports whether a file is wanted, and the host has yet to say what it holds.
func (n *Node) opening(h *holding) bool { return h.want.Any() && n.swarm.Held(h.key) == nil }

// report sends the coordinator what has changed, if a report is due or urgent. Reports also show that the node is
// alive.
func (n *Node) report() {
	r := &n.reporter
	term := n.election.Term()
	// The coordinator holds leases back until a quorum has acknowledged its term, so a new term is reported at once.
	// So is a new node's first roster, which decides a tie at a site's first boot.
	stamp := n.election.Stamp()
	r.urgent = r.urgent || term != r.term || (r.stamp == 0 && stamp != 0) || (r.saving && !n.election.Saving())
	r.urgent = n.election.TakePrompt() || r.urgent
	r.urgent = n.swarm.TakeUrgent() || r.urgent
	if !r.opening.IsZero() && (n.now.Sub(r.opening) >= openingPatience || !slices.ContainsFunc(n.open, n.opening)) {
		r.urgent = true
	}
	now := n.clock.host(n.now)
	if r.session == nil || (!r.first && !r.urgent && now.Sub(r.sent) < n.election.Interval()-busyTick/2) {
		return
	}
	// A node that hears no heartbeats stops reporting, or the coordinator would go on giving it work that it never
	// receives. A coordinator that is merely slow already has earlier reports to answer.
	if n.election.Seeking() {
		return
	}
	report := &wire.Report{
		Keeps: n.keeps, Drained: n.drained, Status: r.status,
		Returns: r.returns, Neighbours: n.swarm.Neighbours(), Uplink: n.swarm.Uplink(), Saving: n.election.Saving(),
	}
	report.Banned, report.Suspects = n.swarm.Charges()
	report.Stalled = n.cfg.OpenStalled != nil && n.cfg.OpenStalled() > n.cfg.Site.DeadAfter
	if term != r.term {
		report.Term = term
	}
	if stamp != r.stamp {
		report.Roster = stamp
	}
	if r.first {
		n.reportEverything()
		for _, l := range n.leases {
			report.Leases = append(report.Leases, l.Lease)
		}
		report.Lent, report.Receipts = n.listLent(), n.listReceipts()
	}
	report.Inventory = n.describeInventory()
	n.reportNeeds()
	for _, h := range r.changed {
		report.Holdings = append(report.Holdings, n.describe(h))
		h.listed = true
		h.changed = false
		if h.state == wire.Gone && !h.open && !h.recovering {
			delete(n.holdings, h.key)
			n.dropReceipt(h.key)
		}
	}
	r.session.Send(report)
	if r.first {
		r.session.Send(&wire.UsesHub{Route: n.cfg.Hub, Name: n.cfg.HubName, Cache: n.cfg.HelperCache, Lends: !n.cfg.NoLending})
		for _, q := range n.questions {
			r.session.Send(n.stamp(q))
		}
	}
	if r.first && n.cfg.JobWorker != nil { // The coordinator polls only the members that have a status.
		r.session.Send(n.cfg.JobWorker.Status(&wire.JobPoll{}))
	}
	*r = reporter{session: r.session, sent: now, term: term, stamp: stamp, saving: report.Saving, inventory: r.inventory}
}

// reportEverything puts every holding in the next report, except those that can be left to the inventory.
func (n *Node) reportEverything() {
	r := &n.reporter
	r.changed = nil
	r.inventory = inventory{due: true}
	for _, h := range n.holdings {
		h.changed = false
		h.listed = false
		h.waiting = ""
		h.askedForPeers = time.Time{}
		if n.onlyStored(h) {
			r.inventory.unlisted = append(r.inventory.unlisted, h)
		} else {
			n.touch(h, false)
		}
	}
	sortByKey(r.changed)
}

// reportNeeds puts in the next report the files that have become starved, or ceased to be. Of the files that have too
// few neighbours it adds one for each release, in turn, since the same peers usually serve them all.
func (n *Node) reportNeeds() {
	if n.now.Sub(n.needsReviewed) < busyTick { // A pull of small files sends many urgent reports.
		return
	}
	n.needsReviewed = n.now
	asked := map[uint64]bool{}
	var lonely []*holding
	for _, h := range n.open {
		needs := n.swarm.Needs(h.key)
		if needs.Starved != h.starved {
			n.touch(h, false)
		}
		if needs.Lonely && n.now.Sub(h.askedForPeers) < peerRequestPause {
			asked[h.want.Release] = true
		} else if needs.Lonely {
			lonely = append(lonely, h)
		}
	}
	slices.SortStableFunc(lonely, func(a, b *holding) int { return a.askedForPeers.Compare(b.askedForPeers) })
	for _, h := range lonely {
		if !asked[h.want.Release] {
			asked[h.want.Release] = true
			n.touch(h, false)
		}
	}
}

func (n *Node) describe(h *holding) wire.Holding {
	d := wire.Holding{
		Key: h.key, State: h.state, Want: h.want, Held: h.bits, Audited: h.audited, Arrived: h.arrived, Spent: n.receipts.spent[h.key],
	}
	if held := n.swarm.Held(h.key); held != nil && h.state == wire.Partial {
		d.Held = wire.Pack(held)
	}
	if h.recovering && (h.state == wire.Gone || h.state == wire.Partial) {
		d.State, d.Held = wire.Unproven, nil
	}
	d.Opening = h.storing || n.opening(h)
	d.Helping = h.helping
	d.Replaced, h.replaced = h.replaced, nil
	if h.key.Kind == source.URL {
		d.ID = h.id
	}
	needs := n.swarm.Needs(h.key)
	d.Starved, d.Gateway, d.Owner, h.starved = needs.Starved, needs.Gateway, needs.Owner, needs.Starved
	if n.now.Sub(h.askedForPeers) >= peerRequestPause && (needs.Lonely || needs.First) {
		d.Lonely, d.First, h.askedForPeers = needs.Lonely, needs.First, n.now
	}
	return d
}

// SetKeeps gives the value for [wire.Report.Keeps].
func (n *Node) SetKeeps(keeps uint64) {
	n.reporter.urgent = n.reporter.urgent || keeps != n.keeps
	n.keeps = keeps
	n.election.SetRetired(n.drained && n.keeps == 0)
}

// SetDrained gives the value for [wire.Report.Drained].
func (n *Node) SetDrained(drained bool) {
	n.reporter.urgent = n.reporter.urgent || drained != n.drained
	n.drained = drained
	n.election.SetRetired(n.drained && n.keeps == 0)
}

// Send sends the coordinator a message. Without a session the message is dropped, which is safe because a new
// coordinator asks again for whatever it needs.
//
// A lookup that failed because of this node's own settings is not passed on, since it is no answer for anyone else. The
// node withdraws its question, and the coordinator turns to the next member that asked.
func (n *Node) Send(msg wire.Message) {
	if answer, ok := msg.(*wire.Answer); ok && answer.Problem != nil {
		if n.setBegun(answer.Question, false); answer.Problem.Local {
			n.Withdraw(answer.Question)
			answer.Asked = n.hostNow
			n.host.Answered(answer)
			return
		}
	}
	if r := &n.reporter; r.session != nil && !r.first {
		n.report() // An answer may name a file that this node has just stored.
		n.cfg.Carry(r.session, msg)
	}
	if _, ok := msg.(*wire.Probe); ok {
		n.hubAnswered()
	}
}
