package transport

import (
	"context"
	"errors"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// Probe shakes hands with a peer as the node that cfg describes would, and hangs
// up. It binds no port, so it works beside that node. The error is the cause's.
func Probe(ctx context.Context, cfg Config, peer wire.Addr, site string) (wire.Hello, error) {
	t := &Transport{cfg: cfg, ctx: ctx, credentials: credentials{config: cfg.TLS}}
	l := t.newLink(wire.Hello{From: peer, Site: site})
	defer l.cancel()
	s, hello, err := t.connect(l)
	if err != nil {
		return hello, errors.New(causeOf(err).String())
	}
	s.close()
	return hello, nil
}
