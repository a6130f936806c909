package membership_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/membership"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// smallHead makes a site of a few dozen large, with four stewards besides its seeds.
const smallHead = 8

// bootLarge starts a site whose only seed is the first in line. The nodes that are off are not started.
func bootLarge(size int, off ...int) *network {
	net := boot(size, 0)
	for _, n := range net.nodes {
		n.cfg.Head, n.cfg.SplitWait, n.keeps = smallHead, membership.Forever, 0
	}
	net.kill(upTo(0, size)...)
	for i := range size { // They start apart, so that the later ones find a crowd.
		if !slices.Contains(off, i) {
			net.start(i)
			net.pass(2 * tick)
		}
	}
	net.pass(settle)
	return net
}

func (net *network) writes() (serials []uint64) {
	for _, n := range net.nodes {
		serials = append(serials, n.disk.Serial)
	}
	return serials
}

func TestOnlyStewardsKeepTheWholeRoster(t *testing.T) {
	net := bootLarge(40)
	net.wantSite(t, "after booting", upTo(0, 40)...)
	for i, n := range net.nodes {
		listed := n.disk.Listed()
		if steward := i < 4; n.disk.Abridged == steward || steward != (len(listed) == 40) || !slices.Contains(listed, n.cfg.Self) {
			t.Errorf("node %d lists %d members, abridged: %v", i, len(listed), n.disk.Abridged)
		}
		if size := n.disk.Edition.Size.Voters; size != 40 || len(n.disk.Unconfirmed) > 0 {
			t.Errorf("node %d has saved a size of %d, and the changes %v", i, size, n.disk.Unconfirmed)
		}
	}
}

func TestOneJoinIsWrittenOnlyByStewardsUntilTheNextRound(t *testing.T) {
	net := bootLarge(70, 69)
	before := net.writes()
	net.start(69)
	net.pass(settle)
	net.wantSite(t, "after the join", upTo(0, 70)...)
	if after := net.writes(); !slices.Equal(before[4:69], after[4:69]) || len(net.nodes[1].disk.Members) != 70 {
		t.Errorf("the writes went from %v to %v", before, after)
	}
	if net.pass(deadAfter); len(net.nodes[1].disk.Unconfirmed) > 0 {
		t.Error("the newcomer's vote is never confirmed")
	}
}

func TestATakeoverRewritesOnlyTheRostersOfStewards(t *testing.T) {
	net := bootLarge(40)
	before := net.writes()
	net.split(0)
	net.pass(settle)
	net.wantSite(t, "without the coordinator", upTo(1, 40)...)
	after, writers := net.writes(), 0
	for i := range after {
		writers += min(1, int(after[i]-before[i]))
	}
	if writers > smallHead { // One that joins early may be a steward for a moment.
		t.Errorf("the writes went from %v to %v", before, after)
	}
}

func TestGroupsKeepTheirLeadersThroughATakeover(t *testing.T) {
	net := bootLarge(40, upTo(1, 5)...)
	net.start(upTo(1, 5)...) // They become the stewards, so the leaders have abridged rosters.
	net.pass(settle)
	links := map[*node]wire.Link{}
	for _, n := range net.nodes {
		if n.Leader().IsValid() {
			links[n] = n.Session()
		}
	}
	net.split(0)
	net.pass(settle)
	net.wantSite(t, "without the coordinator", upTo(1, 40)...)
	kept := 0
	for n, link := range links {
		if n.Session() == link {
			kept++
		}
	}
	if kept < 20 || kept < len(links)-1 {
		t.Errorf("%d of %d members have kept the links to their leaders", kept, len(links))
	}
}

func TestAGroupOutlivesItsLeader(t *testing.T) {
	for name, lose := range map[string]func(*network, ...int){"cut off": (*network).split, "killed": (*network).kill} {
		net := bootLarge(40)
		leader := slices.IndexFunc(net.nodes, func(n *node) bool { return n.cfg.Self == net.nodes[39].Leader() })
		if leader < 0 {
			t.Fatal("the last to join has no leader")
		}
		lose(net, leader)
		net.pass(settle)
		net.wantSite(t, name, slices.Delete(upTo(0, 40), leader, leader+1)...)
	}
}

func TestAbridgedRostersShowThatAWholeOneIsOld(t *testing.T) {
	old := append([]int{1}, upTo(30, 40)...)
	net := bootLarge(40, upTo(2, 30)...)
	net.kill(1) // It is a steward, and ten of the twelve that it knows will join it.
	net.start(upTo(2, 30)...)
	net.pass(settle)
	net.split(old...)
	net.start(1)
	net.pass(2 * settle)
	net.wantSite(t, "with most of the old site cut off", append([]int{0}, upTo(2, 30)...)...)
}

func TestMostOfTheHeadIsNoMajority(t *testing.T) {
	net := bootLarge(40)
	side := []int{4, 5, 6, 7, 20, 21, 22}
	net.split(side...)
	net.pass(2 * deadAfter)
	net.wantSite(t, "during the cut", slices.DeleteFunc(upTo(0, 40), func(i int) bool { return slices.Contains(side, i) })...)
	net.split()
	net.pass(2 * settle)
	net.wantSite(t, "after it", upTo(0, 40)...)
}

