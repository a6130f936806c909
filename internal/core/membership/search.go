package membership

import (
	"fmt"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// search walks the line of succession, looking for a coordinator.
type search struct {
	cfg     Config
	dialer  wire.Dialer
	began   time.Time // It asks nobody before then.
	timeout time.Duration
	// stride is how long it waits before it asks more nodes at once, or asks again one that has answered. In a crowd that must
	// outlast the queue at the first in line, or all the others would get one too.
	stride time.Duration
	// inTurn is set if the hints are not all asked at once, and takesLeader if the node would have its session through one.
	inTurn, takesLeader bool
	// refusal is why the site has turned the node away, if it has.
	refusal string
	// lag is how late heartbeats were before the search. If this node's own link is the cause, every answer will be as
	// late, and asking more nodes sooner would only fill the link further.
	lag time.Duration
	// quickest is the least time that any candidate has taken to answer, or zero.
	quickest time.Duration
	// patient is set if the node has just yielded to another coordinator; see bePatient.
	patient bool
	// leaving is set if the node looks for somebody to hear its goodbye. It will not ask again, so it waits for the slow; see mayYetHear.
	leaving bool
	// busyAt is how many of the nodes ahead must have accepted a link, and not answered, for the site to count as busy and not
	// them as paused. To ask more, or to lead, would then only make more handshakes, so the walk rests for busyPatience.
	busyAt int
	// reserve is as in wire.CoordinatorInfo.
	reserve bool

	ahead []wire.Addr // the nodes that would coordinate before this node
	hints []wire.Addr // nodes that may know of a coordinator
	// The last coordinator is asked too, from lastDue on, in case only the link to it broke. The search does not wait
	// for its answer, because it has timed out once already.
	last    wire.Addr
	lastDue time.Time

	candidates []*candidate
	byAddr     map[wire.Addr]*candidate
}

// candidate is a node that the search keeps asking whom it follows.
type candidate struct {
	addr    wire.Addr
	link    wire.Link // nil between attempts
	asked   time.Time
	pending bool                  // the last question is unanswered
	failed  bool                  // since the last answer, an attempt has failed or run out of time
	cause   wire.Cause            // of that failure
	info    *wire.CoordinatorInfo // nil until answered, and once failed
	since   time.Time             // when info first named its coordinator
}

func newSearch(now time.Time, cfg Config, dialer wire.Dialer, ahead []wire.Addr, timeout, lag time.Duration) *search {
	return &search{
		cfg: cfg, dialer: dialer, began: now, timeout: timeout + 2*lag, lag: lag, stride: retryPause, busyAt: heirs,
		ahead: ahead, byAddr: map[wire.Addr]*candidate{},
	}
}

// succession lines up the roster and the seeds. The nodes that the coordinator has found slow come last.
func (e *Election) succession() []wire.Addr {
	candidates := line{order: slices.Clone(e.memory.line.order)}
	candidates.add(e.cfg.Seeds...)
	candidates.add(e.cfg.Self)
	var fast, slow []wire.Addr
	for _, addr := range candidates.addrs() {
		if slices.Contains(e.session.heartbeat.Slow, addr) {
			slow = append(slow, addr)
		} else {
			fast = append(fast, addr)
		}
	}
	return append(fast, slow...)
}

// ahead returns the nodes that would coordinate before this one. If this one is not eligible, that is all of them.
func (e *Election) ahead() []wire.Addr {
	order := e.succession()
	if !e.eligible() {
		return without(order, e.cfg.Self)
	}
	self := slices.Index(order, e.cfg.Self)
	var voters, voteless []wire.Addr
	for i, addr := range order {
		switch _, listed := e.memory.line.place(addr); {
		case i == self:
		case !listed || e.memory.line.votes(addr):
			if i < self || e.inReserve() {
				voters = append(voters, addr)
			}
		case i < self:
			voteless = append(voteless, addr)
		}
	}
	if e.inReserve() {
		return append(voters, voteless...)
	}
	// The members without a vote are spot machines, or have probably left. If one is back and coordinates too, the two will meet.
	return voters
}

// bePatient is for a node that has just made way for another coordinator. If the answers are late, it is probably this node's
// own link that is slow, and it would gain nothing by leading again. It would even lose the handshakes under way, and
// so might never get to join.
func (s *search) bePatient() {
	if s != nil {
		s.patient = true
		s.timeout *= 4
	}
}

// setLast takes the last coordinator out of the line, to be asked separately.
func (s *search) setLast(now time.Time, lost *session) {
	s.ahead = without(s.ahead, lost.coordinator)
	if lost.coordinator != s.cfg.Self {
		s.last = lost.coordinator
		s.lastDue = now
	}
	if lost.link != nil || lost.carried() && !lost.stranded { // It may only be overloaded, and a new handshake from every member would add to that.
		s.lastDue = now.Add(s.timeout)
	}
}

func (s *search) hint(addr wire.Addr) {
	if addr.IsValid() && addr != s.cfg.Self && !slices.Contains(s.hints, addr) && len(s.hints) < maxHints {
		s.hints = append(s.hints, addr)
	}
}

// step returns a candidate through which to join a coordinator, or whether it is this node's turn to lead.
func (s *search) step(now time.Time) (found *candidate, lead bool) {
	if now.Before(s.began) {
		return nil, false
	}
	for _, c := range s.candidates {
		s.maintain(now, c)
	}
	if s.last.IsValid() && !now.Before(s.lastDue) {
		s.candidate(now, s.last)
	}
	lead = true
	for _, addr := range s.dueHints(now) {
		if c := s.candidate(now, addr); c.info == nil && (!c.failed || s.awaitsHandshake(c)) {
			lead = false
		}
	}
	for _, c := range s.candidates {
		if c.info == nil || !c.info.Coordinator.IsValid() || c.info.Coordinator == s.cfg.Self {
			continue
		}
		if s.joinsThrough(now, c) {
			return c, false
		}
		lead = false // Someone still hears a coordinator.
	}
	return nil, s.walk(now) && lead && !(s.leaving && s.mayYetHear(now))
}

// mayYetHear reports whether some node has not answered although its machine is up. It may be the only one that stays.
func (s *search) mayYetHear(now time.Time) bool {
	if s.last.IsValid() {
		s.candidate(now, s.last)
	}
	return slices.ContainsFunc(s.candidates, func(c *candidate) bool { return c.info == nil && (!c.failed || c.accepted()) })
}

// joinsThrough reports whether to have a session on the link to a candidate that names a coordinator. If it names another leader,
// that one is asked.
func (s *search) joinsThrough(now time.Time, c *candidate) bool {
	leader, patience := c.info.Via, leaderPatience+2*reportInterval(c.info.Members)
	if !s.takesLeader || !leader.IsValid() || leader == s.cfg.Self || leader != c.addr && now.Sub(c.since) > patience {
		return c.info.Coordinator == c.addr || s.onlyRoute(now, c)
	}
	// It names another each time that it is asked, so that waits while this one may only be busy.
	switch other := s.candidate(now, leader); {
	case c.pending:
	case other.link == nil && now.Sub(c.asked) > retryPause:
		s.ask(now, c)
	case other.queued() && now.Sub(other.asked) < 2*crowdStride:
		c.asked = now.Add(retryPause - s.stride)
	}
	return leader == c.addr
}

// dueHints returns those that are to be asked by now. If a crowd asked them all, each would have the whole crowd in its queue.
// So one of a crowd waits for one at first, and for twice as many after each pause. That is longer once one has accepted.
func (s *search) dueHints(now time.Time) []wire.Addr {
	if !s.inTurn {
		return s.hints
	}
	pause, waiting := retryPause, 0
	for i, addr := range s.hints {
		switch c := s.candidate(now, addr); {
		case c.queued(), c.info != nil && c.info.Coordinator.IsValid():
			pause = crowdStride
		case c.failed, c.info != nil:
			continue
		}
		if waiting++; waiting >= 1<<min(now.Sub(s.began)/pause, maxDoublings) {
			return s.hints[:i+1]
		}
	}
	return s.hints
}

// awaitsHandshake reports whether to go on waiting for a candidate whose time is up.
func (s *search) awaitsHandshake(c *candidate) bool {
	return s.patient && c.queued()
}

// onlyRoute reports whether a candidate can reach a coordinator that this node cannot. It must have gone on following
// that coordinator for longer than it takes to notice a lost one.
func (s *search) onlyRoute(now time.Time, c *candidate) bool {
	direct := s.candidate(now, c.info.Coordinator)
	if direct.queued() && c.info.Members > defaultHead {
		return false // A relay would only queue again.
	}
	return direct.failed && now.Sub(c.since) > s.timeout+silenceTimeout(reportInterval(c.info.Members))
}

// walk asks the nodes ahead of this one, and reports whether all of them have failed or are not eligible. It waits for
// one silent node at a time at first, and for twice as many after each stride.
func (s *search) walk(now time.Time) bool {
	width := 1 << min(now.Sub(s.began)/(s.stride+2*s.lag), maxDoublings)
	waiting, queued := 0, 0
	for _, addr := range s.ahead {
		c := s.candidate(now, addr)
		if c.queued() {
			queued++
		}
		switch {
		case c.info != nil && s.yieldsTo(c), queued >= s.busyAt && now.Sub(s.began) < s.busyPatience():
			return false
		case c.info == nil && !c.failed:
			waiting++
			if waiting >= width {
				return false
			}
		}
	}
	return waiting == 0
}

// busyPatience is short beside what the next coordinator must wait for those nodes, if they are paused after all.
func (s *search) busyPatience() time.Duration { return min(s.cfg.DeadAfter, DefaultDeadAfter) / 3 }

// yieldsTo reports whether a node that has answered comes before this one. Each of two spot machines may take the other for a voter,
// so they go by the other's own word.
func (s *search) yieldsTo(c *candidate) bool {
	return c.info.Eligible && (!c.info.Reserve || s.reserve && Rank(c.addr) < Rank(s.cfg.Self))
}

func (s *search) candidate(now time.Time, addr wire.Addr) *candidate {
	c := s.byAddr[addr]
	if c == nil {
		c = &candidate{addr: addr}
		s.byAddr[addr] = c
		s.candidates = append(s.candidates, c)
		s.ask(now, c)
	}
	return c
}

func (s *search) maintain(now time.Time, c *candidate) {
	waited := now.Sub(c.asked)
	switch {
	case !c.pending && c.info != nil && waited <= s.stride:
	case !c.pending && waited > retryPause*time.Duration(1+len(s.candidates)/16):
		s.ask(now, c)
	case c.pending && waited > 4*s.timeout && (waited > max(acceptedProbeTimeout, s.busyPatience()) || !c.queued()) && !(s.leaving && c.accepted()):
		// TCP backs off during a network cut, so a new connection finds out sooner that the cut has healed.
		c.link.Close()
		s.closed(now, c.link, wire.Broken)
	case c.pending && waited > s.timeout:
		c.failed = true
		c.info = nil
	}
}

func (s *search) ask(now time.Time, c *candidate) {
	if c.link == nil {
		c.link = s.dialer.Dial(c.addr, s.cfg.Name, wire.ForSite)
	}
	c.link.Send(&wire.CoordinatorInfo{Ask: true})
	c.asked = now
	c.pending = true
}

func (s *search) hear(now time.Time, link wire.Link, m *wire.CoordinatorInfo) {
	c := s.byAddr[link.Peer()]
	if c == nil || c.link != link {
		s.hint(m.Coordinator) // A coordinator has come looking for this node.
		return
	}
	if c.info == nil || c.info.Coordinator != m.Coordinator {
		c.since = now
	}
	if took := now.Sub(c.asked); c.pending && (s.quickest == 0 || took < s.quickest) {
		s.quickest = took
	}
	c.info = m
	c.pending = false
	c.failed = false
}

func (s *search) closed(now time.Time, link wire.Link, cause wire.Cause) {
	if c := s.byAddr[link.Peer()]; c != nil && c.link == link {
		*c = candidate{addr: c.addr, asked: now, failed: true, cause: cause}
	}
}

// queued reports whether the candidate's machine has accepted the link, and has yet to answer on it. Starting
// again would only add to its load.
func (c *candidate) queued() bool { return c.since.IsZero() && c.accepted() }

func (c *candidate) accepted() bool { return c.link != nil && c.link.Delivery().Accepted }

// take hands the candidate's link over, so that ending the search leaves it open.
func (c *candidate) take() wire.Link {
	link := c.link
	c.link = nil
	return link
}

func (s *search) end() {
	for _, c := range s.candidates {
		if c.link != nil {
			c.link.Close()
		}
	}
}

// trouble says why the search has not ended, by naming the failure that tells the user most.
func (s *search) trouble() string {
	var worst *candidate
	for _, c := range s.candidates {
		if c.failed && (worst == nil || c.cause > worst.cause) {
			worst = c
		}
	}
	if s.refusal != "" {
		return s.refusal
	}
	if worst == nil {
		return fmt.Sprintf("looking for the coordinator of site %q", s.cfg.Name)
	}
	return fmt.Sprintf("cannot reach site %q at %s: %s", s.cfg.Name, worst.addr, worst.cause)
}
