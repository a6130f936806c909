package membership

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// Election keeps one node attached to its site's coordinator, and makes it the coordinator when its turn comes. It
// handles every ForSite link.
//
// The node is in one of three states: it is looking for a coordinator, it follows one, or it is one.
type Election struct {
	booted  time.Time
	cfg     Config
	dialer  wire.Dialer
	memory  memory
	session session

	// At most one of these is set.
	search *search // while the node looks for a coordinator
	roster *Roster // while the node coordinates

	steppedDown time.Time // when it last stopped coordinating because its uplink was too slow
	madeWay     time.Time // when it last did so for a lasting machine

	retired     bool // as in wire.MachineRecord
	leaving     leaving
	toldGoodbye wire.Link // the session on which it last said goodbye
	repeats     int       // how often it has lost that while it saved the answer

	askers askers
	probes probes // to missing seeds

	leadership leadership
	standby    *standby
	referrals  int // how many askers it has sent to other leaders
}

// NewElection starts a node's search for its site, given what it
// remembers from its last run.
func NewElection(now time.Time, cfg Config, dialer wire.Dialer, saved Record) *Election {
	if cfg.Carry == nil {
		cfg.Carry = wire.Link.Send
	}
	e := &Election{booted: now, cfg: cfg, dialer: dialer, probes: newProbes(cfg, dialer), askers: askers{serials: map[wire.Link]int{}}}
	e.leadership.channels, e.standby = map[wire.Link]uint64{}, &standby{Dialer: dialer}
	e.leadership.unacknowledged = map[wire.Link]arrears{}
	e.session.tell = e.cfg.tellSession
	e.memory.load(now, saved)
	if saved.Self != e.cfg.Self {
		e.memory.movedFrom = saved.Self
	}
	e.memory.blank = e.memory.line.size() == 0
	e.memory.tenure.Member = saved.wasMember(cfg.Self)
	e.seek(now, cfg.Seeds...)
	return e
}

// SetSeeds replaces the seeds and the contacts, as when their names have come to mean other addresses. The roster stays as it is, so no
// voter is lost. A search that is under way starts again, since the seeds are part of its line of succession.
func (e *Election) SetSeeds(now time.Time, seeds, contacts []wire.Addr) {
	if slices.Equal(seeds, e.cfg.Seeds) && slices.Equal(contacts, e.cfg.Contacts) {
		return
	}
	e.cfg.Seeds, e.cfg.Contacts = seeds, contacts
	if e.roster != nil {
		e.roster.cfg.Seeds, e.roster.cfg.Contacts = seeds, contacts
	}
	if e.search != nil {
		e.search.end()
		e.search = nil
		e.seek(now, seeds...)
	}
}

// Session returns the link on which to report, or nil.
func (e *Election) Session() wire.Link { return e.session.link }

// Peer returns the node at the other end of a session, even if that goes through a leader. It is unset for any other link.
func (e *Election) Peer(session wire.Link) wire.Addr {
	if session == e.session.link {
		return e.session.coordinator
	}
	if e.roster != nil && e.roster.sessions[session] != nil {
		return e.roster.sessions[session].Addr
	}
	return wire.Addr{}
}

// Sessions counts those that the node has begun. The first report of each must be a full one.
func (e *Election) Sessions() int { return e.session.serial }

// Pace returns the longest time that may pass between two ticks.
func (e *Election) Pace() time.Duration {
	if e.session.carried() || len(e.leadership.channels) > 0 {
		return min(e.Interval(), groupPulse)
	}
	return e.Interval()
}

// Interval returns how often to report.
func (e *Election) Interval() time.Duration { return e.session.interval() }

// Roster returns the site's roster while this node coordinates, and else nil.
func (e *Election) Roster() *Roster { return e.roster }

// Receive takes a message from a ForSite link. It reports whether the election has dealt with it. If not, the message
// is for the member or the coordinator.
func (e *Election) Receive(now time.Time, link wire.Link, m wire.Message) bool {
	if e.leadership.forward(link, m) {
		return true
	}
	if link == e.session.link {
		return e.fromCoordinator(now, m)
	}
	switch m := m.(type) {
	case *wire.CoordinatorInfo:
		e.hearInfo(now, link, m)
	case *wire.Remind:
		e.hearRemind(now, m)
	case *wire.Relay:
		e.carry(now, link)
	case *wire.Join:
		e.join(now, link, m)
	default:
		return false
	}
	return true
}

