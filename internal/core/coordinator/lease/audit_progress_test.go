package lease_test

import (
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

func TestARepairResumesThoughItsAuditorAndItsCoordinatorAreLost(t *testing.T) {
	file := wiretest.Key(1, 100)
	doubt := func(s *site, audited int) *member {
		m := s.members[0]
		m.hung, m.cutOff = true, true
		want := wire.Want{Release: 1, Origin: true}
		s.Tracker.Update(m.Member, wire.Holding{Key: file, State: wire.Doubted, Want: want, Audited: audited})
		s.pass(5 * time.Second)
		return m
	}
	first, second := newSite(1), newSite(1)
	doubt(first, 60)
	second.Book().Inherit(first.Changed())
	if leases := doubt(second, 0).leases; len(leases) != 1 || leases[0].First != 60 {
		t.Errorf("the next auditor has the leases %+v, want one from piece 60", leases)
	}
}

// A piece was fetched twice, and the second copy may be the bad one.
func TestAnAuditWaitsForTheHolderOfAnotherCopy(t *testing.T) {
	file := wiretest.Key(1, 100)
	for _, spent := range []int64{0, 1} {
		s := newSite(2)
		s.Book().Inherit([]wire.Account{{Key: file, Spent: spent}})
		want := wire.Want{Release: 1, Origin: true}
		for i, state := range []wire.State{wire.Doubted, wire.Partial} {
			s.members[i].hung, s.members[i].cutOff = true, true
			s.Tracker.Update(s.members[i].Member, wire.Holding{Key: file, State: state, Want: want})
		}
		s.pass(10 * time.Second)
		if leases := s.members[0].leases; (len(leases) == 0) != (spent > 0) {
			t.Errorf("with %d bytes of slack spent, the leases are %+v", spent, leases)
		}
		if s.pass(25 * time.Second); len(s.members[0].leases) != 1 {
			t.Errorf("with %d bytes of slack spent, the audit never begins", spent)
		}
	}
}
