package coordinator

import (
	"slices"

	"github.com/kettle-swarm/kettle/internal/core/membership"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// The replicas name a holder of each file, and a successor waits for that member if it is paused. So a member that has
// removed files does not tell its user so until the replicas know.

// maxCheckpoints bounds what members can make the coordinator remember. They ask again.
const maxCheckpoints = 1 << 12

// checkpoint is a member's request, which is answered once the replicas have confirmed a round.
type checkpoint struct {
	asker caller
	round uint64
}

func (c *Coordinator) startCheckpoint(asker caller, from *membership.Entry, m *wire.Checkpoint) {
	early := m.Keeps && !c.roster.Announce(from) || m.Saved && !c.roster.Saved(from) || m.Enrolled && !c.roster.Enrolled(from)
	if early || len(c.checkpoints) == maxCheckpoints {
		asker.postpone()
		return
	}
	c.checkpoints = append(c.checkpoints, checkpoint{asker, c.table.NewRound()})
	c.urgent = true
}

// awaitedRound returns the latest round that a lease or a checkpoint is waiting for, or zero.
func (c *Coordinator) awaitedRound() uint64 {
	_, round := c.table.Drafts()
	if n := len(c.checkpoints); n > 0 {
		round = max(round, c.checkpoints[n-1].round)
	}
	return round
}

func (c *Coordinator) answerCheckpoints() {
	confirmed := c.replicas.confirmed()
	c.checkpoints = slices.DeleteFunc(c.checkpoints, func(p checkpoint) bool {
		if p.round <= confirmed {
			p.asker.answer(&wire.NoResult{})
		}
		return p.round <= confirmed
	})
}
