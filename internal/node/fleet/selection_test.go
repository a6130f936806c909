package fleet

import (
	"testing"

	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

func TestAPatternOfNamesCannotRuleOutAMachineOfUnknownName(t *testing.T) {
	for host, want := range map[string]bool{"gpu-*": true, "*-1": true, "gpu-1": false, "192.168.*": false, "[[]fd00:*": false} {
		if got := (Selection{Hosts: wire.Hosts{host}}).match(wire.MachineInfo{Addr: wiretest.Addr(1)}); got != want {
			t.Errorf("%s chooses it: %v", host, got)
		}
	}
}
