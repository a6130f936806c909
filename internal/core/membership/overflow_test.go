package membership_test

import (
	"net/netip"
	"testing"

	"github.com/kettle-swarm/kettle/internal/wire"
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
