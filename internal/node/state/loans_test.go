package state_test

import (
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/kettle-swarm/kettle/internal/core"
	"github.com/kettle-swarm/kettle/internal/node/state"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

func TestLoansSurviveARestart(t *testing.T) {
	data, key := t.TempDir(), wiretest.Key(1, 100)
	want := []core.Loan{{LentPieces: wire.LentPieces{Key: key, Pieces: wire.Pack(wiretest.Run(key, 3, 70))}, Last: time.Unix(1e9, 0)}}
	if err := state.Loans(vfs.OS{}, data).Save(want); err != nil {
		t.Fatal(err)
	}
	got, err := state.Loans(vfs.OS{}, data).Load()
	if diff := cmp.Diff(want, got); diff != "" || err != nil {
		t.Error(diff, err)
	}
}
