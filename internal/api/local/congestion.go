package local

import "context"

// Linker is a node that names the congestion control of its links to other sites.
type Linker interface {
	Congestion() string
}

// Congestion returns the congestion control that the node gets for its links to other sites.
func (c Client) Congestion(ctx context.Context) (string, error) {
	r, err := c.ask(ctx, request{Congestion: true})
	return r.Congestion, err
}

func (x *exchange) congestion() error {
	node, ok := x.node.(Linker)
	if !ok {
		return errUnexpected
	}
	return x.send(reply{Congestion: node.Congestion()}, nil)
}
