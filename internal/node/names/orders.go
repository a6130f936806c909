package names

import (
	"context"
	"sync"

	"github.com/kettle-swarm/kettle/internal/core/registry"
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

// CatchUp brings the table up to date with the fleet, and returns the sites that did not answer.
func (s *Service) CatchUp(ctx context.Context, waiting func(reason string)) (unanswered []string, _ error) {
	d, err := s.catchUp(ctx, waiting)
	return d.unanswered, err
}

// ChangeOrders has the voters commit the records that choose returns from an up-to-date table. It returns the other sites
// that have yet to hear of them.
func (s *Service) ChangeOrders(ctx context.Context, waiting func(reason string), choose func(*registry.Table) ([]registry.Order, error),
) (unanswered []string, err error) {
	if _, err := s.catchUp(ctx, waiting); err != nil { // Until then, this node may not know that the site has voters.
		return nil, err
	}
	if err := s.withVoters(ctx, waiting); err != nil {
		return nil, err
	}
	var orders []registry.Order
	if s.read(func(t *registry.Table) { orders, err = choose(t) }); err != nil {
		return nil, err
	}
	for _, o := range orders {
		if err := retry(ctx, waiting, func() error {
			_, err := s.propose(ctx, o.Target, registry.Change{Order: &o})
			return err
		}); err != nil {
			return nil, err
		}
	}
	d, err := s.catchUp(ctx, waiting)
	if err != nil {
		return nil, err
	}
	return s.otherSites(d.unanswered), retry(ctx, waiting, func() error { return s.saveElsewhere(ctx) })
}

// CallOrders calls a member of this site, or starts from this node if the call has a reach.
func (s *Service) CallOrders(ctx context.Context, member wire.Addr, call wire.OrderCall) (_ wire.OrderReply, unanswered []string, _ error) {
	reply, err := s.ask(ctx, peer{addr: member, site: s.cfg.Site}, wire.NameRequest{Orders: &call}, callTimeout)
	return reply.Orders, reply.Unanswered, err
}

// routeOrders takes a call to those within its reach.
func (s *Service) routeOrders(ctx context.Context, call wire.OrderCall, hops int) (wire.NameReply, error) {
	answer := func(c *coordinator) (reply wire.NameReply, err error) {
		if reply.Orders, err = s.orders(ctx, call); err == nil && call.Reach == wire.ReachFleet {
			c.addOtherSites(ctx, call, &reply)
		}
		return reply, err
	}
	if call.Reach == wire.ReachNode {
		return answer(nil)
	}
	return s.viaCoordinator(ctx, hops, answer, func(ctx context.Context, to peer) (wire.NameReply, error) {
		return s.calls.call(ctx, to, wire.NameRequest{Orders: &call, Hops: hops + 1})
	})
}

// addOtherSites puts a call to every other site, and adds their tallies to a reply.
func (c *coordinator) addOtherSites(ctx context.Context, call wire.OrderCall, reply *wire.NameReply) {
	call.Reach = wire.ReachSite
	var asking sync.WaitGroup
	var adding sync.Mutex
	for _, p := range c.enlist() {
		asking.Go(func() {
			theirs, err := c.callSite(ctx, p, func(ctx context.Context, to peer) (wire.NameReply, error) {
				return c.calls.call(ctx, to, wire.NameRequest{Orders: &call})
			})
			adding.Lock()
			defer adding.Unlock()
			if reply.Orders.Tallies = append(reply.Orders.Tallies, theirs.Orders.Tallies...); err != nil {
				reply.Unanswered = append(reply.Unanswered, p.site)
			}
		})
	}
	asking.Wait()
}
