package membership

import (
	"cmp"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/trunk"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// This file is the coordinator's end of the sessions. The member's end is in follower.go.

// join starts a member's session, and ends any earlier one.
func (r *Roster) join(now time.Time, link wire.Link, join *wire.Join) {
	if r.sessions[link] != nil || join.Member.IsValid() != r.cfg.Self.IsValid() {
		link.Close()
		r.closed(now, link, wire.Garbled)
		return
	}
	if !r.admits(now, join.Member) {
		link.Send(&wire.Goodbye{Full: r.cfg.maxMembers()})
		link.Close()
		return
	}
	if join.Tenure.Member {
		r.noteReturn(now, r.members[join.Member])
	}
	if join.Late && r.minority.reached.IsZero() {
		r.minority.reached = now
	}
	r.minority.sizes.note(now, join.Tenure.Largest)
	m := r.findOrAdd(now, join.Member)
	hadVote := m.role == voter
	m.acquainted = join.Acquainted && m.role != nonVoter
	r.hangUp(m)
	r.hungUp(now)
	r.coverage.hearJoin(now, m, join)
	if r.abridged && m.role == nonVoter && join.Tenure.Member && !join.Voteless { // It is one of the unnamed.
		r.addVoter(now, m.Addr)
	}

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
	m.arrivedWith, m.watch = join.Edition, watch{}
	r.edition.hear(join.Edition)
	r.edition.heard = max(r.edition.heard, join.Edition)
	if join.SteppedDown {
		m.uplink.steppedDown = now
	}
	r.prober.forget(m.Addr)
	m.heard, m.unmet = now, false
	m.Link, m.progress, m.stewards = link, 0, nil
	m.uplink.delivery = wire.Delivery{}
	m.Rack, m.formerly, m.Spot, m.tenure = join.Rack, join.Formerly, join.Spot, join.Tenure
	if !hadVote {
		r.noteReunion(m)
	}
	m.directory = r.registrar.CursorOf(join.Directory)
	m.stateJoin(join)
	if r.agreed() {
		r.countReunion(m)
	}
	r.mayBeRunning(m)
	m.nextHeartbeat = time.Time{}
	m.cursor, m.stamp = noCursor, 0
	m.knows, m.saves, m.sentStamp, m.savedEdition = noCursor, noCursor, 0, 0
	if join.Digest == r.line.digest && !join.Abridged {
		m.cursor = r.log.end()
	}
	m.hearAbridged(join)
	r.keepSteward(m, join)
	r.sessions[link] = m
	r.cfg.tellSession(m.Addr, link)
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
	m.heard, m.reported, m.slept, m.reportsEvery = now, now, 0, m.interval
	m.uplink.reported, m.stamp = report.Uplink, cmp.Or(report.Roster, m.stamp)
	m.saving, m.prompted, m.asked = report.Saving, false, time.Time{}
	if m.stamp == m.sentStamp {
		m.knows = m.cursor
	}
	if m.stamp == m.sentStamp && !m.saving && !first {
		m.saves, m.savedEdition, m.everSaves = m.cursor, m.edition.Number, max(m.everSaves, m.cursor)
	}
	r.coverage.hearReport(m, report.Term, first)
	r.setPresence(m, Present)
	if first {
		r.noteMove(m)
	}
	if r.registrar.stateReport(m, report, first) || first {
		r.changed(now)
	}
	if !now.Before(m.nextHeartbeat) {
		if m.Addr != r.cfg.Self {
			r.uplinks.sampleDelivery(m)
		}
		r.beat(now, m)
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
		m.progress, m.answered = m.Link.Progress(), now
		if !m.Present() {
			continue
		}
		m.heard, m.slept = now, 0
		if now.Sub(m.nextHeartbeat) >= m.interval/2 {
			r.beat(now, m)
		}
	}
}

// standing is what a heartbeat says of its coordinator's authority.
type standing struct{ behind, noQuorum, doubtful bool }

func (r *Roster) standing() standing {
	return standing{behind: r.coverage.gap != nil, noQuorum: r.authority == minority, doubtful: !r.agreed()}
}

// beat sends a heartbeat, which also stands for the answer to any report that follows soon.
func (r *Roster) beat(now time.Time, m *Entry) {
	r.sendHeartbeat(m)
	m.nextHeartbeat = now.Add(m.interval / 2)
}

func (r *Roster) sendHeartbeat(m *Entry) {
	m.standing, m.interval = r.standing(), r.intervalFor(m)
	m.reportsEvery = max(m.reportsEvery, m.interval)
	present, all := r.Size()
	heartbeat := &wire.Heartbeat{
		From: r.cfg.Self, Term: r.coverage.latest, Behind: m.standing.behind, NoQuorum: m.standing.noQuorum,
		Members: present, Interval: m.interval, Missing: r.missingSeeds(), Warnings: r.Warnings, Intake: r.Intake,
		Slow: r.uplinks.slowAtHead, SlowBelow: r.SlowBelow, Presumed: r.presumed(),
		Doubtful: m.standing.doubtful, Absent: all - present, Prompt: m.prompted,
	}
	if r.agreed() && r.edition.Number != 0 && m.role != nonVoter {
		heartbeat.Seed = r.isAgreedSeed(m)
		m.tenure.Member, m.tenure.Seed = m.tenure.Member || !r.line.awaitsConfirmation(m.Addr), heartbeat.Seed
	}
	if !trunk.Carries(m.Link) && !slices.Equal(m.stewards, r.direct) {
		m.stewards, heartbeat.Stewards = r.direct, r.direct
	}
	switch {
	case r.abridged || !r.isSteward(m):
		r.addAbridged(heartbeat, m)
	case r.cfg.Self.IsValid():
		r.addEdition(heartbeat, m)
		r.addRosterChanges(heartbeat, m)
		r.registrar.addChanges(heartbeat, m)
	default:
		r.addEdition(heartbeat, m)
	}
	m.Link.Send(heartbeat)
}

// addRosterChanges puts in a heartbeat what the member's copy of the roster lacks.
func (r *Roster) addRosterChanges(heartbeat *wire.Heartbeat, m *Entry) {
	changed, complete := r.log.since(m.cursor)
	m.cursor, m.sentStamp, m.abridged = r.log.end(), r.Stamp(), false
	heartbeat.Unsaved = r.unsavedChanges()
	if !complete {
		heartbeat.Reset = true
		heartbeat.Joined, heartbeat.Voteless = r.line.byVote()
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
		case other.role == voteless:
			heartbeat.Voteless = append(heartbeat.Voteless, addr)
		default:
			heartbeat.Joined = append(heartbeat.Joined, addr)
		}
	}
	// A node that has just joined may be the next coordinator, which has to go on probing the dead.
	if (m.nextHeartbeat.IsZero() || !complete) && m.Addr != r.cfg.Self {
		for _, addr := range r.prober.dead.fresh() {
			if r.members[addr] == nil {
				heartbeat.Gone = append(heartbeat.Gone, addr)
			}
		}
	}
}

