package membership

import (
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// This is the coordinator's end of the sessions; follower.go has the member's.

// enrol starts a member's session, ending any earlier one.
func (r *Roster) enrol(now time.Time, link wire.Link, enrol *wire.Join) {
	if r.sessions[link] != nil || len(r.members) > maxMembers || enrol.Member.IsValid() != r.cfg.Self.IsValid() {
		link.Close()
		r.closed(now, link, wire.Garbled)
		return
	}
	r.HearTerm(now, enrol.Term)
	m := r.receive(now, enrol.Member)
	r.hangUp(m)
	r.recount(now)

	m.mayBeRunning()
	m.heard, m.presumed = now, false
	m.witness = m.witness && enrol.Term != 0 // Without a term, it has restarted.
	m.Link, m.Rack, m.reported, m.nextBeat, m.cursor = link, enrol.Rack, false, time.Time{}, noCursor
	if enrol.Digest == r.line.digest {
		m.cursor = r.log.end()
	}
	r.sessions[link] = m
}

// Sender returns the member whose session the link is, or nil.
func (r *Roster) Sender(link wire.Link) *Member { return r.sessions[link] }

// Reported records a member's sign of life, and answers it. It returns whether
// the report is the session's first, which replaces all that is known.
func (r *Roster) Reported(now time.Time, m *Member) (first bool) {
	first = !m.reported
	m.mayBeRunning()
	m.heard, m.reported = now, true
	r.credit(now, m, first)
	r.set(m, Present)
	if first {
		r.review(now)
	}
	if !now.Before(m.nextBeat) {
		r.sendHeartbeat(m)
		m.nextBeat = now.Add(r.interval() / 2)
	}
	return first
}

func (r *Roster) sendHeartbeat(m *Member) {
	beat := &wire.Heartbeat{
		From: r.cfg.Self, Term: r.terms.latest, Members: r.present, Interval: r.interval(),
		Missing: r.missingSeeds(), Warnings: r.Warnings, Intake: r.Intake, NoQuorum: !r.quorum.held,
	}
	if r.cfg.Self.IsValid() {
		r.update(m, beat)
	}
	m.Link.Send(beat)
}

// update puts in a beat what the member's copy of the roster lacks.
func (r *Roster) update(m *Member, beat *wire.Heartbeat) {
	changed, complete := r.log.since(m.cursor)
	m.cursor = r.log.end()
	if !complete {
		beat.Reset, beat.Joined = true, r.line.addrs()
	}
	for _, addr := range changed {
		if other := r.members[addr]; other != nil && !other.nonVoter {
			beat.Joined = append(beat.Joined, addr)
		} else {
			beat.Gone = append(beat.Gone, addr)
		}
	}
	// A newcomer may be the next coordinator, and must go on visiting the dead.
	if m.nextBeat.IsZero() && m.Addr != r.cfg.Self {
		for _, addr := range r.tombstones {
			if r.members[addr] == nil {
				beat.Gone = append(beat.Gone, addr)
			}
		}
	}
}

// closed takes the end of a session or a visit.
func (r *Roster) closed(now time.Time, link wire.Link, cause wire.Cause) {
	if m := r.sessions[link]; m != nil {
		r.hangUp(m)
		r.recount(now)
	} else if r.probes.finish(link) {
		if cause == wire.Refused {
			r.refused(now, link.Peer())
		}
		if cause == wire.Stranger || cause == wire.OtherSite {
			r.rejected(now, link.Peer(), cause)
		}
		r.probeMissing(now)
	}
}

func (r *Roster) hangUp(m *Member) {
	if m.Link != nil {
		m.Link.Close()
		delete(r.sessions, m.Link)
		m.Link = nil
	}
	r.set(m, Silent)
}

// dissolve sends every member looking for another coordinator, with the roster as it ends.
func (r *Roster) dissolve() {
	for m := range r.all {
		if m.Link != nil {
			r.sendHeartbeat(m)
			m.Link.Close()
		}
	}
	r.probes.end()
}
