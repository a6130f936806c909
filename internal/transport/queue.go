package transport

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/chunk"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// If a queue grows past these limits, the peer has stopped reading or is asking for too much. The link is then closed,
// so that memory stays bounded.
const (
	maxQueuedMessages = 1 << 15
	maxQueuedUploads  = 1 << 10
	// The heaviest message is not counted, so that any one can always be sent.
	maxQueuedWeight = 16 << 20
)

// framesPerRead lets a fast link read whole chunks, while a slow one holds little memory.
const framesPerRead = chunk.MaxLength / wire.MaxData

// queue is what a link has yet to send.
type queue struct {
	stream   *stream // nil until the handshake is done
	messages []wire.Message
	uploads  []*upload
	writing  bool // a writer goroutine is running
	closed   bool

	weight, heaviest int // of messages
}

func (q *queue) add(m wire.Message) {
	q.messages = append(q.messages, m)
	// All the answers to one lookup share their listing, so queueing them takes little memory.
	if _, shared := m.(*wire.Answer); !shared {
		weight := wire.Weight(m)
		q.weight, q.heaviest = q.weight+weight, max(q.heaviest, weight)
	}
}

func (q *queue) overfull() bool {
	return len(q.messages) > maxQueuedMessages || len(q.uploads) > maxQueuedUploads ||
		q.weight-q.heaviest > maxQueuedWeight
}

type upload struct {
	piece *wire.Piece
	data  Source
	coder Coder
	sent  int64 // where in the piece the next frame starts
	// hashing is set until the piece has its leaves; see addLeaves.
	hashing bool
}

func (u *upload) left() int64 { return u.piece.DataEnd() - u.sent }

// part is one data frame's worth of an upload.
type part struct {
	*upload
	offset, length int64
	first          bool // of the upload
	// ahead is how much to read from offset on, for this frame and the next few.
	ahead  int64
	waited time.Duration // for the connection to have room
}

// enqueue changes the queue, and starts a writer if that leaves work to do.
func (l *link) enqueue(change func(*queue)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	q := &l.queue
	if q.closed || l.ctx.Err() != nil {
		return
	}
	change(q)
	switch {
	case q.overfull():
		q.messages, q.uploads = nil, nil
		l.cancel()
	case q.stream != nil && !q.writing && len(q.messages)+len(q.uploads) > 0:
		q.writing = true
		s := q.stream
		l.transport.spawn(func() { l.write(s) })
	}
}

// withdraw removes an upload from the queue, and reports whether it was there. The caller holds mu.
func (l *link) withdraw(request uint32) bool {
	q := &l.queue
	i := slices.IndexFunc(q.uploads, func(u *upload) bool { return u.piece.ID == request })
	if i >= 0 {
		l.queued.Add(-q.uploads[i].left())
		q.uploads = slices.Delete(q.uploads, i, i+1)
	}
	return i >= 0
}

// take removes from the queue all messages, and at most one part of up to frameLength bytes. If there is nothing to send it
// returns false, and the writer goroutine must end.
func (l *link) take(frameLength int64) (messages []wire.Message, p part, ok bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	q := &l.queue
	messages, q.messages, q.weight, q.heaviest = q.messages, nil, 0, 0
	var ready int64
	if len(q.uploads) > 0 {
		ready = l.ready(q.uploads[0])
	}
	if ready > 0 {
		u := q.uploads[0]
		layout := u.piece.Key.Layout()
		ahead := min(ready, layout.ChunkLength()-u.sent%layout.ChunkLength(), framesPerRead*frameLength)
		p = part{
			upload: u, first: u.sent == u.piece.Offset,
			offset: layout.Offset(u.piece.Index) + u.sent, length: min(ahead, frameLength), ahead: ahead,
		}
		l.queued.Add(-p.length)
		if u.sent += p.length; u.left() == 0 {
			q.uploads = slices.Delete(q.uploads, 0, 1)
		}
	}
	q.writing = len(messages) > 0 || p.upload != nil
	if !q.writing && q.closed {
		l.cancel()
	}
	return messages, p, q.writing
}

// abandon gives up an upload that cannot be read.
func (l *link) abandon(u *upload) *wire.Refuse {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.withdraw(u.piece.ID)
	return &wire.Refuse{ID: u.piece.ID, Checking: true}
}
