package lease_test

import (
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/core/coordinator/budget"
	"github.com/kettle-swarm/kettle/internal/pack"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

// beginSealing has the first member return its lease with the whole pack, which it has yet to seal.
func (s *site) beginSealing(files pack.Table) {
	m, key := s.members[0], files.Key()
	s.reportWhole(files)
	s.Return(s.now, m.Member, wire.Return{ID: m.leases[0].ID, Bytes: key.Size})
}

func (s *site) reportWhole(files pack.Table) {
	key := files.Key()
	s.members[0].cutOff = true
	all := wire.Pack(wiretest.Run(key, 0, key.Layout().Pieces()))
	s.Tracker.Update(s.members[0].Member, wire.Holding{Key: key, State: wire.Partial, Held: all, Want: wire.Want{Release: 1, Origin: true}})
}

// rejoin begins a session of the first member, which has no lease and has yet to list its files.
func (s *site) rejoin() {
	m := s.members[0]
	s.Tracker.SetPresent(m.Member, true)
	s.Tracker.StartSession(m.Member, &wire.Inventory{More: true}, 0)
	s.Adopt(s.now, m.Member, nil)
}

// listFirst ends the first member's inventory, with only the first of the files.
func (s *site) listFirst(files pack.Table) {
	m := s.members[0]
	m.cutOff = false
	s.Tracker.UpdateInventory(m.Member, &wire.Inventory{})
	s.Tracker.Update(m.Member, wire.Holding{Key: files.Key(), State: wire.Gone})
	s.hold(m, files[0], 0, 1)
}

// successor returns the site of a coordinator that has a replica's copy of this one's budget, and has heard only the second member.
func (s *site) successor() *site {
	var replica budget.Copy
	replica.Update(&wire.ReplicateBudget{Term: 1, Accounts: s.Changed(), Stored: s.Tracker.StoredChanges()})
	next := newSite(2)
	next.members[0].hung, next.members[0].cutOff = true, true
	next.Tracker.SetPresent(next.members[0].Member, false)
	next.Book().Inherit(replica.List())
	next.Tracker.Inherit(replica.Handover(), func(wire.Addr) bool { return true })
	next.Awaiting = true
	return next
}

func (s *site) accountFor(files pack.Table) {
	s.Tracker.SetPresent(s.members[0].Member, true)
	s.Tracker.StartSession(s.members[0].Member, nil, 0)
	s.Book().Accounted(wire.Tag(s.members[0].Rank))
	s.listFirst(files)
}

// review is what a coordinator does before each plan.
func (s *site) review() { s.Tracker.Review(s.now, availability.Situation{Awaiting: s.Awaiting}) }

func TestAPackClaimsItsFilesUntilItsFetcherHasReportedThem(t *testing.T) {
	for name, c := range map[string]struct {
		trouble func(*site, pack.Table) *site
		report  func(*site, pack.Table)
	}{
		"a slow seal": {func(s *site, files pack.Table) *site { s.beginSealing(files); return s }, (*site).listFirst},
		"a goodbye": {
			func(s *site, _ pack.Table) *site {
				s.Leave(s.now, s.members[0].Member)
				s.Tracker.SetPresent(s.members[0].Member, false)
				return s
			},
			func(s *site, files pack.Table) { s.rejoin(); s.listFirst(files) },
		},
		"a restart with many files to list": {func(s *site, _ pack.Table) *site { s.rejoin(); return s }, (*site).listFirst},
		"a takeover":                        {func(s *site, _ pack.Table) *site { return s.successor() }, (*site).accountFor},
		"a takeover during a slow seal": {
			func(s *site, files pack.Table) *site { s.beginSealing(files); s.plan(); return s.successor() }, (*site).accountFor,
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, files := packSite()
			s.pass(time.Second)
			s = c.trouble(s, files)
			s.want(files[0], s.members[1])
			s.want(files[1], s.members[1])
			if s.pass(30 * time.Second); s.sent[files[0]]+s.sent[files[1]] > 0 {
				t.Fatalf("before the fetcher's report, the origin has sent %v", s.sent)
			}
			if waiting := s.members[1].notice.Waiting; !s.members[0].Present() && !strings.Contains(waiting, "in a pack") {
				t.Errorf("the reason for the wait is %q", waiting)
			}
			c.report(s, files)
			s.review()
			if s.pass(time.Second); s.sent[files[0]] != 0 || s.sent[files[1]] != 1 {
				t.Errorf("the origin has sent %v, where the fetcher has only the first file", s.sent)
			}
		})
	}
}

func TestAPackWhoseSealNeverEndsFreesItsFiles(t *testing.T) {
	s, files := packSite()
	s.pass(time.Second)
	s.beginSealing(files)
	s.want(files[0], s.members[1])
	if s.pass(62 * time.Second); s.sent[files[0]] != 1 {
		t.Errorf("the origin has sent %v", s.sent)
	}
}

func TestAnInheritedPackHoldsUpNoOtherSmallFile(t *testing.T) {
	s, files := packSite()
	s.pass(time.Second)
	next, other := s.successor(), smallFiles(len(files)+1, 9000)[len(files)]
	next.want(other, next.members[1])
	if next.pass(time.Second); next.sent[other] != 1 {
		t.Errorf("the origin has sent %v", next.sent)
	}
}

func TestANewCoordinatorWaitsForAPackThatIsBeingSealed(t *testing.T) {
	s, files := newSite(2), smallFiles(100, 9000)
	s.Tracker.StartSession(s.members[0].Member, nil, 0)
	s.reportWhole(files)
	s.Adopt(s.now, s.members[0].Member, nil)
	s.want(files[1], s.members[1])
	if s.pass(30 * time.Second); s.asked > 0 {
		t.Fatalf("the origin has sent %v", s.sent)
	}
	s.listFirst(files)
	if s.pass(time.Second); s.sent[files[1]] != 1 {
		t.Errorf("after the report, the origin has sent %v", s.sent)
	}
}
