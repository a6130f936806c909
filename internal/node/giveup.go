package node

import (
	"context"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// giveUpPause is the time between two requests to give members up. The answer comes with a heartbeat.
const giveUpPause = 250 * time.Millisecond

// GiveUp has the site declare dead the members that do not answer, and returns them once it has a majority of the rest.
func (n *Node) GiveUp(ctx context.Context, waiting func(reason string)) (gone []wire.Addr, _ error) {
	for first := true; ; first = false {
		var done bool
		var why string
		var listed []wire.Addr
		if err := n.loop.CallWithin(ctx, func() {
			done, why, listed = n.core.GiveUp(first), n.core.WhyNoCoordinator(), n.roster.listed
		}); err != nil {
			return nil, err
		}
		if first {
			gone = slices.Clone(listed)
		}
		if done {
			n.table.GiveUp(ctx)
			return slices.DeleteFunc(gone, func(addr wire.Addr) bool { return slices.Contains(listed, addr) }), nil
		}
		waiting(why)
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(giveUpPause):
		}
	}
}
