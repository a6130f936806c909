package membership

import (
	"time"

	"github.com/kettle-swarm/kettle/internal/core/machines"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// A member that is no steward keeps an abridged roster: the head of the line, itself, and the edition. That is
// enough to find the next coordinator, and to show one with an earlier edition that its roster is old; see remind.go. So the member's
// vote still confirms changes, although it never learns what they are.
//
// The abridged rosters are renewed in rounds, and each round confirms all the changes before it. One begins when a thirty-second
// of the site has changed, so a join costs a bounded number of small writes. Fewer changes wait for Config.DeadAfter.
//
// If no steward is in reach, a member coordinates with its abridged roster. It cannot count the voters that it cannot name,
// so it has no quorum. That ends when a steward sends it the whole roster, or the unnamed are given up like any missing member.

// abridgement is the part of the abridged roster that all members share.
type abridgement struct {
	edition          wire.Edition
	digest           uint64 // of the whole line
	voters, voteless []wire.Addr
}

// round is one renewal of the abridged rosters.
type round struct {
	edition wire.Edition
	cursor  int // in the changelog
	// began is when it did, and current when there was last nothing for another round to tell.
	began, current time.Time
	// open is set until a quorum has saved the edition. Hurry is set when a goodbye waits for the next round.
	open, hurry bool
}

// place is what an abridged roster says of its own member.
type place struct {
	listed, votes, unconfirmed bool
}

func (r *Roster) placeOf(m *Entry) place {
	return place{listed: m.role != nonVoter, votes: m.hasVote(), unconfirmed: r.line.pending[m.Addr] > 0}
}

func (r *Roster) abridge() *abridgement {
	a := &abridgement{edition: r.edition.Edition, digest: r.line.digest}
	a.voters, a.voteless = r.line.head(r.cfg.head(), r.presumed())
	return a
}

// hearAbridged notes what a member has that joins with an abridged roster, so that a takeover rewrites none.
func (m *Entry) hearAbridged(join *wire.Join) {
	m.abridged, m.edition = join.Abridged, wire.Edition{Number: join.Edition}
	m.place = place{listed: true, votes: !join.Voteless}
	if !join.Tenure.Member || join.Behind { // It may not be listed, or have a head that is long out of date.
		m.abridged = false
	}
}

// needsAbridged reports whether a member is to be sent an abridged roster. A coordinator that has no more itself replaces no
// agreed one. And with no edition, an abridged roster would say nothing.
func (r *Roster) needsAbridged(m *Entry) bool {
	if r.edition.Number == 0 || r.abridged && m.arrivedWith != 0 || !r.abridged && r.isSteward(m) {
		return false
	}
	return !m.abridged || m.place != r.placeOf(m) || m.edition.Number < r.round.edition.Number
}

// addAbridged puts a member's abridged roster in a heartbeat, unless it has that.
func (r *Roster) addAbridged(heartbeat *wire.Heartbeat, m *Entry) {
	if r.needsAbridged(m) {
		if r.abridgement == nil || r.abridgement.edition.Number == 0 {
			r.abridgement = r.abridge()
		}
		a := r.abridgement
		m.abridged, m.place, m.edition = true, r.placeOf(m), a.edition
		heartbeat.Reset, heartbeat.Abridged, m.directory = true, true, machines.Cursor{}
		heartbeat.Edition, heartbeat.Joined, heartbeat.Voteless = &a.edition, a.voters, a.voteless
		for _, own := range []*Entry{m, r.members[m.formerly]} {
			switch {
			case own == nil:
			case own.role == voter:
				heartbeat.Joined = append(heartbeat.Joined, own.Addr)
			case own.role == voteless:
				heartbeat.Voteless = append(heartbeat.Voteless, own.Addr)
			}
		}
		if m.place.unconfirmed {
			heartbeat.Unconfirmed = []wire.Addr{m.Addr}
		}
	}
	m.cursor, m.knows, m.sentStamp = noCursor, noCursor, stamp(0, m.edition, r.coverage.latest)
}

// beginRound does so if one is due. The roster's edition must be up to date.
func (r *Roster) beginRound(now time.Time) {
	last, edition := &r.round, r.edition.Edition
	grown := edition.Size.Machines - last.edition.Size.Machines // A size counts new votes only once a round has confirmed them.
	changes := max(r.log.end()-last.cursor, len(r.line.changes), grown)
	if changes == 0 && edition.Secession == last.edition.Secession {
		last.current, last.hurry = now, false
		return
	}
	many := changes > len(r.members)/roundShare && now.Sub(last.began) >= r.interval()
	if !r.edition.own || last.open || !(many || last.hurry || now.Sub(last.current) >= r.cfg.DeadAfter) {
		return
	}
	r.round = round{edition: edition, cursor: r.log.end(), began: now, current: now, open: true}
	for i := range r.line.changes {
		r.line.changes[i].inRound = true
	}
}

// endRound confirms a round's changes, if a quorum has saved its edition.
func (r *Roster) endRound(now time.Time) {
	saved := func(m *Entry) bool { return m.savedEdition >= r.round.edition.Number }
	if r.round.open && r.agreed() && r.authority == incumbent && r.hasQuorum(saved) {
		r.line.confirm(func(c voteChange) bool { return c.inRound })
		r.round.open, r.nextBriefing = false, now
	}
}

// awaitsUnnamed reports whether there are members that the roster does not name, and that still count.
func (r *Roster) awaitsUnnamed() bool { return r.abridged && !r.unnamedWaived }

// unnamedQuietFor reports whether those members have been missing for so long.
func (r *Roster) unnamedQuietFor(now time.Time, d time.Duration) bool {
	return now.Sub(r.abridgedAt) > d
}

// dropUnnamed declares them dead. Any of them may have kept files that nobody else has.
func (r *Roster) dropUnnamed() {
	if r.abridged {
		r.abridged, r.unnamedWaived, r.edition.Unnamed = false, false, true
		r.round.hurry = true
	}
}

// Abridged reports whether the node knows only the head of the line, and not every member.
func (e *Election) Abridged() bool {
	if e.roster != nil {
		return e.roster.abridged
	}
	return e.memory.abridged
}

// SiteSize returns about how many members the site has, present or not.
func (e *Election) SiteSize() int {
	if e.roster != nil {
		return len(e.roster.members)
	}
	if !e.memory.abridged {
		return e.memory.line.size()
	}
	return max(e.memory.line.size(), e.memory.edition.Size.Machines, e.session.heartbeat.Members+e.session.heartbeat.Absent)
}
