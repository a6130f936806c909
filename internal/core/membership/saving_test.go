package membership_test

import (
	"slices"
	"testing"
	"time"
)

// powerCut has a node lose the writes that it has not finished, and return at once on the far side of a cut, with some others.
func (net *network) powerCut(node int, others ...int) {
	net.kill(node)
	net.split(append(others, node)...)
	net.start(append(others, node)...)
	net.pass(settle)
}

// A leaver, which may be the coordinator, loses power at any moment of its goodbye. A node that has missed it all is waiting.
func TestAGoodbyeThatMissedTheDiskMakesNoSecondMajority(t *testing.T) {
	for leaver := range 2 {
		for _, lag := range []time.Duration{10 * tick, time.Hour} {
			for ticks := 0; ticks < 120; ticks += 2 {
				net := settled(3, 0)
				net.split(2)
				net.nodes[leaver].lag = lag
				net.nodes[leaver].Leave(net.now)
				net.pass(time.Duration(ticks) * tick)
				net.powerCut(leaver, 2)
				if err := net.twoQuorums(); err != nil {
					t.Fatalf("node %d, whose writes take %v, after %d ticks: %v", leaver, lag, ticks, err)
				}
			}
		}
	}
}

func TestADeathThatMissedTheDiskMakesNoSecondMajority(t *testing.T) {
	net := settled(3, 0)
	net.nodes[1].lag = time.Hour
	net.kill(2)
	net.pass(deadAfter)
	net.powerCut(1, 2)
	if err := net.twoQuorums(); err != nil {
		t.Error(err)
	}
}

func TestVotersThatMissedTheCoordinatorsDiskMakeNoSecondMajority(t *testing.T) {
	net := settled(3, 0)
	net.stop(t, 0, 1, 2)
	net.pass(deadAfter)
	net.nodes[0].lag = time.Hour
	net.start(1, 2)
	net.pass(settle)
	net.powerCut(0)
	if err := net.twoQuorums(); err != nil {
		t.Error(err)
	}
}

func TestASiteWithSlowDisksShrinksToOneMachine(t *testing.T) {
	for _, lag := range []time.Duration{tick, 10 * tick, 2 * time.Second, 6 * time.Second} {
		for _, gap := range []time.Duration{0, tick, 10 * tick, 3 * time.Second} {
			for stays := range 5 {
				h := &history{network: settled(5, 0)}
				for _, n := range h.nodes {
					n.lag = lag
				}
				for i, n := range h.nodes {
					if i != stays {
						n.Leave(h.now)
						n.stopBy = h.now.Add(4 * time.Second)
						_ = h.wait(gap)
					}
				}
				err := h.wait(3 * settle)
				running := slices.DeleteFunc(slices.Clone(h.nodes), func(n *node) bool { return n.exited })
				if err != nil || len(running) != 1 || !running[0].Majority() {
					t.Errorf("writes take %v, stops are %v apart, and node %d stays: %d run, %v, %q", lag, gap, stays, len(running), err, running[0].Isolated())
				}
			}
		}
	}
}

// In these, a leaver lost its session during each write, and began again for ever.
func TestAGoodbyeOnASlowDiskEnds(t *testing.T) {
	for _, seed := range []uint64{1054, 8005881} {
		if err := newHistory(seed).withSlowDisks(seed).run(); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// The others cannot know what its disk says. It may be that it is the only voter.
func TestASiteOutlivesAnOnlyVoterWhoseDiskRefusesTheRoster(t *testing.T) {
	net := settled(3, 0)
	net.stop(t, 10, 1, 2)
	net.pass(deadAfter)
	net.nodes[0].lag = time.Hour
	net.start(1, 2)
	net.pass(settle)
	net.nodes[0].Leave(net.now)
	net.pass(4 * time.Second)
	net.kill(0)
	net.pass(deadAfter + settle)
	if !net.nodes[1].Majority() {
		t.Error("the two healthy machines wait")
	}
}
