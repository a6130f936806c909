package membership

import (
	"slices"
	"time"
)

// A majority is more than half of the roster's voters. Only a coordinator with a majority changes who votes, and only
// one with a quorum uses the origin, so when the network splits, only one side does. The two are the same, unless a
// finite Config.SplitWait has let a minority waive the rest for its quorum.
//
// A member whose machine refuses connections still votes. A firewall refuses in the same way, and the member may be
// running behind it. The ways to lose a vote without a majority are in goodbye.go and minority.go.
//
// The roster also grows only under a majority. Until there is one, nodes that join are non-voters. Otherwise both sides
// of a split could fill up until each had a majority. At a first boot they would, because the roster then starts as the
// seeds, and every other node is new.
//
// The other side of a split may not have heard of the latest changes; see unconfirmed.go.

// authority is how a coordinator stands with its voters. It changes only as follows:
//
//	minority  → majority   when a quorum is present
//	majority  → incumbent  when a quorum has acknowledged a term of this coordinator's
//	incumbent → majority   when it hears of a later term, or was paused for long enough to be declared dead
//	any       → minority   when no quorum is present
type authority uint8

const (
	minority authority = iota
	majority
	// An incumbent keeps its quorum with exactly half of the voters. No other coordinator can have become one
	// without taking that quorum from it, so the other half stays a minority.
	incumbent
)

// hasVote reports whether a member counts toward the size of a majority. A presumed seed that refuses connections does
// not, because no roster has ever listed it.
func (m *Entry) hasVote() bool {
	return m.role != nonVoter && m.role != voteless && (m.role != presumedVoter || !m.exited())
}

// mayVote reports whether a member counts toward the size of a quorum.
func (m *Entry) mayVote() bool { return m.hasVote() && !m.waived }

// majorityPresent reports whether the present members are a majority. A coordinator that has waived members wins no
// tie, because it may have become the incumbent only by that.
func (r *Roster) majorityPresent() bool {
	if r.abridged || !r.quorumPresent() {
		return false
	}
	all := r.tally.votes
	if r.outnumber(r.tally.presentVoters, all) {
		return true
	}
	return all == r.tally.voters && !slices.ContainsFunc(r.line.changes, func(c voteChange) bool { return c.waived })
}

// outnumber reports whether some votes are more than half of some voters, even if every unconfirmed change is undone
// in the worst way.
func (r *Roster) outnumber(votes, voters int) bool {
	return 2*votes > voters+len(r.line.changes)
}

// agreed reports whether the coordinator speaks for its site: it has a majority, and has waited to be found.
func (r *Roster) agreed() bool { return r.hasMajority && !r.phase.starting() }

// Majority is as [Election.Majority].
func (r *Roster) Majority() bool { return r.agreed() }

// quorumPresent reports whether the present members are a quorum.
func (r *Roster) quorumPresent() bool {
	return r.memos.quorum.of(r, func() bool { return r.isQuorum(r.tally.presentVoters, func(*Entry) bool { return true }) })
}

// hasQuorum reports whether the present members that agree to something are a quorum in each roster that a member may have.
func (r *Roster) hasQuorum(agrees func(*Entry) bool) bool {
	return r.isQuorum(r.count(func(m *Entry) bool { return m.mayVote() && m.Present() && agrees(m) }), agrees)
}

// isQuorum is hasQuorum, given how many voters of the latest roster agree.
func (r *Roster) isQuorum(votes int, agrees func(*Entry) bool) bool {
	if r.awaitsUnnamed() {
		return false
	}
	voters := r.tally.voters
	return r.outnumber(votes, voters) || (r.enough(votes, voters) && r.holdsInEarlierRosters(votes, voters, agrees))
}

// quorumHeardLately stops being true a little before the quorum counts as silent. A coordinator that has stopped
// hearing its members uses that time to withdraw the leases that it has drafted, while its replicas are still being
// told. Otherwise its successor would have to spend slack on pieces that were never fetched.
func (r *Roster) quorumHeardLately(now time.Time) bool {
	heardLately := func(m *Entry) bool {
		interval := r.intervalOf(m)
		lately, quiet := max(silenceTimeout(interval)-interval-tickMargin, interval*3/2), now.Sub(m.heard)
		// A starved coordinator's clock stands still for most of the time, and the other side's may not.
		return quiet < lately && (m.slept == 0 || quiet+m.slept < r.cfg.DeadAfter)
	}
	return r.memos.heardLately.of(r, func() bool { return r.hasQuorum(heardLately) })
}

func (r *Roster) enough(votes, voters int) bool {
	return voters == 0 || 2*votes > voters || (2*votes == voters && r.winsTies())
}

// winsTies is true of at most one coordinator: the incumbent. At a first boot there is none yet, and the side with the
// first seed in line wins, provided that another node has joined it. A seed that is alone may have lost its disk. A seed
// that has taken a roster is past its first boot, so any seed may be the winner if all the others have taken its own.
func (r *Roster) winsTies() bool {
	if r.authority == incumbent {
		return true
	}
	if !r.phase.firstBoot() || len(r.nonVoters)+len(r.line.changes) == 0 {
		return false
	}
	seeds := slices.DeleteFunc(slices.Collect(r.all), func(m *Entry) bool { return m.newcomer || m.role == nonVoter })
	mayBootstrap := func(m *Entry) bool { return m.Addr != r.cfg.Self && m.stamp == 0 }
	return len(seeds) > 0 && (seeds[0].Present() || !slices.ContainsFunc(seeds, mayBootstrap))
}

// recount notes the loss and the return of the quorum.
func (r *Roster) recount(now time.Time) {
	r.forgetCounts()
	if r.tally.voters > 0 && 2*r.tally.presentVoters == r.tally.voters {
		r.tied = now
	}
	if r.hasMajority = r.majorityPresent(); !r.hasMajority {
		r.lackedMajority = now
	}
	if r.quorumPresent() {
		r.authority = max(r.authority, majority)
		return
	}
	if r.authority != minority {
		r.coverage.openGap(now)
	}
	r.authority = minority
	r.lackedQuorum = now
}

// promote gives a vote to the members that should have one, if there is a majority to do it. Whoever uses the origin lists
// its other newcomers without a vote, since they may come to hold pieces.
func (r *Roster) promote(now time.Time) {
	if r.hasMajority {
		for _, m := range r.candidates() {
			r.giveVote(now, m)
		}
		r.relieveSpot(now)
		r.relieveRetired(now)
	}
	for len(r.nonVoters) > 0 && r.authority != minority {
		r.addToLine(r.nonVoters[0], voteless)
	}
}
