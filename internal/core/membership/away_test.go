package membership_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/membership"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

// away returns the nodes that the site has as away. All that run must have the same on their disks.
func (net *network) away(t *testing.T) (nodes []int, list []wire.Absentee) {
	t.Helper()
	at := slices.IndexFunc(net.nodes, func(n *node) bool { return !n.exited && n.Roster() != nil && n.Majority() })
	if at < 0 {
		t.Fatal("no node coordinates")
	}
	away := net.nodes[at].Roster().Away()
	for i, n := range net.nodes {
		if _, listed := away.Find(n.cfg.Self); listed {
			nodes = append(nodes, i)
		}
		if saved := n.disk.Edition.Away.List(); !n.exited && !slices.Equal(saved, away.List()) {
			t.Fatalf("node %d has saved %+v, and the coordinator has %+v", i, saved, away.List())
		}
	}
	return nodes, away.List()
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

func TestAMachineThatHasRetiredIsNotAway(t *testing.T) {
	net := settled(6, 0, 1, 2)
	net.nodes[5].Retire()
	net.nodes[0].Retire()
	net.stop(t, 10, 5, 4, 0)
	net.pass(2 * splitWait)
	net.wantAway(t, "after three goodbyes", 4)
}

func TestGoodbyesOutlastAStopOfTheWholeSite(t *testing.T) {
	for _, gap := range []int{0, 10} {
		for _, order := range [][]int{{0, 1, 2, 3, 4}, {4, 3, 2, 1, 0}, {3, 0, 4, 1, 2}} {
			net := settled(5, 0, 1, 2)
			net.stop(t, gap, order...)
			var back []int // Those that said goodbye first stay off.
			for i, n := range net.nodes {
				if slices.Contains(n.disk.Members, n.cfg.Self) || slices.Contains(order[2:], i) {
					back = append(back, i)
				}
			}
			net.start(back...)
			net.pass(2 * splitWait)
			if _, list := net.away(t); slices.ContainsFunc(list, func(a wire.Absentee) bool { return a.Vanished }) {
				t.Errorf("after %v stopped %d ticks apart, and %v started, away are %+v", order, gap, back, list)
			}
		}
	}
}

func TestOnlyTheDiskThatAMachineLeftWithTakesItsPlace(t *testing.T) {
	for name, c := range map[string]struct{ goodbye, early, copied, away bool }{
		"its own, after a crash":                      {},
		"its own, after a goodbye":                    {goodbye: true},
		"a copy from after its goodbye":               {goodbye: true, copied: true},
		"a copy from before its crash":                {early: true, copied: true, away: true},
		"a copy from before its goodbye":              {goodbye: true, early: true, copied: true, away: true},
		"a filesystem's snapshot from before goodbye": {goodbye: true, early: true, away: true},
	} {
		for _, late := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", late: ", late), func(t *testing.T) {
				net := withSpareAddress()
				if c.goodbye {
					net.stop(t, 0, 3)
				}
				if net.kill(3); !c.early {
					net.nodes[4].disk = net.nodes[3].disk
				}
				if net.nodes[4].disk.Copied = c.copied; late {
					net.pass(2 * splitWait)
				}
				net.start(4)
				net.pass(settle / 4)
				net.stop(t, 0, 0) // The next coordinator must know as much.
				net.start(0)
				net.pass(2 * splitWait)
				if got, list := net.away(t); (len(got) > 0) != c.away {
					t.Errorf("away are %+v", list)
				}
			})
		}
	}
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

func TestASnapshotFromBeforeAnAdditionDoesNotPassForAMachineThatHasCrashed(t *testing.T) {
	for _, lives := range []time.Duration{tick, settle} {
		for _, alone := range []bool{true, false} {
			net := withSpareAddress()
			for range 2 { // The second comes too soon for an edition of its own.
				net.nodes[4].disk = net.nodes[3].disk
				net.nodes[3].Session().Send(&wire.Report{Added: true, Keeps: true})
				net.pass(lives)
			}
			if net.kill(3); !alone && lives == settle {
				net.stop(t, 0, 0)
				net.start(0)
			}
			net.start(4)
			net.pass(2 * splitWait)
			net.wantAway(t, fmt.Sprint("after ", lives), 3)
		}
	}
}

