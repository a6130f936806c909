package site

import (
	"cmp"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// Election keeps one node attached to its site's coordinator, and makes it the
// coordinator when its turn comes. It handles every ForSite link.
type Election struct {
	cfg    Config
	dialer wire.Dialer
	known  line   // the roster, as last heard
	buried graves // those lately dropped from it
	term   uint64 // the latest heard of
	saved  uint64 // the digest of the roster on disk
	calls  visits // on missing seeds

	// session is the link to the coordinator. It stays open during a search, so
	// that a coordinator that was merely slow loses nobody.
	session     wire.Link
	coordinator wire.Addr
	beat        wire.Beat // the last one
	heard       time.Time
	beaten      time.Time     // like heard, but with no allowances
	jitter      time.Duration // the worst that a beat has lately been late by
	referral    wire.Addr     // whom the coordinator last named, itself or a rival that it yields to

	search *search // non-nil while the node has no coordinator that it trusts
	roster *Roster // non-nil while the node coordinates

	askers []wire.Link             // those who want to hear of a new standing
	relays map[wire.Link]wire.Link // both ends of each relayed session
}

// NewElection starts a node's search for its site, given the roster that it
// remembers from its last run.
func NewElection(now time.Time, cfg Config, dialer wire.Dialer, remembered []wire.Addr) *Election {
	e := &Election{cfg: cfg, dialer: dialer, calls: newVisits(cfg, dialer), relays: map[wire.Link]wire.Link{}}
	e.known.add(remembered...)
	e.saved = e.known.digest
	e.seek(now, cfg.Seeds...)
	return e
}

// Session returns the link on which to report, or nil. A new link has been
// enrolled, and expects a full report next.
func (e *Election) Session() wire.Link { return e.session }

// Roster returns the site's roster while this node coordinates, and else nil.
func (e *Election) Roster() *Roster { return e.roster }

// Seeking reports whether the node has no coordinator that it trusts.
func (e *Election) Seeking() bool { return e.search != nil }

// Unanswered reports whether the last few reports have had no reply. It is the
// earliest sign that the node is cut off.
func (e *Election) Unanswered(now time.Time) bool {
	return e.search != nil || now.Sub(e.heard) > 3*e.Interval() || (e.roster != nil && !e.roster.majority())
}

// Interval returns how often to report.
func (e *Election) Interval() time.Duration { return max(e.beat.Interval, interval(0)) }

// Standing says whom this node follows.
func (e *Election) Standing() *wire.Standing {
	switch {
	case e.roster != nil:
		return e.roster.standing()
	case e.search != nil:
		return &wire.Standing{Eligible: e.eligible(), Members: 1, Gathering: e.blank()}
	default:
		return &wire.Standing{Eligible: true, Coordinator: e.coordinator, Members: e.beat.Members}
	}
}

// Successor returns who is next in line, if anyone.
func (e *Election) Successor() wire.Addr {
	for _, r := range e.known.order {
		if r.addr != e.coordinator {
			return r.addr
		}
	}
	return wire.Addr{}
}

// Warnings says what is wrong with the site, as far as this node can tell.
func (e *Election) Warnings() []string {
	if e.search != nil {
		return []string{e.search.trouble(e.cfg.Name)}
	}
	return e.beat.Warnings
}

// Intake says how pieces are entering the site, as last heard.
func (e *Election) Intake() wire.Intake { return e.beat.Intake }

// eligible keeps a node that no roster has ever listed from founding another.
func (e *Election) eligible() bool {
	_, _, listed := e.known.find(e.cfg.Self)
	return listed || len(e.cfg.Seeds) == 0 || slices.Contains(e.cfg.Seeds, e.cfg.Self)
}

// Receive takes a message from a ForSite link. It reports whether the message
// was the election's alone; the rest are for the member or the coordinator.
func (e *Election) Receive(now time.Time, link wire.Link, m wire.Message) bool {
	if other, ok := e.relays[link]; ok {
		if _, again := m.(*wire.Relay); !again { // One hop, or one link could become many.
			other.Send(m)
		}
		return true
	}
	if link == e.session {
		return e.fromCoordinator(now, m)
	}
	switch m := m.(type) {
	case *wire.Standing:
		e.hearStanding(now, link, m)
	case *wire.Remind:
		e.catchUp(now, m.Roster)
	case *wire.Relay:
		e.relay(link)
	case *wire.Enrol:
		e.forgetAsker(link)
		if e.roster == nil {
			link.Send(&wire.Goodbye{})
			link.Close()
			break
		}
		e.roster.enrol(now, link, m)
	default:
		return false
	}
	return true
}

func (e *Election) fromCoordinator(now time.Time, m wire.Message) bool {
	switch m := m.(type) {
	case *wire.Beat:
		if m.Reset {
			e.known = line{}
		}
		e.known.add(m.Joined[:min(len(m.Joined), max(0, maxMembers-len(e.known.order)))]...)
		e.known.remove(m.Gone...)
		for _, addr := range m.Gone {
			e.buried.add(addr)
		}
		e.beat = wire.Beat{Members: m.Members, Interval: m.Interval, Warnings: m.Warnings, Intake: m.Intake, Missing: m.Missing}
		if late := now.Sub(e.heard) - e.Interval(); e.search == nil || late < 2*silence(e.Interval()) {
			e.jitter = max(late, e.jitter-e.jitter/16)
		}
		e.heard, e.term, e.coordinator = now, max(e.term, m.Term), cmp.Or(m.From, e.coordinator)
		e.beaten = now
		e.endSearch()
	case *wire.Goodbye:
		e.session.Close()
		e.Closed(now, e.session, wire.Broken)
	case *wire.Standing:
		e.referral = m.Coordinator
	default:
		return false
	}
	return true
}

func (e *Election) hearStanding(now time.Time, link wire.Link, m *wire.Standing) {
	e.remind(link, m)
	e.calls.finish(link)
	if m.Ask {
		if !slices.Contains(e.askers, link) {
			e.askers = append(e.askers, link)
		}
		link.Send(e.Standing())
	}
	switch {
	case e.roster != nil:
		if e.roster.outranked(now, link, m) {
			e.roster.refer(m)
			e.resign()
			e.seek(now, link.Peer())
		}
	case e.search != nil:
		e.search.hear(now, link, m)
		e.advance(now)
	}
}

// relay serves a member that can reach this node but not the coordinator.
func (e *Election) relay(link wire.Link) {
	e.forgetAsker(link)
	if e.search != nil || e.roster != nil || e.coordinator == link.Peer() {
		link.Close()
		return
	}
	onward := e.dialer.Dial(e.coordinator, e.cfg.Name, wire.ForSite)
	e.relays[link], e.relays[onward] = onward, link
}

// Closed takes the end of a ForSite link.
func (e *Election) Closed(now time.Time, link wire.Link, cause wire.Cause) {
	e.forgetAsker(link)
	e.calls.finish(link)
	if other, ok := e.relays[link]; ok {
		other.Close()
		delete(e.relays, link)
		delete(e.relays, other)
	}
	switch {
	case link == e.session:
		e.session = nil
		e.resign()
		if e.referral == e.coordinator {
			e.referral = wire.Addr{}
		}
		e.seek(now, e.referral)
	case e.roster != nil:
		e.roster.closed(now, link, cause)
	case e.search != nil:
		e.search.closed(now, link, cause)
		e.advance(now)
	}
}

// Tick lets time pass.
func (e *Election) Tick(now time.Time) {
	switch {
	case e.roster != nil:
		e.roster.tick(now)
	case e.search != nil:
		e.advance(now)
	case now.Sub(e.heard) > silence(e.Interval())+2*e.jitter:
		// A coordinator that is short of CPU is better kept: replacing it costs
		// every member a handshake, and the successor would be as short.
		e.seek(now)
	}
	e.callOnSeeds(now)
}

// Stalled says that this node itself did not run for a while, so that it does
// not hold that silence against others.
func (e *Election) Stalled(now time.Time, d time.Duration) {
	e.heard = e.heard.Add(d)
	e.calls.stalled(d)
	if e.search != nil {
		e.search.stalled(d)
	}
	if e.roster != nil {
		e.roster.stalled(now, d)
	} else if e.session != nil && d > e.cfg.DeadAfter/2 {
		// It may have been given up, and the leases waiting in the session given to others.
		e.session.Close()
		e.Closed(now, e.session, wire.Broken)
	}
}

// Leave tells the site not to wait for this node. The election is over.
func (e *Election) Leave(now time.Time) {
	if e.roster != nil {
		e.roster.bury(now, e.cfg.Self)
		e.resign()
	} else if e.session != nil {
		e.session.Send(&wire.Goodbye{})
		e.session.Close()
	}
}

func (e *Election) seek(now time.Time, hints ...wire.Addr) {
	if e.search == nil {
		e.search = newSearch(now, e, hints)
		e.announce()
	}
	e.advance(now)
}

// advance acts on the search as it now stands.
func (e *Election) advance(now time.Time) {
	found, lead := e.search.step(now)
	switch {
	case found != nil:
		link := found.take()
		if found.standing.Coordinator != found.addr {
			link.Send(&wire.Relay{})
		}
		e.follow(now, link, found.standing)
	case lead && e.eligible():
		e.roster = newRoster(now, cmp.Or(e.beaten, now), e.cfg, e.dialer, e.known.addrs(), e.coordinator)
		e.roster.scout.buried = slices.Clone(e.buried)
		e.follow(now, e.dialer.Dial(e.cfg.Self, e.cfg.Name, wire.ForSite), e.roster.standing())
	}
}

func (e *Election) follow(now time.Time, link wire.Link, standing *wire.Standing) {
	if e.session != nil {
		e.session.Close()
	}
	e.session, e.coordinator, e.referral = link, standing.Coordinator, wire.Addr{}
	e.beat.Members, e.jitter = standing.Members, e.jitter/2
	// A new coordinator has the whole site's first reports to read.
	e.heard = now.Add(patience(len(e.known.order)))
	link.Send(&wire.Enrol{Member: e.cfg.Self, Rack: e.cfg.Rack, Digest: e.known.digest, Term: e.term})
	e.endSearch()
}

func (e *Election) endSearch() {
	if e.search != nil {
		e.search.end()
		e.search = nil
		e.announce()
	}
}

func (e *Election) resign() {
	if e.roster == nil {
		return
	}
	e.roster.dissolve()
	e.known = e.roster.line
	if e.session != nil {
		e.session.Close()
	}
	e.roster, e.session, e.coordinator = nil, nil, wire.Addr{}
}

func (e *Election) announce() {
	standing := e.Standing()
	for _, link := range e.askers {
		link.Send(standing)
	}
}

func (e *Election) forgetAsker(link wire.Link) {
	e.askers = slices.DeleteFunc(e.askers, func(l wire.Link) bool { return l == link })
}
