package membership_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/machines"
	"github.com/kettle-swarm/kettle/internal/core/membership"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// away returns the nodes that the site has as away with files of their own. All that run must have the same on their disks.
func (net *network) away(t *testing.T) (nodes []int, list []wire.MachineRecord) {
	t.Helper()
	at := slices.IndexFunc(net.nodes, func(n *node) bool { return !n.exited && n.Roster() != nil && n.Majority() })
	if at < 0 {
		t.Fatal("no node coordinates")
	}
	r := net.nodes[at].Roster()
	for i, n := range net.nodes {
		if slices.Contains(soleKeepers(r), n.cfg.Self) {
			nodes = append(nodes, i)
		}
		if saved := machines.New(n.disk.Machines); !n.exited && saved.Digest().Vital != r.Machines().Digest().Vital {
			t.Fatalf("node %d has saved %+v, and the coordinator has %+v", i, n.disk.Machines, r.Machines().Records())
		}
	}
	return nodes, r.Machines().Left()
}

// soleKeepers returns the machines that have left with files of their own, and may return at their addresses.
func soleKeepers(r *membership.Roster) (addrs []wire.Addr) {
	for _, m := range r.Machines().Left() {
		if m.Sole && m.Absence == wire.Away {
			addrs = append(addrs, m.Addr)
		}
	}
	return addrs
}

func (net *network) wantAway(t *testing.T, when string, want ...int) {
	t.Helper()
	if got, list := net.away(t); !slices.Equal(got, want) {
		t.Fatalf("%s, away are %v and not %v: %+v", when, got, want, list)
	}
}

func TestEveryMemberHasALongListOfThoseThatAreAway(t *testing.T) {
	net := settled(30, 0)
	rack := []int{17, 18, 19, 20, 21, 22, 23, 24, 25, 26, 27, 28, 29}
	net.stop(t, 10, rack...)
	net.pass(3 * settle)
	net.wantAway(t, "once a rack has stopped", rack...)
	net.start(17, 20, 29)
	net.pass(settle)
	net.kill(0)
	net.pass(3 * settle)
	net.wantAway(t, "under the next coordinator", 0, 18, 19, 21, 22, 23, 24, 25, 26, 27, 28)
	net.start(0, 18, 19, 21, 22, 23, 24, 25, 26, 27, 28)
	net.pass(settle)
	net.wantAway(t, "once all are back")
}

func TestAMachineMayReturnAtANewAddressAsItsSiteRestarts(t *testing.T) {
	for _, wait := range []int{1, 4, 32} {
		net := withSpareAddress()
		net.kill(3)
		for range wait {
			net.pass(settle / 2)
		}
		net.stop(t, 10, 0, 1, 2)
		net.start(4)
		net.pass(settle)
		net.start(0, 1, 2)
		net.pass(2 * splitWait)
		net.wantAway(t, fmt.Sprint("after a wait of ", wait))
	}
}

func TestAMachineThatMissesTheLastEditionBeforeAPowerCutIsNotAwayAtANewAddress(t *testing.T) {
	net := withSpareAddress()
	net.split(3)
	net.nodes[1].keeps = 100 // It misses this edition before anybody misses it.
	net.pass(10 * tick)
	net.kill(0, 1, 2, 3)
	net.split()
	net.start(0, 1, 2, 4)
	net.pass(2 * splitWait)
	net.wantAway(t, "once it has moved")
}

func TestAMachineThatKeepsMoreJustAfterItsMoveIsNotAwayAtItsOldAddress(t *testing.T) {
	net := withSpareAddress()
	net.vanish(3)
	net.start(4)
	net.pass(2 * time.Second)
	net.nodes[4].keeps += 100
	net.pass(2 * splitWait)
	net.wantAway(t, "once the old address is dead")
}

func TestOnlyADiskThatKeepsTheSameTakesAMachinesPlace(t *testing.T) {
	for _, goodbye := range []bool{false, true} {
		for _, added := range []bool{false, true} {
			for _, late := range []bool{false, true} {
				net := withSpareAddress()
				if added { // The copy is from before that.
					net.nodes[3].keeps = 100
					net.pass(time.Second)
				}
				if goodbye {
					net.stop(t, 0, 3)
				}
				if net.kill(3); late {
					net.pass(2 * splitWait)
				}
				net.start(4)
				net.pass(settle / 4)
				net.stop(t, 0, 0) // The next coordinator must know as much.
				net.start(0)
				net.pass(2 * splitWait)
				if got, list := net.away(t); (len(got) > 0) != added {
					t.Errorf("with a goodbye: %t, an addition: %t, late: %t, away are %+v", goodbye, added, late, list)
				}
			}
		}
	}
}

func TestMachinesThatKeepWhatAllKeepAreForgottenByANewCoordinator(t *testing.T) {
	net := settled(7, 0)
	for _, n := range net.nodes {
		n.keeps = 100
	}
	net.pass(time.Second)
	net.kill(0, 5, 6)
	net.pass(2 * splitWait)
	net.wantAway(t, "with one pin on every machine")
}

