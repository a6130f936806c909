package membership

import (
	"cmp"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// session is a member's end of its session. The coordinator has one with itself.
type session struct {
	// link stays open during a search, so that a coordinator that was merely slow
	// loses nobody.
	link        wire.Link
	coordinator wire.Addr // it outlasts the link
	referral    wire.Addr // whom the coordinator last named: itself, or a rival that it yields to

	beat   wire.Heartbeat // the last one, without its changes to the roster
	beaten time.Time      // when the last one came that cannot have waited out a freeze
	thawed time.Time      // until when, after a freeze, what it reads may be from before
	heard  time.Time      // like beaten, but with allowances for a new coordinator and for stalls
	jitter time.Duration  // the worst that a beat has lately been late by
}

// interval is how often the coordinator wants a report.
func (s *session) interval() time.Duration { return max(s.beat.Interval, interval(0)) }

// open moves the session to a new link. A new coordinator gets some grace, since it
// has the whole site's first reports to read.
func (s *session) open(now time.Time, link wire.Link, theirs *wire.CoordinatorInfo, grace time.Duration) {
	s.close()
	s.link, s.coordinator, s.referral = link, theirs.Coordinator, wire.Addr{}
	s.beat.NoQuorum = true // Only the new coordinator's own heartbeat can say otherwise.
	s.beat.Members, s.jitter, s.heard = theirs.Members, s.jitter/2, now.Add(grace)
}

func (s *session) close() {
	if s.link != nil {
		s.link.Close()
		s.link = nil
	}
}

// hear takes a beat. One that ends a long search tells of a cut, and not of jitter.
func (s *session) hear(now time.Time, beat *wire.Heartbeat, seeking bool) {
	s.beat = *beat
	s.beat.Joined, s.beat.Gone = nil, nil
	if late := now.Sub(s.heard) - s.interval(); !seeking || late < 2*silence(s.interval()) {
		s.jitter = max(late, s.jitter-s.jitter/16)
	}
	s.heard, s.coordinator = now, cmp.Or(beat.From, s.coordinator)
	if !now.Before(s.thawed) {
		s.beaten = now
	}
}

// woke takes a pause of this node's. Another coordinator may have taken over during it, so it adds to the age of
// the last heartbeat.
func (s *session) woke(now time.Time, pause time.Duration) {
	if !s.beaten.IsZero() {
		s.beaten = s.beaten.Add(-pause)
	}
	if pause > silence(s.interval())/2 {
		s.thawed = now.Add(retryPause)
	}
}

// silent reports whether it is time to look for another coordinator. One that is short
// of CPU is better kept: replacing it costs every member a handshake, and the successor
// would be as short.
func (s *session) silent(now time.Time) bool {
	return now.Sub(s.heard) > silence(s.interval())+2*s.jitter
}

// vacantSince returns the last time at which this node knows who coordinated.
func (s *session) vacantSince(now time.Time) time.Time { return cmp.Or(s.beaten, now) }
