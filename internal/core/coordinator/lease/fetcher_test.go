package lease_test

import (
	"testing"

	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

func TestTheCoordinatorFetchesOnlyWhereFewOthersCan(t *testing.T) {
	for members, fetches := range map[int]bool{2: true, 3: false} {
		s := newSite(members)
		coordinator := s.members[0]
		s.Officers = []wire.Addr{coordinator.Addr}
		s.want(wiretest.Key(1, 256), s.members...)
		if s.plan(); (len(coordinator.leases) > 0) != fetches {
			t.Errorf("in a site of %d, the coordinator has %d of %d leases", members, len(coordinator.leases), s.asked)
		}
	}
}

func TestAStrainedCoordinatorFetchesOnlyForItselfAndIfItKeepsUp(t *testing.T) {
	for _, c := range []struct {
		members         int
		behind, fetches bool
	}{{3, true, false}, {2, false, false}, {1, true, false}, {1, false, true}} {
		s := newSite(c.members)
		coordinator := s.members[0]
		s.Officers, s.Strained = []wire.Addr{coordinator.Addr}, true
		s.want(wiretest.Key(1, 256), s.members...)
		for _, m := range s.members {
			m.Behind = c.behind
		}
		if s.plan(); (len(coordinator.leases) > 0) != c.fetches || (c.members > 1 && s.asked == 0) {
			t.Errorf("%+v: the coordinator has %d of %d leases", c, len(coordinator.leases), s.asked)
		}
	}
}
