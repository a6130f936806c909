package fleet

import (
	"testing"

	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

func TestAMachineThatHasJoinedAnotherSiteIsNotMissed(t *testing.T) {
	x := &exchange{Request: Request{Manage: &inventory.Request{Action: inventory.Pin}}}
	gone := wire.MachineInfo{Addr: wiretest.Addr(1), Name: "a", Gone: true, Lasting: true}
	for i, other := range []wire.MachineInfo{{Addr: gone.Addr, Name: "a"}, {Addr: gone.Addr, Name: "b"}, {Addr: wiretest.Addr(2), Name: "a"}} {
		lists := map[string]*wire.MachineList{"old": {Machines: []wire.MachineInfo{gone}}, "new": {Machines: []wire.MachineInfo{other}}}
		if missed := x.misses(lists, gone); missed != (i > 0) {
			t.Errorf("beside %+v it is missed: %v", other, missed)
		}
	}
}
