package registry

import (
	"testing"

	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

func TestAnOldAnswerDoesNotBringBackAVoterThatHasLeft(t *testing.T) {
	var roster []wire.Addr
	var runs []wire.Voter
	for n := range 3 {
		roster = append(roster, wiretest.Addr(n+1))
		runs = append(runs, wire.Voter{Addr: roster[n], Run: uint32(n + 1), Disk: uint32(n + 1)})
	}
	e, _ := Succeed(wire.Electorate{}, roster, runs)
	e = SetLeft(SetLeft(e, runs[0], true), runs[1], true)
	for range 3 {
		if e, _ = Succeed(e, roster, runs); !Majority(e, runs[2:]) {
			t.Fatalf("the one that stays is no majority of %+v", e)
		}
	}
}

func TestAfterAllHaveLeftOneLostDiskMayHaveGoneOn(t *testing.T) {
	a, b := wiretest.Addr(1), wiretest.Addr(2)
	e := wire.Electorate{Epoch: 5, Chair: b, Voters: []wire.Voter{
		{Addr: a, Run: 11, Disk: 13, Left: true}, {Addr: b, Run: 21, Disk: 23, Left: true},
	}}
	other := wire.Voter{Addr: b, Run: 25, Disk: 21}
	for disk, want := range map[uint32]bool{11: false, CopyOf(11): true, 99: true} {
		if got := MayHaveGoneOn(e, []wire.Voter{{Addr: a, Run: 15, Disk: disk}, other}); got != want {
			t.Errorf("with disk %d: %t", disk, got)
		}
	}
	if MayHaveGoneOn(e, []wire.Voter{other}) {
		t.Error("a site that has only shrunk would wait")
	}
	e.Voters = append(e.Voters, wire.Voter{Addr: wiretest.Addr(3), Run: 31, Disk: 33, Left: true})
	if MayHaveGoneOn(e, []wire.Voter{{Addr: a, Run: 15, Disk: 99}, other, {Addr: wiretest.Addr(3), Run: 35, Disk: 31}}) {
		t.Error("one new disk of three would make the site wait")
	}
}

func TestAVoterThatCrashedAsItWasAdmittedStillHasItsDisk(t *testing.T) {
	a := wiretest.Addr(1)
	e := wire.Electorate{Epoch: 5, Chair: a, Voters: []wire.Voter{{Addr: a, Run: 11, Disk: 13}}}
	for disk, want := range map[uint32]bool{11: false, 13: false, CopyOf(13): true, 99: true} {
		if got := MayHaveGoneOn(e, []wire.Voter{{Addr: a, Run: 15, Disk: disk}}); got != want {
			t.Errorf("with disk %d: %t", disk, got)
		}
	}
	e.Voters[0].Disk = CopyOf(13) // Any number of machines may have that copy.
	if !MayHaveGoneOn(e, []wire.Voter{{Addr: a, Run: 15, Disk: CopyOf(13)}}) {
		t.Error("a copy passes for the voter's disk")
	}
}
