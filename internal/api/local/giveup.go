package local

import (
	"context"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Member is a Node that belongs to a site.
type Member interface {
	// GiveUp has the site declare dead the members that do not answer, and returns them.
	GiveUp(ctx context.Context, waiting func(reason string)) ([]wire.Addr, error)
}

// GiveUp is [Member.GiveUp].
func (c Client) GiveUp(ctx context.Context, waiting func(reason string)) ([]wire.Addr, error) {
	r, err := c.await(ctx, request{GiveUp: true}, nil, waiting, nil)
	if err == nil && r.GivenUp == nil {
		err = errUnexpected
	}
	if err != nil {
		return nil, err
	}
	return r.GivenUp.Members, nil
}

type givenUp struct {
	Members []wire.Addr `json:"members,omitempty"`
}

func (x *exchange) giveUp(ctx context.Context) error {
	node, ok := x.node.(Member)
	if !ok {
		return errUnexpected
	}
	if !x.fromOperator() {
		return errcode.New(errcode.Denied, "only root and the daemon's own user may run `kettle give-up`; try sudo")
	}
	if err := beginOnce(ctx); err != nil { // To a daemon that has just started, other machines are silent.
		return err
	}
	gone, err := node.GiveUp(ctx, func(reason string) {
		if reason != "" {
			x.tell(reply{Waiting: reason})
		}
	})
	if err != nil {
		return err
	}
	return x.send(reply{GivenUp: &givenUp{gone}}, nil)
}
