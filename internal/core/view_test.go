package core_test

import (
	"testing"

	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

// Its other calls to the coordinator are spread over a time that follows that size.
func TestANewcomerKnowsTheSitesSizeAsItJoins(t *testing.T) {
	coordinator := wiretest.Addr(1)
	p := newPausable(coordinator)
	p.Receive(p.host.To(coordinator), &wire.CoordinatorInfo{Coordinator: coordinator, Members: 5000})
	if size := p.SiteSize(); size != 5000 {
		t.Errorf("it takes the site for one of %d", size)
	}
}

// A publish that saw the member in neither place would conclude that every machine has answered, and fail for lack of room.
func TestAMemberCountsAsAbsentAsSoonAsItIsNotListedAsLasting(t *testing.T) {
	p := newPausable()
	member := wiretest.NewLink(wiretest.Addr(1), "a", wire.ForSite)
	p.Receive(member, &wire.Join{Member: member.Peer()})
	p.Receive(member, &wire.Report{})
	lasting, absent := len(p.Lasting()), p.Absent()
	p.Closed(member, wire.Broken)
	if len(p.Lasting()) != lasting-1 || p.Absent() != absent+1 {
		t.Errorf("the lasting members went from %d to %d, and the absent ones from %d to %d", lasting, len(p.Lasting()), absent, p.Absent())
	}
}
