package local

import (
	"context"
	"errors"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Dispatcher is a node that can give orders to its fleet.
type Dispatcher interface {
	// ResolveOrder is Node.Resolve, falling back on the daemon's own token.
	ResolveOrder(ctx context.Context, target source.Target, token string, waiting func(reason string)) (l source.Listing, remembered bool, err error)
	// Order keeps an order standing until ctx ends, or sends its withdrawal.
	Order(ctx context.Context, order wire.Order, heard func(home string, t wire.JobStatus)) error
}

// jobStatus is a site's reply to an order, with the site of the node that got it.
type jobStatus struct {
	Home string `json:"home"`
	wire.JobStatus
}

// ResolveOrder resolves a target for an order. Only root and the daemon's user may.
func (c Client) ResolveOrder(ctx context.Context, target source.Target, token string, waiting func(reason string)) (Resolved, error) {
	call, err := c.start(ctx, request{ResolveOrder: &resolveRequest{Target: target, Token: token}})
	if err != nil {
		return Resolved{}, err
	}
	defer call.hangUp()
	for {
		r, _, err := call.next()
		switch {
		case err != nil:
			return Resolved{}, err
		case r.Resolved != nil:
			return *r.Resolved, nil
		}
		waiting(r.Waiting)
	}
}

// Order keeps an order standing until ctx ends, and passes on its job statuses. For a
// withdrawn order it returns once that is sent. Only root and the daemon's user may.
func (c Client) Order(ctx context.Context, order wire.Order, heard func(home string, t wire.JobStatus)) error {
	call, err := c.start(ctx, request{Order: &order})
	if err != nil {
		return err
	}
	defer call.hangUp()
	for {
		r, _, err := call.next()
		switch {
		case order.Withdrawn && errors.Is(err, ErrUnreachable):
			return nil
		case err != nil:
			return err
		case r.JobStatus != nil:
			heard(r.JobStatus.Home, r.JobStatus.JobStatus)
		}
	}
}

// dispatch answers ResolveOrder and Order. Both spend the daemon's token, and an order
// fills the disks of a whole fleet.
func (x *exchange) dispatch(ctx context.Context, r request) error {
	node, ok := x.node.(Dispatcher)
	if !ok || x.embedded {
		return errcode.New(errcode.Unavailable, "no daemon answers: prefetch needs one that belongs to the fleet")
	}
	if !x.fromOperator() {
		return errcode.New(errcode.Denied, "only root and the daemon's user may prefetch; try sudo")
	}
	if r.Order != nil {
		r.Order.By = x.caller()
		return node.Order(ctx, *r.Order, func(home string, t wire.JobStatus) { x.tell(reply{JobStatus: &jobStatus{home, t}}) })
	}
	target, err := source.ParseTarget(r.ResolveOrder.Target.String())
	if err != nil {
		return err
	}
	listing, remembered, err := node.ResolveOrder(ctx, target, r.ResolveOrder.Token, func(reason string) { x.tell(reply{Waiting: reason}) })
	if err != nil {
		return err
	}
	return x.send(reply{Resolved: &Resolved{Listing: listing, Remembered: remembered}}, nil)
}
