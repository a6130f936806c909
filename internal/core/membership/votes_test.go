package membership_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/membership"
)

// settled returns a running site with the default SplitWait.
func settled(size int, seeds ...int) *network {
	net := boot(size, seeds...)
	for i, n := range net.nodes {
		n.cfg.SplitWait = membership.DefaultSplitWait
		net.start(i)
	}
	net.pass(settle)
	return net
}

// start runs some nodes afresh from their disks.
func (net *network) start(nodes ...int) {
	for _, i := range nodes {
		n := net.nodes[i]
		net.pipes = slices.DeleteFunc(net.pipes, func(p *pipe) bool {
			if p.to == n {
				p.near.Closed = true
			}
			return p.from == n
		})
		n.Election, n.exited, n.queued = n.newElection(), false, nil
	}
}

// stop has some nodes say goodbye, each so many ticks after the last, and waits until they have exited.
func (net *network) stop(t *testing.T, gap int, nodes ...int) {
	t.Helper()
	for _, i := range nodes {
		net.nodes[i].Leave(net.now)
		for range gap {
			net.pass(tick)
		}
	}
	net.pass(settle / 4)
	for _, i := range nodes {
		if !net.nodes[i].exited {
			t.Fatalf("node %d is still saying goodbye", i)
		}
	}
}

func (net *network) kill(nodes ...int) {
	for _, i := range nodes {
		net.nodes[i].exited = true
	}
}

// wantSite checks that exactly some nodes speak for the site, and that only their coordinator may use the origin.
func (net *network) wantSite(t *testing.T, when string, nodes ...int) {
	t.Helper()
	leaders := map[int]int{}
	for i, n := range net.nodes {
		if got := !n.exited && n.Majority(); got != slices.Contains(nodes, i) {
			t.Fatalf("%s: that node %d has a majority is %v: %q", when, i, got, n.Isolated())
		} else if got && n.Roster() != nil {
			leaders[i] = len(nodes)
		}
	}
	net.want(t, when, leaders)
}

func TestAFirewallBetweenAllMachinesLetsNoneUseTheOrigin(t *testing.T) {
	for _, rejects := range []bool{false, true} {
		net := settled(5, 0, 1, 2)
		net.cut, net.rejects = func(_, _ *node) bool { return true }, rejects
		net.pass(deadAfter + settle)
		net.wantSite(t, "behind the firewall")
		net.start(0, 3)
		net.pass(3 * settle)
		net.wantSite(t, "after a restart behind it")
		net.split()
		net.pass(settle)
		net.wantSite(t, "once it is gone", 0, 1, 2, 3, 4)
	}
}

func TestAScaleDownStrandsNobody(t *testing.T) {
	for survivor := range 6 {
		for _, gap := range []int{0, 1, 2, 3, 5, 40} {
			t.Run(fmt.Sprint(survivor, " stays, gap ", gap), func(t *testing.T) {
				net := settled(6, 2)
				net.stop(t, gap, slices.DeleteFunc([]int{2, 0, 1, 3, 4, 5}, func(i int) bool { return i == survivor })...)
				net.wantSite(t, "after the rest have left", survivor)
			})
		}
	}
}

func TestAGoodbyeDoesNotCostASiteItsMajority(t *testing.T) {
	for leaver := range 2 {
		net := settled(4, 0)
		net.kill(2, 3)
		net.pass(settle / 4)
		net.stop(t, 0, leaver)
		net.wantSite(t, "with two that have just crashed", 1-leaver)
	}
}

func TestALeaverCannotUseItsVoteOnTheOtherSideOfASplit(t *testing.T) {
	net := settled(3, 0)
	net.majorityOnly = true
	net.split(2)
	net.stop(t, 0, 1)
	net.split(0)
	net.start(1)
	net.pass(deadAfter)
	net.wantSite(t, "with the leaver beside the node that never heard its goodbye", 0)
}

func TestASiteThatLosesMachinesOneAtATimeGoesOn(t *testing.T) {
	net := settled(5, 0)
	left := []int{0, 1, 2, 3, 4}
	for ; len(left) > 2; left = left[1:] {
		net.kill(left[0])
		net.pass(3 * settle)
		net.wantSite(t, fmt.Sprint("without node ", left[0]), left[1:]...)
	}
}

