package names

import (
	"context"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node/call"
	"github.com/kettle-swarm/kettle/internal/node/plan"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// This file lends the table and the links to package orders.

// OrderHandler answers the calls about standing orders that reach this node.
type OrderHandler func(context.Context, wire.OrderCall) (wire.OrderReply, error)

// ServeOrders sets the handler. It must come before any message does.
func (s *Service) ServeOrders(handler OrderHandler) { s.orders = handler }

// Read calls f with the table, which f must neither change nor keep. The result is closed at the next change.
func (s *Service) Read(f func(*registry.Table)) (changed <-chan struct{}) { return s.table.watch(f) }

// Learn merges records that need no agreement. From a coordinator, they reach every member at once.
func (s *Service) Learn(records ...[]byte) { s.replica.Learn(records...) }

// CatchUp brings the table up to date with the fleet, and returns the sites that did not answer, or have not been founded.
// For the latter, the caveat says what to do.
func (s *Service) CatchUp(ctx context.Context, waiting func(reason string)) (unanswered []string, caveat string, _ error) {
	d, err := s.doubtOrders(ctx, waiting)
	return append(d.unanswered, d.unfounded...), d.caveat, err
}

// doubtOrders is catchUp for an answer about standing orders. A site that has not been founded cannot say that it has none.
func (s *Service) doubtOrders(ctx context.Context, waiting func(reason string)) (doubt, error) {
	if s.cfg.Self.IsValid() && !s.Founded() {
		_ = s.replica.Sync(ctx) // A machine that has only just joined hears of the founding now, if there is one.
	}
	d, err := s.catchUp(ctx, waiting)
	if !s.Founded() {
		d.unfounded = append([]string{s.cfg.Site}, d.unfounded...)
	}
	if len(d.unfounded) > 0 {
		d.caveat = "site " + d.unfounded[0] + " has not been founded, so it cannot tell whether machines out of reach have orders; " +
			"if it is new, run `kettle init` once on any of its machines"
	}
	return d, err
}

// ChangeOrders has the voters commit the records that choose returns from an up-to-date table, or else those that the
// command has planned already. It returns the other sites that have yet to save them.
func (s *Service) ChangeOrders(ctx context.Context, waiting func(reason string), choose func(*registry.Table) ([]registry.Order, error),
) (unanswered []string, err error) {
	if !s.cfg.Self.IsValid() {
		return nil, errNoDaemon
	}
	if err := s.withVoters(ctx, waiting); err != nil {
		return nil, err
	}
	orders := plan.Of(ctx).Orders
	if orders == nil {
		if orders, err = s.chooseOrders(ctx, waiting, choose); err != nil {
			return nil, err
		}
		if err := plan.Settle(ctx, func(p *plan.Plan) { p.Orders = orders }); err != nil {
			return nil, err
		}
	}
	var changes []registry.Change
	for _, o := range orders {
		changes = append(changes, registry.Change{Order: &o})
	}
	d, err := s.commitEverywhere(ctx, waiting, changes...)
	if err != nil {
		return nil, err
	}
	return d.unanswered, retry(ctx, waiting, func() error { return s.saveElsewhere(ctx) })
}

// chooseOrders calls choose. It says that there is no such order only after it has heard from all who could have taken one.
func (s *Service) chooseOrders(ctx context.Context, waiting func(reason string), choose func(*registry.Table) ([]registry.Order, error),
) (orders []registry.Order, err error) {
	try := func(t *registry.Table) { orders, err = choose(t) }
	if s.read(try); !errcode.Is(err, errcode.FileNotFound) {
		return orders, err
	}
	d, err := s.doubtOrders(ctx, waiting)
	if err != nil {
		return nil, err
	}
	if s.read(try); errcode.Is(err, errcode.FileNotFound) {
		err = d.notFound(err)
	}
	return orders, err
}

// CallOrders calls a member of this site, or starts from this node if the call has a reach.
func (s *Service) CallOrders(ctx context.Context, member wire.Addr, request wire.OrderCall) (_ wire.OrderReply, unanswered []string, _ error) {
	reply, err := call.Node(ctx, s.calls, s.member(member), &request)
	return reply, reply.Unanswered, err
}

// routeOrders takes a call to those within its reach.
func (s *Service) routeOrders(ctx context.Context, _ wire.Link, request *wire.OrderCall) (wire.OrderReply, error) {
	answer := func(c *coordinator) (reply wire.OrderReply, err error) {
		if reply, err = s.orders(ctx, *request); err == nil && request.Reach == wire.ReachFleet {
			c.addOtherSites(ctx, *request, &reply)
		}
		return reply, err
	}
	if request.Reach == wire.ReachNode {
		return answer(nil)
	}
	return viaCoordinator(ctx, s, answer, passOn(s, request))
}

// addOtherSites puts a call to every other site, and adds their tallies to a reply.
func (c *coordinator) addOtherSites(ctx context.Context, request wire.OrderCall, reply *wire.OrderReply) {
	request.Reach = wire.ReachSite
	var theirs []wire.OrderReply
	theirs, reply.Unanswered = call.Sites(ctx, c.calls, c.siteNames(), &request)
	for _, site := range theirs {
		reply.Tallies = append(reply.Tallies, site.Tallies...)
	}
}
