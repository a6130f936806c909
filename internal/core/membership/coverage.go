package membership

import (
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// Coverage decides whether a coordinator's budget is current. The budget is its record of which pieces the origin has
// already sent to the site, and of how much slack has been spent.
//
// The invariant: Current is true only while the budget accounts for every lease that any coordinator has sent to a
// member that is not dead.
//
// The coordinator knows of its own leases, so the danger is a gap: a time in which another coordinator may have been
// granting them. There is a gap before it takes over, while it has no quorum, while it is paused, and whenever it hears
// of a later term. After a gap the budget becomes current again in one of two ways.
//
// The first is that every member has reported what it holds, or is dead. That always works, but one silent member holds
// it up for Config.DeadAfter.
//
// The second is that the coordinator has a copy of the budget from the latest term. A term is a stretch of leasing by
// one coordinator in which no replica is left with an old copy, and no lease is sent until all those replicas have recorded it and a quorum
// has acknowledged the term. Any two quorums share a member, so once a quorum of witnesses has reported, the
// coordinator has heard of the latest term, and can compare its copy with that. Terms elect nobody.
type Coverage struct {
	roster *Roster

	// latest is the latest term that the coordinator knows of, and foreign is the latest that it did not open itself.
	latest, foreign uint64
	stage           termStage
	// everAcknowledged is set once a quorum has acknowledged any term of this coordinator's.
	everAcknowledged bool
	// covered is the latest term whose leases the budget is known to account for.
	covered uint64
	basis   basis

	gap *gap // nil while no term can have been missed
	// reported holds the members that have reported since the last gap, with the term that each has acknowledged.
	reported map[wire.Addr]uint64
}

// Budget is the part of a coordinator's budget that a Coverage keeps in step with itself.
type Budget interface {
	// Inherit adds the accounts in an earlier coordinator's copy.
	Inherit(accounts []wire.Account)
	// Disinherit says that every member has reported, so the copies' lists of pieces are no longer needed.
	Disinherit()
	// Reconstruct says that no copy from the latest term was found, so the slack that was spent must be estimated.
	Reconstruct()
}

// basis is why the budget is current. Review moves it down this list, and a gap moves it back to the top.
type basis uint8

const (
	notCurrent basis = iota
	latestCopy
	allReported
)

// termStage is how far the coordinator's own term has come. It moves down this list, and back to the top after a gap or
// the loss of a replica.
type termStage uint8

const (
	termNeeded termStage = iota
	termOpened
	termAnnounced
	termAcknowledged
)

// gap is a time in which another coordinator may have granted leases.
//
// It is not enough that a quorum is present afterwards. A node that has restarted has forgotten its term, and while it
// was down the other side may have formed a quorum without it. A node that is new to the roster was in no earlier
// quorum. So a witness is a node that was a voter when the gap began, and has kept its memory since.
type gap struct {
	since     time.Time
	voters    int // the size of the roster when it began
	witnesses map[wire.Addr]bool
}

// termsPerCoordinator is how far a new coordinator's first term jumps, so that it is later than any term that its
// predecessor may still open.
const termsPerCoordinator = 1 << 24

// Current reports whether the budget was current at the last Review, with no gap since.
func (c *Coverage) Current() bool { return c.basis != notCurrent }

// Covered returns the term with which to label copies of the budget.
func (c *Coverage) Covered() uint64 { return c.covered }

// ForeignTerm returns the latest term that another coordinator is known to have opened.
func (c *Coverage) ForeignTerm() uint64 { return c.foreign }

// Awaited counts the members that have not reported since the last gap. One whose process has exited counts, because
// it may be restarting. A seed that is only presumed counts at a first boot, because it may have started the site.
func (c *Coverage) Awaited() int { return c.roster.memos.awaited.of(c.roster, c.countAwaited) }

func (c *Coverage) countAwaited() (unnamed int) {
	if _, all := c.roster.Size(); c.roster.awaitsUnnamed() {
		unnamed = all - len(c.roster.members)
	}
	if len(c.reported) == len(c.roster.members) {
		return unnamed
	}
	firstBoot := c.roster.phase.firstBoot()
	return unnamed + c.roster.count(func(m *Entry) bool {
		return !c.hasReported(m) && !m.writtenOff() && !m.accounted && (m.role != presumedVoter || firstBoot)
	})
}

// Inherit takes a copy of the budget that some member kept as a replica, and reports whether it was of any use.
func (c *Coverage) Inherit(now time.Time, replica *wire.ReplicateBudget, budget Budget) bool {
	ours := c.foreign < replica.Term && replica.Term <= c.latest
	if ours || (c.basis == allReported && replica.Term <= c.covered) {
		return false
	}
	c.hearTerm(now, replica.Term)
	budget.Inherit(replica.Accounts)
	c.covered = max(c.covered, replica.Term)
	return true
}

// ReplicaLost says that a member no longer gets updates to its copy of the budget. It could take over and trust that
// copy, so a new term must outdate the copy before more leases are sent.
func (c *Coverage) ReplicaLost() { c.stage = termNeeded }

// Review opens a term if one is needed, and decides whether the budget is current.
func (c *Coverage) Review(now time.Time, budget Budget) {
	if c.roster.phase.starting() || !c.roster.quorumHeardLately(now) {
		return
	}
	if c.stage == termNeeded {
		c.openTerm()
	}
	c.countAcknowledgements()
	if !c.closeGap(now) {
		c.announce() // The members' acknowledgements are the reports that are awaited.
		return
	}
	if c.roster.authority == incumbent {
		c.roster.phase = c.roster.phase.afterFirstBoot()
	}
	switch {
	case c.basis == allReported:
	case c.Awaited() == 0:
		c.basis = allReported
		budget.Disinherit()
		if !c.hasLatestCopy() {
			budget.Reconstruct()
		}
	case c.hasLatestCopy():
		c.basis = latestCopy
	default:
		return
	}
	c.covered = c.latest
}

// hasLatestCopy reports whether the budget covers every term of another coordinator's that this one has heard of.
func (c *Coverage) hasLatestCopy() bool { return c.covered != 0 && c.covered >= c.foreign }

// TermAcknowledged reports whether a quorum knows of the coordinator's term, so that leases may be sent. Call it only
// when leases are waiting: it tells the members of the term at once, instead of in their next heartbeats.
//
// It is not enough that a quorum is present. Members that no longer hear the coordinator go on reporting for a while,
// and then elect another without having heard of the term.
func (c *Coverage) TermAcknowledged() bool {
	c.countAcknowledgements()
	c.announce()
	return c.stage == termAcknowledged
}

func (c *Coverage) openTerm() {
	c.stage = termOpened
	c.roster.forgetCounts()
	if c.latest == c.foreign {
		c.latest |= termsPerCoordinator - 1
	} else if c.covered == c.latest {
		// No other coordinator's term lies between two of ours, so the budget covers the new one as it did the last.
		c.covered++
	}
	c.latest++
}

func (c *Coverage) announce() {
	if c.stage != termOpened {
		return
	}
	c.stage = termAnnounced
	for m := range c.roster.all {
		if m.Present() {
			c.roster.sendHeartbeat(m)
		}
	}
}

func (c *Coverage) countAcknowledgements() {
	if c.stage == termNeeded || c.stage == termAcknowledged {
		return
	}
	acknowledges := func(m *Entry) bool { return c.reported[m.Addr] == c.latest }
	if c.roster.memos.acknowledged.of(c.roster, func() bool { return c.roster.hasQuorum(acknowledges) }) {
		c.stage, c.everAcknowledged = termAcknowledged, true
		c.roster.authority = incumbent
	}
}

// hearTerm takes the term that a member knows of. If it is a later one, any member may have been following another
// coordinator until now, so nobody's silence up to now counts toward its death.
func (c *Coverage) hearTerm(now time.Time, term uint64) {
	if term <= c.latest {
		return
	}
	c.latest = term
	c.foreign = term
	c.openGap(now)
	c.roster.authority = min(c.roster.authority, majority)
	for _, m := range c.roster.members {
		m.heard, m.reported = now, now
		m.accounted = false
		if m.presence == Dormant || m.vanished && !m.waived {
			m.vanished = false
			c.roster.changePresence(m, Silent)
		}
	}
}

// hearJoin takes the start of a session. A node that is behind, or knows of no term, may have lost its memory.
func (c *Coverage) hearJoin(now time.Time, m *Entry, join *wire.Join) {
	c.hearTerm(now, join.Term)
	if m.forgetful = join.Behind || join.Term == 0; m.forgetful {
		c.restarted(join.Member)
	}
}

// hearReport takes a report, in which term is zero unless the member has heard of a new one.
//
// A report may have waited out the gap in a socket, and then it says nothing of the time since. So it counts only if it
// starts a session, or acknowledges the term that was opened after the gap.
func (c *Coverage) hearReport(m *Entry, term uint64, first bool) {
	if first || (term == c.latest && c.stage != termNeeded) {
		c.reported[m.Addr] = term
	}
}

// Accounts reports whether a member's reports show all that any earlier coordinator has leased to it: it has reported since the last
// gap, and did not join with a fresh memory.
func (c *Coverage) Accounts(m *Entry) bool { return m.Present() && c.hasReported(m) && !m.forgetful }

func (c *Coverage) hasReported(m *Entry) bool {
	_, ok := c.reported[m.Addr]
	return ok
}

// confirmed reports whether a quorum has been heard from since the last gap.
func (c *Coverage) confirmed() bool { return c.gap == nil || c.roster.hasQuorum(c.hasReported) }

// openGap starts a gap. If one is open already it goes on, and gains no witnesses.
func (c *Coverage) openGap(since time.Time) {
	clear(c.reported)
	c.roster.forgetCounts()
	c.basis = notCurrent
	c.stage = termNeeded
	if c.gap != nil {
		return
	}
	c.gap = &gap{since: since, voters: c.electorate(), witnesses: map[wire.Addr]bool{}}
	for addr, m := range c.roster.members {
		if m.mayVote() && !m.exited() {
			c.gap.witnesses[addr] = true
		}
	}
}

// electorate returns how many members a quorum in a gap may have been drawn from.
func (c *Coverage) electorate() int { return max(c.roster.tally.electors, 1) }

// closeGap ends the gap once no term in it can have been missed, or everyone who could have had a lease in it has
// reported. It returns whether there is no gap.
func (c *Coverage) closeGap(now time.Time) bool {
	witnessed := func() bool { return !c.roster.abridged && c.witnessed(now) }
	if c.gap != nil && (c.roster.memos.witnessed.of(c.roster, witnessed) || c.Awaited() == 0) {
		c.gap = nil
	}
	return c.gap == nil
}

// woke takes a pause of the coordinator's. If it was long enough for members to look for another, it is a gap.
func (c *Coverage) woke(now time.Time, pause time.Duration) {
	if pause > silenceTimeout(c.roster.watch())/2 {
		c.openGap(now)
	}
	if c.gap != nil {
		c.gap.since = c.gap.since.Add(-pause)
	}
}

// rosterGrew says that the roster was larger during the gap than the coordinator knew, so more witnesses are needed.
func (c *Coverage) rosterGrew() {
	if c.gap != nil {
		c.gap.voters = max(c.gap.voters, c.electorate())
	}
}

// restarted says that a member's process has ended, and its knowledge of terms with it.
func (c *Coverage) restarted(addr wire.Addr) {
	if c.gap != nil {
		delete(c.gap.witnesses, addr)
	}
}

// forget drops a dead member.
func (c *Coverage) forget(addr wire.Addr) {
	c.restarted(addr)
	delete(c.reported, addr)
}

// witnessed reports whether the rest of the site cannot have granted leases in the gap without a witness knowing of it.
// That holds only for so long: a minority goes on alone after Config.SplitWait, and exactly half of the site may do so
// as soon as it misses the other half.
func (c *Coverage) witnessed(now time.Time) bool {
	witnesses := c.roster.count(func(m *Entry) bool {
		return c.gap.witnesses[m.Addr] && c.hasReported(m) && m.Present()
	})
	age := now.Sub(c.gap.since)
	if 2*witnesses == c.gap.voters {
		return age < silenceTimeout(c.roster.pulse())
	}
	return 2*witnesses > c.gap.voters && age < c.roster.cfg.SplitWait
}
