package node

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// giveUpPause is the time between two requests to give members up. The answer comes with a heartbeat.
	giveUpPause = 250 * time.Millisecond
	// Up to keyChecks machines are asked for their fleet key, all at once and for keyCheckTime.
	keyChecks, keyCheckTime = 64, 2 * time.Second
)

// GiveUp has the site declare dead the members that do not answer, and returns them once it has a majority of the rest.
func (n *Node) GiveUp(ctx context.Context, waiting func(reason string)) (gone []wire.Addr, _ error) {
	if err := n.checkKey(ctx); err != nil {
		return nil, err
	}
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

// checkKey fails if this node lacks most of its site, and one of those machines answers with another fleet key. They are then
// probably going on as the site.
func (n *Node) checkKey(ctx context.Context) error {
	var others []wire.Addr
	if err := n.loop.CallWithin(ctx, func() {
		if n.core.Seceded() {
			others = slices.Concat(n.roster.dead, n.roster.listed)
		} else if !n.core.Majority() {
			others = slices.Concat(n.reloaded.Load().Join, n.roster.listed)
		}
	}); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, keyCheckTime)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	for _, addr := range others[:min(len(others), keyChecks)] {
		group.Go(func() error {
			if addr == n.cfg.Listen || !n.transport.IsStranger(ctx, addr) {
				return nil
			}
			return errcode.New(errcode.Invalid, "nothing was changed, since %s answers and may be running the site, but %s; "+
				"if it has left this fleet, stop it or block its port, and run this again", addr, wire.Stranger)
		})
	}
	return group.Wait()
}
