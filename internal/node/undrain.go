package node

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/internal/node/loop"
	"github.com/kettle-swarm/kettle/internal/node/names"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// quietWait is how long a drain or its undo waits for the site before it says so.
	quietWait  = 2 * time.Second
	siteAdvice = "start the others or mend their links and disks, or run `kettle give-up` if they are lost for good"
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
	quietly, cancel := context.WithTimeout(ctx, quietWait)
	defer cancel()
	if await(quietly) != nil {
		waiting("this machine stays drained until most of its site has saved the undo; " + siteAdvice)
		if err := await(ctx); err != nil {
			return names.Outcome{}, err
		}
	}
	n.orders.EndRelief()
	return n.names.Drain(ctx, true, waiting)
}

// announceDrain waits until most of the site has saved that this machine is drained. If the machine were switched off before, the
// site would go on missing it, and counting its vote. The wait also ends if no machine is left that would.
func (n *Node) announceDrain(ctx context.Context, waiting func(reason string)) error {
	ctx, end := context.WithCancelCause(ctx)
	var watching sync.WaitGroup
	watching.Go(func() { end(n.awaitNobodyToTell(ctx, waiting)) })
	defer watching.Wait()
	defer end(nil)
	err := n.checkpoint(ctx, wire.Checkpoint{Keeps: true, Saved: true})
	if errors.Is(context.Cause(ctx), errNobodyToTell) {
		return nil
	}
	return err
}

var errNobodyToTell = errors.New("no machine is left to save the drain")

// awaitNobodyToTell returns errNobodyToTell once that is so, or another error when ctx ends. Meanwhile it says what a drain waits for.
func (n *Node) awaitNobodyToTell(ctx context.Context, waiting func(reason string)) error {
	for looks := 0; ; looks++ {
		var nobody bool
		if err := n.loop.CallWithin(ctx, func() { nobody = n.core.NobodyToTell() }); err != nil {
			return err
		}
		if nobody {
			return errNobodyToTell
		}
		if looks == int(quietWait/lookPause) {
			waiting("most of this machine's site has yet to save the drain, and would miss the machine if it were switched off; " + siteAdvice)
		}
		if err := loop.Sleep(ctx, lookPause); err != nil {
			return err
		}
	}
}
