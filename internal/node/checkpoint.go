package node

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"
)

const (
	// checkpointWait outlasts the replacement of a coordinator, or of a replica.
	checkpointWait  = 5 * time.Second
	checkpointRetry = 250 * time.Millisecond
)

// checkpoints maps the ID of each checkpoint that is awaited to a channel.
type checkpoints struct{ sync.Map }

func (c *checkpoints) deliver(id uint64) {
	if waiter, ok := c.LoadAndDelete(id); ok {
		close(waiter.(chan struct{}))
	}
}

// awaitCheckpoint waits until the coordinator's replicas know what this node holds, or for checkpointWait. If the node
// were paused before that, the site might wait for it for the sake of a file that it has removed.
func (n *Node) awaitCheckpoint(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, checkpointWait)
	defer cancel()
	id, done := rand.Uint64(), make(chan struct{})
	n.checkpoints.Store(id, done)
	defer n.checkpoints.Delete(id)
	for n.loop.CallWithin(ctx, func() { n.core.Checkpoint(id) }) == nil {
		select {
		case <-done:
			return
		case <-ctx.Done():
			return
		case <-time.After(checkpointRetry):
		}
	}
}
