package site

import "time"

// A term is a stretch of one coordinator's leasing under one set of successors.
// Members remember the latest that they have heard of. Any two majorities share a
// member, so a coordinator learns if the origin was used behind its back; see gap.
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

// gap is a time in which another coordinator may have used the origin: before this
// one took office, while it lacked a majority, or while it was frozen.
//
// That a majority is present afterwards proves nothing. A node that has restarted
// has forgotten its term, and the other side may have counted it out; a newcomer
// never knew one. Only witnesses count, against the roster as it was.
type gap struct {
	since   time.Time
	members int
}

// lapse opens a gap, or widens the one that is open. Reports from before it no longer count.
func (r *Roster) lapse(since time.Time) {
	for _, m := range r.members {
		m.enrolled, m.witness = false, (m.witness || r.gap == nil) && !m.guest && m.exited.IsZero()
	}
	if r.gap == nil {
		r.gap = &gap{since: since, members: len(r.line.order)}
	}
}

// Abreast reports whether this coordinator can have missed no term, or has heard
// from everyone who could have fetched in one. Only one that is not blocked may ask.
func (r *Roster) Abreast(now time.Time) bool {
	if r.gap == nil {
		return true
	}
	witnesses := 0
	for _, m := range r.members {
		if m.witness && m.enrolled && m.Present() {
			witnesses++
		}
	}
	// The other half needs a silence to go on alone, and a minority --split-wait.
	age := now.Sub(r.gap.since)
	half := 2*witnesses == r.gap.members && age < silence(interval(r.present))
	if half || (2*witnesses > r.gap.members && age < r.cfg.SplitWait) || r.Awaited() == 0 {
		r.gap, r.firstBoot = nil, false
	}
	return r.gap == nil
}
