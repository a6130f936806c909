package node

import (
	"context"
	"time"

	"github.com/kettle-swarm/kettle/internal/node/loop"
	"github.com/kettle-swarm/kettle/internal/node/names"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// undrain ends a drain once most of the site knows of that. A site does not miss a drained machine that falls silent, so `pin --all`
// and `rm --all` would otherwise succeed without this one.
func (n *Node) undrain(ctx context.Context, waiting func(reason string)) (names.Outcome, error) {
	n.undraining.Add(1)
	defer n.tellKept()
	defer n.undraining.Add(-1)
	n.tellKept()
	await := func(ctx context.Context) error {
		for {
			if err := n.checkpoint(ctx, wire.Checkpoint{Keeps: true, Saved: true}); err != nil {
				return err
			}
			var speaksForSite bool
			if err := n.loop.CallWithin(ctx, func() { speaksForSite = n.core.Majority() && !n.core.Seceded() }); err != nil || speaksForSite {
				return err
			}
			if err := loop.Sleep(ctx, lookPause); err != nil {
				return err
			}
		}
	}
	quietly, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	if await(quietly) != nil {
		waiting("this machine stays drained until most of its site has saved the undo; start the others or mend their links and disks, " +
			"or run `kettle give-up` if they are lost for good")
		if err := await(ctx); err != nil {
			return names.Outcome{}, err
		}
	}
	n.orders.EndRelief()
	return n.names.Drain(ctx, true, waiting)
}

// announceDrain waits until most of the site has saved that this machine is drained, or for checkpointWait. Nothing that is kept
// depends on that. But if the machine were switched off before, the site would go on missing it, and counting its vote.
func (n *Node) announceDrain(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, checkpointWait)
	defer cancel()
	_ = n.checkpoint(ctx, wire.Checkpoint{Keeps: true, Saved: true})
}
