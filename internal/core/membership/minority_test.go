package membership_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/membership"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	grace       = 2 * settle
	giveUpAfter = 2 * deadAfter
)

// fleet is a site in which the nodes from size on have yet to start.
type fleet struct {
	size, spares int
	seeds, spot  []int
}

func (f fleet) settled() *network {
	net := boot(f.size+f.spares, f.seeds...)
	for i, n := range net.nodes {
		n.cfg.SplitWait, n.cfg.GiveUpAfter, n.cfg.Spot = membership.Forever, giveUpAfter, slices.Contains(f.spot, i)
		net.start(i)
		n.exited = i >= f.size
	}
	net.pass(settle)
	return net
}

func upTo(from, to int) (nodes []int) {
	for i := from; i < to; i++ {
		nodes = append(nodes, i)
	}
	return nodes
}

// vanish has some nodes fall silent for good.
func (net *network) vanish(nodes ...int) {
	net.kill(nodes...)
	net.split(nodes...)
}

// discover starts some nodes with empty disks, and one contact in place of the seeds.
func (net *network) discover(contact int, nodes ...int) {
	for _, i := range nodes {
		n := net.nodes[i]
		n.cfg.Seeds, n.cfg.Contacts, n.disk = nil, []wire.Addr{net.nodes[contact].cfg.Self}, folder{}
	}
	net.start(nodes...)
}

func TestWhenWhatIsLeftOfASiteGoesOn(t *testing.T) {
	const atOnce, never = 0, membership.Forever
	for name, c := range map[string]struct {
		fleet
		left []int
		wait time.Duration
	}{
		"most machines":                   {fleet{size: 9, seeds: []int{0}}, upTo(4, 9), atOnce},
		"most lasting machines":           {fleet{size: 9, seeds: []int{6}, spot: upTo(0, 6)}, []int{7, 8}, atOnce},
		"most, if all are spot":           {fleet{size: 5, seeds: []int{0}, spot: upTo(0, 5)}, upTo(2, 5), atOnce},
		"over half with newcomers":        {fleet{size: 9, spares: 4, seeds: []int{0}}, []int{8}, grace},
		"half with newcomers":             {fleet{size: 8, spares: 3, seeds: []int{0}}, []int{7}, giveUpAfter},
		"a spot machine and newcomers":    {fleet{size: 4, spares: 2, seeds: []int{0}, spot: []int{3}}, []int{3}, grace},
		"newcomers that are spot":         {fleet{size: 9, spares: 3, seeds: []int{0}, spot: upTo(9, 12)}, []int{8}, never},
		"a third":                         {fleet{size: 9, seeds: []int{0}}, upTo(6, 9), giveUpAfter},
		"under a third":                   {fleet{size: 10, seeds: []int{0}}, upTo(7, 10), never},
		"one of two":                      {fleet{size: 2, seeds: []int{0}}, []int{1}, giveUpAfter},
		"one of four":                     {fleet{size: 4, seeds: []int{0}}, []int{3}, never},
		"most seeds":                      {fleet{size: 9, seeds: []int{0, 7, 8}}, []int{7, 8}, giveUpAfter},
		"half of the seeds":               {fleet{size: 9, seeds: []int{0, 8}}, []int{7, 8}, never},
		"most machines, but none lasting": {fleet{size: 9, seeds: []int{0}, spot: upTo(3, 9)}, upTo(4, 9), giveUpAfter},
		"a few spot machines":             {fleet{size: 9, seeds: []int{0}, spot: upTo(3, 9)}, upTo(5, 9), never},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			net, spares := c.settled(), upTo(c.size, c.size+c.spares)
			net.vanish(slices.DeleteFunc(upTo(0, c.size), func(i int) bool { return slices.Contains(c.left, i) })...)
			net.discover(c.left[0], spares...)
			if c.wait != atOnce {
				net.pass(min(c.wait, 2*giveUpAfter) - time.Second)
				net.wantSite(t, "just before its time")
			}
			if c.wait == never {
				return
			}
			net.pass(5 * time.Second)
			net.wantSite(t, "after it", slices.Concat(c.left, spares)...)
			if seceded := net.nodes[c.left[0]].Seceded(); seceded != (c.wait != atOnce) {
				t.Errorf("that it has seceded is %t", seceded)
			}
		})
	}
}

