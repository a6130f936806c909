package membership_test

import (
	"errors"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/tests/knownissue"
)

// twoQuorums returns an error if more than one coordinator may use the origin.
func (net *network) twoQuorums() error {
	leaders := 0
	for _, n := range net.nodes {
		if r := n.Roster(); r != nil && !n.exited && r.Blocked(net.now) == "" {
			leaders++
		}
	}
	if leaders > 1 {
		return errors.New("both sides of the cut may use the origin")
	}
	return nil
}

// Node 4 joins a site of two, and the other member hears of it. Nodes 2 and 3 then join behind a cut.
func TestVotersThatJoinedInTwoStepsMakeNoSecondMajority(t *testing.T) {
	var bug error
	for ticks := range 12 {
		net := settled(5, 0)
		net.stop(t, 0, 2, 3, 4)
		net.pass(deadAfter + settle)
		net.start(4)
		net.pass(time.Duration(ticks) * tick)
		net.split(0, 2, 3)
		net.start(2, 3)
		net.pass(settle)
		net.kill(0)
		net.start(0)
		net.pass(settle)
		bug = errors.Join(bug, net.twoQuorums())
	}
	knownissue.Expect(t, bug)
}

// Seed 8 is off, so the first boot has not ended when the coordinator is cut off and four more join it.
func TestVotersThatJoinDuringAFirstBootMakeNoSecondMajority(t *testing.T) {
	net := boot(9, 0, 1, 8)
	net.kill(4, 5, 6, 7)
	net.split(8)
	net.pass(settle / 2)
	side := func(n *node) bool { return n == net.nodes[1] || n == net.nodes[2] || n == net.nodes[3] }
	net.cut = func(from, to *node) bool { return from == net.nodes[8] || to == net.nodes[8] || side(from) != side(to) }
	net.start(4, 5, 6, 7)
	net.pass(settle / 2)
	net.kill(0)
	net.start(0)
	net.pass(settle)
	knownissue.Expect(t, net.twoQuorums())
}

// The rest are stopped before anybody has missed node 4.
func TestASiteThatIsStoppedJustAfterALossStartsAgain(t *testing.T) {
	net := settled(5, 0)
	net.split(4)
	net.stop(t, 2, 3, 2, 1, 0)
	net.start(0, 1, 2, 3)
	net.pass(deadAfter + settle)
	var bug error
	if !net.nodes[0].Majority() {
		bug = errors.New("four machines of five have no majority")
	}
	knownissue.Expect(t, bug)
}