func TestASnapshotOfAFilesystemDoesNotPassForAMachineThatHasCrashed(t *testing.T) {
	net := withSpareAddress()
	net.split(3) // Meanwhile it may add files, of which nobody hears.
	net.pass(settle)
	net.kill(3)
	net.start(4)
	net.pass(2 * splitWait)
	var bug error
	if got, _ := net.away(t); len(got) == 0 {
		bug = fmt.Errorf("nobody is away")
	}
	knownissue.Expect(t, bug)
}

func TestWhatACopyOfADiskSaysOfThoseThatAreAwayIsMarked(t *testing.T) {
	net := settled(3, 0)
	net.stop(t, 0, 2)
	net.kill(0, 1)
	net.nodes[0].disk.Copied, net.nodes[1].disk.Copied = true, true
	net.nodes[0].disk.Interrupted, net.nodes[1].disk.Interrupted = true, true
	for range 2 { // By the second start, both have saved rosters of their own.
		net.start(0, 1)
		net.pass(3 * settle)
		if _, list := net.away(t); len(list) != 1 || !list[0].Restored || !list[0].Doubtful {
			t.Fatalf("away are %+v", list)
		}
	}
	net.start(2)
	net.pass(settle)
	net.wantAway(t, "once it is back")
}

func TestAMachineThatMissesTheLastEditionBeforeAPowerCutIsNotAwayAtANewAddress(t *testing.T) {
	net := withSpareAddress()
	net.split(3)
	net.nodes[1].Session().Send(&wire.Report{Added: true}) // It misses this edition before anybody misses it.
	net.pass(10 * tick)
	net.kill(0, 1, 2, 3)
	net.split()
	net.start(0, 1, 2, 4)
	net.pass(2 * splitWait)
	var bug error
	if got, list := net.away(t); len(got) > 0 {
		bug = fmt.Errorf("away are %+v", list)
	}
	knownissue.Expect(t, bug)
}

func TestOriginalDisksOutvoteACopy(t *testing.T) {
	for copies := 1; copies <= 2; copies++ {
		net := settled(5, 0)
		net.stop(t, 0, 4)
		net.pass(2 * splitWait)
		net.kill(0, 1, 2, 3)
		for _, n := range net.nodes[:copies] {
			n.disk.Copied = true
		}
		net.start(0, 1, 2, 3)
		net.pass(settle)
		if _, list := net.away(t); len(list) != 1 || list[0].Restored != (copies == 2) {
			t.Errorf("with %d copies among four disks, away are %+v", copies, list)
		}
	}
}

func TestAnImageDoesNotPassForAMachineThatHasRunAloneSince(t *testing.T) {
	net := withSpareAddress()
	net.stop(t, 0, 3)
	net.nodes[4].disk = net.nodes[3].disk
	net.nodes[4].disk.Copied = true
	net.split(3)
	net.start(3) // It may add files, of which nobody hears.
	net.pass(settle)
	net.kill(3)
	net.start(4)
	net.pass(2 * splitWait)
	var bug error
	if got, _ := net.away(t); len(got) == 0 {
		bug = fmt.Errorf("nobody is away")
	}
	knownissue.Expect(t, bug)
}

func TestACoordinatorKnowsThatTheLastVoterHasLostItsDisk(t *testing.T) {
	for last := range 3 {
		for wiped := range 4 { // The fourth is none.
			net := settled(3, 0, 1, 2)
			net.stop(t, 10, (last+1)%3, (last+2)%3, last)
			var got, want wire.Addr
			if wiped < 3 {
				net.nodes[wiped].disk = membership.Record{}
			}
			if wiped == last {
				want = net.nodes[last].cfg.Self
			}
			net.start(0, 1, 2)
			net.pass(settle)
			for _, n := range net.nodes {
				got = cmp.Or(got, n.LostVoter())
			}
			if got != want {
				t.Errorf("node %d stopped last, and node %d was wiped: the lost voter is %v", last, wiped, got)
			}
		}
	}
}
