package site

import "time"

// A term is a stretch of one coordinator's leasing under one set of successors.
// Members remember the latest that they have heard of. Any two majorities share a
// member, so a coordinator always learns if the origin was used behind its back.
// Terms elect nobody: they only say whose knowledge is out of date.

// Terms returns the latest term, and the latest that another coordinator opened.
func (r *Roster) Terms() (latest, foreign uint64) { return r.term, r.foreignTerm }

// OpenTerm starts a term of this coordinator's.
func (r *Roster) OpenTerm() {
	// A new coordinator's term is later than any that the last one may still open.
	const perReign = 1 << 24
	if r.term == r.foreignTerm {
		r.term |= perReign - 1
	}
	r.term++
}

// HearTerm takes word of a term. If it is news, any member may have been fetching
// for someone else until now, and all are awaited anew.
func (r *Roster) HearTerm(now time.Time, term uint64) {
	if term <= r.term {
		return
	}
	r.term, r.foreignTerm = term, term
	for _, m := range r.members {
		m.enrolled, m.heard = false, now
	}
}
