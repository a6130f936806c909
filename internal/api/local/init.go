package local

import (
	"context"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Founder is a Node whose site can keep published names.
type Founder interface {
	// Init founds the site, and reports false if that had been done before.
	Init(ctx context.Context, waiting func(reason string)) (founded bool, _ error)
	// Recover founds the site again without some disks, and reports false if it has a quorum without that. Port 0 stands for any.
	Recover(ctx context.Context, lost []wire.Addr, waiting func(reason string)) (founded bool, _ error)
}

// Init is [Founder.Init].
func (c Client) Init(ctx context.Context, waiting func(reason string)) (founded bool, _ error) {
	return c.found(ctx, request{Init: true}, waiting)
}

// Recover is [Founder.Recover].
func (c Client) Recover(ctx context.Context, lost []wire.Addr, waiting func(reason string)) (founded bool, _ error) {
	return c.found(ctx, request{Lost: lost}, waiting)
}

func (c Client) found(ctx context.Context, ask request, waiting func(reason string)) (founded bool, _ error) {
	r, err := c.await(ctx, ask, nil, waiting, nil)
	if err == nil && r.Founded == nil {
		err = errUnexpected
	}
	return err == nil && *r.Founded, err
}

// found serves `kettle init`, or `kettle recover` if any disk is lost.
func (x *exchange) found(ctx context.Context, lost []wire.Addr) (err error) {
	node, ok := x.node.(Founder)
	if !ok {
		return errUnexpected
	}
	if !x.fromOperator() {
		return errcode.New(errcode.Denied, "only root and the daemon's own user may run `kettle init` or `kettle recover`; try sudo")
	}
	if err := x.checkWaiting(); err != nil {
		return err
	}
	var founded bool
	if len(lost) == 0 {
		founded, err = node.Init(ctx, x.waiting)
	} else if err = beginOnce(ctx); err == nil {
		founded, err = node.Recover(ctx, lost, x.waiting)
	}
	if err != nil {
		return err
	}
	return x.send(reply{Founded: &founded}, nil)
}
