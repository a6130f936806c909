package transport

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// lingerTimeout is how long a closed link may take to send what is queued.
const lingerTimeout = time.Second

// link implements wire.Link. One goroutine reads for the link's whole life;
// another writes, and exists only while there is something to write.
type link struct {
	transport *Transport
	peer      wire.Hello
	ctx       context.Context //nolint:containedctx // It is the link's lifetime.
	cancel    context.CancelFunc
	progress  atomic.Int64

	mu    sync.Mutex // guards queue
	queue queue
}

func (t *Transport) newLink(peer wire.Hello) *link {
	l := &link{transport: t, peer: peer}
	l.ctx, l.cancel = context.WithCancel(t.ctx)
	return l
}

func (l *link) Peer() wire.Addr       { return l.peer.From }
func (l *link) Site() string          { return l.peer.Site }
func (l *link) Purpose() wire.Purpose { return l.peer.Purpose }
func (l *link) Progress() int64       { return l.progress.Load() }

func (l *link) Send(m wire.Message) {
	l.enqueue(func(q *queue) { q.messages = append(q.messages, m) })
}

func (l *link) Close() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.queue.closed, l.queue.uploads = true, nil
	if l.queue.writing {
		time.AfterFunc(lingerTimeout, l.cancel)
	} else {
		l.cancel()
	}
}

// run reads from an established stream until the link ends.
func (l *link) run(s *stream) {
	context.AfterFunc(l.ctx, s.close)
	l.enqueue(func(q *queue) { q.stream = s })
	r := reader{link: l, stream: s}
	var err error
	for err == nil {
		err = r.readFrame()
	}
	r.abort()
	l.cancel()
	l.transport.cfg.Handler.Closed(l, causeOf(err))
}

// reader follows a link's frames. Messages may come between the data frames of
// a piece, but pieces do not interleave.
type reader struct {
	link   *link
	stream *stream

	piece *wire.Piece // the piece under way, if any
	sink  Sink
	left  int64
}

func (r *reader) readFrame() error {
	frame, length, err := r.stream.readHeader()
	if err != nil {
		return err
	}
	if frame == wire.DataFrame {
		return r.readData(length)
	}
	m, err := r.stream.readMessage(frame, length)
	if m == nil {
		return err
	}
	handler := r.link.transport.cfg.Handler
	switch m := m.(type) {
	case *wire.Piece:
		if r.piece != nil || r.link.Purpose() != wire.ForPieces {
			return fmt.Errorf("%w: piece out of turn", wire.ErrGarbled)
		}
		r.piece, r.sink, r.left = m, handler.Sink(r.link, m), m.Key.Layout().Length(m.Index)
		return nil
	case *wire.Refuse:
		if r.piece != nil && r.piece.ID == m.ID {
			r.abort()
		}
	}
	handler.Received(r.link, m)
	return nil
}

func (r *reader) readData(length int) error {
	if r.piece == nil || int64(length) != min(r.left, wire.MaxData) {
		return fmt.Errorf("%w: data that no piece announced", wire.ErrGarbled)
	}
	buffer := buffers.Get().(*[bufferLength]byte)
	defer buffers.Put(buffer)
	if err := r.stream.readData(buffer[:length], &r.link.progress); err != nil {
		return err
	}
	r.sink.Write(buffer[:length])
	if r.left -= int64(length); r.left == 0 {
		r.sink.Commit()
		r.piece, r.sink = nil, nil
	}
	return nil
}

func (r *reader) abort() {
	if r.piece != nil {
		r.sink.Abort()
		r.piece, r.sink = nil, nil
	}
}
