package membership

import (
	"cmp"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// This file is the coordinator's end of the sessions. The member's end is in follower.go.

// join starts a member's session, and ends any earlier one.
func (r *Roster) join(now time.Time, link wire.Link, join *wire.Join) {
	if r.sessions[link] != nil || len(r.members) > maxMembers || join.Member.IsValid() != r.cfg.Self.IsValid() {
		link.Close()
		r.closed(now, link, wire.Garbled)
		return
	}
	if join.Tenure.Member {
		r.noteReturn(now, r.members[join.Member])
	}
	r.noteReunion(r.members[join.Member], join)
	r.minority.sizes.note(now, join.Tenure.Largest)
	m := r.findOrAdd(now, join.Member)
	r.hangUp(m)
	r.recount(now)
	r.coverage.hearJoin(now, join)

	if m.role == presumedVoter && r.edition.Number != 0 {
		r.addToLine(m, voteless)
	} else if m.role == presumedVoter {
		r.setRole(m, voter)
	}
	// It may have handed its vote to another coordinator. That makes no new edition in a minority, so ours proves nothing.
	if join.Voteless && m.role == voter && !r.isLastVoter(m) {
		r.addToLine(m, voteless)
		r.line.confirm(func(c voteChange) bool { return c.addr == m.Addr })
	}
	m.left, m.accounted, m.waived, m.visiting = false, false, false, join.Leaving
	m.arrivedWith = join.Edition
	r.hearEdition(join.Edition)
	r.edition.heard = max(r.edition.heard, join.Edition)
	if join.SteppedDown {
		m.uplink.steppedDown = now
	}
	r.probes.forget(m.Addr)
	m.heard, m.unmet = now, false
	m.Link, m.progress = link, 0
	m.uplink.delivery = wire.Delivery{}
	m.Rack, m.formerly, m.Spot, m.tenure = join.Rack, join.Formerly, join.Spot, join.Tenure
	r.mayBeRunning(m)
	m.nextHeartbeat = time.Time{}
	m.cursor, m.stamp = noCursor, 0
	m.knows, m.sentStamp = noCursor, 0
	if join.Digest == r.line.digest {
		m.cursor = r.log.end()
	}
	r.sessions[link] = m
}

// Sender returns the member whose session the link is, or nil.
func (r *Roster) Sender(link wire.Link) *Entry { return r.sessions[link] }

// Reported takes a member's report, and answers with a heartbeat if one is due. It returns whether
// the report is the first of its session, which replaces all that is known of the member.
func (r *Roster) Reported(now time.Time, m *Entry, report *wire.Report) (first bool) {
	if m.left {
		if m.departing { // It is saving the answer, and turns to nobody else meanwhile.
			m.heard = now
		}
		return false
	}
	first = m.nextHeartbeat.IsZero()
	r.mayBeRunning(m)
	m.heard, m.reported, m.slept = now, now, 0
	m.uplink.reported, m.stamp = report.Uplink, cmp.Or(report.Roster, m.stamp)
	m.saving = report.Saving
	if m.stamp == m.sentStamp {
		m.knows = m.cursor
	}
	r.coverage.hearReport(m, report.Term, first)
	r.setPresence(m, Present)
	if first {
		r.noteMove(m)
	}
	if first || report.Keeps != m.keeps {
		r.setKeeps(m, report.Keeps)
		r.changed(now)
	}
	if !now.Before(m.nextHeartbeat) {
		r.sampleDelivery(m)
		r.sendHeartbeat(m)
		m.nextHeartbeat = now.Add(r.interval() / 2)
	}
	return first
}

// noteArrivals lets a large message that is arriving from a member stand for the reports that wait behind it. Without
// heartbeats the member would start a new session, and the message with it.
func (r *Roster) noteArrivals(now time.Time) {
	for m := range r.all {
		if m.Link == nil || m.Link.Progress() == m.progress {
			continue
		}
		m.progress = m.Link.Progress()
		if !m.Present() {
			continue
		}
		m.heard, m.slept = now, 0
		if now.Sub(m.nextHeartbeat) >= r.interval()/2 {
			r.sendHeartbeat(m)
			m.nextHeartbeat = now.Add(r.interval() / 2)
		}
	}
}

func (r *Roster) sendHeartbeat(m *Entry) {
	heartbeat := &wire.Heartbeat{
		From: r.cfg.Self, Term: r.coverage.latest, Behind: r.coverage.gap != nil, NoQuorum: r.authority == minority,
		Members: r.present, Interval: r.interval(), Missing: r.missingSeeds(), Warnings: r.Warnings, Intake: r.Intake,
		Slow: r.uplinks.slowAtHead, SlowBelow: r.SlowBelow, Presumed: r.presumed(),
		Doubtful: !r.agreed(), Absent: len(r.members) - r.present, Unsaved: r.unsavedChanges(),
	}
	if r.agreed() && r.edition.Number != 0 && m.role != nonVoter {
		heartbeat.Seed = r.isAgreedSeed(m)
		m.tenure.Member, m.tenure.Seed = m.tenure.Member || !r.line.awaitsConfirmation(m.Addr), heartbeat.Seed
	}
	r.addEdition(heartbeat, m)
	if r.cfg.Self.IsValid() {
		r.addRosterChanges(heartbeat, m)
	}
	m.Link.Send(heartbeat)
}

// addRosterChanges puts in a heartbeat what the member's copy of the roster lacks.
func (r *Roster) addRosterChanges(heartbeat *wire.Heartbeat, m *Entry) {
	changed, complete := r.log.since(m.cursor)
	m.cursor, m.sentStamp = r.log.end(), r.Stamp()
	if !complete {
		heartbeat.Reset = true
		heartbeat.Joined, heartbeat.Voteless = r.line.byVote()
		heartbeat.Keepers = r.line.keepers()
	}
	if !complete || m.nextHeartbeat.IsZero() || m.revision != r.line.revision {
		m.revision = r.line.revision
		heartbeat.Unconfirmed, heartbeat.Confirmed = r.line.unconfirmed(), complete && len(r.line.changes) == 0
	}
	for _, addr := range changed {
		other := r.members[addr]
		switch {
		case other == nil || other.role == nonVoter:
			heartbeat.Gone = append(heartbeat.Gone, addr)
			continue
		case other.role == voteless:
			heartbeat.Voteless = append(heartbeat.Voteless, addr)
		default:
			heartbeat.Joined = append(heartbeat.Joined, addr)
		}
		if other.keeps != 0 {
			heartbeat.Keepers = append(heartbeat.Keepers, wire.Keeping{Addr: addr, Digest: other.keeps})
		}
	}
	// A node that has just joined may be the next coordinator, which has to go on probing the dead.
	if m.nextHeartbeat.IsZero() && m.Addr != r.cfg.Self {
		for _, addr := range r.tombstones.fresh() {
			if r.members[addr] == nil {
				heartbeat.Gone = append(heartbeat.Gone, addr)
			}
		}
	}
}

// closed takes the end of a session or a probe.
func (r *Roster) closed(now time.Time, link wire.Link, cause wire.Cause) {
	if m := r.sessions[link]; m != nil {
		r.hangUp(m)
		r.recount(now)
	} else if r.probes.finish(link) {
		// A member of another protocol supplies nothing, just as if it had stopped. But a presumed seed may be running the site.
		m := r.members[link.Peer()]
		if cause == wire.Refused || (cause == wire.OtherProtocol && m != nil && m.role != presumedVoter) {
			r.refused(now, link.Peer())
		}
		if cause == wire.Stranger || cause == wire.OtherSite || cause == wire.OtherProtocol {
			r.rejected(now, link.Peer(), cause)
		}
		r.probeNext(now)
	}
}

func (r *Roster) hangUp(m *Entry) {
	if m.Link != nil {
		m.Link.Close()
		delete(r.sessions, m.Link)
		m.Link = nil
	}
	m.goodbye, m.departing = time.Time{}, false
	r.setPresence(m, Silent)
}

// dissolve sends every member the final roster and closes its session, so that it looks for another coordinator.
func (r *Roster) dissolve() {
	for m := range r.all {
		if m.Link != nil {
			r.sendHeartbeat(m)
			m.Link.Close()
		}
	}
	r.probes.end()
}
