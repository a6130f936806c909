package membership_test

import (
	"net/netip"
	"testing"

	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

func TestAListOfAbsenteesThatHasOverflowedLastsUntilTheyAreGivenUp(t *testing.T) {
	var full wire.Away
	for i := range wire.MaxAway {
		full.Add(wire.Keeping{Digest: uint64(100 + i), Addr: netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 200, byte(i >> 8), byte(i)}), 7400)})
	}
	net := settled(5, 0, 1, 2)
	net.kill(0, 1, 2, 3, 4)
	for _, n := range net.nodes {
		n.disk.Edition.Away = full
	}
	net.start(0, 1, 2, 3, 4)
	want := func(when string, named int, unnamed bool) {
		t.Helper()
		net.pass(2 * splitWait)
		if away := net.nodes[0].Roster().Away(); len(away.List()) != named || away.Unnamed != unnamed {
			t.Fatalf("%s, %d are named as away; there are more: %t", when, len(away.List()), away.Unnamed)
		}
	}
	want("at first", wire.MaxAway, false)
	net.kill(4)
	want("after one more crash", wire.MaxAway, true)
	net.kill(0, 1, 2, 3)
	net.start(0, 1, 2, 3)
	want("after a restart", wire.MaxAway, true)
	net.nodes[0].Roster().GiveUp(net.now)
	want("after they were given up", 0, false)
}

func TestMachinesThatMayBeApartLeaveRoomForKeepers(t *testing.T) {
	var away wire.Away
	for i := range 2 * wire.MaxAway {
		away.Add(wire.Keeping{Digest: wire.Apart, Addr: wiretest.Addr(1 + i)})
	}
	if away.Add(wire.Keeping{Digest: 1, Addr: wiretest.Addr(0)}); len(away.Keepers()) != 1 || away.Unnamed || len(away.List()) != wire.MaxAway+1 {
		t.Errorf("of %d machines, %v are keepers; there are more: %t", len(away.List()), away.Keepers(), away.Unnamed)
	}
}
