package transport

import (
	"bytes"
	"slices"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// A peer that lets a queue grow past these has stopped reading, or asks for more
// than any window allows. It loses the link, so that memory stays bounded.
const (
	maxQueuedMessages = 1 << 15
	maxQueuedUploads  = 1 << 10
)

// queue is what a link has yet to send.
type queue struct {
	stream   *stream // nil until the handshake is done
	messages []wire.Message
	uploads  []*upload
	writing  bool // a writer goroutine is running
	closed   bool
}

type upload struct {
	piece *wire.Piece
	data  Source
	sent  int64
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
	case len(q.messages) > maxQueuedMessages || len(q.uploads) > maxQueuedUploads:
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
		q.messages = append(q.messages, &wire.Refuse{ID: request})
	}
}

// take removes all messages and at most one chunk. With nothing to take, it
// marks the writer as gone.
func (l *link) take() (messages []wire.Message, c chunk, ok bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	q := &l.queue
	messages, q.messages = q.messages, nil
	if len(q.uploads) > 0 {
		u := q.uploads[0]
		if u.sent == 0 {
			messages = append(messages, u.piece)
		}
		layout := u.piece.Key.Layout()
		left := layout.Length(u.piece.Index) - u.sent
		c = chunk{u, layout.Offset(u.piece.Index) + u.sent, min(left, wire.MaxData)}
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
	for {
		messages, c, ok := l.take()
		if !ok {
			return
		}
		if err := l.writeFrames(s, messages, c); err != nil {
			l.cancel()
			return
		}
	}
}

// writeFrames sends the messages and then the chunk, if there is one, in one write.
func (l *link) writeFrames(s *stream, messages []wire.Message, c chunk) error {
	out := new(bytes.Buffer)
	if c.upload != nil {
		buffer := buffers.Get().(*[bufferLength]byte)
		defer buffers.Put(buffer)
		out = bytes.NewBuffer(buffer[:0])
	}
	for _, m := range messages {
		if err := wire.Encode(out, m); err != nil {
			return err
		}
	}
	l.transport.sentControl.Add(int64(out.Len()))
	frames := out.Bytes()
	if c.upload != nil {
		start, length := len(frames), int(c.length)
		frames = slices.Grow(frames, wire.HeaderLength+length)[:start+wire.HeaderLength+length]
		wire.PutHeader(frames[start:], wire.DataFrame, length)
		if !c.data(frames[start+wire.HeaderLength:], c.offset) {
			return l.writeFrames(s, append(messages, l.abandon(c.upload)), chunk{})
		}
		l.transport.sentData.Add(c.length)
	}
	_, err := s.Write(frames)
	return err
}

// abandon gives up an upload that cannot be read.
func (l *link) abandon(u *upload) *wire.Refuse {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.queue.uploads = slices.DeleteFunc(l.queue.uploads, func(other *upload) bool { return other == u })
	return &wire.Refuse{ID: u.piece.ID}
}
