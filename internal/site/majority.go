package site

import (
	"slices"
	"time"
)

// The roster grows only under a majority. Until there is one, newcomers are guests:
// served like members, but neither counted nor passed on. Otherwise both sides of
// a split could fill up to a majority, and at a first boot they would: the roster
// then starts as the seeds, and everyone else is a newcomer.
//
// Even a majority may be a cut that nobody has noticed yet. So a newcomer is first a
// novice, and until the rest must have heard of it, the coordinator needs a majority
// both with the novices and without: the other side may have either roster.

// electorate counts those who make up a majority: all but guests, and exited
// members, which are on no other side of a split.
func (r *Roster) electorate() int {
	n := 0
	for _, m := range r.members {
		if !m.guest && m.exited.IsZero() {
			n++
		}
	}
	return n
}

// votes counts the electorate's members who are present.
func (r *Roster) votes() int {
	n := r.present
	for _, m := range r.guests {
		if m.Present() {
			n--
		}
	}
	return n
}

// majority reports whether no other side of a split can be using the origin.
func (r *Roster) majority() bool { return r.carried(r.votes(), (*Member).Present) }

// carried reports whether some votes are enough, with the novices' and without.
func (r *Roster) carried(votes int, voted func(*Member) bool) bool {
	elders, novices := votes, 0
	for _, m := range r.novices {
		if voted(m) {
			elders--
		}
		if m.exited.IsZero() {
			novices++
		}
	}
	return r.enough(votes, 0) && r.enough(elders, novices)
}

// enough reports whether some votes carry the electorate, less so many of it.
func (r *Roster) enough(votes, less int) bool {
	if 2*votes > len(r.line.order)-less {
		return true
	}
	n := r.electorate() - less
	return n == 0 || 2*votes > n || (2*votes == n && r.winsTies())
}

// winsTies is true of the coordinator of the latest term, if it has kept its majority throughout. At a
// first boot there was none, and the first seed in line stands in; but not alone,
// as it would be if it had only lost its disk.
func (r *Roster) winsTies() bool {
	if r.settled {
		return r.incumbent && r.term > r.foreignTerm
	}
	return r.firstBoot && len(r.guests)+len(r.novices) > 0 && r.firstElder().Present()
}

func (r *Roster) firstElder() *Member {
	for m := range r.all {
		if m.listed.IsZero() {
			return m
		}
	}
	return &Member{}
}

// heardLately holds the majority to a shorter silence than its members. Those cut
// off together fall silent up to an interval apart, and by the time a successor is
// replaced for its silence, the rest must have stopped counting.
func (r *Roster) heardLately(now time.Time) bool {
	every := interval(r.present)
	since, votes := now.Add(every+100*time.Millisecond-silence(every)), 0
	voted := func(m *Member) bool { return !m.guest && m.Present() && m.heard.After(since) }
	for _, m := range r.members {
		if voted(m) {
			votes++
		}
	}
	return r.carried(votes, voted)
}

// review notes the loss and the return of the majority.
func (r *Roster) review(now time.Time) {
	majority := r.majority()
	if !majority {
		r.outnumbered = now
	}
	if r.incumbent && !majority {
		r.lapse(now)
	}
	r.incumbent = majority
}

// enfranchise makes novices of guests and members of novices, if there is a
// majority to do it.
func (r *Roster) enfranchise(now time.Time) {
	if len(r.guests)+len(r.novices) == 0 || !r.majority() {
		return
	}
	// A member that hears no beats stops reporting after one silence, and is missed after another.
	every := interval(r.present)
	for len(r.novices) > 0 && now.Sub(r.novices[0].listed) > 2*silence(every)+every {
		r.novices = r.novices[1:]
	}
	guests := r.guests
	r.guests, r.novices = nil, append(r.novices, guests...)
	for _, m := range guests {
		m.listed = now
		r.list(m)
	}
}

// list puts a member in the roster proper.
func (r *Roster) list(m *Member) {
	r.dropGuest(m)
	r.line.add(m.Addr)
	r.record(m.Addr)
}

func (r *Roster) dropGuest(m *Member) {
	m.guest, r.guests = false, slices.DeleteFunc(r.guests, func(other *Member) bool { return other == m })
}

// all visits the members in order of succession, and then the guests.
func (r *Roster) all(visit func(*Member) bool) {
	for _, entry := range r.line.order {
		if !visit(r.members[entry.addr]) {
			return
		}
	}
	for _, m := range r.guests {
		if !visit(m) {
			return
		}
	}
}
