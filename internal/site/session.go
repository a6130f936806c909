package site

import (
	"cmp"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// enrol starts a member's session, ending any earlier one.
func (r *Roster) enrol(now time.Time, link wire.Link, enrol *wire.Enrol) {
	if r.sessions[link] != nil || len(r.members) > maxMembers || enrol.Member.IsValid() != r.cfg.Self.IsValid() {
		link.Close()
		r.closed(now, link, wire.Garbled)
		return
	}
	r.HearTerm(now, enrol.Term)
	cursor := -1
	if enrol.Digest == r.line.digest {
		cursor = r.logStart + len(r.log)
	}
	m := r.receive(now, enrol.Member)
	r.hangUp(m)
	r.review(now)
	m.witness = m.witness && enrol.Term != 0
	m.Link, m.Rack, m.cursor, m.presumed = link, enrol.Rack, cursor, false
	m.heard, m.exited, m.beaten, m.reported = now, time.Time{}, time.Time{}, false
	r.sessions[link] = m
}

// Sender returns the member whose session the link is, or nil.
func (r *Roster) Sender(link wire.Link) *Member { return r.sessions[link] }

// Reported records a member's sign of life, and answers it. It returns whether
// the report is the session's first, which replaces all that is known.
func (r *Roster) Reported(now time.Time, m *Member) (first bool) {
	first = !m.reported
	m.heard, m.exited, m.reported = now, time.Time{}, true
	// Reports held up by a cut or a freeze come in a burst, and say nothing of the time since.
	if !m.Present() && !first {
		m.backlog = now.Add(retryPause)
	}
	m.enrolled = m.enrolled || first || (!now.Before(m.backlog) && !now.Before(r.holdUntil))
	r.set(m, Present)
	if first {
		r.settle(now)
	}
	if now.Sub(m.beaten) >= interval(r.present)/2 {
		r.sendBeat(m)
		m.beaten = now
	}
	return first
}

// Left records that a member said goodbye.
func (r *Roster) Left(now time.Time, m *Member) { r.bury(now, m.Addr) }

func (r *Roster) sendBeat(m *Member) {
	beat := &wire.Beat{Members: r.present, Interval: interval(r.present), Warnings: r.Warnings, Term: r.term, From: r.cfg.Self}
	beat.Intake = r.Intake
	for _, seed := range r.cfg.Seeds {
		if m := r.members[seed]; m == nil || !m.Present() {
			beat.Missing = append(beat.Missing, seed)
		}
	}
	switch {
	case !r.cfg.Self.IsValid():
	case m.cursor < r.logStart:
		beat.Reset, beat.Joined = true, r.line.addrs()
	default:
		for _, addr := range r.log[m.cursor-r.logStart:] {
			if listed := r.members[addr]; listed != nil && !listed.guest {
				beat.Joined = append(beat.Joined, addr)
			} else {
				beat.Gone = append(beat.Gone, addr)
			}
		}
	}
	// A newcomer may be the next coordinator, and must go on visiting the dead.
	if m.beaten.IsZero() && m.Addr != r.cfg.Self {
		for _, addr := range r.scout.buried {
			if r.members[addr] == nil {
				beat.Gone = append(beat.Gone, addr)
			}
		}
	}
	m.cursor = r.logStart + len(r.log)
	m.Link.Send(beat)
}

func (r *Roster) closed(now time.Time, link wire.Link, cause wire.Cause) {
	if m := r.sessions[link]; m != nil {
		r.hangUp(m)
		r.review(now)
		return
	}
	if !r.scout.finish(link) {
		return
	}
	if cause == wire.Refused {
		if m := r.members[link.Peer()]; m != nil && m.presumed {
			r.bury(now, m.Addr)
		} else if m != nil && m.Link == nil {
			m.exited, m.refused, m.witness = cmp.Or(m.exited, now), now, false
		}
		r.settle(now)
	}
	r.explore(now)
}

func (r *Roster) hangUp(m *Member) {
	if m.Link != nil {
		m.Link.Close()
		delete(r.sessions, m.Link)
		m.Link = nil
	}
	r.set(m, Silent)
}

// refer tells the members whom their coordinator yields to, lest they found yet
// another site.
func (r *Roster) refer(rival *wire.Standing) {
	for m := range r.all {
		if m.Link != nil {
			m.Link.Send(&wire.Standing{Coordinator: rival.Coordinator})
		}
	}
}

// dissolve sends every member looking for another coordinator.
func (r *Roster) dissolve() {
	for m := range r.all {
		if m.Link != nil {
			r.sendBeat(m)
			m.Link.Close()
		}
	}
	r.scout.end()
}
