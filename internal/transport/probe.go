package transport

import (
	"context"
	"errors"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// Probe completes a handshake with a peer, as the node that cfg describes would, and disconnects. It listens on no
// port, so it works while that node is running. The error describes a wire.Cause.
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
