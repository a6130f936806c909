package membership_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/tests/knownissue"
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
	var bug error
	if !net.nodes[0].Majority() {
		bug = errors.New("the rest wait for the drained machines")
	}
	knownissue.Expect(t, bug)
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
	var bug error
	if slices.ContainsFunc(net.leaders()[0].Away().List(), func(machine wire.Keeping) bool { return machine.Lasting }) {
		bug = errors.New("the drained machine counts as lasting")
	}
	knownissue.Expect(t, bug)
}
