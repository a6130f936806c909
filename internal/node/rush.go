package node

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/kettle-swarm/kettle/internal/node/loop"
	"github.com/kettle-swarm/kettle/internal/source"
)

const (
	// minRush is how much work on the disk is worth more cores: about ten milliseconds on one.
	minRush = 32 << 20
	// fileEffort is how many bytes take as long to check as a file takes to open.
	fileEffort = 256 << 10
	// The commands of jobs that start together come within gatherPause of each other. A check waits for at most maxPauses of those.
	gatherPause, maxPauses = 6 * time.Millisecond, 5
	// pulsePause spaces the turns that the loop takes for work that it does not see.
	pulsePause = 2 * time.Millisecond
)

// rush calls [Config.Rush] if so many files and bytes are worth it.
func (n *Node) rush(files int, bytes int64) {
	if n.cfg.Rush != nil && int64(files)*fileEffort+bytes >= minRush {
		n.loop.Post(func() { n.cfg.Rush(time.Now()) })
	}
}

// newPulse returns a function that has the loop take a turn, and so call [Config.Pulse], unless one is due already.
func (n *Node) newPulse() func() {
	var due atomic.Bool
	return func() {
		if due.CompareAndSwap(false, true) {
			n.loop.Post(func() { time.AfterFunc(pulsePause, func() { due.Store(false) }) })
		}
	}
}

// gather gets ready to check the files that are here already. A check starts on a gigabyte at once, which would be read
// again for a request that came a moment later. So a delivery first waits for those.
func (p *pull) gather(ctx context.Context, entries []source.Entry) error {
	files, bytes := 0, int64(0)
	for _, e := range entries {
		if !p.stock && p.isStored(e.Key) {
			files, bytes = files+1, bytes+e.Key.Size
		}
	}
	if p.node.rush(files, bytes); p.lent || bytes < 1<<30 {
		return nil
	}
	return p.node.crowd.await(ctx)
}

// crowd counts the deliveries that have come to gather. It is safe for concurrent use.
type crowd struct{ arrivals atomic.Int64 }

// await returns once no other delivery has come for a pause, or after the longest wait.
func (c *crowd) await(ctx context.Context) error {
	seen := c.arrivals.Add(1)
	for range maxPauses {
		before := seen
		err := loop.Sleep(ctx, gatherPause)
		if seen = c.arrivals.Load(); err != nil || seen == before {
			return err
		}
	}
	return nil
}
