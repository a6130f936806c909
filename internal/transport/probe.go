package transport

import (
	"context"
	"errors"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// paddingLength fills two of the largest packets that a network commonly carries.
	paddingLength = 20 << 10
	// ackPause is how often a probe asks its kernel what has arrived.
	ackPause = 10 * time.Millisecond
)

var errLargePackets = errors.New("small packets reach it and large ones do not, so pieces cannot pass; " +
	"give both machines and every switch port between them the same MTU")

// ErrStranger is how a probe of a peer with another fleet key fails.
var ErrStranger = errors.New(wire.Stranger.String())

// Probe completes a handshake with a peer, as the node that cfg describes would, sends it some full packets, and
// disconnects. It listens on no port, so it works while that node is running. The error is for an operator. A peer with
// another protocol gives both that and its hello.
func Probe(ctx context.Context, cfg Config, peer wire.Addr, site string) (wire.Hello, error) {
	t := &Transport{cfg: cfg, ctx: ctx, credentials: credentials{config: cfg.TLS}}
	l := t.newLink(wire.Hello{From: peer, Site: site})
	defer l.cancel()
	s, hello, err := t.connect(l)
	if err != nil && causeOf(err) == wire.Stranger {
		return hello, ErrStranger
	} else if err != nil {
		return hello, errors.New(causeOf(err).String())
	}
	defer s.close()
	defer context.AfterFunc(ctx, s.close)()
	return hello, sendPadding(ctx, s)
}

// IsStranger reports whether a machine of this site answers with another fleet key before ctx ends.
func (t *Transport) IsStranger(ctx context.Context, peer wire.Addr) bool {
	cfg := t.cfg
	cfg.TLS = t.credentials.current()
	_, err := Probe(ctx, cfg, peer, cfg.Site)
	return errors.Is(err, ErrStranger)
}

// sendPadding waits until the peer's kernel has acknowledged a frame that its node will skip. A port with too small an MTU
// drops such packets without a word, and lets every message of a site's idle life through.
func sendPadding(ctx context.Context, s *stream) error {
	_, err := s.socket.Write(s.appendFrame(nil, wire.PaddingFrame, make([]byte, paddingLength)))
	for err == nil {
		if d := inspect(s.socket); d.Sent == d.Acknowledged {
			err = ctx.Err() // A socket that has been closed tells nothing.
			break
		}
		time.Sleep(ackPause)
	}
	if err != nil && ctx.Err() != nil {
		return errLargePackets
	}
	return err
}
