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
		s.Succession = []wire.Addr{coordinator.Addr}
		s.want(wiretest.Key(1, 256), s.members...)
		if s.plan(); (len(coordinator.leases) > 0) != fetches {
			t.Errorf("in a site of %d, the coordinator has %d of %d leases", members, len(coordinator.leases), s.asked)
		}
	}
}

func TestTheCoordinatorFetchesWhenNoAskerKeepsUp(t *testing.T) {
	for each, fetches := range map[int]bool{10: false, 100: true} {
		s, large := newSite(3), wiretest.Key(1, 512)
		coordinator := s.members[0]
		s.Succession = []wire.Addr{coordinator.Addr}
		s.want(large, s.members...)
		s.hold(s.members[1], large, 0, each)
		s.hold(s.members[2], large, each, 2*each)
		if s.plan(); (len(coordinator.leases) > 0) != fetches {
			t.Errorf("with every asker %d pieces behind, the coordinator has %d of %d leases", each, len(coordinator.leases), s.asked)
		}
	}
}
