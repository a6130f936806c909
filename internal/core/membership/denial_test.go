package membership_test

import (
	"testing"
	"time"
)

func (net *network) wantDoubt(t *testing.T, when string, want bool) {
	t.Helper()
	net.pass(2 * splitWait)
	if r := net.leaders()[0]; r.MayKnowMore(net.now) != want || r.AwaitsKeeper(net.now) {
		t.Fatalf("%s, that others may know more is %t, and away are %v", when, r.MayKnowMore(net.now), r.Machines().Left())
	}
}

func TestAMachineIsRememberedThoughAnotherKeptTheSameForAWhile(t *testing.T) {
	for _, before := range []bool{false, true} {
		net := settled(5, 0)
		if net.nodes[4].keeps = 100; before {
			net.nodes[3].keeps = 100
		}
		net.pass(time.Second)
		net.stop(t, 0, 4)
		net.pass(2 * splitWait)
		net.nodes[3].keeps = 100
		net.pass(settle)
		net.nodes[3].keeps = 0
		net.wantDoubt(t, "once the other has removed its copy", true)
		net.start(4)
		net.wantDoubt(t, "once it is back", false)
	}
}

func TestAMachineIsRememberedThoughAnotherDiskHasItsAddress(t *testing.T) {
	for _, empty := range []bool{false, true} {
		for _, wait := range []time.Duration{0, 2 * splitWait} {
			net := withSpareAddress()
			mover, adder := net.nodes[2], net.nodes[3]
			net.stop(t, 0, 3)
			net.pass(wait)
			if adder.disk, adder.keeps = (folder{}), 0; !empty {
				net.stop(t, 0, 2)
				adder.disk, adder.keeps = mover.disk, mover.keeps
			}
			net.start(3)
			net.wantDoubt(t, "while it is off", true)
			net.stop(t, 0, 3)
			net.start(3)
			net.wantDoubt(t, "after a restart of the other", true)
			net.start(4)
			net.wantDoubt(t, "once it is back at a new address", false)
		}
	}
}

func TestMachinesThatSwapTheirAddressesLeaveNoDoubt(t *testing.T) {
	for _, wait := range []time.Duration{0, 2 * splitWait} {
		net := settled(5, 0)
		a, b := net.nodes[3], net.nodes[4]
		net.kill(3, 4)
		net.pass(wait)
		a.disk, a.keeps, b.disk, b.keeps = b.disk, b.keeps, a.disk, a.keeps
		net.start(3, 4)
		net.wantDoubt(t, "once both are back", false)
	}
}

func TestAMachineThatKeptNothingIsRememberedUntilItIsBackOrGivenUp(t *testing.T) {
	net := settled(5, 0)
	net.nodes[3].keeps, net.nodes[4].keeps = 0, 0
	net.pass(time.Second)
	net.stop(t, 0, 4)
	net.wantDoubt(t, "after a goodbye", true)
	net.start(4)
	net.wantDoubt(t, "once it is back", false)
	net.kill(3)
	net.wantDoubt(t, "after a crash", true)
	net.leaders()[0].GiveUp(net.now)
	net.wantDoubt(t, "once that is given up", false)
}

func TestANewcomerConfirmsNoAdditionUntilMostDisksListIt(t *testing.T) {
	net := withSpareAddress()
	for _, n := range net.nodes {
		n.lag = time.Minute
	}
	net.nodes[4].disk = folder{}
	net.start(4)
	net.pass(5 * time.Second)
	r := net.nodes[0].Roster()
	enrolled := func(i int) bool { return r.Enrolled(r.Member(net.nodes[i].cfg.Self)) }
	if !enrolled(3) || enrolled(4) {
		t.Fatalf("that the disks list an old member is %t, and the newcomer %t", enrolled(3), enrolled(4))
	}
	if net.pass(5 * time.Minute); !enrolled(4) {
		t.Error("it waits although the disks list it")
	}
}
