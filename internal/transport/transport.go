// Package transport connects nodes over TCP, authenticated by mutual TLS. A link is one such connection, and carries both
// messages and piece data. Messages go to a Handler, and are sent ahead of any queued piece data. Piece data is read from a
// Source and written to a Sink on the link's own goroutines.
package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/kettle-swarm/kettle/internal/chunk"
	"github.com/kettle-swarm/kettle/internal/transport/descriptors"
	"github.com/kettle-swarm/kettle/internal/transport/seal"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// handshakeTimeout covers the dial, TLS and both hellos.
	handshakeTimeout = 10 * time.Second
	// maxAccepted bounds the connections that have been accepted, and have proven the fleet key.
	maxAccepted = 1 << 16
)

// Handler is given what links receive. Each link calls it from a goroutine of its own, in order, and reads no further
// while a call blocks.
type Handler interface {
	Received(link wire.Link, m wire.Message)
	// Drain returns once the messages received so far have been acted on.
	Drain()
	// Sink returns where the bytes of an announced piece go.
	Sink(link wire.Link, piece *wire.Piece) Sink
	// Closed is a link's last call. It may also come for links that the handler
	// closed itself, or never heard from.
	Closed(link wire.Link, cause wire.Cause)
}

// Sink receives the data of one piece. It returns no errors, because the link must read the rest of the piece anyway to
// reach the frames after it.
type Sink interface {
	// Write takes the next bytes, which are a whole chunk unless the link is slow.
	Write(data chunk.Buffer)
	// Decode fills room from the blocks of a coded frame, which starts at an offset in the piece. A later Write brings those bytes.
	Decode(room, blocks []byte, offset int64)
	// Commit follows the last bytes; Abort comes instead if the piece is cut short.
	Commit()
	Abort()
}

// Config describes this end of every link.
type Config struct {
	// Self is where to listen. Unset, the node can link only to itself.
	Self    wire.Addr
	Site    string
	TLS     *tls.Config
	Handler Handler
	// Version is the release of Kettle, which peers are told.
	Version string
	// UploadRate limits the pieces sent on all links together, in bytes a second.
	UploadRate int64
	// DownloadRate limits the pieces received in the same way.
	DownloadRate int64
}

// Transport owns a node's sockets.
type Transport struct {
	cfg      Config
	listener net.Listener
	ctx      context.Context // It spans the links, which have no caller to pass one.
	stop     context.CancelFunc
	running  sync.WaitGroup
	// closing keeps other goroutines than those of running from adding to it while Close waits.
	closing sync.RWMutex

	handshakes, accepted       *streamSet
	bulk                       *semaphore.Weighted // see bulkBudget
	uploadLimit, downloadLimit atomic.Pointer[throttle]
	uploadWait                 atomic.Int64 // nanoseconds, summed over links
	credentials                credentials
	others                     *otherProtocols

	sentData, sentControl atomic.Int64
	// siteWriters counts the links inside the site that have something to send.
	siteWriters atomic.Int64
	// siteReception measures what comes from inside the site, and remoteReception the rest.
	siteReception, remoteReception receptionGauge
}

// Listen binds the node's address.
func Listen(cfg Config) (*Transport, error) {
	t := &Transport{
		cfg: cfg, handshakes: newStreamSet(descriptors.Handshakes(), handshakeTenure), accepted: newStreamSet(maxAccepted, linkTenure),
		bulk: semaphore.NewWeighted(bulkBudget), credentials: credentials{config: cfg.TLS}, others: newOtherProtocols(),
	}
	t.SetRates(cfg.UploadRate, cfg.DownloadRate)
	t.ctx, t.stop = context.WithCancel(context.Background())
	if !cfg.Self.IsValid() {
		return t, nil
	}
	listener, err := (&net.ListenConfig{Control: prepareToListen}).Listen(t.ctx, "tcp", cfg.Self.String())
	if err != nil {
		t.stop()
		return nil, fmt.Errorf("%w; give --listen a free port on one of this machine's addresses", err)
	}
	t.listener = listener
	t.running.Go(t.accept)
	return t, nil
}

// Close ends every link and waits for their goroutines.
func (t *Transport) Close() {
	t.closing.Lock()
	t.stop()
	t.closing.Unlock()
	if t.listener != nil {
		_ = t.listener.Close()
	}
	t.running.Wait()
}

// spawn starts a goroutine that Close waits for, unless Close has begun. Every link has ended then.
func (t *Transport) spawn(work func()) {
	t.closing.RLock()
	defer t.closing.RUnlock()
	if t.ctx.Err() == nil {
		t.running.Go(work)
	}
}

// Sent returns how many piece bytes, as they were before coding, and how many other bytes, have been sent.
func (t *Transport) Sent() (data, control int64) {
	return t.sentData.Load(), t.sentControl.Load()
}

// Dial implements wire.Dialer. A link to the node itself needs no socket.
func (t *Transport) Dial(peer wire.Addr, site string, purpose wire.Purpose) wire.Link {
	l := t.newLink(wire.Hello{From: peer, Site: site, Purpose: purpose})
	if peer == t.cfg.Self {
		t.spawn(func() {
			near, far := net.Pipe()
			l.start(local(near))
			t.newLink(l.peer).start(local(far))
		})
		return l
	}
	t.spawn(func() {
		stream, _, err := t.connect(l)
		if err != nil {
			l.cancel()
			t.cfg.Handler.Closed(l, causeOf(err))
			return
		}
		l.start(stream)
	})
	return l
}

func (t *Transport) accept() {
	greeting := make(turnstile, maxGreeting)
	for {
		conn, err := t.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil { // Out of descriptors, most likely: let some links end.
			time.Sleep(50 * time.Millisecond)
			continue
		}
		s := secure(conn, seal.Server, t.credentials.current())
		t.handshakes.await(t.ctx, s)
		greeted := greeting.pass(t.ctx)
		t.running.Go(func() {
			defer greeted()
			t.serve(s)
		})
	}
}

func (t *Transport) serve(s *stream) {
	ctx, cancel := context.WithTimeout(t.ctx, handshakeTimeout)
	hello, err := t.greet(ctx, s, 0)
	cancel()
	t.handshakes.leave(s)
	if err != nil {
		return
	}
	if !t.accepted.enter(s) {
		s.close()
		return
	}
	l := t.newLink(hello)
	l.socket.Store(&s.socket)
	context.AfterFunc(l.ctx, func() { t.accepted.leave(s) })
	l.start(s)
}

// Source is a file that pieces are sent from.
type Source interface {
	// ReadChunk returns a part of one chunk, which the caller releases.
	ReadChunk(offset, length int64) (chunk.Buffer, error)
	// Midstates returns those of a piece, if they are known.
	Midstates(piece int) []byte
}

// Upload queues a piece on one of this transport's links. If data cannot be
// read, the request is refused.
func Upload(to wire.Link, piece *wire.Piece, data Source, coder Coder) {
	if l, ok := to.(*link); ok {
		u := &upload{piece: piece, data: data, coder: coder, sent: piece.Offset}
		if u.hashing = piece.Relayed && piece.Leaves == nil; u.hashing {
			l.transport.spawn(func() { l.addLeaves(u) })
		}
		l.enqueue(func(q *queue) {
			q.uploads = append(q.uploads, u)
			l.queued.Add(u.left())
		})
	}
}

// Cancel refuses a request whose piece is queued or part of the way out.
func Cancel(on wire.Link, request uint32) {
	if l, ok := on.(*link); ok {
		l.enqueue(func(q *queue) {
			if l.withdraw(request) {
				q.add(&wire.Refuse{ID: request})
			}
		})
	}
}
