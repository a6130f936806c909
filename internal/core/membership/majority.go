package membership

import (
	"slices"
	"time"
)

// Only a majority uses the origin, and the roster grows only under one. Until there is
// one, newcomers are guests: served like members, but neither counted nor passed on.
// Otherwise both sides of a split could fill up to a majority, and at a first boot they
// would: the roster then starts as the seeds, and everyone else is a newcomer.
//
// Even a majority may be a cut that nobody has noticed yet. So a newcomer is first a
// novice, and until the rest must have heard of it, the coordinator needs a majority
// both with it and without: the other side may have either roster.

// quorum is the history of a coordinator's majority.
type quorum struct {
	held   bool      // at the last count
	lacked time.Time // the last count at which it was not
}

// electorate counts those who make up a majority: all but guests, and exited
// members, which are on no other side of a split.
func (ms *membership) electorate() int {
	n := 0
	for _, m := range ms.members {
		if !m.nonVoter && !m.exited() {
			n++
		}
	}
	return n
}

// votes counts the electorate's members who are present.
func (ms *membership) votes() int {
	n := ms.present
	for _, m := range ms.nonVoters {
		if m.Present() {
			n--
		}
	}
	return n
}

// majority reports whether no other side of a split can be using the origin.
func (r *Roster) majority() bool { return r.carried(r.votes(), (*Member).Present) }

// majorityHeardLately holds the majority to a shorter silence than its members. Those
// cut off together fall silent up to an interval apart, and by the time a successor is
// replaced for its silence, the rest must have stopped counting.
func (r *Roster) majorityHeardLately(now time.Time) bool {
	const margin = 100 * time.Millisecond // for the tick that notices a silence
	since := now.Add(r.interval() + margin - silence(r.interval()))
	return r.HasQuorum(func(m *Member) bool { return m.heard.After(since) })
}

// Deaf reports whether a coordinator that has gathered its site has stopped hearing most of it.
func (r *Roster) Deaf(now time.Time) bool { return r.start.gathered && !r.majorityHeardLately(now) }

// HasQuorum reports whether the present members that agree to something are a majority.
func (r *Roster) HasQuorum(agrees func(*Member) bool) bool {
	voted, votes := func(m *Member) bool { return !m.nonVoter && m.Present() && agrees(m) }, 0
	for _, m := range r.members {
		if voted(m) {
			votes++
		}
	}
	return r.carried(votes, voted)
}

// carried reports whether some votes are enough in each roster that a member may have:
// the present one, and the one before each novice.
func (r *Roster) carried(votes int, voted func(*Member) bool) bool {
	if 2*(votes-len(r.novices)) > r.line.size()-len(r.novices) { // The usual case needs no count.
		return true
	}
	electorate := r.electorate()
	for _, m := range slices.Backward(r.novices) {
		if !r.enough(votes, electorate) {
			return false
		}
		if voted(m) {
			votes--
		}
		if !m.exited() {
			electorate--
		}
	}
	return r.enough(votes, electorate)
}

func (r *Roster) enough(votes, electorate int) bool {
	return electorate == 0 || 2*votes > electorate || (2*votes == electorate && r.winsTies())
}

// winsTies is true of one coordinator at most: that of the latest term, if it has kept
// its majority throughout. At a first boot there was none, and the first seed in line
// stands in; but not without a newcomer, for alone it may only have lost its disk.
func (r *Roster) winsTies() bool {
	if r.start.gathered {
		return r.quorum.held && r.terms.own()
	}
	if !r.start.firstBoot || len(r.nonVoters)+len(r.novices) == 0 {
		return false
	}
	for m := range r.all {
		if m.listed.IsZero() {
			return m.Present()
		}
	}
	return false
}

// recount notes the loss and the return of the majority.
func (r *Roster) recount(now time.Time) {
	held := r.majority()
	if !held {
		r.quorum.lacked = now
	}
	if r.quorum.held && !held {
		r.openGap(now)
	}
	r.quorum.held = held
}

// enfranchise makes novices of guests and full members of novices, if there is a
// majority to do it.
func (r *Roster) enfranchise(now time.Time) {
	if len(r.nonVoters)+len(r.novices) == 0 || !r.majority() {
		return
	}
	// A member that hears no beats stops reporting after one silence, and is missed after another.
	noticed := 2*silence(r.interval()) + r.interval()
	for len(r.novices) > 0 && now.Sub(r.novices[0].listed) > noticed {
		r.novices = r.novices[1:]
	}
	nonVoters := r.nonVoters
	r.nonVoters, r.novices = nil, append(r.novices, nonVoters...)
	for _, m := range nonVoters {
		m.listed = now
		r.list(m)
	}
}
