package coordinator_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

func TestAStarvedMemberIsToldOfEveryStoredCopyInTime(t *testing.T) {
	o := storingSite(20, fingerprints(key))
	asker, starved := o.members[0], wanting
	starved.Starved = true
	o.report(asker, starved)
	o.pass(30 * time.Second)
	var told []wire.Addr
	for _, intro := range wiretest.Take[wire.Introduce](asker.Link) {
		told = slices.Concat(told, intro.Peers, intro.Partners)
	}
	for _, holder := range o.members[1:] {
		if !slices.Contains(told, holder.Peer()) {
			t.Errorf("it was never told of %s", holder.Peer())
		}
	}
}
