package node

import (
	"context"
	"slices"

	"github.com/kettle-swarm/kettle/internal/core"
	"github.com/kettle-swarm/kettle/internal/node/call"
	"github.com/kettle-swarm/kettle/internal/node/listings"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// This file connects the node to package call.

func newCalls(n *Node) *call.Calls {
	return call.New(n.loop.Context(), call.Config{
		Self: n.cfg.Listen, Site: n.cfg.Site, Dialer: namesHost{n}, Contacts: n.siteContacts,
		SendOnSession: func(request *wire.Call) { n.loop.Post(func() { n.core.Call(request) }) },
	})
}

// siteContacts returns the nodes of another site that the coordinator's polls have found, and then the seeds.
func (n *Node) siteContacts(ctx context.Context, site string) []wire.Addr {
	var found []wire.Addr
	if n.loop.CallWithin(ctx, func() { found = n.core.SiteContacts(site) }) != nil {
		return nil
	}
	return slices.Concat(found, n.reloaded.Load().Remotes[site])
}

// tellCalls passes on a change of coordinator, or of session. It runs on the loop.
func (n *Node) tellCalls(node *core.Node) {
	coordinator, isolated := node.Coordinator()
	n.calls.Observe(coordinator, node.Sessions())
	n.listings.Observe(listings.Site{Session: node.Sessions(), Isolated: isolated, Seceded: node.Seceded()})
}

// Ask implements gc.Host.
func (h collectorHost) Ask(ctx context.Context, surplus *wire.Surplus) (wire.Keep, error) {
	return call.Coordinator(ctx, h.calls, surplus)
}