func TestAKeeperIsRememberedThroughAStopOfTheWholeSite(t *testing.T) {
	net := settled(5, 0, 1, 2)
	net.stop(t, 10, 4, 3, 2, 1, 0)
	net.start(0, 1, 2, 3)
	net.pass(2 * splitWait)
	net.wantAway(t, "with one still off", 4)
}

// announce has a node keep something new, and returns as soon as its addition may end.
func (net *network) announce(t *testing.T, adder int) {
	t.Helper()
	n, r := net.nodes[adder], net.nodes[0].Roster()
	n.keeps += 100
	m := r.Member(n.cfg.Self)
	r.Reported(net.now, m, &wire.Report{Term: n.Term(), Keeps: n.keeps})
	for began := net.now; !r.Announce(m); net.pass(tick) {
		if net.now.Sub(began) > 600*time.Millisecond {
			t.Fatal("the addition does not end")
		}
	}
}

func TestAnAdditionIsRememberedThoughItsCoordinatorIsLostAtOnce(t *testing.T) {
	for _, size := range []int{5, 12} {
		for _, adder := range []int{0, 4} {
			net := settled(size, 0)
			for _, n := range net.nodes {
				n.keeps = 0
			}
			net.pass(time.Second)
			net.announce(t, adder)
			net.split(0, adder)
			net.kill(0, adder)
			net.pass(2 * splitWait)
			net.wantAway(t, fmt.Sprint("in a site of ", size), adder)
		}
	}
}

func TestAnAdditionIsRememberedThoughItsSiteLosesPowerAtOnce(t *testing.T) {
	for _, size := range []int{3, 5, 12} {
		for _, adder := range []int{0, size - 1} {
			net := settled(size, 0)
			var all []int
			for i, n := range net.nodes {
				n.keeps, all = 0, append(all, i)
			}
			net.pass(time.Second)
			for i, n := range net.nodes { // Those that are first in line save last.
				n.lag = time.Second + time.Duration(size-i)*200*time.Millisecond
			}
			net.announce(t, adder)
			r := net.nodes[0].Roster()
			for began := net.now; !r.Saved(r.Member(net.nodes[adder].cfg.Self)); net.pass(tick) {
				if net.now.Sub(began) > 5*time.Second {
					t.Fatal("the addition is not saved")
				}
			}
			net.kill(all...)
			net.start(slices.Delete(all, adder, adder+1)...)
			net.pass(2 * splitWait)
			net.wantAway(t, fmt.Sprint("in a site of ", size), adder)
		}
	}
}

func TestAnAdditionEndsThoughNoDiskSavesTheRoster(t *testing.T) {
	for _, size := range []int{1, 2, 3, 12} {
		net := settled(size, 0)
		for _, n := range net.nodes {
			n.lag = time.Hour
		}
		net.announce(t, size-1)
	}
}

// The rest see only that two machines which kept nothing have died.
func TestASiteDeniesNoAdditionOfAFewMachinesThatHaveGoneOnWithNewcomers(t *testing.T) {
	net := fleet{size: 9, spares: 3, seeds: []int{0}}.settled()
	for _, n := range net.nodes {
		n.keeps = 0
	}
	net.pass(settle)
	net.split(upTo(7, 12)...)
	net.pass(time.Second)
	net.discover(7, upTo(9, 12)...)
	net.pass(giveUpAfter + settle)
	if sites := len(net.leaders()); sites != 2 {
		t.Fatalf("there are %d sites", sites)
	}
	if !net.nodes[0].Roster().MayKnowMore(net.now) {
		t.Error("the larger side would deny what is added in the other")
	}
}

func TestAnAdditionThatNoDiskHasSavedIsRememberedAfterAPowerCut(t *testing.T) {
	net := settled(5, 0)
	for _, n := range net.nodes {
		n.keeps = 0
	}
	net.pass(time.Second)
	for _, n := range net.nodes {
		n.lag = time.Hour
	}
	net.announce(t, 4)
	net.kill(0, 1, 2, 3, 4)
	for _, n := range net.nodes {
		n.lag = 0
	}
	net.start(0, 1, 2, 3)
	net.pass(2 * splitWait)
	if !net.leaders()[0].MayKnowMore(net.now) {
		t.Error("the site would deny it")
	}
}

// That is so for the last machine of a site to stop, which takes its vote along.
func TestAMachineIsNotAwayAtAnOldAddressThatItsOwnRosterHasDropped(t *testing.T) {
	net := withSpareAddress()
	disk := &net.nodes[4].disk
	disk.Members = slices.DeleteFunc(slices.Clone(disk.Members), func(addr wire.Addr) bool { return addr == disk.Self })
	net.vanish(3)
	net.start(4)
	net.pass(2 * time.Second)
	net.nodes[4].keeps += 100
	net.pass(2 * splitWait)
	net.wantAway(t, "once the old address is dead")
}