func TestNewcomersDoNotGoOnWithoutAMachineThatWasAMember(t *testing.T) {
	net := fleet{size: 5, spares: 4, seeds: []int{0}}.settled()
	net.vanish(1, 2, 3, 4)
	net.nodes[0].disk.Record = membership.Record{Members: net.nodes[0].disk.Members} // as after damage
	net.start(0)
	net.discover(0, 5, 6, 7, 8)
	net.pass(2 * giveUpAfter)
	net.wantSite(t, "with no agreed roster on any disk")
}

func TestMachinesThatRestartBehindACutAreNoNewcomers(t *testing.T) {
	net := fleet{size: 5, seeds: []int{0}}.settled()
	net.stop(t, 10, 2, 3, 4)
	net.split(2, 3, 4)
	net.start(2, 3, 4)
	net.pass(deadAfter - time.Second)
	net.wantSite(t, "in a short cut", 0, 1)
	net.pass(settle)
	if !net.nodes[2].Majority() {
		t.Error("three machines of five still wait after a long cut")
	}
}

func TestThirdsOfThirdsWaitForAnHourAndThenAllMerge(t *testing.T) {
	net := fleet{size: 9, seeds: []int{0}}.settled()
	net.split(6, 7, 8)
	net.pass(giveUpAfter + settle)
	net.start(6, 7, 8) // The first size is on their disks.
	net.pass(settle)
	if len(net.leaders()) != 2 {
		t.Fatalf("%d sides use the origin, and not two", len(net.leaders()))
	}
	net.kill(0, 1, 2, 3, 4, 5)
	net.cut, net.rejects = func(_, _ *node) bool { return true }, true
	minutes := func(n int) { // Isolated machines have nothing to do in between.
		for range n {
			net.pass(time.Second)
			net.now = net.now.Add(time.Minute - time.Second)
		}
	}
	net.pass(settle)
	minutes(50)
	net.wantSite(t, "within the hour")
	minutes(100)
	net.pass(settle)
	if len(net.leaders()) != 3 {
		t.Fatalf("after the hour, %d machines of a site of three use the origin", len(net.leaders()))
	}
	net.split()
	net.start(0, 1, 2, 3, 4, 5)
	net.pass(settle)
	net.wantSite(t, "once all are back", upTo(0, 9)...)
}

func TestNoGroupGoesOnWhileAFirewallIsLiftedMachineByMachine(t *testing.T) {
	net := fleet{size: 12, seeds: []int{0, 1, 2}}.settled()
	free := 0
	net.cut = func(from, to *node) bool {
		return max(slices.Index(net.nodes, from), slices.Index(net.nodes, to)) >= free
	}
	net.rejects = true
	net.pass(2 * giveUpAfter)
	for free < 12 {
		free++
		net.pass(time.Second)
	}
	net.pass(settle)
	net.wantSite(t, "once it is gone", upTo(0, 12)...)
	if net.nodes[0].Seceded() {
		t.Error("the first machines to meet gave up the rest")
	}
}

func TestMachinesThatAreEachTheirOwnSeedDoNotAllGoOn(t *testing.T) {
	net := fleet{size: 6, seeds: []int{0}}.settled()
	for _, n := range net.nodes {
		n.SetSeeds(net.now, []wire.Addr{n.cfg.Self}, nil)
	}
	net.pass(settle)
	net.cut = func(_, _ *node) bool { return true }
	net.pass(2 * giveUpAfter)
	net.wantSite(t, "behind a firewall", 0)
}

func TestTwoSidesMergeThoughTheirLatestDeadAreReallyDead(t *testing.T) {
	net := fleet{size: 3, spares: 40, seeds: []int{0}}.settled()
	within := func(n *node) bool { i := slices.Index(net.nodes, n); return i == 2 || i >= 23 }
	net.cut = func(from, to *node) bool { return within(from) != within(to) }
	net.pass(giveUpAfter + settle)
	for _, n := range net.nodes {
		n.cfg.Seeds, n.cfg.Spot = nil, true
		n.SetSeeds(net.now, nil, nil)
	}
	net.discover(0, upTo(3, 23)...)
	net.discover(2, upTo(23, 43)...)
	net.pass(settle)
	net.kill(upTo(3, 43)...)
	net.pass(grace + settle)
	net.split()
	net.pass(2 * settle)
	net.wantSite(t, "once the cut has healed", 0, 1, 2)
}

