package membership

import (
	"math/bits"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// A coordinator that gives or takes a vote may be cut off and not have noticed yet, and then the other side goes on with
// the roster from before. So every such change is unconfirmed at first, and a quorum must hold in the roster from before
// each unconfirmed change as well as in the latest. Every copy of the roster lists those changes in order, also on disk,
// so the same goes for a successor, and after a restart.
//
// A change is confirmed once such a quorum has saved it. Whoever then seeks a majority of an earlier roster needs one of
// those members, and is sent the later roster by it; see remind.go. A goodbye is also confirmed by the leaver alone.

// voteChange is the gain or the loss of one vote.
type voteChange struct {
	addr wire.Addr
	lost bool

	// The rest is known only to the coordinator.
	at time.Time
	// leaver is the member whose goodbye has caused it, if any, and acknowledged is set once that has heard of it.
	leaver       wire.Addr
	acknowledged bool
	// inherited is set if the coordinator was told of it by Roster.informant, which had saved it.
	inherited bool
	// recorded is set once it is in a Record, and serial is then that of the first.
	recorded bool
	serial   uint64
	// waived is set once a minority no longer waits for the member that has lost the vote; see Config.SplitWait.
	waived bool
	// inRound is set once a round has begun that will confirm it; see abridge.go.
	inRound bool
}

// mark is the change's part in a line's digest.
func (c voteChange) mark() uint64 { return bits.RotateLeft64(Rank(c.addr), 2) }

func (l *line) addChange(c voteChange) {
	if l.pending == nil {
		l.pending = map[wire.Addr]int{}
	}
	l.pending[c.addr]++
	l.changes = append(l.changes, c)
	l.digest ^= c.mark()
	l.revision++
}

// confirm drops the changes that match.
func (l *line) confirm(match func(voteChange) bool) {
	l.changes = slices.DeleteFunc(l.changes, func(c voteChange) bool {
		if !match(c) {
			return false
		}
		if l.pending[c.addr]--; l.pending[c.addr] == 0 {
			delete(l.pending, c.addr)
		}
		l.digest ^= c.mark()
		l.revision++
		return true
	})
}

// unconfirmed returns the changes as they are sent and saved: each is the address whose vote came or went.
func (l *line) unconfirmed() (addrs []wire.Addr) {
	for _, c := range l.changes {
		addrs = append(addrs, c.addr)
	}
	return addrs
}

// newVoters returns the voters that had no vote before the unconfirmed changes.
func (l *line) newVoters() map[wire.Addr]bool {
	gained, lost := map[wire.Addr]bool{}, map[wire.Addr]bool{}
	for _, c := range l.changes {
		switch {
		case c.lost && gained[c.addr]:
			delete(gained, c.addr)
		case c.lost:
			lost[c.addr] = true
		case !lost[c.addr]:
			gained[c.addr] = true
		}
	}
	return gained
}

// awaitsConfirmation reports whether an address has a vote that no majority has confirmed.
func (l *line) awaitsConfirmation(addr wire.Addr) bool {
	return l.pending[addr] > 0 && l.votes(addr)
}

// setUnconfirmed replaces the changes with some in that form, which have led to the line as it is.
func (l *line) setUnconfirmed(addrs []wire.Addr) {
	l.confirm(func(voteChange) bool { return true })
	for _, addr := range addrs[:min(len(addrs), 2*maxMembers)] {
		l.addChange(voteChange{addr: addr})
	}
	flipped := map[wire.Addr]bool{}
	for i, c := range slices.Backward(l.changes) {
		l.changes[i].lost = l.votes(c.addr) == flipped[c.addr]
		flipped[c.addr] = !flipped[c.addr]
	}
}

// adoptChanges replaces the roster's unconfirmed changes.
func (r *Roster) adoptChanges(now time.Time, addrs []wire.Addr) {
	r.line.setUnconfirmed(addrs)
	for i := range r.line.changes {
		r.line.changes[i].at = now
	}
}

// noteChange records a change. A vote that comes and goes again and again makes only two rosters, and needs one entry.
func (r *Roster) noteChange(c voteChange) {
	l := &r.line
	if n := len(l.changes); n >= 2 && l.changes[n-1].addr == c.addr && l.changes[n-2].addr == c.addr {
		l.changes = l.changes[:n-2] // Their marks cancel out.
		l.pending[c.addr] -= 2
	}
	l.addChange(c)
}

// giveVote gives a member a vote that the rest of the site may not know of.
func (r *Roster) giveVote(now time.Time, m *Entry) {
	m.newcomer = true
	r.addToLine(m, voter)
	r.noteChange(voteChange{addr: m.Addr, at: now})
}

// takeVote does the opposite, because of a leaver's goodbye if there is one. No roster has agreed on a presumed seed.
func (r *Roster) takeVote(now time.Time, m *Entry, leaver wire.Addr) {
	if m.role == voter {
		r.noteChange(voteChange{addr: m.Addr, lost: true, at: now, leaver: leaver})
	}
	r.addToLine(m, voteless)
}

// confirmVotes confirms the changes that the majority has heard of. Either it has reported that it has this roster, or it
// has stayed for longer than it takes to notice a cut.
func (r *Roster) confirmVotes(now time.Time) {
	if r.large() {
		r.endRound(now)
		return
	}
	if len(r.line.changes) == 0 || len(r.stamps) > maxChangelog {
		clear(r.stamps)
	}
	if len(r.line.changes) == 0 || !r.hasMajority {
		return
	}
	// A member that gets no heartbeats stops reporting after one timeout, and is missed after another.
	heardOf := now.Add(-2*silenceTimeout(r.interval()) - r.interval())
	current := r.Stamp()
	// It must be the incumbent first, or at a first boot it would lose the tie that it wins beside new voters.
	known := r.agreed() && r.authority == incumbent && r.hasQuorum(func(m *Entry) bool { return m.stamp == current && !m.saving })
	r.stamps[current] = now
	var due time.Time // of the latest change that is old enough
	for _, c := range r.line.changes {
		if c.at.Before(heardOf) && c.at.After(due) {
			due = c.at
		}
	}
	// One whose heartbeats have been irregular reports for longer, so it must also have a roster from after the change.
	listens := func(m *Entry) bool { return !m.saving && (m.stamp == 0 || r.stamps[m.stamp].After(due)) }
	stayed := !known && !due.IsZero() && r.lackedMajority.Before(heardOf) && r.hasQuorum(listens)
	r.line.confirm(func(c voteChange) bool { return known || (stayed && c.at.Before(heardOf)) })
}

// spreadChanges tells a small site of a change at once, since each vote there may decide whether it outlives its coordinator.
func (r *Roster) spreadChanges() {
	r.spread(func(m *Entry) bool { return m.revision != r.line.revision })
}

func (r *Roster) spread(lacks func(*Entry) bool) {
	if len(r.members) > smallSite || !r.cfg.Self.IsValid() {
		return
	}
	for m := range r.all {
		if m.Present() && !m.nextHeartbeat.IsZero() && r.isSteward(m) && !r.abridged && lacks(m) {
			r.sendHeartbeat(m)
		}
	}
}

// waiveChanges has a minority stop waiting for the members whose votes it took before it became one.
func (r *Roster) waiveChanges(now time.Time) {
	for i, c := range r.line.changes {
		if c.lost && !r.hasMajority && now.Sub(c.at) > r.cfg.SplitWait {
			r.line.changes[i].waived = true
		}
	}
}

// holdsInEarlierRosters reports whether the members that agree to something are a quorum in the roster from before each
// unconfirmed change. Votes and voters are the counts in the latest.
func (r *Roster) holdsInEarlierRosters(votes, voters int, agrees func(*Entry) bool) bool {
	// A ballot is what one address adds to the two counts.
	type ballot struct{ votes, voters int }
	ballots := map[wire.Addr]ballot{}
	of := func(addr wire.Addr) ballot {
		b, changed := ballots[addr]
		if m := r.members[addr]; !changed && m != nil && m.mayVote() {
			if b.voters = 1; m.Present() && agrees(m) {
				b.votes = 1
			}
		}
		return b
	}
	set := func(addr wire.Addr, b ballot) {
		was := of(addr)
		votes, voters = votes+b.votes-was.votes, voters+b.voters-was.voters
		if repeats := len(r.line.pending) < len(r.line.changes); addr == r.informant || repeats && r.line.pending[addr] > 1 {
			ballots[addr] = b // No other is looked at again.
		}
	}
	for _, c := range slices.Backward(r.line.changes) {
		switch m := r.members[c.addr]; {
		case c.lost && m != nil && (m.Present() || m.departing) && agrees(m):
			set(c.addr, ballot{1, 1})
		case c.lost && !c.waived:
			set(c.addr, ballot{0, 1})
		default:
			set(c.addr, ballot{})
		}
		// Wherever the informant is, it has a later roster than this one, and so is part of no other quorum of it.
		if c.inherited && of(r.informant).voters == 1 {
			set(r.informant, ballot{1, 1})
		}
		// Half will do, since the other half was following the coordinator that made the change, and is no incumbent.
		if !r.enough(votes, voters) && (2*votes != voters || r.phase.firstBoot()) {
			return false
		}
	}
	return true
}
