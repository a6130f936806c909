package membership_test

import (
	"slices"
	"testing"

	"github.com/kettle-swarm/kettle/internal/wire"
)

func (net *network) drain(machines ...int) {
	for _, i := range machines {
		net.nodes[i].keeps, net.nodes[i].drained = 0, true
	}
	net.pass(settle)
}

func TestMostOfASiteMayVanishOnceItIsDrained(t *testing.T) {
	t.Parallel()
	net := fleet{size: 10, seeds: []int{0}}.settled()
	net.drain(upTo(3, 10)...)
	net.vanish(upTo(3, 10)...)
	net.pass(settle)
	if !net.nodes[0].Majority() {
		t.Error("the rest wait for the drained machines")
	}
}

func TestADrainOutlastsItsCoordinator(t *testing.T) {
	t.Parallel()
	net := fleet{size: 5, seeds: []int{0}}.settled()
	net.drain(4)
	net.kill(4)
	net.start(0)
	net.pass(deadAfter + settle)
	if !net.leaders()[0].MayKnowMore(net.now) {
		t.Error("the drained machine is forgotten, although its drain can be undone")
	}
	if slices.ContainsFunc(net.leaders()[0].Machines().Left(), wire.MachineRecord.Lasting) {
		t.Error("the drained machine counts as lasting")
	}
}

func TestASiteOutlivesItsDrainedMachinesAndAnyOneOther(t *testing.T) {
	t.Parallel()
	for staying := 1; staying <= 4; staying++ {
		for _, coordinatorDrains := range []bool{false, true} {
			drained, rest := upTo(staying, 7), upTo(0, staying)
			if coordinatorDrains {
				drained, rest = upTo(0, 7-staying), upTo(7-staying, 7)
			}
			losses := [][]int{drained}
			if staying > 1 {
				losses = append(losses, rest[:1], rest[staying-1:])
			}
			for _, lost := range losses {
				net := fleet{size: 7, seeds: []int{0}}.settled()
				net.drain(drained...)
				net.vanish(lost...)
				if net.pass(settle); len(net.leaders()) != 1 {
					t.Errorf("with %v drained and %v lost, %d coordinators may use the origin", drained, lost, len(net.leaders()))
				}
			}
		}
	}
}

func TestASiteWhoseLastMachinesAreDrainedGoesOn(t *testing.T) {
	t.Parallel()
	net := fleet{size: 4, seeds: []int{0}}.settled()
	net.drain(1, 2, 3)
	net.stop(t, 0, 0)
	net.pass(settle)
	net.wantSite(t, "once the only other has stopped", 1, 2, 3)
	net.vanish(1)
	net.pass(settle)
	net.wantSite(t, "once one of them is lost too", 2, 3)
}

func TestMostOfALargeSiteMayVanishOnceItIsDrained(t *testing.T) {
	t.Parallel()
	net := fleet{size: 100, seeds: []int{0}}.settled()
	net.drain(upTo(0, 80)...)
	net.pass(settle)
	net.vanish(upTo(0, 60)...)
	if net.pass(2 * settle); len(net.leaders()) != 1 {
		t.Errorf("%d coordinators may use the origin", len(net.leaders()))
	}
}

// The rest of the site has them as drained, and `pin --all` there does not miss them.
func TestDrainedMachinesThatAreCutOffCannotUndoTheirDrains(t *testing.T) {
	t.Parallel()
	for _, size := range []int{3, 10} {
		net := fleet{size: size, seeds: []int{0}}.settled()
		drained := upTo(1, size)
		net.drain(drained...)
		net.split(drained...)
		net.undrain(drained...)
		for range (giveUpAfter + 2*settle) / settle {
			net.pass(settle)
			for _, i := range drained {
				if n := net.nodes[i]; n.Majority() && !n.Seceded() { // An undo waits for that.
					t.Fatalf("in a site of %d, node %d could undo its drain", size, i)
				}
			}
		}
		if !net.nodes[0].Roster().MayKnowMore(net.now) {
			t.Error("the other side would deny an identifier")
		}
	}
}

func TestAnUndoOutlastsItsCoordinatorAndAnOldDisk(t *testing.T) {
	t.Parallel()
	net := fleet{size: 5, seeds: []int{0}}.settled()
	net.drain(4)
	old := net.nodes[0].disk
	net.undrain(4)
	net.kill(0, 1, 2, 3, 4)
	net.nodes[0].disk = old
	net.start(0, 1, 2, 3)
	net.pass(deadAfter + settle)
	if left := net.leaders()[0].Machines().Left(); len(left) != 1 || !left[0].Lasting() {
		t.Errorf("those that have left are %+v", left)
	}
}

func TestOnlyTheLastMachineHasNobodyToTellOfItsDrain(t *testing.T) {
	t.Parallel()
	for _, othersDrained := range []bool{false, true} {
		net := fleet{size: 3, seeds: []int{0}}.settled()
		for i := range 2 {
			if othersDrained {
				net.drain(i)
			}
			net.kill(i)
			net.pass(settle / 2)
		}
		if last := net.nodes[2]; last.Majority() || last.NobodyToTell() != othersDrained {
			t.Errorf("with the others drained: %t, it has a majority: %t, and nobody to tell: %t", othersDrained, last.Majority(), last.NobodyToTell())
		}
	}
}