func TestASiteThatHasJustGrownOutlivesItsFirstMembers(t *testing.T) {
	goesOn := func(grownFor time.Duration) bool {
		net := settled(7, 0)
		late := []int{3, 4, 5, 6}
		net.stop(t, 0, late...)
		net.pass(deadAfter + settle)
		net.wantSite(t, "before it grows", 0, 1, 2)
		net.start(late...)
		net.pass(grownFor)
		net.wantSite(t, "once it has grown", 0, 1, 2, 3, 4, 5, 6)
		net.kill(1, 2)
		net.pass(deadAfter + settle)
		return net.nodes[0].Majority()
	}
	if !goesOn(settle) {
		t.Error("five machines of seven have no majority, long after they joined")
	}
	if !goesOn(time.Second) {
		t.Error("five machines of seven have no majority")
	}
}

func TestASiteThatWasShutDownRestartsInAnyOrder(t *testing.T) {
	for _, order := range [][]int{{0, 1, 2, 3, 4}, {4, 3, 2, 1, 0}, {2, 4, 0, 3, 1}} {
		for _, gap := range []int{0, 2, int(3 * settle / tick)} {
			net := settled(5, 0, 1)
			net.stop(t, gap, 0, 1, 2, 3, 4)
			for _, i := range order {
				net.start(i)
				net.pass(settle / 4)
			}
			net.pass(settle)
			net.wantSite(t, fmt.Sprint("in the order ", order, " after gaps of ", gap), 0, 1, 2, 3, 4)
		}
	}
}

func TestAnOldRosterDoesNotBringRetiredVotersBack(t *testing.T) {
	net := settled(7, 0)
	net.stop(t, int(3*settle/tick), 0, 1, 2, 3, 4, 5, 6)
	net.start(0)
	net.pass(settle)
	net.wantSite(t, "with only the first to have left")
	net.start(6)
	net.pass(settle)
	net.wantSite(t, "with the last too", 0, 6)
}

func TestTheOperatorLetsAMinorityGoOn(t *testing.T) {
	net := settled(5, 0)
	net.kill(0, 1, 2)
	net.pass(2 * splitWait)
	net.wantSite(t, "with two of five")
	net.nodes[3].Roster().GiveUp(net.now)
	net.pass(settle)
	net.wantSite(t, "once the rest are given up", 3, 4)
	net.start(0)
	net.pass(settle)
	net.wantSite(t, "once one is back after all", 0, 3, 4)
}

func TestAMachineIsAwayUntilItIsBackOrGivenUp(t *testing.T) {
	net := settled(9, 0, 1, 2)
	roster := func() *membership.Roster {
		for _, n := range net.nodes {
			if !n.exited && n.Roster() != nil && n.Majority() {
				return n.Roster()
			}
		}
		t.Fatal("no node coordinates")
		return nil
	}
	want := func(when string, named int, unnamed bool) {
		t.Helper()
		net.pass(2 * splitWait)
		if away := roster().Machines().Left(); len(away) != named || roster().Unnamed() != unnamed {
			t.Fatalf("%s, away are %+v", when, away)
		}
	}
	want("at first", 0, false)
	net.stop(t, 10, 8)
	want("after a goodbye", 1, false)
	net.kill(0)
	want("after a goodbye, and a crash of the coordinator", 2, false)
	net.start(0)
	want("once one is back", 1, false)
	for _, i := range []int{4, 5, 6} {
		net.kill(i)
		net.pass(2 * splitWait)
	}
	net.kill(7)
	want("after four more crashes", 5, false)
	roster().GiveUp(net.now)
	net.pass(settle)
	net.kill(0, 1, 2, 3)
	net.start(0, 1, 2, 3)
	want("after they were given up, and a restart", 0, false)
}

func TestNobodyIsAwayOnceARackIsBack(t *testing.T) {
	net := settled(11, 0)
	net.kill(6, 7, 8, 9, 10)
	net.pass(2 * splitWait)
	net.start(6, 7, 8, 9, 10)
	net.pass(settle)
	net.wantSite(t, "once all are back", 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10)
	if away := net.nodes[0].Roster().Machines().Left(); len(away) > 0 || net.nodes[0].Roster().Unnamed() {
		t.Errorf("away are %+v", away)
	}
}

