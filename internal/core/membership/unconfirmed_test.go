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
	if bug != nil {
		t.Error(bug)
	}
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
	if err := net.twoQuorums(); err != nil {
		t.Error(err)
	}
}

// The rest are stopped before anybody has missed node 4.
func TestASiteThatIsStoppedJustAfterALossStartsAgain(t *testing.T) {
	net := settled(5, 0)
	net.split(4)
	net.stop(t, 2, 3, 2, 1, 0)
	net.start(0, 1, 2, 3)
	net.pass(deadAfter + settle)
	if !net.nodes[0].Majority() {
		t.Error("four machines of five have no majority")
	}
}

// The coordinator is cut off just as it declares node 2 dead, which then returns on the other side.
func TestADeathThatOnlyOneSideKnowsMakesNoSecondMajority(t *testing.T) {
	for ticks := range 30 {
		net := settled(3, 0)
		net.kill(2)
		net.pass(net.nodes[0].cfg.RestartGrace - time.Second + time.Duration(ticks)*tick)
		net.split(0)
		net.pass(2 * time.Second)
		net.start(2)
		net.pass(settle)
		if err := net.twoQuorums(); err != nil {
			t.Errorf("after %d ticks, %v", ticks, err)
		}
	}
}

// These once ended with two quorums. In the first three, a node gives up its vote and is counted by another coordinator. In the others,
// the only voter says goodbye to a node that has none, and later starts with a roster without voters.
func TestAVoteThatWasHandedOverIsNotCastAgain(t *testing.T) {
	for _, seed := range []uint64{9471, 302384, 643508, 5050, 13383, 25543, 29745, 205768} {
		if err := newHistory(seed).run(); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// The one that is left cannot tell this from two wiped seeds, of which the other has gone on to find the real site.
func TestANewSiteOfTwoSeedsOutlivesOneOfThem(t *testing.T) {
	net := boot(2, 0, 1)
	net.pass(8 * tick)
	net.split(1)
	net.pass(deadAfter + settle)
	var bug error
	if !net.nodes[0].Majority() {
		bug = errors.New("the coordinator waits for the other seed")
	}
	knownissue.Expect(t, bug)
}

// Two of three stop hearing the coordinator just as three more join. One of them is patient, and goes on reporting.
func TestAMemberThatHearsNothingConfirmsNoVote(t *testing.T) {
	if err := newHistory(810544).run(); err != nil {
		t.Error(err)
	}
}

// Two of four take one last roster, and stop hearing the coordinator just before it gives a vote back.
func TestAMemberThatReportsAnEarlierRosterConfirmsNoVote(t *testing.T) {
	if err := newHistory(8138276).run(); err != nil {
		t.Error(err)
	}
}
