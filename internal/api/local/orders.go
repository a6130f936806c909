package local

import (
	"cmp"
	"context"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node/orders"
)

// Orderer is a node that takes standing orders.
type Orderer interface {
	// ChangeOrder gives or ends an order.
	ChangeOrder(ctx context.Context, r orders.Request, waiting func(reason string)) (orders.Report, error)
	// ListOrders says how far each order is. Only an operator is shown private names.
	ListOrders(ctx context.Context, operator bool, waiting func(reason string)) (orders.Report, error)
	// AwaitNews returns once a target's versions differ from those that the caller has seen.
	AwaitNews(ctx context.Context, w orders.Watch, waiting func(reason string)) (orders.News, error)
}

// ChangeOrder gives or ends a standing order. Only root and the daemon's user may.
func (c Client) ChangeOrder(ctx context.Context, r orders.Request, waiting func(reason string)) (orders.Report, error) {
	return orderReport(c.await(ctx, request{Standing: &r}, nil, waiting, nil))
}

// ListOrders says how far each standing order is.
func (c Client) ListOrders(ctx context.Context, waiting func(reason string)) (orders.Report, error) {
	return orderReport(c.await(ctx, request{ListOrders: true}, nil, waiting, nil))
}

func orderReport(r reply, err error) (orders.Report, error) {
	if err != nil || r.Orders == nil {
		return orders.Report{}, cmp.Or(err, errUnexpected)
	}
	return *r.Orders, nil
}

// standingOrders answers ChangeOrder, or ListOrders if there is no change.
func (x *exchange) standingOrders(ctx context.Context, change *orders.Request) (err error) {
	var report orders.Report
	switch node, ok := x.node.(Orderer); {
	case !ok || x.embedded:
		err = errcode.New(errcode.Unavailable, "no daemon answers: standing orders need one that belongs to the fleet")
	case change == nil:
		report, err = node.ListOrders(ctx, x.fromOperator(), x.waiting)
	case !x.fromOperator():
		err = errcode.New(errcode.Denied, "only root and the daemon's user may give or end a standing order; try sudo")
	default:
		change.Order.By = x.caller()
		report, err = node.ChangeOrder(ctx, *change, x.waiting)
	}
	if err != nil {
		return err
	}
	return x.send(reply{Orders: &report}, nil)
}

// AwaitNews returns once a target's versions differ from those that the caller has seen.
func (c Client) AwaitNews(ctx context.Context, w orders.Watch, waiting func(reason string)) (orders.News, error) {
	r, err := c.await(ctx, request{Watch: &w}, nil, waiting, nil)
	if err != nil || r.News == nil {
		return orders.News{}, cmp.Or(err, errUnexpected)
	}
	return *r.News, nil
}

func (x *exchange) awaitNews(ctx context.Context, w orders.Watch) error {
	node, ok := x.node.(Orderer)
	if !ok {
		return errUnexpected
	}
	news, err := node.AwaitNews(ctx, w, x.waiting)
	if err != nil {
		return err
	}
	return x.send(reply{News: &news}, nil)
}
