package membership_test

import "testing"

func (net *network) undrain(machines ...int) {
	for _, i := range machines {
		net.nodes[i].drained = false
	}
	net.pass(settle)
}

func TestAMachineWhoseDrainIsUndoneVotesAgain(t *testing.T) {
	t.Parallel()
	net := fleet{size: 3, seeds: []int{0}}.settled()
	net.drain(1, 2)
	net.undrain(1, 2)
	net.vanish(0)
	net.pass(settle)
	net.wantSite(t, "without the third", 1, 2)
}

func TestACoordinatorWithADiskFromBeforeAnUndoStillDoubts(t *testing.T) {
	t.Parallel()
	net := fleet{size: 5, seeds: []int{0}}.settled()
	net.drain(4)
	old := net.nodes[0].disk
	net.undrain(4)
	net.kill(4)
	net.nodes[0].disk = old
	net.start(0, 1, 2, 3)
	net.pass(deadAfter + settle)
	if r := net.leaders()[0]; !r.MayKnowMore(net.now) {
		t.Errorf("nobody may know more, and away are %v", r.Machines().Left())
	}
}
