package node_test

import (
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// A busy machine may have the slow replica passed over, so each try has a new one.
func TestARemovalWaitsForASlowReplica(t *testing.T) {
	t.Parallel()
	const delay = 300 * time.Millisecond
	for range 5 {
		s := startSite(t, repo(weights), 1)
		n := s.nodes[0]
		n.pull(model, 1)
		n.StallCatalog()() // The listing is saved.
		replica := s.rogue()
		replica.deaf = true
		replica.join(&wire.Report{}, func(c conn, m wire.Message) {
			if budget, ok := m.(*wire.ReplicateBudget); ok {
				time.AfterFunc(delay, func() { c.send(&wire.ReplicateAck{Round: budget.Round}) })
			}
		})
		began := time.Now()
		must(n.Manage(t.Context(), inventory.Request{Action: inventory.Remove, Names: []string{model}}, inventory.Caller{Operator: true}))
		if time.Since(began) >= delay {
			return
		}
	}
	t.Error("the removal ended before the replica could have recorded it")
}
