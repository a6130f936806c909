package transport

import (
	"bytes"
	"cmp"
	"io"
	"slices"
	"sync/atomic"
	"time"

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

// maxBatch is about how much of its queue a link encodes at once.
const maxBatch = wire.MaxData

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
}

func (u *upload) left() int64 { return u.piece.Key.Layout().Length(u.piece.Index) - u.sent }

// chunk is one data frame's worth of an upload.
type chunk struct {
	*upload
	offset, length int64
	waited         time.Duration // for the connection to have room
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

// take removes from the queue all messages, and at most one chunk of up to frameLength bytes. If the queue is empty it
// returns false, and the writer goroutine must end.
func (l *link) take(frameLength int64) (messages []wire.Message, c chunk, ok bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	q := &l.queue
	messages, q.messages, q.weight, q.heaviest = q.messages, nil, 0, 0
	if len(q.uploads) > 0 {
		u := q.uploads[0]
		if u.sent == u.piece.Offset {
			messages = append(messages, u.piece)
		}
		offset := u.piece.Key.Layout().Offset(u.piece.Index) + u.sent
		c = chunk{upload: u, offset: offset, length: min(u.left(), frameLength)}
		l.queued.Add(-c.length)
		if u.sent += c.length; u.left() == 0 {
			q.uploads = slices.Delete(q.uploads, 0, 1)
		}
	}
	q.writing = len(messages) > 0 || c.upload != nil
	if !q.writing && q.closed {
		l.cancel()
	}
	return messages, c, q.writing
}

func (l *link) write(s *stream) {
	if l.inSite() {
		l.transport.siteWriters.Add(1)
		defer l.transport.siteWriters.Add(-1)
	}
	for {
		var waited time.Duration
		// Waiting here, and not in the write, lets messages that come meanwhile go first.
		if l.Queued() > 0 && l.inSite() {
			waited = s.frames.awaitRoom(s.socket)
		}
		messages, c, ok := l.take(l.frameLength(s))
		if !ok {
			return
		}
		c.waited = waited
		if err := l.writeFrames(s, messages, c); err != nil {
			l.cancel()
			return
		}
	}
}

// frameLength returns the length of the next data frame. Between sites it is always the longest, which codes best.
func (l *link) frameLength(s *stream) int64 {
	if !l.inSite() {
		return wire.MaxData
	}
	return cmp.Or(s.frames.length, firstFrame)
}

func (l *link) inSite() bool { return l.Site() == l.transport.cfg.Site }

// writeFrames sends the messages and then the chunk, if there is one: in one
// write, unless the messages are large.
func (l *link) writeFrames(s *stream, messages []wire.Message, c chunk) error {
	out := new(bytes.Buffer)
	if err := l.encode(s, out, messages...); err != nil {
		return err
	}
	if c.upload != nil {
		buffer := buffers.Get().(*[bufferLength]byte)
		defer buffers.Put(buffer)
		if frames := buffer[:headroom+c.length]; c.data(frames[headroom:], c.offset) {
			return l.writeChunk(s, out, frames, c)
		}
		if err := l.encode(s, out, l.abandon(c.upload)); err != nil {
			return err
		}
	}
	_, err := out.WriteTo(s)
	return err
}

// writeChunk sends the messages in out, and then the chunk that follows the headroom of frames, coded or raw.
func (l *link) writeChunk(s *stream, out *bytes.Buffer, frames []byte, c chunk) error {
	l.transport.sentData.Add(c.length)
	kind := byte(wire.DataFrame)
	if c.coder.Append != nil {
		buffer := buffers.Get().(*[bufferLength]byte)
		defer buffers.Put(buffer)
		if coded := s.code(buffer, c.coder, frames[headroom:], c.offset); coded != nil {
			kind = wire.CodedFrame
			frames = coded
		}
	}
	began := time.Now()
	err := l.writeData(s, out, kind, frames)
	took := c.waited + time.Since(began)
	s.frames.wrote(s.socket, c.length, took)
	s.costs.wrote(len(frames)-headroom, l.ownShare(took))
	return err
}

// writeData sends the messages in out, and then what follows the headroom of
// frames as a frame of some kind.
func (l *link) writeData(s *stream, out *bytes.Buffer, kind byte, frames []byte) error {
	const header = headroom - wire.HeaderLength
	if out.Len() > header {
		if _, err := out.WriteTo(s); err != nil {
			return err
		}
	}
	length, start := len(frames)-headroom, header-out.Len()
	copy(frames[start:], out.Bytes())
	wire.PutHeader(frames[header:], kind, length)
	if throttle := l.transport.uploadLimit.Load(); throttle != nil {
		l.throttled.Store(true)
		defer l.throttled.Store(false)
		return throttle.write(l.ctx, flagged{s, &l.writing}, frames[start:])
	}
	_, err := s.Write(frames[start:])
	return err
}

// flagged is a writer that shows when it is being written to.
type flagged struct {
	io.Writer
	busy *atomic.Bool
}

func (f flagged) Write(p []byte) (int, error) {
	f.busy.Store(true)
	defer f.busy.Store(false)
	return f.Writer.Write(p)
}

// encode appends messages to out, which it empties into s whenever it is large.
func (l *link) encode(s *stream, out *bytes.Buffer, messages ...wire.Message) error {
	for _, m := range messages {
		if out.Len() > maxBatch {
			if _, err := out.WriteTo(s); err != nil {
				return err
			}
		}
		before := out.Len()
		if err := wire.Encode(out, m); err != nil {
			return err
		}
		l.transport.sentControl.Add(int64(out.Len() - before))
	}
	return nil
}

// abandon gives up an upload that cannot be read.
func (l *link) abandon(u *upload) *wire.Refuse {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.withdraw(u.piece.ID)
	return &wire.Refuse{ID: u.piece.ID, Checking: true}
}
