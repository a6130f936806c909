package transport

import (
	"bytes"
	"slices"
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

// chunk is one data frame's worth of an upload.
type chunk struct {
	*upload
	offset, length int64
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
		l.transport.running.Go(func() { l.write(s) })
	}
}

func (q *queue) refuse(request uint32) {
	i := slices.IndexFunc(q.uploads, func(u *upload) bool { return u.piece.ID == request })
	if i >= 0 {
		q.uploads = slices.Delete(q.uploads, i, i+1)
		q.add(&wire.Refuse{ID: request})
	}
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
		layout := u.piece.Key.Layout()
		left := layout.Length(u.piece.Index) - u.sent
		c = chunk{u, layout.Offset(u.piece.Index) + u.sent, min(left, frameLength)}
		if u.sent += c.length; c.length == left {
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
	if l.paced.Load() {
		l.transport.pacedWriters.Add(1)
		defer l.transport.pacedWriters.Add(-1)
	}
	for {
		frameLength := int64(wire.MaxData)
		if l.paced.Load() {
			frameLength = s.window.fit(s.socket, l.rate.Load())
			// Waiting here, and not in the write, lets messages that come meanwhile go first.
			began := time.Now()
			s.window.awaitRoom(s.socket)
			s.costs.waited(l.ownTime(began))
		}
		messages, c, ok := l.take(frameLength)
		if !ok {
			return
		}
		if err := l.writeFrames(s, messages, c); err != nil {
			l.cancel()
			return
		}
	}
}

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
	if c.coder.Append == nil {
		return l.writeData(s, out, wire.DataFrame, frames)
	}
	buffer := buffers.Get().(*[bufferLength]byte)
	defer buffers.Put(buffer)
	kind := byte(wire.DataFrame)
	if coded := s.code(buffer, c.coder, frames[headroom:], c.offset); coded != nil {
		kind = wire.CodedFrame
		frames = coded
	}
	began := time.Now()
	err := l.writeData(s, out, kind, frames)
	s.costs.wrote(len(frames)-headroom, l.ownTime(began))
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
		return throttle.write(l.ctx, s, frames[start:])
	}
	_, err := s.Write(frames[start:])
	return err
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
	l.queue.uploads = slices.DeleteFunc(l.queue.uploads, func(other *upload) bool { return other == u })
	return &wire.Refuse{ID: u.piece.ID}
}
