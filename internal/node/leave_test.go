package node_test

import (
	"slices"
	"testing"

	"github.com/kettle-swarm/kettle/internal/node"
)

// The endpoint may take five of a daemon's ten seconds, and the goodbye four. That leaves no time of its own for the handover.
func TestAVoteIsHandedOverWhileTheDaemonsCallersFinish(t *testing.T) {
	t.Parallel()
	s := startSite(t, repo(weights), 4, func(cfg *node.Config) { cfg.Namespaces = []string{"team"} })
	var voter *testNode
	eventually(t, "there are three voters", func() bool {
		for _, n := range s.nodes {
			if names := n.status().Names; names != nil && len(names.Voters) == 3 && slices.Contains(names.Voters, n.cfg.Listen) {
				voter = n
			}
		}
		return voter != nil
	})
	voter.AboutToStop()
	eventually(t, "another machine has its vote", func() bool { return !slices.Contains(voter.status().Names.Voters, voter.cfg.Listen) })
}
