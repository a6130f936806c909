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