func (e *Election) fromCoordinator(now time.Time, m wire.Message) bool {
	e.session.hearLeader(now)
	switch m := m.(type) {
	case *wire.Heartbeat:
		e.memory.hear(now, e.cfg.Self, m)
		e.session.hear(now, m, e.Seeking())
		e.endSearch()
		if s := &e.session; m.Reset && !m.Abridged && s.carried() && !s.stranded && e.leaving == staying { // It is a steward now.
			e.follow(now, e.dialer.Dial(s.coordinator, e.cfg.Name, wire.ForSite), e.Info())
		}
	case *wire.Acquaintances:
		if e.cfg.Acquaintances = m.Contents.Members; e.cfg.KeepAcquaintances != nil {
			e.cfg.KeepAcquaintances(e.cfg.Acquaintances)
		}
	case *wire.Goodbye:
		switch {
		case m.Heard && e.leaving != staying:
			e.leaving = savingGoodbye
			e.endSavedGoodbye(now)
		case m.Full > 0 && e.leaving != staying:
			e.leaving = left
		case m.Full > 0:
			e.turnedAway(now, m.Full)
		default:
			e.loseSession(now)
		}
	case *wire.CoordinatorInfo:
		e.session.referral = m.Coordinator
		if e.session.carried() && m.Via == e.session.link.Peer() && e.leaving < savingGoodbye {
			e.follow(now, e.session.link, m)
		}
	case *wire.Relay:
		if e.session.carried() && !e.session.silent(now) {
			e.endSearch()
		}
	default:
		return false
	}
	return true
}

func (e *Election) join(now time.Time, link wire.Link, m *wire.Join) {
	e.askers.remove(link)
	if e.roster == nil {
		link.Send(&wire.Goodbye{})
		link.Close()
		return
	}
	e.roster.join(now, link, m)
}

// Closed takes the end of a ForSite link.
func (e *Election) Closed(now time.Time, link wire.Link, cause wire.Cause) {
	e.askers.remove(link)
	e.probes.finish(link)
	e.leadership.closed(now, link)
	e.standby.links = without(e.standby.links, link)
	switch {
	case link == e.session.link:
		e.loseSession(now)
	case e.roster != nil:
		e.roster.closed(now, link, cause)
	case e.search != nil:
		e.search.closed(now, link, cause)
		e.advance(now)
	}
}

// Tick lets time pass.
func (e *Election) Tick(now time.Time) {
	e.memory.noteSize(now)
	e.endSavedGoodbye(now)
	switch {
	case e.roster != nil:
		e.roster.minority.sizes.note(now, e.memory.edition.Size)
		e.roster.tick(now)
		switch {
		case e.roster.hasLeft:
			e.loseSession(now)
		case e.shouldMakeWay(now):
			e.madeWay = now
			e.loseSession(now)
		case e.roster.reviewUplinks(now) && e.steppedDown.Before(e.memory.agreedAt): // In a minority, each takeover starts its wait again.
			e.stepDown(now)
		}
	case e.search != nil || e.session.silent(now) || e.outvoted(now):
		e.seek(now)
	}
	e.session.overdue = e.session.heartbeat.Members > e.cfg.head() && e.session.quiet(now) > 2*e.Interval()
	e.tendGroup(now)
	e.tendStandby(now)
	e.probeSeeds(now)
}

// Woke says that the process was paused, and its clock with it. The rest of the site went on meanwhile.
func (e *Election) Woke(now time.Time, pause time.Duration) {
	e.session.woke(now, pause)
	if e.roster != nil {
		e.roster.woke(now, pause)
	} else if e.session.link != nil && e.mayCountAsDead(now, pause) {
		// This node may have been declared dead, and the leases that wait in its session given to others.
		e.loseSession(now)
	}
}

// mayCountAsDead reports whether a long pause, with the silence before it, has left no room for a report to be late.
func (e *Election) mayCountAsDead(now time.Time, pause time.Duration) bool {
	silence := pause + max(0, now.Sub(e.session.heard)) + silenceTimeout(reportInterval(e.SiteSize()))
	return pause > e.cfg.DeadAfter*2/3 && silence > e.cfg.DeadAfter
}

func (e *Election) loseSession(now time.Time) {
	e.session.close()
	e.resign()
	if e.session.referral == e.session.coordinator {
		e.session.referral = wire.Addr{}
	}
	e.seek(now, e.session.referral)
}

// seek starts a search, or goes on with the one under way. Hints are nodes that may
// know of a coordinator.
func (e *Election) seek(now time.Time, hints ...wire.Addr) {
	if e.leaving >= savingGoodbye {
		return
	}
	if e.search == nil {
		e.beginSearch(now, hints...)
	}
	e.advance(now)
}

