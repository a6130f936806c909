package site

import (
	"slices"
	"time"
)

// The roster grows only under a majority. Until there is one, newcomers are guests:
// served like members, but neither counted nor passed on. Otherwise both sides of
// a split could fill up to a majority, and at a first boot they would: the roster
// then starts as the seeds, and everyone else is a newcomer.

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
func (r *Roster) majority() bool { return r.enough(r.votes()) }

func (r *Roster) enough(votes int) bool {
	if 2*votes > len(r.line.order) {
		return true
	}
	n := r.electorate()
	return n == 0 || 2*votes > n || (2*votes == n && r.winsTies())
}

// winsTies is true of the coordinator of the latest term, if it has kept its majority throughout. At a
// first boot there was none, and the first seed in line stands in; but not alone,
// as it would be if it had only lost its disk.
func (r *Roster) winsTies() bool {
	if r.settled {
		return r.incumbent && r.term > r.foreignTerm
	}
	return r.firstBoot && len(r.guests) > 0 && r.members[r.line.order[0].addr].Present()
}

// heardLately holds the majority to a shorter silence than its members. Those cut
// off together fall silent up to an interval apart, and by the time a successor is
// replaced for its silence, the rest must have stopped counting.
func (r *Roster) heardLately(now time.Time) bool {
	every := interval(r.present)
	since, votes := now.Add(every+100*time.Millisecond-silence(every)), 0
	for _, m := range r.members {
		if !m.guest && m.Present() && m.heard.After(since) {
			votes++
		}
	}
	return r.enough(votes)
}

// review notes the loss and the return of the majority.
func (r *Roster) review(now time.Time) {
	if r.incumbent = r.majority(); !r.incumbent {
		r.outnumbered = now
		r.lapse(now)
	}
}

// enfranchise makes members of the guests, if there is a majority to do it.
func (r *Roster) enfranchise() {
	if len(r.guests) == 0 || !r.majority() {
		return
	}
	guests := r.guests
	r.guests = nil
	for _, m := range guests {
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
