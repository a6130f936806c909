package transport

import (
	"bytes"
	"context"
	"errors"
	"net"
	"net/netip"
	"syscall"
	"time"

	"github.com/kettle-swarm/kettle/internal/transport/auth"
	"github.com/kettle-swarm/kettle/internal/transport/seal"
	"github.com/kettle-swarm/kettle/internal/wire"
)

var (
	errVersion   = errors.New("the peer speaks another protocol version")
	errOtherSite = errors.New("the peer is in another site")
)

// handshakeKeepAlive finds out within handshakeTimeout that a machine which has accepted a connection has fallen silent.
var handshakeKeepAlive = net.KeepAliveConfig{Enable: true, Idle: 4 * time.Second, Interval: 2 * time.Second, Count: 3}

// connect dials a link's peer from the node's own address, so that firewalls
// and shapers see one address per node.
func (t *Transport) connect(l *link) (*stream, wire.Hello, error) {
	ctx, cancel := context.WithCancel(l.ctx)
	defer cancel()
	t.spawn(func() { l.limitHandshake(ctx, cancel) })
	dialer := net.Dialer{Control: prepareToDial}
	if self := t.cfg.Self.Addr(); self.Is4() == l.Peer().Addr().Is4() {
		dialer.LocalAddr = net.TCPAddrFromAddrPort(netip.AddrPortFrom(self, 0))
	}
	conn, err := dialer.DialContext(ctx, "tcp", l.Peer().String())
	if err != nil {
		return nil, wire.Hello{}, err
	}
	l.socket.Store(&conn)
	if tcp, ok := conn.(*net.TCPConn); ok && l.Purpose() == wire.ForSite {
		_ = tcp.SetKeepAliveConfig(handshakeKeepAlive)
		defer func() { _ = tcp.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true}) }()
	}
	s := secure(conn, seal.Client, t.credentials.current())
	hello, err := t.greet(ctx, s, l.Purpose())
	if err == nil && hello.Site != l.Site() {
		s.close()
		err = errOtherSite
	}
	return s, hello, err
}

// limitHandshake ends an outgoing handshake that takes too long. A ForSite link may wait for as long as the peer's machine
// has taken all that was sent, and answers keepalives. That shows a paused daemon to be alive, with one connection: new ones
// would fill its kernel's queue, and it would then look like a machine that is off.
func (l *link) limitHandshake(ctx context.Context, end context.CancelFunc) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(handshakeTimeout):
		}
		if d := l.Delivery(); l.Purpose() != wire.ForSite || d.Acknowledged == 0 || d.Sent > d.Acknowledged {
			end()
		}
	}
}

// greet runs TLS and trades hellos. It closes the stream if either fails, or ctx ends first.
func (t *Transport) greet(ctx context.Context, s *stream, purpose wire.Purpose) (hello wire.Hello, err error) {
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
	if _, err := s.handshake.Write(buf.Bytes()); err != nil {
		return hello, err
	}
	m, err := s.readHello()
	if err != nil {
		return hello, err
	}
	theirs, ok := m.(*wire.Hello)
	if !ok || !theirs.From.IsValid() {
		return hello, errVersion
	}
	if isProbe := purpose == 0 && theirs.Purpose == 0; !isProbe {
		t.noteProtocol(theirs)
	}
	if theirs.Version != wire.Version {
		return *theirs, errVersion
	}
	if theirs.Site != t.cfg.Site {
		tolerateLoss(s.socket)
	}
	return *theirs, s.leaveTLS()
}

func causeOf(err error) wire.Cause {
	op, isOp := errors.AsType[*net.OpError](err)
	switch {
	case errors.Is(err, syscall.ECONNREFUSED):
		return wire.Refused
	case errors.Is(err, auth.ErrStranger), isOp && op.Op == "remote error": // a TLS alert: the peer turned us down
		return wire.Stranger
	case errors.Is(err, errVersion):
		return wire.OtherProtocol
	case errors.Is(err, errOtherSite):
		return wire.OtherSite
	case errors.Is(err, wire.ErrGarbled):
		return wire.Garbled
	default:
		return wire.Broken
	}
}
