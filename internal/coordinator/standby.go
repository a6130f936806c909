package coordinator

import (
	"maps"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/site"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// standbys is how many successors keep a copy of the accounts.
	standbys = 3
	// confirmWait is how long a successor may hold up the site's leases. It is
	// longer than a cut-off one takes to fall silent.
	confirmWait = 3 * time.Second
	// These bound what a coordinator can make a successor remember.
	maxAccounts  = 1 << 18
	maxPaidWords = 1 << 21
)

// Copy is a successor's copy of the coordinator's accounts. The zero value is no copy.
type Copy struct {
	term     uint64
	accounts map[source.Key]wire.Account
	words    int // in the accounts' Paid
}

// Update applies the coordinator's latest changes.
func (c *Copy) Update(m *wire.Standby) {
	if m.Reset || c.accounts == nil {
		c.accounts, c.words = map[source.Key]wire.Account{}, 0
	}
	c.term = m.Term
	for _, a := range m.Accounts {
		c.words -= len(c.accounts[a.Key].Paid)
		delete(c.accounts, a.Key)
		if open := a.Paid != nil || a.Spent != 0; open && len(c.accounts) < maxAccounts && c.words+len(a.Paid) <= maxPaidWords {
			c.accounts[a.Key], c.words = a, c.words+len(a.Paid)
		}
	}
}

// Handover returns the copy as a message for a new coordinator, or nil if there is none.
func (c *Copy) Handover() *wire.Standby {
	if c.term == 0 && len(c.accounts) == 0 {
		return nil
	}
	return &wire.Standby{Term: c.term, Accounts: c.list()}
}

// lacks reports whether an account differs from the copy's.
func (c *Copy) lacks(a wire.Account) bool {
	have := c.accounts[a.Key]
	return have.Spent != a.Spent || !slices.Equal(have.Paid, a.Paid)
}

func (c *Copy) list() []wire.Account {
	return slices.SortedFunc(maps.Values(c.accounts), func(a, b wire.Account) int { return a.Key.Compare(b.Key) })
}

// standby is the coordinator's side of both copies: the one it inherited, and
// the one it keeps its successors up to date with.
type standby struct {
	began time.Time
	// knows is the last term of which the accounts cover every member.
	knows uint64
	// complete is set while no member is yet to report, so nothing inherited matters.
	complete bool
	// bereft is set from the loss of a keeper until a new term outdates its copy.
	bereft bool

	sent    Copy
	asked   uint64 // the last round that successors were asked to confirm
	keepers []keeper
	// deaf are the sessions that go on reporting and confirm nothing.
	deaf []wire.Link
}

// keeper is a successor that has been sent all the accounts.
type keeper struct {
	link      wire.Link
	confirmed uint64
	current   time.Time // when it last confirmed a round, or had none to confirm
}

func (s *standby) overdue(now time.Time) bool { return now.Sub(s.began) > 3*time.Second }

// inherit takes in a copy from some earlier coordinator.
func (c *Coordinator) inherit(m *wire.Standby) {
	s := &c.standby
	if m == nil || (s.complete && m.Term <= s.knows) {
		return
	}
	c.roster.HearTerm(c.now, m.Term)
	c.table.Inherit(m.Accounts)
	s.knows, s.complete = max(s.knows, m.Term), false
}

// blind reports whether a member may be alive that holds who knows what. Only a
// coordinator that is not blocked may ask.
func (c *Coordinator) blind() bool {
	s := &c.standby
	if latest, foreign := c.roster.Terms(); latest == foreign || s.bereft {
		c.roster.OpenTerm()
		s.bereft = false
	}
	if !c.roster.Abreast(c.now) {
		return true
	}
	latest, foreign := c.roster.Terms()
	informed := s.knows != 0 && s.knows >= foreign
	if s.complete = s.complete && s.knows > foreign; !s.complete && c.roster.Awaited() == 0 {
		s.complete = true
		c.table.Disinherit()
		if !informed {
			c.table.Forfeit()
		}
	}
	if s.complete || informed {
		s.knows = latest
	}
	return s.knows != latest
}

func (c *Coordinator) successors() []*site.Member {
	s := &c.standby
	s.deaf = slices.DeleteFunc(s.deaf, func(link wire.Link) bool { return c.roster.Sender(link) == nil })
	members := slices.DeleteFunc(c.roster.Present(standbys+1+len(s.deaf)), func(m *site.Member) bool {
		return m.Addr == c.cfg.Self || slices.Contains(s.deaf, m.Link)
	})
	return members[:min(len(members), standbys)]
}

// passOverDeaf gives up on the successors that hear nothing of what they are sent,
// while what they send still arrives.
func (s *standby) passOverDeaf(now time.Time, waiting bool) {
	for i, k := range s.keepers {
		if !waiting || k.confirmed >= s.asked {
			s.keepers[i].current = now
		} else if now.Sub(k.current) > confirmWait && !slices.Contains(s.deaf, k.link) {
			s.deaf = append(s.deaf, k.link)
		}
	}
}

// copyTo brings the successors' copies up to date.
func (c *Coordinator) copyTo(successors []*site.Member) {
	s := &c.standby
	update := &wire.Standby{Term: s.knows, Round: c.table.Drafts()}
	for _, a := range c.table.Changed() {
		if s.sent.lacks(a) {
			update.Accounts = append(update.Accounts, a)
		}
	}
	news := len(update.Accounts) > 0 || s.knows != s.sent.term || update.Round > s.asked
	s.sent.Update(update)
	s.asked = max(s.asked, update.Round)

	s.keepers = slices.DeleteFunc(s.keepers, func(k keeper) bool {
		former := !slices.ContainsFunc(successors, func(m *site.Member) bool { return m.Link == k.link })
		if former {
			// One that has fallen silent keeps its copy, and may be about to lead by it.
			if m := c.roster.Sender(k.link); m != nil && m.Present() {
				k.link.Send(&wire.Standby{Reset: true})
			}
			s.bereft = true
		} else if news {
			k.link.Send(update)
		}
		return former
	})
	for _, m := range successors {
		if !slices.ContainsFunc(s.keepers, func(k keeper) bool { return k.link == m.Link }) {
			s.keepers = append(s.keepers, keeper{link: m.Link, current: c.now})
			m.Link.Send(&wire.Standby{Reset: true, Term: s.knows, Accounts: s.sent.list(), Round: update.Round})
		}
	}
}

func (s *standby) confirm(now time.Time, link wire.Link, round uint64) {
	s.deaf = slices.DeleteFunc(s.deaf, func(other wire.Link) bool { return other == link })
	for i, k := range s.keepers {
		if k.link == link && round > k.confirmed {
			s.keepers[i].confirmed, s.keepers[i].current = round, now
		}
	}
}

// confirmed returns the last round that every successor has. All are needed: if
// the site splits, whichever of them is with the majority will lead it.
func (s *standby) confirmed() uint64 {
	round := s.asked
	for _, k := range s.keepers {
		round = min(round, k.confirmed)
	}
	return round
}