// closed takes the end of a session, a trunk or a probe.
func (r *Roster) closed(now time.Time, link wire.Link, cause wire.Cause) {
	r.loseTrunk(now, link)
	if m := r.sessions[link]; m != nil {
		r.hangUp(m)
		r.hungUp(now)
	} else if r.prober.finish(link) {
		// A member of another protocol supplies nothing, just as if it had stopped. But a presumed seed may be running the site.
		m := r.members[link.Peer()]
		if m != nil {
			if m.otherProtocol = (time.Time{}); cause == wire.OtherProtocol {
				m.otherProtocol = now
			}
		}
		if cause == wire.Refused || (cause == wire.OtherProtocol && m != nil && m.role != presumedVoter) {
			r.refused(now, link.Peer())
		}
		if cause == wire.Stranger || cause == wire.OtherSite || cause == wire.OtherProtocol {
			r.rejected(now, link.Peer(), cause)
		}
		r.prober.probeNext(now)
	}
}

func (r *Roster) hangUp(m *Entry) {
	if m.Link != nil {
		m.Link.Close()
		delete(r.sessions, m.Link)
		m.Link = nil
		r.cfg.tellSession(m.Addr, nil)
	}
	m.goodbye, m.departing = time.Time{}, false
	r.setPresence(m, Silent)
}

// dissolve sends every member the final roster and closes its session, so that it looks for another coordinator. A leader
// does that for its group.
func (r *Roster) dissolve() {
	r.appointStewards()
	for m := range r.all {
		if m.Link != nil {
			r.sendHeartbeat(m)
			r.cfg.tellSession(m.Addr, nil)
		}
		if m.Link != nil && !trunk.Carries(m.Link) {
			m.Link.Close()
		}
	}
	for _, t := range r.trunks.oldestFirst {
		t.Flush()
		t.Link().Close()
	}
	r.prober.end()
}
