package membership_test

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/kettle-swarm/kettle/internal/core/machines"
	"github.com/kettle-swarm/kettle/internal/wire"
)

func TestAListOfAbsenteesThatHasOverflowedLastsUntilTheyAreGivenUp(t *testing.T) {
	var full []wire.MachineRecord
	for i := range machines.MaxMissed {
		addr := netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 200, byte(i >> 8), byte(i)}), 7400)
		full = append(full, wire.MachineRecord{Addr: addr, Keeps: uint64(100 + i), Absence: wire.Away, Sole: true})
	}
	net := settled(5, 0, 1, 2)
	net.kill(0, 1, 2, 3, 4)
	for _, n := range net.nodes {
		n.disk.Machines = slices.Concat(n.disk.Machines, full)
	}
	net.start(0, 1, 2, 3, 4)
	want := func(when string, named int, unnamed bool) {
		t.Helper()
		net.pass(2 * splitWait)
		if r := net.nodes[0].Roster(); len(r.Machines().Left()) != named || r.Unnamed() != unnamed {
			t.Fatalf("%s, %d are named as away; there are more: %t", when, len(r.Machines().Left()), r.Unnamed())
		}
	}
	want("at first", machines.MaxMissed, false)
	net.kill(4)
	want("after one more crash", machines.MaxMissed, true)
	net.kill(0, 1, 2, 3)
	net.start(0, 1, 2, 3)
	want("after a restart", machines.MaxMissed, true)
	net.nodes[0].Roster().GiveUp(net.now)
	want("after they were given up", 0, false)
}
