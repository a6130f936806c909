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
