package membership

import (
	"fmt"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// A search waits on twice as many silent candidates after each retryPause, up to 64.
	maxDoublings = 6
	maxHints     = 64
)

// search walks the line of succession, looking for a coordinator.
type search struct {
	cfg      Config
	dialer   wire.Dialer
	began    time.Time
	patience time.Duration

	ahead []wire.Addr // those who would coordinate before this node
	hints []wire.Addr // those who may know of a coordinator
	// The last coordinator is asked too, in case only the link broke. Nobody waits
	// for its answer: it has had its time.
	last    wire.Addr
	lastDue time.Time

	candidates []*candidate
	byAddr     map[wire.Addr]*candidate
}

// candidate is a standing question to one node.
type candidate struct {
	addr     wire.Addr
	link     wire.Link // nil between attempts
	asked    time.Time
	pending  bool                  // the last question is unanswered
	failed   bool                  // since the last answer, an attempt has failed or run out of time
	cause    wire.Cause            // of that failure
	standing *wire.CoordinatorInfo // nil until answered, and once failed
	since    time.Time             // when standing first named its coordinator
}

// newSearch lines up the roster and the seeds. A node that is not eligible comes last.
func newSearch(now time.Time, cfg Config, dialer wire.Dialer, roster *line, eligible bool) *search {
	candidates := line{order: slices.Clone(roster.order)}
	candidates.add(cfg.Seeds...)
	ahead := candidates.addrs()
	if place, _ := candidates.place(cfg.Self); eligible {
		ahead = ahead[:place]
	}
	return &search{
		cfg: cfg, dialer: dialer, began: now, patience: patience(roster.size()),
		ahead: ahead, byAddr: map[wire.Addr]*candidate{},
	}
}

// recall takes the last coordinator out of the line, to be asked apart.
func (s *search) recall(now time.Time, lost *session) {
	s.ahead = without(s.ahead, lost.coordinator)
	if lost.coordinator != s.cfg.Self {
		s.last, s.lastDue = lost.coordinator, now
	}
	if lost.link != nil { // If it is merely overloaded, a thousand handshakes will not help.
		s.lastDue = now.Add(s.patience)
	}
}

func (s *search) hint(addr wire.Addr) {
	if addr.IsValid() && addr != s.cfg.Self && !slices.Contains(s.hints, addr) && len(s.hints) < maxHints {
		s.hints = append(s.hints, addr)
	}
}

// step returns a probe to follow through, or whether it is this node's turn to lead.
func (s *search) step(now time.Time) (found *candidate, lead bool) {
	for _, p := range s.candidates {
		s.maintain(now, p)
	}
	if s.last.IsValid() && !now.Before(s.lastDue) {
		s.candidate(now, s.last)
	}
	lead = true
	for _, addr := range s.hints {
		if p := s.candidate(now, addr); p.standing == nil && !p.failed {
			lead = false
		}
	}
	for _, p := range s.candidates {
		if p.standing == nil || !p.standing.Coordinator.IsValid() || p.standing.Coordinator == s.cfg.Self {
			continue
		}
		if p.standing.Coordinator == p.addr || s.onlyRoute(now, p) {
			return p, false
		}
		lead = false // Someone still hears a coordinator.
	}
	return nil, s.walk(now) && lead
}

// onlyRoute reports whether p goes on following a coordinator that this node
// cannot reach, for longer than it would follow a lost one.
func (s *search) onlyRoute(now time.Time, p *candidate) bool {
	direct := s.candidate(now, p.standing.Coordinator)
	return direct.failed && now.Sub(p.since) > s.patience+silence(interval(p.standing.Members))
}

// walk asks the candidates ahead, more at once as time passes, and reports
// whether all of them are out.
func (s *search) walk(now time.Time) bool {
	width := 1 << min(now.Sub(s.began)/retryPause, maxDoublings)
	waiting := 0
	for _, addr := range s.ahead {
		switch p := s.candidate(now, addr); {
		case p.standing != nil && p.standing.Eligible:
			return false
		case p.standing == nil && !p.failed:
			if waiting++; waiting >= width {
				return false
			}
		}
	}
	return waiting == 0
}

func (s *search) candidate(now time.Time, addr wire.Addr) *candidate {
	p := s.byAddr[addr]
	if p == nil {
		p = &candidate{addr: addr}
		s.byAddr[addr], s.candidates = p, append(s.candidates, p)
		s.ask(now, p)
	}
	return p
}

func (s *search) maintain(now time.Time, p *candidate) {
	waited := now.Sub(p.asked)
	switch {
	case !p.pending && waited > retryPause*time.Duration(1+len(s.candidates)/16):
		s.ask(now, p)
	case p.pending && waited > 4*s.patience:
		// TCP backs off for longer than a healed network should have to wait.
		p.link.Close()
		s.closed(now, p.link, wire.Broken)
	case p.pending && waited > s.patience:
		p.failed, p.standing = true, nil
	}
}

func (s *search) ask(now time.Time, p *candidate) {
	if p.link == nil {
		p.link = s.dialer.Dial(p.addr, s.cfg.Name, wire.ForSite)
	}
	p.link.Send(&wire.CoordinatorInfo{Ask: true})
	p.asked, p.pending = now, true
}

func (s *search) hear(now time.Time, link wire.Link, m *wire.CoordinatorInfo) {
	p := s.byAddr[link.Peer()]
	if p == nil || p.link != link {
		s.hint(m.Coordinator) // A coordinator has come looking for this node.
		return
	}
	if p.standing == nil || p.standing.Coordinator != m.Coordinator {
		p.since = now
	}
	p.standing, p.pending, p.failed = m, false, false
}

func (s *search) closed(now time.Time, link wire.Link, cause wire.Cause) {
	if p := s.byAddr[link.Peer()]; p != nil && p.link == link {
		*p = candidate{addr: p.addr, asked: now, failed: true, cause: cause}
	}
}

// take hands the probe's link over, so that ending the search leaves it open.
func (p *candidate) take() wire.Link {
	link := p.link
	p.link = nil
	return link
}

func (s *search) end() {
	for _, p := range s.candidates {
		if p.link != nil {
			p.link.Close()
		}
	}
}

// trouble explains the search by its most telling failure.
func (s *search) trouble() string {
	var worst *candidate
	for _, p := range s.candidates {
		if p.failed && (worst == nil || p.cause > worst.cause) {
			worst = p
		}
	}
	if worst == nil {
		return fmt.Sprintf("looking for the coordinator of site %q", s.cfg.Name)
	}
	return fmt.Sprintf("cannot reach site %q at %s: %s", s.cfg.Name, worst.addr, worst.cause)
}
