package transport

import (
	"context"
	"net"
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
	ctx       context.Context // It is the link's lifetime.
	cancel    context.CancelFunc
	progress  atomic.Int64
	socket    atomic.Pointer[net.Conn] // nil until TCP has connected
	// established is set once the handshake has ended.
	established atomic.Bool
	// queued counts the piece bytes in the queue.
	queued atomic.Int64
	// throttled is set while a frame is sent at Config.UploadRate, and writing while a slice of it waits for the socket instead.
	throttled, writing atomic.Bool

	mu    sync.Mutex // guards what follows
	queue queue
	// asked are the requests that the peer has yet to answer.
	asked map[uint32]*wire.Request
}

func (t *Transport) newLink(peer wire.Hello) *link {
	l := &link{transport: t, peer: peer, asked: map[uint32]*wire.Request{}}
	l.ctx, l.cancel = context.WithCancel(t.ctx)
	return l
}

func (l *link) Peer() wire.Addr       { return l.peer.From }
func (l *link) Site() string          { return l.peer.Site }
func (l *link) Purpose() wire.Purpose { return l.peer.Purpose }
func (l *link) Progress() int64       { return l.progress.Load() }
func (l *link) Queued() int64         { return l.queued.Load() }

func (l *link) Delivery() wire.Delivery {
	socket := l.socket.Load()
	if socket == nil {
		return wire.Delivery{}
	}
	d := inspect(*socket)
	d.Accepted = true
	d.Established = l.established.Load()
	d.Backlogged = d.Backlogged || l.throttled.Load()
	d.Capped = l.throttled.Load() && !l.writing.Load()
	return d
}

func (l *link) Send(m wire.Message) {
	l.enqueue(func(q *queue) {
		q.add(m)
		if request, ok := m.(*wire.Request); ok {
			l.asked[request.ID] = request
		}
	})
}

// answered removes and returns the open request with an ID, or nil if there is none.
func (l *link) answered(id uint32) *wire.Request {
	l.mu.Lock()
	defer l.mu.Unlock()
	request := l.asked[id]
	delete(l.asked, id)
	return request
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

// start reads from an established stream on a new goroutine. The goroutine that ran the handshake has grown a stack
// several times as large, and a coordinator would otherwise keep one of those for each member.
func (l *link) start(s *stream) { l.transport.running.Go(func() { l.run(s) }) }

func (l *link) run(s *stream) {
	l.established.Store(true)
	context.AfterFunc(l.ctx, s.close)
	l.transport.credentials.admit(s)
	defer l.transport.credentials.forget(s)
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
