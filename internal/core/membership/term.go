package membership

import "time"

// A term is a stretch of one coordinator's leasing under one set of successors.
// Members remember the latest that they have heard of. Any two majorities share a
// member, so a coordinator learns if the origin was used behind its back; see gap.
// Terms elect nobody: they only say whose knowledge is out of date.

// terms is the latest term, and the latest that another coordinator opened.
type terms struct{ latest, foreign uint64 }

// own reports whether the latest term is this coordinator's.
func (t terms) own() bool { return t.latest > t.foreign }

// Term returns the latest term that this node has heard of.
func (e *Election) Term() uint64 { return e.memory.term }

// Terms returns the latest term, and the latest that another coordinator opened.
func (r *Roster) Terms() (latest, foreign uint64) { return r.terms.latest, r.terms.foreign }

// OpenTerm starts a term of this coordinator's.
func (r *Roster) OpenTerm() {
	// A new coordinator's term is later than any that the last one may still open.
	const perOffice = 1 << 24
	if !r.terms.own() {
		r.terms.latest |= perOffice - 1
	}
	r.terms.latest++
}

// Announce tells every present member the latest term now, rather than in answer
// to its next report.
func (r *Roster) Announce() {
	for m := range r.all {
		if m.Present() {
			r.sendHeartbeat(m)
		}
	}
}

// HearTerm takes word of a term. If it is news, any member may have been fetching
// for someone else until now, and all are awaited anew.
func (r *Roster) HearTerm(now time.Time, term uint64) {
	if term <= r.terms.latest {
		return
	}
	r.terms = terms{latest: term, foreign: term}
	for _, m := range r.members {
		m.current, m.heard = false, now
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

// openGap opens a gap, or widens the one that is open. Reports from before it no longer count.
func (r *Roster) openGap(since time.Time) {
	for _, m := range r.members {
		m.current, m.witness = false, (m.witness || r.gap == nil) && !m.nonVoter && !m.exited()
	}
	if r.gap == nil {
		r.gap = &gap{since: since, members: r.line.size()}
	}
}

// credit makes a member current if the report that has just come is a new one. Reports
// held up by a cut or a freeze come in a burst, and say nothing of the time since.
func (r *Roster) credit(now time.Time, m *Member, first bool) {
	if !m.Present() && !first {
		m.backlog = now.Add(retryPause)
	}
	m.current = m.current || first || (!now.Before(m.backlog) && !now.Before(r.thawed))
}

// Awaited counts the members that have yet to tell this coordinator what they
// hold. One whose process has exited counts, since it may be restarting. At a first
// boot, so does a silent seed: it may have founded the site already.
func (r *Roster) Awaited() int {
	n := 0
	for _, m := range r.members {
		if !m.current && (!m.presumed || r.start.firstBoot) {
			n++
		}
	}
	return n
}

// UpToDate reports whether this coordinator can have missed no term, or has heard
// from everyone who could have fetched in one. Only one that is not blocked may ask.
func (r *Roster) UpToDate(now time.Time) bool {
	if r.gap != nil && (r.witnessed(now) || r.Awaited() == 0) {
		r.gap, r.start.firstBoot = nil, false
	}
	return r.gap == nil
}

// witnessed reports whether the rest of the site cannot have leased in the gap without a
// witness knowing. The other half needs a silence to go on alone, and a minority --split-wait.
func (r *Roster) witnessed(now time.Time) bool {
	witnesses := 0
	for _, m := range r.members {
		if m.witness && m.current && m.Present() {
			witnesses++
		}
	}
	age := now.Sub(r.gap.since)
	if 2*witnesses == r.gap.members {
		return age < silence(r.interval())
	}
	return 2*witnesses > r.gap.members && age < r.cfg.SplitWait
}