// withSpareAddress returns a site of four, and a fifth node that is off and has a copy of the fourth's disk.
func withSpareAddress() *network {
	net := settled(5, 0)
	net.kill(4)
	net.pass(2 * splitWait)
	net.nodes[0].Roster().GiveUp(net.now)
	net.pass(settle)
	net.nodes[4].disk, net.nodes[4].keeps = net.nodes[3].disk, net.nodes[3].keeps
	return net
}

func TestRetiredSeedsDoNotStopARestart(t *testing.T) {
	net := settled(6, 3, 4, 5)
	net.stop(t, 10, 3, 4, 5)
	net.split(3, 4, 5) // They are switched off.
	net.pass(3 * settle)
	net.kill(0, 1, 2)
	net.start(0, 1, 2)
	net.pass(settle)
	net.wantSite(t, "after a power cut", 0, 1, 2)
}

func TestBootstrapExpectDoesNotStopASiteThatHasShrunk(t *testing.T) {
	net := boot(4, 0)
	for i, n := range net.nodes {
		n.cfg.BootstrapExpect = 4
		net.start(i)
	}
	net.pass(settle)
	net.stop(t, 0, 3)
	net.pass(3 * settle)
	for _, n := range net.nodes[:3] {
		n.Woke(net.now, 2*deadAfter)
	}
	net.pass(settle)
	net.wantSite(t, "after a pause", 0, 1, 2)
	net.start(0, 1, 2)
	net.pass(settle)
	net.wantSite(t, "after a restart", 0, 1, 2)
}

func TestAMemberThatCannotDialIsNotAwaitedForEver(t *testing.T) {
	net := settled(4, 0)
	net.nodes[3].cannotDial = true
	net.start(0, 1, 2, 3)
	net.pass(2 * deadAfter)
	if net.nodes[0].Roster().Coverage().Current() {
		t.Fatal("it had too little time to join")
	}
	net.pass(deadAfter + settle)
	if !net.nodes[0].Roster().Coverage().Current() {
		t.Error("the site still waits for its report")
	}
}

func TestASiteThatIsStoppedWhileAMachineIsOffStartsAgain(t *testing.T) {
	net := settled(5, 0)
	net.kill(4)
	net.pass(time.Second)
	for _, n := range []int{3, 2, 1, 0} {
		net.stop(t, 0, n)
	}
	net.start(0, 1, 2, 3)
	if net.pass(settle); !net.nodes[0].Majority() {
		t.Error("four machines of five have no majority")
	}
}

// The coordinator of three is cut off just as two more join it.
func TestVotersThatOnlyOneSideKnowsMakeNoSecondMajority(t *testing.T) {
	for name, restarted := range map[string][]int{"it restarts": {0}, "its whole side restarts": {0, 3, 4}} {
		net := settled(5, 0)
		net.stop(t, 0, 3, 4)
		net.pass(deadAfter + settle)
		net.wantSite(t, "before it grows", 0, 1, 2)
		net.split(0, 3, 4)
		net.start(3, 4)
		net.pass(settle)
		net.kill(restarted...)
		net.start(restarted...)
		net.pass(settle)
		net.want(t, "once "+name, map[int]int{1: 2})
		net.split()
		net.pass(settle)
		net.wantSite(t, "once the cut has healed", 0, 1, 2, 3, 4)
	}
}

// One machine is off. The second pair is stopped before the votes of the first have been confirmed.
func TestARestartInPairsBesideAMachineThatIsOffGoesOn(t *testing.T) {
	for gap := range 12 {
		net := settled(5, 0)
		net.kill(4)
		net.pass(time.Second)
		net.stop(t, 0, 2, 3)
		net.start(2, 3)
		net.pass(time.Duration(gap) * tick)
		net.stop(t, 0, 0, 1)
		net.start(0, 1)
		if net.pass(deadAfter + settle); !net.nodes[0].Majority() {
			t.Errorf("with %d ticks between the pairs, four machines of five have no majority", gap)
		}
	}
}