func TestASiteThatLosesEveryStewardGoesOn(t *testing.T) {
	net := bootLarge(40)
	net.split(upTo(0, 4)...)
	net.pass(deadAfter - settle)
	net.wantSite(t, "while the unnamed may be fetching")
	net.pass(3 * settle)
	net.wantSite(t, "once they count as dead", upTo(4, 40)...)
	if !net.nodes[4].Roster().Unnamed() {
		t.Error("the site is sure that no lost machine kept anything")
	}
}

func TestAnyMachinesThatAreCutOffTogetherHaveOneCoordinator(t *testing.T) {
	for _, side := range [][]int{upTo(30, 40), {9, 39}, {12, 20, 21, 33}} {
		net := bootLarge(40, upTo(30, 40)...)
		net.start(upTo(30, 40)...) // The others have their lists already.
		net.pass(settle)
		net.split(side...)
		net.pass(settle)
		for _, i := range side {
			if got, first := net.nodes[i].Info().Coordinator, net.nodes[side[0]].Info().Coordinator; got != first || !got.IsValid() {
				t.Errorf("node %d follows %s, and node %d follows %s", i, got, side[0], first)
			}
		}
	}
}

func TestALargeSiteShrinksToAFewAtOnce(t *testing.T) {
	net := bootLarge(100)
	net.kill(50, 51)
	net.pass(3 * settle) // They are dead, and no round has confirmed it.
	net.stop(t, 0, slices.Concat(upTo(1, 50), upTo(52, 98))...)
	net.pass(settle)
	net.wantSite(t, "after the goodbyes", 0, 98, 99)
	net.kill(0)
	net.pass(settle)
	net.wantSite(t, "after a crash as well", 98, 99)
}

func TestAFullSiteTurnsNewcomersAway(t *testing.T) {
	net := boot(5, 0)
	for _, n := range net.nodes {
		n.cfg.MaxMembers = 4
	}
	net.start(upTo(0, 5)...)
	net.kill(1)
	net.pass(settle)
	net.start(1, 2)
	net.pass(time.Second)
	net.wantSite(t, "with a member that has restarted", 0, 2, 3, 4)
	if why := net.nodes[1].Isolated(); !strings.Contains(why, "at most 4 machines") {
		t.Errorf("the newcomer says %q", why)
	}
	net.stop(t, 0, 4)
	net.pass(5 * settle)
	net.wantSite(t, "once there is room", 0, 1, 2, 3)
}

func TestAFullSiteThatHasLostMostOfItsMachinesAdmitsTheirReplacements(t *testing.T) {
	net := fleet{size: 9, spares: 7, seeds: []int{8}}.settled()
	for _, n := range net.nodes {
		n.cfg.MaxMembers = 9
	}
	net.start(upTo(0, 9)...)
	net.pass(settle)
	net.vanish(upTo(0, 7)...)
	net.start(upTo(9, 16)...)
	net.pass(grace + settle)
	net.wantSite(t, "after the grace", upTo(7, 16)...)
}

func TestASeedSendsNewcomersToLeadersThatAreAlive(t *testing.T) {
	const door, newcomer = 38, 39
	net := bootLarge(40, newcomer)
	net.nodes[door].SetSeeds(net.now, []wire.Addr{net.nodes[door].cfg.Self}, nil)
	net.kill(upTo(1, smallHead)...)
	net.pass(settle / 2)
	net.discover(door, newcomer)
	if net.pass(time.Second); !net.nodes[newcomer].Leader().IsValid() {
		t.Errorf("the newcomer has no leader, and says %q", net.nodes[newcomer].Isolated())
	}
}

func TestTheSessionsOfAGroupEndSoonAfterItVanishesWithItsLeader(t *testing.T) {
	net := bootLarge(40)
	member := net.nodes[39]
	net.vanish(39, slices.IndexFunc(net.nodes, func(n *node) bool { return n.cfg.Self == member.Leader() }))
	if net.pass(settle / 2); net.nodes[0].Roster().Member(member.cfg.Self).Link != nil {
		t.Error("the member still has a session")
	}
}

func TestALeaderEndsTheSessionOfAMachineThatAcknowledgesNothing(t *testing.T) {
	net := bootLarge(40)
	member := net.nodes[39]
	for _, p := range net.pipes {
		if p.to == member {
			p.near.TCP.Sent = 1
		}
	}
	net.vanish(39)
	if net.pass(settle * 2 / 3); net.nodes[0].Roster().Member(member.cfg.Self).Link != nil {
		t.Error("the member still has a session")
	}
}

func TestMachinesThatAreLostAMomentApartAreGivenUpTogether(t *testing.T) {
	net := bootLarge(70, upTo(40, 70)...)
	net.vanish(upTo(12, 40)...)
	net.pass(2 * time.Second)
	net.vanish(upTo(10, 40)...)
	net.start(upTo(40, 70)...)
	net.pass(grace + settle/2)
	net.wantRoster(t, "once the rest have gone on", 0, 40)
}
