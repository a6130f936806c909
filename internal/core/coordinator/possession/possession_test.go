package possession_test

import (
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/possession"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

func TestATurnLastsWhileItsMemberReads(t *testing.T) {
	var table possession.Table
	now := time.Unix(1e9, 0)
	query := func(id uint64, outcome wire.ProofOutcome) *wire.ProofReply {
		return table.Query(now, &wire.ProofQuery{ID: id, Key: wiretest.Key(1, 8), Outcome: outcome}, possession.Route{})
	}
	query(1, 0)
	for range 60 {
		now = now.Add(time.Second)
		if query(1, wire.ProofUnderWay); query(2, 0).YourTurn {
			t.Fatal("a second member is sent to the origin")
		}
	}
	if now = now.Add(time.Minute); !query(2, 0).YourTurn {
		t.Error("a member that has fallen silent keeps its turn")
	}
}

func TestMembersTakeTurnsUntilOneHasTheProof(t *testing.T) {
	var table possession.Table
	now := time.Unix(1e9, 0)
	query := func(id uint64, owner byte, outcome wire.ProofOutcome) *wire.ProofReply {
		return table.Query(now, &wire.ProofQuery{ID: id, Owner: [16]byte{owner}, Key: wiretest.Key(1, 8), Outcome: outcome}, possession.Route{})
	}
	expect := func(when string, id uint64, owner byte, want wire.ProofReply) {
		t.Helper()
		want.ID = id
		if got := query(id, owner, 0); *got != want {
			t.Errorf("%s: got %+v, want %+v", when, *got, want)
		}
	}
	turn, wait, proven := wire.ProofReply{YourTurn: true}, wire.ProofReply{}, wire.ProofReply{Proven: true}

	expect("the first to ask", 1, 1, turn)
	expect("the second", 2, 1, wait)
	expect("the first, trying again", 1, 1, turn)
	query(1, 1, wire.ProofFailed)
	expect("after a failure", 2, 1, turn)
	query(1, 1, wire.ProofFailed)
	expect("after a failure out of turn", 3, 1, wait)
	now = now.Add(time.Minute)
	expect("after a member fell silent", 3, 1, turn)
	query(3, 1, wire.ProofPassed)
	query(2, 1, wire.ProofFailed)
	expect("after a success", 4, 1, proven)
	expect("another repository with the same file", 5, 2, turn)
}
