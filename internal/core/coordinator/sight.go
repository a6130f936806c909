package coordinator

import (
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/budget"
	"github.com/kettle-swarm/kettle/internal/core/membership"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// sight is whether the coordinator's accounts cover all that the origin has sent.
// They do if they were inherited from the latest term of any other coordinator's,
// or once every member has reported.
type sight struct {
	roster *membership.Roster
	book   *budget.Book
	// knows is the last term of which the accounts cover every member.
	knows uint64
	// complete is set while no member is yet to report, so nothing inherited matters.
	complete bool
	// needsNewTerm is set from the loss of a successor until a new term outdates its copy.
	needsNewTerm bool
}

// inherit takes in a copy from some earlier coordinator, if there is one.
func (s *sight) inherit(now time.Time, m *wire.ReplicateBudget) {
	if m == nil || (s.complete && m.Term <= s.knows) {
		return
	}
	s.roster.HearTerm(now, m.Term)
	s.book.Inherit(m.Accounts)
	s.knows, s.complete = max(s.knows, m.Term), false
}

// review opens a term if one is due, and reports whether a member may be alive that
// holds who knows what. Only a coordinator that is not blocked may call it.
func (s *sight) review(now time.Time) (budgetUnknown bool) {
	if latest, foreign := s.roster.Terms(); latest == foreign || s.needsNewTerm {
		s.roster.OpenTerm()
		s.needsNewTerm = false
	}
	if !s.roster.UpToDate(now) {
		return true
	}
	latest, foreign := s.roster.Terms()
	informed := s.knows != 0 && s.knows >= foreign
	if s.complete = s.complete && s.knows > foreign; !s.complete && s.roster.Awaited() == 0 {
		s.complete = true
		s.book.Disinherit()
		if !informed {
			s.book.Reconstruct()
		}
	}
	if s.complete || informed {
		s.knows = latest
	}
	return s.knows != latest
}