func TestOnlyAMemberThatMayKeepSomethingIsWaitedFor(t *testing.T) {
	net := fleet{size: 5, seeds: []int{0}}.settled()
	net.nodes[0].keeps, net.nodes[4].keeps = 0, 0
	net.pass(settle)
	want := func(when string, lacks bool, away int) {
		t.Helper()
		if r := net.leaders()[0]; r.AwaitsKeeper(net.now) != lacks || len(soleKeepers(r)) != away {
			t.Fatalf("%s, that a missing machine is waited for is %t, and away are %v", when, !lacks, r.Machines().Left())
		}
	}
	net.nodes[0].Roster().HoldsAlone = func(wire.Addr) bool { return false }
	net.vanish(4)
	net.pass(settle)
	want("while one is silent", false, 0)
	net.vanish(0, 4)
	net.pass(settle)
	want("while a new coordinator has not heard them", true, 0)
	net.pass(deadAfter)
	want("once they are dead", false, 0)
	net.vanish(0, 4, 1) // It coordinates, so its successor must have been told that it keeps files.
	net.pass(settle)
	want("while a keeper is silent", true, 0)
	net.pass(deadAfter)
	want("once that is dead", false, 1)
}

func TestAMachineBehindACutIsForgottenOnlyOnceItsSiteHasStoppedCountingOnItsReport(t *testing.T) {
	net := fleet{size: 5, seeds: []int{0}}.settled()
	cutOff, r := net.nodes[4], net.nodes[0].Roster()
	cutOff.keeps, r.HoldsAlone = 0, func(wire.Addr) bool { return false }
	net.pass(settle)
	net.cut = func(from, to *node) bool { return to == cutOff && from != cutOff } // Its reports still arrive for a while.
	for range 2 * deadAfter / tick {
		if net.pass(tick); cutOff.Forgotten(net.now) && r.Member(cutOff.cfg.Self) != nil && !r.MayKnowMore(net.now) {
			t.Fatal("it would confirm an addition that its site would deny")
		}
	}
	if !cutOff.Forgotten(net.now) {
		t.Error("an addition would wait for ever")
	}
}

// A machine that returns may be probed before it coordinates itself, or after.
func TestASecessionEndsOnceMostOfTheFormerMachinesAreBack(t *testing.T) {
	t.Parallel()
	for delay := time.Duration(0); delay < 10*tick; delay += tick {
		endASecession(t, delay)
	}
}

func endASecession(t *testing.T, delay time.Duration) {
	t.Helper()
	net := fleet{size: 9, seeds: []int{0}}.settled()
	net.kill(upTo(0, 6)...)
	net.pass(giveUpAfter + settle)
	for range 2 { // One of its own that dies and returns is no such machine.
		net.kill(8)
		net.pass(grace + settle)
		net.start(8)
		net.pass(settle)
	}
	for back, seceded := range []bool{true, true, false} {
		for _, n := range net.nodes[6:] {
			if !n.Majority() || n.Seceded() != seceded {
				t.Fatalf("with %d back, that it has a majority is %t, and that it has seceded %t", back, n.Majority(), n.Seceded())
			}
		}
		net.pass(delay)
		net.start(1 + back)
		net.pass(settle)
	}
}

// So it is in an upgrade to another protocol, where the last machine to be upgraded has been left with the only vote.
func TestMostOfASiteDoesNotSecedeFromMachinesThatHaveStopped(t *testing.T) {
	net := fleet{size: 5, seeds: []int{0}}.settled()
	net.stop(t, 10, 1, 2, 3, 4)
	net.kill(0)
	net.start(1, 2, 3, 4)
	net.pass(grace + settle)
	if net.wantSite(t, "after the grace", 1, 2, 3, 4); net.nodes[1].Seceded() {
		t.Error("it has seceded")
	}
}

func TestAGroupGoesOnThoughItsCoordinatorIsHeldUpNowAndThen(t *testing.T) {
	net := fleet{size: 9, seeds: []int{0}}.settled()
	net.vanish(upTo(0, 6)...)
	for range (giveUpAfter + settle) / (4 * time.Second) {
		net.nodes[6].Woke(net.now, 700*time.Millisecond)
		net.pass(4 * time.Second)
	}
	net.wantSite(t, "after its wait", 6, 7, 8)
}

