package membership

import (
	"cmp"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// session is a member's end of its session with the coordinator. The coordinator has one with itself.
type session struct {
	tell func(wire.Addr, wire.Link) // is Config.Session

	// link stays open during a search, so that a coordinator that was only slow keeps its members.
	link        wire.Link
	coordinator wire.Addr // kept after the link has closed
	referral    wire.Addr // whom the coordinator last named: itself, or a rival to which it is yielding

	heartbeat wire.Heartbeat // the last one, without its changes to the roster
	heard     time.Time      // when it came; a new session starts with some extra time
	jitter    time.Duration  // the most that a heartbeat has lately been late by

	// informed is the last time at which a coordinator is known to have been running, and sure that no other was
	// granting leases.
	informed time.Time
	// Heartbeats that are read between a pause of this node's and drained may have waited in the socket.
	drained time.Time

	// serial counts the sessions, since a leader's member has many on one link.
	serial int
	// leaderHeard is when the leader was last heard, if the session goes through one. Stranded is set if it must, because the
	// coordinator cannot be reached.
	leaderHeard  time.Time
	stranded     bool
	leaderJitter time.Duration // as jitter
	// overdue is set in a large site if the coordinator was about to count as silent at the last tick.
	overdue bool

	// progress is the link's, and stirred is when that last rose.
	progress int64
	stirred  time.Time
}

// interval is how often the coordinator wants a report.
func (s *session) interval() time.Duration { return max(s.heartbeat.Interval, reportInterval(0)) }

// open moves the session to a new link. A new coordinator gets a grace period, because it has the first reports of the
// whole site to read.
func (s *session) open(now time.Time, link wire.Link, theirs *wire.CoordinatorInfo, grace time.Duration) {
	if link != s.link {
		s.close()
	} else {
		s.tell(s.coordinator, nil)
	}
	s.tell(theirs.Coordinator, link)
	s.link, s.serial, s.leaderHeard = link, s.serial+1, time.Time{}
	if link.Peer() != theirs.Coordinator || theirs.Via == link.Peer() && link.Peer().IsValid() {
		s.leaderHeard = now
	}
	s.progress, s.stirred = link.Progress(), time.Time{}
	s.coordinator = theirs.Coordinator
	s.referral = wire.Addr{}
	s.heartbeat.Members = theirs.Members
	s.heard = now.Add(grace)
	s.jitter /= 2
	s.heartbeat.Behind = false
	s.heartbeat.Doubtful = true
	s.heartbeat.NoQuorum = true // Only the new coordinator's own heartbeat can say otherwise.
}

// carried reports whether the session goes through a leader, or did.
func (s *session) carried() bool { return !s.leaderHeard.IsZero() }

// hearLeader takes any message from the session's link.
func (s *session) hearLeader(now time.Time) {
	if s.carried() {
		late := min(now.Sub(s.leaderHeard)-groupPulse, maxLag)
		s.leaderHeard, s.leaderJitter = now, max(late, s.leaderJitter-s.leaderJitter/32)
	}
}

// leaderTimeout is how long a leader may be silent. A larger site can wait longer, since a group is less of what is under way, and
// a congested network would have more handshakes to carry.
func (s *session) leaderTimeout() time.Duration {
	return silenceTimeout(min(max(groupPulse, s.interval()/4), 2*groupPulse)) + 2*s.leaderJitter
}

func (s *session) close() {
	if s.link != nil {
		s.link.Close()
		s.link = nil
		s.tell(s.coordinator, nil)
	}
}

// hear takes a heartbeat. One that ends a long search was held up by a network cut, and does not count as jitter.
func (s *session) hear(now time.Time, heartbeat *wire.Heartbeat, seeking bool) {
	prompted := s.heartbeat.Prompt || heartbeat.Prompt // Two may be read before the next report.
	s.heartbeat = *heartbeat
	s.heartbeat.Prompt = prompted
	s.heartbeat.Joined = nil
	s.heartbeat.Voteless = nil
	s.heartbeat.Unconfirmed = nil
	s.heartbeat.Gone = nil
	s.heartbeat.Directory = nil
	if late := now.Sub(s.heard) - s.interval(); !seeking || late < 2*silenceTimeout(s.interval()) {
		s.jitter = max(late, s.jitter-s.jitter/16)
	}
	s.heard = now
	if from := heartbeat.From; from.IsValid() && from != s.coordinator { // Its leader had turned to another.
		s.tell(s.coordinator, nil)
		s.tell(from, s.link)
		s.coordinator = from
	}
	if now.Before(s.drained) {
		return
	}
	if s.informed.IsZero() || (!heartbeat.Behind && !heartbeat.NoQuorum) {
		s.informed = now
	}
}

// woke takes a pause of this node's. Another coordinator may have taken over during it, so it adds to the age of the
// last heartbeat.
func (s *session) woke(now time.Time, pause time.Duration) {
	if !s.informed.IsZero() {
		s.informed = s.informed.Add(-pause)
	}
	if pause > silenceTimeout(s.interval())/2 {
		s.drained = now.Add(retryPause)
	}
}

// lag is how late answers may be because of this node's own link. Where heartbeats are seldom, urgent reports shift them by
// seconds, which says nothing of that.
func (s *session) lag() time.Duration {
	if s.carried() {
		return min(s.jitter, retryPause)
	}
	return s.jitter
}

// silent reports whether it is time to look for another coordinator. One whose heartbeats have been irregular gets
// longer. It is probably short of CPU, its successor would be too, and replacing it costs every member a handshake.
func (s *session) silent(now time.Time) bool {
	quiet := s.quiet(now)
	if s.carried() && now.Sub(s.leaderHeard) > s.leaderTimeout() && now.Sub(s.stirred) > groupPulse {
		return true
	}
	if s.carried() && !s.stranded { // Its leader has the time to find the next coordinator first.
		quiet -= maxLag
	}
	return quiet > silenceTimeout(s.interval())+2*s.jitter
}

// quiet returns for how long the coordinator has shown no sign of life. A large message that is still arriving is one,
// because heartbeats wait behind it, and a new session would begin it again.
func (s *session) quiet(now time.Time) time.Duration {
	if s.link != nil && s.link.Progress() != s.progress {
		s.progress, s.stirred = s.link.Progress(), now
	}
	if s.stirred.After(s.heard) {
		return now.Sub(s.stirred)
	}
	return now.Sub(s.heard)
}

// late reports whether two heartbeats have been missed. That is sooner than the coordinator counts as silent.
func (s *session) late(now time.Time) bool {
	last := s.informed
	if s.heartbeat.Behind {
		last = s.heard
	}
	return now.Sub(last) > 2*s.interval()
}

// leaderlessSince returns the time from which another coordinator may have granted leases without this node knowing.
func (s *session) leaderlessSince(now time.Time) time.Time { return cmp.Or(s.informed, now) }
