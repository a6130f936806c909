package local

import (
	"context"

	"github.com/kettle-swarm/kettle/internal/errcode"
)

// HubUser is a node that says which hub it uses. A command's own settings may name another one, or none.
type HubUser interface {
	Hub() string
}

// Hub returns the URL of the node's hub. It is empty if the daemon is too old to say.
func (c Client) Hub(ctx context.Context) (string, error) {
	call, err := c.start(ctx, request{Hub: true})
	if err != nil {
		return "", err
	}
	defer call.hangUp()
	r, _, err := call.next()
	if errcode.Is(err, errcode.Invalid) {
		return "", nil
	}
	return r.Hub, err
}

func (x *exchange) hub() error {
	node, ok := x.node.(HubUser)
	if !ok {
		return errUnexpected
	}
	return x.send(reply{Hub: node.Hub()}, nil)
}