func TestReplacementsThatComeBeforeTheLossIsNoticedAreNewcomers(t *testing.T) {
	for _, spot := range [][]int{nil, upTo(0, 16)} {
		net := fleet{size: 12, spares: 4, seeds: []int{0}, spot: spot}.settled()
		net.vanish(upTo(4, 12)...)
		net.discover(0, upTo(12, 16)...)
		net.pass(grace - time.Second)
		net.wantSite(t, "just before the grace ends")
		net.pass(5 * time.Second)
		net.wantSite(t, "after it", slices.Concat(upTo(0, 4), upTo(12, 16))...)
	}
}

func TestTheLastMachinesToVanishBeginNoSecondWait(t *testing.T) {
	for _, later := range []time.Duration{300 * time.Millisecond, grace / 2} {
		net := fleet{size: 12, spares: 6, seeds: []int{0}}.settled()
		net.vanish(upTo(5, 12)...)
		net.pass(later)
		net.vanish(4)
		net.discover(0, upTo(12, 18)...)
		net.pass(grace + 4*time.Second)
		net.wantSite(t, "after the grace of the last", slices.Concat(upTo(0, 4), upTo(12, 18))...)
		if _, listed := net.nodes[0].Roster().Size(); listed != 10 {
			t.Errorf("the roster has %d, so leases still wait for the machine that went %v after the others", listed, later)
		}
	}
}

// The successor has never heard that the lost machines were spot machines too.
func TestSpotMachinesKeepTheirVotesUntilTheFirstLastingOneIsAMajority(t *testing.T) {
	net := boot(7, 0)
	for i, n := range net.nodes {
		n.cfg.Spot, n.cfg.SplitWait = i < 6, membership.Forever
	}
	net.start(upTo(0, 6)...)
	net.kill(6)
	net.pass(settle)
	net.vanish(0, 1)
	net.pass(settle)
	net.discover(2, 6)
	net.pass(settle)
	net.wantSite(t, "while the lost may be alive", upTo(2, 7)...)
	net.pass(deadAfter)
	if net.wantSite(t, "once they are dead", upTo(2, 7)...); net.nodes[6].Roster() == nil {
		t.Error("the lasting machine does not coordinate")
	}
}

func TestNeitherSideOfALongSplitDeniesWhatTheOtherMayHaveAdded(t *testing.T) {
	for name, c := range map[string]struct {
		fleet
		side []int
	}{
		"a third":                  {fleet{size: 9, seeds: []int{0}}, upTo(6, 9)},
		"a third that is replaced": {fleet{size: 9, spares: 3, seeds: []int{0}}, upTo(6, 9)},
		"the only seed":            {fleet{size: 9, seeds: []int{8}}, []int{8}},
		"most machines, all spot":  {fleet{size: 9, seeds: []int{0}, spot: upTo(3, 9)}, upTo(4, 9)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			net := c.settled()
			for _, n := range net.nodes {
				n.keeps = 0
			}
			want := func(when string, sites int, doubt bool) {
				t.Helper()
				if len(net.leaders()) != sites {
					t.Fatalf("%s there are %d sites", when, len(net.leaders()))
				}
				for _, r := range net.leaders() {
					if r.MayKnowMore(net.now) != doubt || r.Machines().AnyLeft() != doubt || r.AwaitsKeeper(net.now) {
						t.Errorf("%s, that others may know more is %t, and away are %v", when, r.MayKnowMore(net.now), r.Machines().Left())
					}
				}
			}
			net.pass(settle)
			net.split(c.side...)
			net.pass(time.Second)
			net.discover(0, upTo(c.size, c.size+c.spares)...)
			net.pass(giveUpAfter + settle)
			want("during the split", 2, true)
			net.split()
			net.pass(settle)
			want("after it", 1, false)
		})
	}
}

func TestMachinesThatVanishAFewAtATimeAreRememberedAndNotWaitedFor(t *testing.T) {
	net := fleet{size: 9, spares: 8, seeds: []int{0}}.settled()
	for _, n := range net.nodes {
		n.keeps = 0
	}
	net.pass(settle)
	for i := 1; i < 9; i += 2 {
		net.vanish(upTo(1, i+2)...)
		net.start(8+i, 9+i)
		if net.pass(deadAfter + settle); !net.nodes[0].Roster().MayKnowMore(net.now) || net.nodes[0].Roster().AwaitsKeeper(net.now) {
			t.Fatalf("after %d have been replaced, away are %v", i+1, net.nodes[0].Roster().Machines().Left())
		}
	}
}
