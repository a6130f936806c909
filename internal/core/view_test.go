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