func (e *Election) beginSearch(now time.Time, hints ...wire.Addr) {
	s := newSearch(now, e.cfg, e.standby, e.ahead(), e.replyTimeout(), e.session.lag())
	s.reserve, s.leaving = e.inReserve(), e.leaving != staying
	s.setLast(now, &e.session)
	newcomer := e.memory.line.size() == 0 && !e.eligible()
	ordinary := e.memory.abridged && len(e.leadership.channels) == 0 // It is neither a steward nor a leader.
	s.takesLeader = (newcomer || ordinary) && e.leaving == staying && !e.cfg.isSeed(e.cfg.Self)
	if newcomer {
		s.stride = crowdStride
	} else if e.memory.line.size() == 0 { // A first boot leases nothing without every seed that is up, and the crowd queues at each.
		s.busyAt = 1
	}
	// Any node that is ahead and answers will do, so a crowd need not all ask the same.
	inCrowd := newcomer || ordinary && e.SiteSize() > e.cfg.crowd()
	if inCrowd {
		s.ahead = e.cfg.shuffle(s.ahead)
		s.stride = max(s.stride, min(reportInterval(e.SiteSize()), crowdStride))
	}
	if !e.session.coordinator.IsValid() || !e.eligible() { // A takeover must not wait for contacts that have gone too.
		hints = slices.Concat(e.cfg.Contacts, hints)
	}
	for _, addr := range hints {
		s.hint(addr)
	}
	if s.inTurn = inCrowd; inCrowd {
		s.hints = e.cfg.shuffle(s.hints)
	}
	e.search = s
	e.tellAskers()
}

// replyTimeout is how long this node waits for an answer. In a crowded site, only a few hundred ask the same node.
func (e *Election) replyTimeout() time.Duration { return replyTimeout(min(e.SiteSize(), watchedAs)) }

// advance follows the coordinator that the search has found, or becomes one if it is this node's turn.
func (e *Election) advance(now time.Time) {
	found, lead := e.search.step(now)
	switch {
	case found != nil:
		lag := e.search.quickest
		e.session.stranded = !e.search.takesLeader || found.info.Via != found.addr
		e.follow(now, found.take(), found.info)
		e.session.jitter = max(e.session.jitter, min(lag, maxLag))
	case lead && e.leaving != staying: // There is nobody to tell.
		e.leaving = left
	case lead && e.eligible() && !e.awaitsSwampedSeed(now):
		e.roster = newRoster(now, e.cfg, e.dialer, &e.memory, &e.session)
		e.follow(now, e.dialer.Dial(e.cfg.Self, e.cfg.Name, wire.ForSite), e.roster.info())
	}
}

// awaitsSwampedSeed reports whether a crowd is asking this node, which has only just started, and a seed has neither answered nor
// refused. That one may be coordinating behind a long queue. If this node led too, thousands would have to join twice.
func (e *Election) awaitsSwampedSeed(now time.Time) bool {
	unanswered := func(c *candidate) bool { return c.pending && c.since.IsZero() && e.cfg.isSeed(c.addr) }
	return e.memory.blank && now.Sub(e.booted) < swampedPatience && len(e.askers.serials) > defaultHead &&
		slices.ContainsFunc(e.search.candidates, unanswered)
}

func (e *Election) follow(now time.Time, link wire.Link, theirs *wire.CoordinatorInfo) {
	if e.session.open(now, link, theirs, e.replyTimeout()); e.session.carried() {
		link.Send(&wire.Relay{})
		if !e.session.stranded { // Its leader watches the coordinator, and to join again would be to queue again.
			e.session.heard = now.Add(min(leaderPatience, e.cfg.DeadAfter/4))
		}
	}
	known := e.knownLine()
	_, listed := known.place(e.cfg.Self)
	link.Send(&wire.Join{
		Member: e.cfg.Self, Rack: e.cfg.Rack, Spot: e.cfg.Spot, Digest: e.memory.line.digest,
		Machine: e.cfg.Machine, Description: e.cfg.Description, Directory: e.memory.machines.Digest(),
		Term: e.memory.term, Behind: e.memory.trust != caughtUp,
		SteppedDown: now.Sub(e.steppedDown) < stepDownFor, Edition: e.memory.edition.Number,
		Formerly: e.formerly(), MovedFrom: e.memory.movedFrom, Blank: e.memory.blank,
		Voteless: listed && !known.votes(e.cfg.Self), Leaving: e.leaving != staying,
		Tenure: e.memory.tenure, Abridged: e.memory.abridged, Late: !e.memory.tenure.Member && now.Sub(e.booted) > lateJoin,
		Acquainted: len(e.cfg.Acquaintances) > 0,
	})
	e.endSearch()
	e.tendGroup(now)
}

func (e *Election) endSearch() {
	if e.search != nil {
		e.search.end()
		e.search = nil
		e.tellAskers()
	}
}

func (e *Election) resign() {
	if e.roster == nil {
		return
	}
	if e.SavingGoodbye() {
		e.leaving = savingGoodbye
	}
	e.roster.dissolve()
	e.session.close()
	e.session.coordinator = wire.Addr{}
	e.memory.line, e.memory.informant = e.roster.line, wire.Addr{}
	e.memory.edition, e.memory.abridged = e.roster.edition.Edition, e.roster.abridged
	e.memory.presumed, e.memory.machines = e.roster.presumed(), e.roster.registrar.Directory
	e.roster = nil
}
