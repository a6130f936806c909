package node

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/kettle-swarm/kettle/internal/core"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node/jobs"
	"github.com/kettle-swarm/kettle/internal/node/keep"
	"github.com/kettle-swarm/kettle/internal/node/orders"
	"github.com/kettle-swarm/kettle/internal/origin"
	"github.com/kettle-swarm/kettle/internal/origin/hf"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/status"
)

// This file connects the node to package orders, which carries out standing orders.

func openOrders(n *Node) *orders.Service {
	self := n.description().Info(n.cfg.Listen)
	service := orders.Open(orders.Config{Site: n.cfg.Site, Self: self, Keeper: n.keeper, Log: n.cfg.Log, Follow: n.follow}, n.names, ordersHost{n})
	n.names.ServeOrders(service.Serve)
	return service
}

// tellOrders passes on the site's coordinator and size. Only the loop calls it.
func (n *Node) tellOrders(node *core.Node) {
	coordinator, _ := node.Coordinator()
	n.orders.Observe(coordinator, node.SiteSize())
}

// ChangeOrder is [orders.Service.Change].
func (n *Node) ChangeOrder(ctx context.Context, r orders.Request, waiting func(reason string)) (orders.Report, error) {
	sites := append(slices.Sorted(maps.Keys(n.reloaded.Load().Remotes)), n.cfg.Site)
	for _, site := range r.Order.Sites {
		if !r.End && !slices.Contains(sites, site) {
			return orders.Report{}, errcode.New(errcode.Invalid,
				"there is no site %q; this one knows of %s, and learns of others from --remote", site, strings.Join(sites, ", "))
		}
	}
	return n.orders.Change(ctx, r, waiting)
}

// ListOrders is [orders.Service.List].
func (n *Node) ListOrders(ctx context.Context, operator bool, waiting func(reason string)) (orders.Report, error) {
	return n.orders.List(ctx, operator, waiting)
}

// SurveyOrders is [orders.Service.Survey], for anyone to read.
func (n *Node) SurveyOrders(ctx context.Context) (orders.Report, error) {
	return n.orders.Survey(ctx, false)
}

// AwaitNews is [orders.Service.AwaitNews].
func (n *Node) AwaitNews(ctx context.Context, w orders.Watch, waiting func(reason string)) (orders.News, error) {
	if w.Wants != nil {
		defer n.follow(w.Target, *w.Wants)()
	}
	return n.orders.AwaitNews(ctx, w, waiting)
}

// ordersHost implements orders.Host.
type ordersHost struct{ *Node }

// Repositories implements orders.Host.
func (n ordersHost) Repositories(ctx context.Context, org source.Organisation, token string) ([]hf.Repository, error) {
	return n.origin.Hub.Repositories(ctx, org.Kind, org.Owner, cmp.Or(token, origin.Token()))
}

// Get implements orders.Host.
func (n ordersHost) Get(ctx context.Context, task orders.Task, waiting func(reason string), secure orders.Secure) error {
	order, resolve := task.Order(task.Filter.Include, task.Filter.Exclude), jobs.Resolver(n.Resolve)
	if task.Binding.Name != "" { // The table has just said what the tag means, so the voters need not be asked.
		resolve = func(ctx context.Context, _ source.Target, _ string, waiting func(string)) (source.Listing, bool, error) {
			listing, err := n.names.Listing(ctx, task.Binding, waiting)
			return listing, false, err
		}
	}
	return jobs.WithToken(ctx, order, func(token string, from *origin.Credential) error {
		listing, files, err := jobs.List(ctx, resolve, order, token, waiting)
		if err != nil {
			return err
		}
		waiting("")
		if task.Outlasts(listing) {
			if err := n.collector.MayKeep(); err != nil {
				return err
			}
			defer n.noteKept()
		}
		return secure(listing, files, func(ctx context.Context, show func(status.File), sealed keep.Sealed) error {
			progress := func(f status.File) {
				from.Holds(f.Key, f.Held)
				show(f)
			}
			target := jobs.RememberedAs(order, listing, n.hubName())
			if !target.ID.IsZero() { // Fetch finds its way to the hub.
				return n.Fetch(ctx, target, listing, files, token, progress, sealed)
			}
			return n.fetchPart(ctx, target, listing, files, manner{stock: true}, token, progress, sealed)
		})
	})
}

// Drained implements orders.Host.
func (n ordersHost) Drained() bool { return n.names.Drained() }

// Lasting implements orders.Host.
func (n ordersHost) Lasting(ctx context.Context) (lasting []wire.Addr, _ error) {
	machines, _, err := namesHost(n).Lasting(ctx)
	for _, m := range machines {
		if !m.Spot {
			lasting = append(lasting, m.Addr)
		}
	}
	return lasting, err
}
