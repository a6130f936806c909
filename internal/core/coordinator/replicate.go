package coordinator

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/budget"
	"github.com/kettle-swarm/kettle/internal/core/membership"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// standbys is how many successors keep a copy of the accounts.
	standbys = 3
	// confirmWait is how long a successor may hold up the site's leases. It is
	// longer than a cut-off one takes to fall silent.
	confirmWait = 3 * time.Second
)

// standby keeps the successors' copies of the accounts up to date. Each has been
// sent exactly what is in sent, and has confirmed a round no later than asked.
type standby struct {
	self   wire.Addr
	roster *membership.Roster

	sent       budget.Copy
	asked      uint64
	successors []successor
	// deaf are the sessions that go on reporting and confirm nothing.
	deaf []wire.Link
}

// successor is a member that has been sent all the accounts.
type successor struct {
	link      wire.Link
	confirmed uint64
	current   time.Time // when it last confirmed a round, or had none to confirm
}

// line returns the members that ought to have a copy now, in order of succession.
func (s *standby) line() []*membership.Member {
	s.deaf = slices.DeleteFunc(s.deaf, func(link wire.Link) bool { return s.roster.Sender(link) == nil })
	members := slices.DeleteFunc(s.roster.Present(standbys+1+len(s.deaf)), func(m *membership.Member) bool {
		return m.Addr == s.self || slices.Contains(s.deaf, m.Link)
	})
	return members[:min(len(members), standbys)]
}

// dismiss drops the successors that are no longer in the line, and reports whether
// there were any. Their copies are out of date from now on, and they may not know it.
func (s *standby) dismiss(line []*membership.Member) bool {
	before := len(s.successors)
	s.successors = slices.DeleteFunc(s.successors, func(k successor) bool {
		if slices.ContainsFunc(line, func(m *membership.Member) bool { return m.Link == k.link }) {
			return false
		}
		// One that has fallen silent keeps its copy, and may be about to lead by it.
		if m := s.roster.Sender(k.link); m != nil && m.Present() {
			k.link.Send(&wire.ReplicateBudget{Reset: true})
		}
		return true
	})
	return len(s.successors) < before
}

// update sends the successors what is new in an update, and everything to those of
// the line that have no copy yet.
func (s *standby) update(now time.Time, line []*membership.Member, update *wire.ReplicateBudget) {
	update.Accounts = slices.DeleteFunc(update.Accounts, func(a wire.Account) bool { return !s.sent.Lacks(a) })
	news := len(update.Accounts) > 0 || update.Term != s.sent.Term() || update.Round > s.asked
	s.sent.Update(update)
	s.asked = max(s.asked, update.Round)
	for _, m := range line {
		if !slices.ContainsFunc(s.successors, func(k successor) bool { return k.link == m.Link }) {
			s.successors = append(s.successors, successor{link: m.Link, current: now})
			m.Link.Send(&wire.ReplicateBudget{Reset: true, Term: update.Term, Accounts: s.sent.List(), Round: update.Round})
		} else if news {
			m.Link.Send(update)
		}
	}
}

func (s *standby) confirm(now time.Time, link wire.Link, round uint64) {
	s.deaf = slices.DeleteFunc(s.deaf, func(other wire.Link) bool { return other == link })
	for i, k := range s.successors {
		if k.link == link && round > k.confirmed {
			s.successors[i].confirmed, s.successors[i].current = round, now
		}
	}
}

// confirmed returns the last round that every successor has. All are needed: if
// the site splits, whichever of them is with the majority will lead it.
func (s *standby) confirmed() uint64 {
	round := s.asked
	for _, k := range s.successors {
		round = min(round, k.confirmed)
	}
	return round
}

// passOverDeaf gives up on the successors that hear nothing of what they are sent,
// while what they send still arrives. Waiting says whether any lease is held up.
func (s *standby) passOverDeaf(now time.Time, waiting bool) {
	for i, k := range s.successors {
		if !waiting || k.confirmed >= s.asked {
			s.successors[i].current = now
		} else if now.Sub(k.current) > confirmWait && !slices.Contains(s.deaf, k.link) {
			s.deaf = append(s.deaf, k.link)
		}
	}
}
