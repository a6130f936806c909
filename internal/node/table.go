package node

import (
	"cmp"
	"context"
	"time"

	"github.com/kettle-swarm/kettle/internal/core"
	"github.com/kettle-swarm/kettle/internal/core/membership"
	"github.com/kettle-swarm/kettle/internal/core/names"
	"github.com/kettle-swarm/kettle/internal/node/replica"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// This file connects the node to package replica, which keeps the site's table of names.

// censusPause spaces a coordinator's lists of its members, each of which takes time in proportion to the site.
const censusPause = 2 * names.TickTime

// openTable sets n.table, and loads the saved records into an empty table.
func openTable(n *Node, table names.Table) (err error) {
	cfg := n.cfg
	n.table, err = replica.Open(replica.Config{
		FS: cfg.disk(), Data: cfg.Data, Site: cfg.Site,
		Self:        wire.Voter{Machine: n.machine, Addr: cfg.Listen, Rack: cfg.Rack, Spot: cfg.Spot},
		GiveUpAfter: cmp.Or(cfg.GiveUpAfter, membership.DefaultGiveUpAfter), Log: cfg.Log,
		MakeRoom: func(ctx context.Context, bytes int64) error {
			return n.collector.WithRoomFor(ctx, bytes, func() error { return n.store.Spare(bytes) })
		},
	}, table, namesHost{n})
	return err
}

// tableSite is what the table was last told of the site. The loop owns it.
type tableSite struct {
	coordinator wire.Addr
	toldAt      time.Time
}

// tellTable passes on a change of coordinator at once. On the coordinator, it also passes on the members now and then.
func (n *Node) tellTable(node *core.Node) {
	coordinator, isolated := node.Coordinator()
	coordinates := coordinator.IsValid() && coordinator == n.cfg.Listen
	if coordinator == n.tableSite.coordinator && (!coordinates || time.Since(n.tableSite.toldAt) < censusPause) {
		return
	}
	n.tableSite = tableSite{coordinator, time.Now()}
	site := names.Site{Coordinator: coordinator, Size: node.SiteSize()}
	if coordinates {
		site.Members, site.Outdated, site.Seeds = node.Present(), n.transport.Outdated(), n.reloaded.Load().Join
		site.Majority = node.Majority() && !isolated && !node.Seceded()
	}
	n.table.Observe(site)
}

// Init implements local.Founder.
func (n *Node) Init(ctx context.Context, waiting func(reason string)) (founded bool, _ error) {
	return n.table.Init(ctx, waiting)
}

// Recover implements local.Founder. A machine with the wrong fleet key would take its whole site for lost, so that is checked first.
func (n *Node) Recover(ctx context.Context, lost []wire.Addr, waiting func(reason string)) (founded bool, _ error) {
	if err := n.checkKey(ctx); err != nil {
		return false, err
	}
	return n.table.Recover(ctx, lost, waiting)
}

// Present implements names.Host.
func (n namesHost) Present(ctx context.Context) ([]wire.Addr, error) {
	var present []wire.Addr
	if err := n.loop.CallWithin(ctx, func() { present = n.core.Present() }); err != nil {
		return nil, err
	}
	return present, nil
}
