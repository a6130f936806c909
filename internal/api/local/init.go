package local

import (
	"context"

	"github.com/kettle-swarm/kettle/internal/errcode"
)

// Founder is a Node whose site can keep published names.
type Founder interface {
	// Init founds the site, and reports false if that had been done before.
	Init(ctx context.Context, waiting func(reason string)) (founded bool, _ error)
}

// Init is [Founder.Init].
func (c Client) Init(ctx context.Context, waiting func(reason string)) (founded bool, _ error) {
	r, err := c.await(ctx, request{Init: true}, nil, waiting, nil)
	if err == nil && r.Founded == nil {
		err = errUnexpected
	}
	return err == nil && *r.Founded, err
}

func (x *exchange) found(ctx context.Context) error {
	node, ok := x.node.(Founder)
	if !ok {
		return errUnexpected
	}
	if !x.fromOperator() {
		return errcode.New(errcode.Denied, "only root and the daemon's own user may run `kettle init`; try sudo")
	}
	if err := x.checkWaiting(); err != nil {
		return err
	}
	founded, err := node.Init(ctx, x.waiting)
	if err != nil {
		return err
	}
	return x.send(reply{Founded: &founded}, nil)
}
