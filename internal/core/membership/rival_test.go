package membership

import (
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

func TestExactlyOneOfTwoCoordinatorsYields(t *testing.T) {
	best := []wire.CoordinatorInfo{
		{Coordinator: everyone[3], Members: 3, Syncing: true},
		{Coordinator: everyone[1], Members: 2},
		{Coordinator: everyone[2], Members: 2},
		{Coordinator: everyone[0], Members: 2, Syncing: true},
	}
	for i, a := range best {
		for j, b := range best {
			if outranks(&a, &b) != (i < j) {
				t.Errorf("that %+v outranks %+v is %v", a, b, i >= j)
			}
		}
	}
}

func TestARivalIsBelievedAtOnceAndItsFollowerInTime(t *testing.T) {
	theirs := &wire.CoordinatorInfo{Coordinator: everyone[8], Members: 9}
	told := func(o *coordinator, by int) bool {
		return o.hearInfo(o.now, wiretest.NewLink(everyone[by], "a", wire.ForSite), theirs)
	}
	if !told(running(t, 3), 8) {
		t.Error("it does not yield to the rival itself")
	}
	o := running(t, 3)
	if told(o, 9) {
		t.Error("it yields on a follower's first word")
	}
	if o.pass(2*time.Second, 0, 1, 2); !told(o, 9) {
		t.Error("it does not yield to a rival that is still followed")
	}
}

func TestACoordinatorThatYieldsKeepsItsRosterAndRefersItsMembers(t *testing.T) {
	n := startNode(config(0, 0))
	member := n.hear(1, &wire.Join{Member: everyone[1]})
	n.Tick(n.now)
	n.hear(8, &wire.CoordinatorInfo{Coordinator: everyone[8], Members: 9})
	if told := wiretest.Take[wire.CoordinatorInfo](member); len(told) != 1 || told[0].Coordinator != everyone[8] || !member.Closed {
		t.Errorf("its member was told %v", told)
	}
	if _, listed := n.memory.line.place(everyone[0]); !listed {
		t.Error("it has forgotten its roster")
	}
}

func TestAMemberThatAnswersHasNotExited(t *testing.T) {
	o := running(t, 3)
	o.kill(2)
	o.pass(time.Second, 0, 1)
	o.hearInfo(o.now, wiretest.NewLink(everyone[2], "a", wire.ForSite), &wire.CoordinatorInfo{})
	if o.tally.voters != 3 {
		t.Error("it has no vote, though it may be about to follow a rival")
	}
}
