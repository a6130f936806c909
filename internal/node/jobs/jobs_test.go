package jobs_test

import (
	"testing"

	"github.com/kettle-swarm/kettle/internal/node/jobs"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

func TestAnotherHubsCommitIsNotRememberedUnderTheBranch(t *testing.T) {
	branch := source.Target{Repo: "org/m", Revision: "main"}
	for hub, want := range map[string]string{"own": "main", "": "main", "mirror": "c1"} {
		order := wire.Snapshot{Target: branch, Commit: "c1", Hub: hub}.Order(nil, nil)
		if got := jobs.RememberedAs(order, source.Listing{Repo: "org/m", Commit: "c1"}, "own"); got.Revision != want {
			t.Errorf("the word of the hub %q is remembered as %v", hub, got)
		}
	}
}
