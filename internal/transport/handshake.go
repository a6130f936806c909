package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/netip"
	"syscall"

	"github.com/kettle-swarm/kettle/internal/transport/auth"
	"github.com/kettle-swarm/kettle/internal/wire"
)

var (
	errVersion   = errors.New("the peer speaks another protocol version")
	errOtherSite = errors.New("the peer is in another site")
)

// connect dials a link's peer from the node's own address, so that firewalls
// and shapers see one address per node.
func (t *Transport) connect(l *link) (*stream, wire.Hello, error) {
	ctx, cancel := context.WithTimeout(l.ctx, handshakeTimeout)
	defer cancel()
	dialer := net.Dialer{Control: prepareToDial}
	if self := t.cfg.Self.Addr(); self.Is4() == l.Peer().Addr().Is4() {
		dialer.LocalAddr = net.TCPAddrFromAddrPort(netip.AddrPortFrom(self, 0))
	}
	conn, err := dialer.DialContext(ctx, "tcp", l.Peer().String())
	if err != nil {
		return nil, wire.Hello{}, err
	}
	l.socket.Store(&conn)
	s := secure(conn, tls.Client, t.credentials.current())
	hello, err := t.greet(ctx, s, l.Purpose())
	if err == nil && hello.Site != l.Site() {
		s.close()
		err = errOtherSite
	}
	return s, hello, err
}

// greet runs TLS and trades hellos. It closes the stream if either fails.
func (t *Transport) greet(ctx context.Context, s *stream, purpose wire.Purpose) (hello wire.Hello, err error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, s.close)()
	defer func() {
		if err != nil {
			s.close()
		}
	}()

	var buf bytes.Buffer
	ours := &wire.Hello{Version: wire.Version, From: t.cfg.Self, Site: t.cfg.Site, Purpose: purpose, Build: t.cfg.Version}
	if err := wire.Encode(&buf, ours); err != nil {
		return hello, err
	}
	if _, err := s.Write(buf.Bytes()); err != nil {
		return hello, err
	}
	frame, length, err := s.readHeader()
	if err != nil {
		return hello, err
	}
	if length > wire.SmallMessage {
		return hello, errVersion
	}
	m, err := s.readMessage(frame, length)
	if err != nil {
		return hello, err
	}
	theirs, ok := m.(*wire.Hello)
	if !ok || theirs.Version != wire.Version || !theirs.From.IsValid() {
		return hello, errVersion
	}
	if theirs.Site != t.cfg.Site {
		tolerateLoss(s.socket)
	}
	return *theirs, nil
}

func causeOf(err error) wire.Cause {
	op, isOp := errors.AsType[*net.OpError](err)
	switch {
	case errors.Is(err, syscall.ECONNREFUSED):
		return wire.Refused
	case errors.Is(err, auth.ErrStranger), errors.Is(err, errVersion),
		isOp && op.Op == "remote error": // a TLS alert: the peer turned us down
		return wire.Stranger
	case errors.Is(err, errOtherSite):
		return wire.OtherSite
	case errors.Is(err, wire.ErrGarbled):
		return wire.Garbled
	default:
		return wire.Broken
	}
}
