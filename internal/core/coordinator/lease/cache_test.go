package lease_test

import (
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/core/coordinator/lease"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

func TestACacheIsNotKeptForAFileThatAnIdleMemberStores(t *testing.T) {
	s := newSite(2)
	asker, helper := s.members[0], s.members[1]
	s.Tracker.StartSession(asker.Member, &wire.Inventory{}, 0)
	s.hold(asker, key, 0, pieces)
	s.Offered(helper.Member, lease.Offer{Cache: key.Size})
	cached := wire.Holding{Key: key, State: wire.Partial, Held: wire.Pack(wiretest.Run(key, 0, 2)), Helping: wire.Cached}
	s.Helps(s.now, helper.Member, s.Tracker.Update(helper.Member, cached))
	for range 4 { // The asker's copy moves into the index of stored files before the cache is looked at.
		s.Tracker.Review(s.now, availability.Situation{})
		s.now = s.now.Add(5 * time.Second)
	}
	if s.plan(); !helper.dismissed {
		t.Error("the helper goes on keeping pieces that are on a member's disk")
	}
}
