package coordinator

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/core/coordinator/budget"
	"github.com/kettle-swarm/kettle/internal/core/membership"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// replicaCount is how many members keep a copy of the budget.
	replicaCount = 3
	// confirmWait is how long a replica may hold up the site's leases. It is longer than a replica that is cut off
	// takes to fall silent.
	confirmWait = 3 * time.Second
)

// replicas keeps copies of the budget on the first members in the line of succession. Members can tell a new
// coordinator what they hold, but not what a silent member holds or how much slack has been spent, so that has to be
// written ahead: a lease is sent only when every replica has confirmed the round in which it was drafted.
//
// [membership.Coverage] decides whether a new coordinator may trust such a copy.
type replicas struct {
	self    wire.Addr
	roster  *membership.Roster
	tracker *availability.Tracker

	sent    budget.Copy // exactly what every replica has been sent
	asked   uint64      // the latest round that they have been asked to confirm
	members []replica
	// unresponsive are the sessions that go on reporting but confirm nothing. They are skipped until they do.
	unresponsive []wire.Link
}

// replica is a member that has been sent the whole budget.
type replica struct {
	link      wire.Link
	confirmed uint64
	upToDate  time.Time // when it last confirmed a round, or had none to confirm
	// dropRound is set once it has been told to drop its copy, and is the round by which it confirms that. It gets no more updates.
	dropRound uint64
}

// candidates returns the members that should be replicas now, in order of succession.
func (rs *replicas) candidates() []*membership.Entry {
	rs.unresponsive = slices.DeleteFunc(rs.unresponsive, func(link wire.Link) bool {
		return rs.roster.Sender(link) == nil
	})
	members := rs.roster.Present(replicaCount + 1 + len(rs.unresponsive))
	members = slices.DeleteFunc(members, func(m *membership.Entry) bool {
		return m.Addr == rs.self || slices.Contains(rs.unresponsive, m.Link)
	})
	return members[:min(len(members), replicaCount)]
}

// dismiss drops the replicas that are no longer candidates. It reports whether any may be left with a copy that is out of date from
// now on, which a new term must outdate.
//
// In a large site a term takes a report from thousands, and in a rush of joins the head of the line changes sooner than that. So
// there a replica that answers is asked to confirm that it has dropped its copy, in a round of its own. Later leases wait for that.
func (rs *replicas) dismiss(candidates []*membership.Entry, newRound func() uint64) (lost bool) {
	var kept []replica
	for _, r := range rs.members {
		m := rs.roster.Sender(r.link)
		present := m != nil && m.Present()
		switch answers := present && !slices.Contains(rs.unresponsive, r.link); {
		case r.dropRound != 0 && answers, r.dropRound == 0 && slices.Contains(candidates, m):
			kept = append(kept, r)
		case answers && rs.roster.Large():
			r.dropRound = newRound()
			r.link.Send(&wire.ReplicateBudget{Reset: true, Round: r.dropRound})
			kept = append(kept, r)
		case present:
			r.link.Send(&wire.ReplicateBudget{Reset: true})
			lost = true
		default: // A replica that has fallen silent keeps its copy, because it may be about to take over.
			lost = true
		}
	}
	rs.members = kept
	return lost
}

// update sends the replicas what is new in an update, and the whole budget to the candidates that have no copy yet.
func (rs *replicas) update(now time.Time, candidates []*membership.Entry, update *wire.ReplicateBudget) {
	update.Accounts = slices.DeleteFunc(update.Accounts, func(a wire.Account) bool { return !rs.sent.Lacks(a) })
	changed := len(update.Accounts) > 0 || update.Stored != nil || len(update.Lent) > 0 || !slices.Equal(update.Shunned, rs.sent.Shunned()) ||
		update.Term != rs.sent.Term() || update.Round > rs.asked
	rs.sent.Update(update)
	rs.asked = max(rs.asked, update.Round)
	for _, m := range candidates {
		if i := slices.IndexFunc(rs.members, func(r replica) bool { return r.link == m.Link }); i < 0 {
			rs.members = append(rs.members, replica{link: m.Link, upToDate: now})
			m.Link.Send(&wire.ReplicateBudget{
				Reset: true, Term: update.Term, Accounts: rs.sent.List(), Stored: rs.sent.Stored(), Round: update.Round,
				Lent: update.Lent, Shunned: update.Shunned,
			})
		} else if changed && rs.members[i].dropRound == 0 {
			m.Link.Send(update)
		}
	}
}

func (rs *replicas) confirm(now time.Time, link wire.Link, round uint64) {
	rs.unresponsive = slices.DeleteFunc(rs.unresponsive, func(other wire.Link) bool { return other == link })
	for i, r := range rs.members {
		if r.link == link && round > r.confirmed {
			rs.members[i].confirmed = round
			rs.members[i].upToDate = now
		}
	}
	rs.members = slices.DeleteFunc(rs.members, func(r replica) bool { return r.dropRound != 0 && r.confirmed >= r.dropRound })
}

// confirmed returns the last round that every replica has. All of them are needed, because if the site splits, any one
// of them may be the only replica on the side with the quorum.
func (rs *replicas) confirmed() uint64 {
	round := rs.asked
	for _, r := range rs.members {
		round = min(round, r.confirmed)
	}
	return round
}

// skipUnresponsive gives up on the replicas that receive nothing although their reports still arrive. Waiting says
// whether any lease is being held up.
func (rs *replicas) skipUnresponsive(now time.Time, waiting bool) {
	for i, r := range rs.members {
		if !waiting || r.confirmed >= rs.asked {
			rs.members[i].upToDate = now
		} else if now.Sub(r.upToDate) > confirmWait && !slices.Contains(rs.unresponsive, r.link) {
			rs.unresponsive = append(rs.unresponsive, r.link)
		}
	}
}

// sendReceipts tells the stewards, and a file's silent holders, of slack that has just been spent. It can then be spent again only
// if all their disks are lost. Most stewards do not have the file, so they are also told when the site no longer has it.
func (c *Coordinator) sendReceipts(update *wire.ReplicateBudget) {
	for _, a := range update.Accounts {
		before := c.Spent(a.Key)
		closed := before > 0 && a.Spent == 0 && update.Term != 0
		if a.Spent <= before && !closed {
			continue
		}
		receipt := &wire.Receipt{Key: a.Key, Spent: a.Spent}
		for _, m := range c.roster.Stewards() {
			m.Link.Send(receipt)
		}
		if f := c.tracker.File(a.Key); f != nil {
			silent := f.SilentHolders()
			for _, h := range silent[:min(len(silent), replicaCount)] {
				c.send(h.Member.Addr, receipt)
			}
		}
	}
}

// reviewReceipts takes the receipts of a member's first report. If the budget is known, the member may have missed the end of some.
func (c *Coordinator) reviewReceipts(link wire.Link, receipts []wire.Receipt) {
	if !c.coverage.Current() {
		c.table.Book().NoteReceipts(receipts)
		return
	}
	for _, r := range receipts {
		if c.Spent(r.Key) == 0 {
			link.Send(&wire.Receipt{Key: r.Key})
		}
	}
}
