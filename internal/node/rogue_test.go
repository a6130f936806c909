package node_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/internal/transport/auth"
	"github.com/kettle-swarm/kettle/internal/transport/seal"
	"github.com/kettle-swarm/kettle/internal/transport/seal/sealtest"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// rogue has the fleet key and speaks the protocol by hand, so it can break any rule.
type rogue struct {
	site    *testSite
	addr    wire.Addr
	tls     *tls.Config
	deaf    bool // as a successor, it confirms nothing
	running sync.WaitGroup
}

func (s *testSite) rogue() *rogue {
	r := &rogue{site: s, addr: freeAddr(), tls: must(auth.TLS(s.key))}
	s.t.Cleanup(r.running.Wait)
	return r
}

// conn is a rogue's end of a link. Its writes fail silently: being hung up on is
// what a rogue should expect.
type conn struct{ *sealtest.Conn }

func (r *rogue) own(socket net.Conn, side func(net.Conn, *tls.Config) *seal.Handshake) conn {
	context.AfterFunc(r.site.t.Context(), func() { socket.Close() })
	socket.SetDeadline(time.Now().Add(2 * patience))
	return conn{&sealtest.Conn{Handshake: side(socket, r.tls), Socket: socket.(*net.TCPConn)}}
}

func (r *rogue) connect(to *testNode) conn {
	return r.own(must(net.Dial("tcp", to.cfg.Listen.String())), seal.Client)
}

func (r *rogue) hello(purpose wire.Purpose) *wire.Hello {
	return &wire.Hello{Version: wire.Version, From: r.addr, Site: siteName, Purpose: purpose}
}

func (r *rogue) dial(to *testNode, purpose wire.Purpose) conn {
	c := r.connect(to)
	c.send(r.hello(purpose))
	return c
}

// listen hands every message on every link that others open to react.
func (r *rogue) listen(react func(conn, wire.Message)) {
	listener := must(net.Listen("tcp", r.addr.String()))
	context.AfterFunc(r.site.t.Context(), func() { listener.Close() })
	r.running.Go(func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			c := r.own(socket, seal.Server)
			r.running.Go(func() {
				c.send(r.hello(0))
				c.hear(react)
			})
		}
	})
}

// join joins the site with a first report, and goes on giving signs of life.
func (r *rogue) join(first *wire.Report, react func(conn, wire.Message)) conn {
	c := r.dial(r.site.nodes[0], wire.ForSite)
	c.send(&wire.Join{Member: r.addr}, first)
	r.running.Go(func() {
		c.hear(func(c conn, m wire.Message) {
			if standby, ok := m.(*wire.ReplicateBudget); ok && !r.deaf {
				c.send(&wire.ReplicateAck{Round: standby.Round})
			}
			react(c, m)
		})
	})
	r.running.Go(func() {
		for c.send(&wire.Report{Banned: first.Banned}) {
			time.Sleep(100 * time.Millisecond)
		}
	})
	r.site.awaitMembers(len(r.site.nodes) + 1)
	return c
}

func ignore(conn, wire.Message) {}

func encode(messages ...wire.Message) []byte {
	var buf bytes.Buffer
	for _, m := range messages {
		if err := wire.Encode(&buf, m); err != nil {
			panic(err)
		}
	}
	return buf.Bytes()
}

func header(kind byte, length int) []byte {
	b := make([]byte, wire.HeaderLength)
	wire.PutHeader(b, kind, length)
	return b
}

func frame(kind byte, body []byte) []byte { return append(header(kind, len(body)), body...) }

func pieceFrames(p *wire.Piece, data []byte) []byte {
	frames := encode(p)
	for chunk := range slices.Chunk(data, wire.MaxData) {
		frames = append(frames, frame(wire.DataFrame, chunk)...)
	}
	return frames
}

func (c conn) send(messages ...wire.Message) bool {
	_, err := c.Write(encode(messages...))
	return err == nil
}

// hear passes on messages until the link ends, and returns why it did.
func (c conn) hear(react func(conn, wire.Message)) error {
	b := make([]byte, wire.HeaderLength)
	for {
		if _, err := io.ReadFull(c, b); err != nil {
			return err
		}
		kind, length, _ := wire.ParseHeader(b)
		body, err := wire.ReadBody(c, length)
		if err != nil {
			return err
		}
		if m := must(wire.Decode(kind, body)); m != nil {
			react(c, m)
		}
	}
}
