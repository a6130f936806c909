package membership_test

import (
	"slices"
	"testing"

	"github.com/kettle-swarm/kettle/internal/core/membership"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

// move starts the disks of some stopped nodes on new addresses, as new nodes at the end of the list. Those are their own seeds.
func (net *network) move(nodes ...int) (moved []int) {
	cfg := net.nodes[0].cfg
	cfg.Seeds = nil
	for i := range nodes {
		cfg.Seeds = append(cfg.Seeds, wiretest.Addr(len(net.nodes)+i))
	}
	for i, old := range nodes {
		cfg.Self = cfg.Seeds[i]
		moved = append(moved, len(net.nodes))
		net.nodes = append(net.nodes, &node{net: net, cfg: cfg, disk: net.nodes[old].disk})
	}
	net.start(moved...)
	return moved
}

// leaders returns the rosters of the coordinators that may use the origin.
func (net *network) leaders() (rosters []*membership.Roster) {
	for _, n := range net.nodes {
		if r := n.Roster(); r != nil && !n.exited && r.Blocked(net.now) == "" {
			rosters = append(rosters, r)
		}
	}
	return rosters
}

func TestASiteThatMovesAtOnceKeepsItsMajority(t *testing.T) {
	for name, end := range map[string]func(*network){
		"after a power cut":         func(net *network) { net.kill(0, 1, 2, 3, 4) },
		"after goodbyes at once":    func(net *network) { net.stop(t, 0, 0, 1, 2, 3, 4) },
		"after goodbyes one by one": func(net *network) { net.stop(t, 2, 0, 1, 2, 3, 4) },
	} {
		net := settled(5, 0)
		end(net)
		moved := net.move(0, 1, 2, 3, 4)
		for _, when := range []string{"", ", and a restart"} {
			net.pass(3 * settle)
			leaders := net.leaders()
			if len(leaders) != 1 {
				t.Fatalf("%s%s, %d coordinators may use the origin", name, when, len(leaders))
			}
			if present, all := leaders[0].Size(); present != 5 || all != 5 {
				t.Errorf("%s%s, %d of %d members are present", name, when, present, all)
			}
			net.start(moved...)
		}
	}
}

func TestAMinorityThatMovesStaysAMinority(t *testing.T) {
	net := settled(5, 0)
	net.majorityOnly = true
	net.kill(0, 1, 2, 3, 4)
	moved := net.move(0, 1, 1) // A disk that was copied has one vote.
	if net.pass(2 * deadAfter); len(net.leaders()) > 0 {
		t.Fatal("two disks of five may use the origin")
	}
	net.start(moved...) // The old addresses are not forgotten in a restart.
	net.pass(settle)
	last := net.move(2)[0]
	net.nodes[last].cfg.Seeds = slices.Clone(net.nodes[moved[0]].cfg.Seeds)
	net.start(last)
	if net.pass(3 * settle); len(net.leaders()) != 1 {
		t.Error("three disks of five may not use the origin")
	}
}

func TestAMachineMayMoveToAnothersOldAddress(t *testing.T) {
	net := settled(2, 0, 1)
	net.kill(0, 1)
	moved := net.move(1)[0]
	net.nodes[1].disk = net.nodes[0].disk
	net.nodes[1].cfg.Seeds = append([]wire.Addr{net.nodes[1].cfg.Self}, net.nodes[moved].cfg.Seeds...)
	net.nodes[moved].cfg.Seeds = net.nodes[1].cfg.Seeds
	net.start(1, moved)
	if net.pass(3 * settle); len(net.leaders()) != 1 {
		t.Error("both disks are present, and may not use the origin")
	}
}

// They lose power, so the coordinator's sessions with their old addresses stay open.
func TestMostOfASiteMayMoveWhileItsCoordinatorStays(t *testing.T) {
	net := settled(7, 0)
	net.split(3, 4, 5, 6)
	net.pass(settle)
	net.kill(3, 4, 5, 6)
	for _, i := range net.move(3, 4, 5, 6) {
		net.nodes[i].cfg.Seeds = net.nodes[0].cfg.Seeds
		net.start(i)
	}
	net.pass(settle)
	if leaders := net.leaders(); len(leaders) != 1 || !leaders[0].Coverage().Current() {
		t.Error("all seven disks are present, and may not use the origin")
	}
}

func TestANewAddressIsSavedWithoutAChangeOfTheRoster(t *testing.T) {
	net := settled(5, 0)
	net.kill(3)
	moved := net.nodes[net.move(3)[0]]
	net.start(5)
	net.pass(settle)

	moved.disk.Self = net.nodes[3].cfg.Self // As when it had its vote before the site had a majority.
	net.start(5)
	if net.pass(settle); moved.disk.Self != moved.cfg.Self {
		t.Errorf("its disk still says that it is at %s", moved.disk.Self)
	}
}
