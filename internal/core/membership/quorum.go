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
// running behind it. The two ways to lose a vote without a majority are in goodbye.go.
//
// The roster also grows only under a majority. Until there is one, nodes that join are non-voters. Otherwise both sides
// of a split could fill up until each had a majority. At a first boot they would, because the roster then starts as the
// seeds, and every other node is new.
//
// A coordinator may also be cut off and not have noticed yet, and then the other side never hears of the voters that
// it adds. So a quorum must hold both in the roster with those new voters and in the roster without them, until such a
// quorum has reported that it has the new roster, or for as long as it takes to notice a cut. Until then every copy of the roster
// marks them as unconfirmed, so that this also holds for a successor, and after a restart.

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

// voters counts the members that may vote.
func (ms *memberSet) voters() int { return ms.count((*Entry).mayVote) }

// presentVoters counts the voters that are present.
func (ms *memberSet) presentVoters() int {
	return ms.count(func(m *Entry) bool { return m.Present() && m.mayVote() })
}

// majorityPresent reports whether the present members are a majority. A coordinator that has waived members wins no
// tie, because it may have become the incumbent only by that.
func (r *Roster) majorityPresent() bool {
	if !r.quorumPresent() {
		return false
	}
	all := r.count((*Entry).hasVote)
	return all == r.voters() || 2*(r.presentVoters()-len(r.newVoters)) > all
}

// agreed reports whether the coordinator speaks for its site: it has a majority, and has waited to be found.
func (r *Roster) agreed() bool { return r.hasMajority && !r.phase.starting() }

// Majority is as [Election.Majority].
func (r *Roster) Majority() bool { return r.agreed() }

// quorumPresent reports whether the present members are a quorum.
func (r *Roster) quorumPresent() bool { return r.isQuorum(r.presentVoters(), (*Entry).Present) }

// hasQuorum reports whether the present members that agree to something are a quorum.
func (r *Roster) hasQuorum(agrees func(*Entry) bool) bool {
	voted := func(m *Entry) bool { return m.mayVote() && m.Present() && agrees(m) }
	return r.isQuorum(r.count(voted), voted)
}

// quorumHeardLately stops being true a little before the quorum counts as silent. A coordinator that has stopped
// hearing its members uses that time to withdraw the leases that it has drafted, while its replicas are still being
// told. Otherwise its successor would have to spend slack on pieces that were never fetched.
func (r *Roster) quorumHeardLately(now time.Time) bool {
	const margin = 100 * time.Millisecond // for the tick that notices a silence
	since := now.Add(r.interval() + margin - silenceTimeout(r.interval()))
	return r.hasQuorum(func(m *Entry) bool { return m.heard.After(since) })
}

// isQuorum reports whether some votes are a quorum in each roster that a member may have: the current one, and the
// one from before each new voter was added.
func (r *Roster) isQuorum(votes int, voted func(*Entry) bool) bool {
	if r.older.IsValid() {
		return false
	}
	if 2*(votes-len(r.newVoters)) > r.line.size()-len(r.newVoters) { // The usual case needs no count.
		return true
	}
	voters := r.voters()
	if !r.enough(votes, voters) {
		return false
	}
	for _, m := range slices.Backward(r.newVoters) {
		if voted(m) {
			votes--
		}
		if m.mayVote() {
			voters--
		}
		// Half of an earlier roster will do, since the other half was following this coordinator and is no incumbent.
		if !r.enough(votes, voters) && (2*votes != voters || r.phase.firstBoot()) {
			return false
		}
	}
	return true
}

func (r *Roster) enough(votes, voters int) bool {
	return voters == 0 || 2*votes > voters || (2*votes == voters && r.winsTies())
}

// winsTies is true of at most one coordinator: the incumbent. At a first boot there is none yet, and the side with the
// first seed in line wins, provided that another node has joined it. A seed that is alone may have lost its disk.
func (r *Roster) winsTies() bool {
	if r.authority == incumbent {
		return true
	}
	if !r.phase.firstBoot() || len(r.nonVoters)+len(r.newVoters) == 0 {
		return false
	}
	for m := range r.all {
		if m.promoted.IsZero() {
			return m.Present()
		}
	}
	return false
}

// recount notes the loss and the return of the quorum.
func (r *Roster) recount(now time.Time) {
	r.older = r.findOlder()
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

// promote turns new voters into voters, and the present members without a vote into new voters, if there is a majority
// to do it. A minority that uses the origin lists its newcomers without a vote, since they may come to hold pieces.
func (r *Roster) promote(now time.Time) {
	if !r.hasMajority {
		for len(r.nonVoters) > 0 && r.authority != minority {
			r.addToLine(r.nonVoters[0], voteless)
		}
		return
	}
	// A member that gets no heartbeats stops reporting after one timeout, and is missed after another.
	noticeCut := 2*silenceTimeout(r.interval()) + r.interval()
	current := stamp(&r.line, r.edition.Edition, r.coverage.latest)
	// It must be the incumbent first, or at a first boot it would lose the tie that it wins beside new voters.
	known := len(r.newVoters) > 0 && r.agreed() && r.authority == incumbent &&
		r.hasQuorum(func(m *Entry) bool { return m.stamp == current })
	for len(r.newVoters) > 0 && (known || now.Sub(r.newVoters[0].promoted) > noticeCut) {
		r.confirm(r.newVoters[0])
	}
	joined := r.nonVoters
	r.nonVoters = nil
	for _, entry := range r.line.order {
		if entry.voteless && r.isPresent(entry.addr) {
			joined = append(joined, r.members[entry.addr])
		}
	}
	for _, m := range joined {
		r.addNewVoter(now, m)
	}
}

// addNewVoter gives a member a vote that the rest of the site may not know of. At a first boot that is not passed on, since
// no roster has been agreed, and a successor would wait for seeds that may never run again.
func (r *Roster) addNewVoter(now time.Time, m *Entry) {
	if m.role != newVoter {
		r.newVoters = append(r.newVoters, m)
	}
	m.promoted = now
	if r.addToLine(m, newVoter); !r.phase.firstBoot() {
		r.line.setUnconfirmed(m.Addr)
	}
}

func (r *Roster) confirm(m *Entry) {
	m.role = voter
	r.newVoters = without(r.newVoters, m)
	if r.line.isUnconfirmed(m.Addr) {
		r.addToLine(m, voter)
	}
}
