package transport

import (
	"cmp"
	"io"
	"sync/atomic"
	"time"

	"github.com/kettle-swarm/kettle/internal/chunk"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// maxBatch is about how much of its queue a link encodes at once.
const maxBatch = wire.MaxData

func (l *link) write(s *stream) {
	if l.inSite() {
		l.transport.siteWriters.Add(1)
		defer l.transport.siteWriters.Add(-1)
	}
	w := writer{link: l, stream: s}
	defer w.discard()
	for {
		var waited time.Duration
		// Waiting here, and not in the write, lets messages that come meanwhile go first.
		if l.Queued() > 0 && l.inSite() {
			waited = s.frames.awaitRoom(s.socket)
		}
		messages, p, ok := l.take(l.frameLength(s))
		if !ok {
			return
		}
		p.waited = waited
		if err := w.write(messages, p); err != nil {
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

// writer is the state of the goroutine that writes.
type writer struct {
	*link
	stream *stream
	// read has the next bytes of the upload called of.
	read chunk.Buffer
	of   *upload
}

// write sends the messages and then the part, if there is one: in one system call, unless the messages are large.
func (w *writer) write(messages []wire.Message, p part) error {
	if p.upload != nil {
		if p.first {
			messages = append(messages, w.announce(p.upload))
		}
		buffer := buffers.Get().(*[bufferLength]byte)
		defer buffers.Put(buffer)
		if kind, body, err := w.frame(buffer, p); err == nil {
			return w.writeData(messages, p, kind, body)
		}
		messages = append(messages, w.abandon(p.upload))
	}
	out, err := w.encode(nil, messages)
	if err == nil {
		_, err = w.stream.socket.Write(out)
	}
	return err
}

// announce returns the message that precedes an upload. Between sites bytes cost more than hashing, so it has no midstates.
func (w *writer) announce(u *upload) *wire.Piece {
	piece := *u.piece
	if w.inSite() {
		piece.Midstates = u.data.Midstates(piece.Index)
	}
	return &piece
}

// next returns a part's bytes, which last until the next call.
func (w *writer) next(p part) (data []byte, err error) {
	if w.of != p.upload || int64(len(w.read.Bytes)) < p.length {
		w.discard()
		read, err := p.data.ReadChunk(p.offset, p.ahead)
		if err != nil {
			return nil, err
		}
		w.read, w.of = read, p.upload
	}
	data, w.read = w.read.Bytes[:p.length], w.read.Slice(int(p.length), len(w.read.Bytes))
	return data, nil
}

func (w *writer) discard() {
	w.read.Release()
	w.read, w.of = chunk.Buffer{}, nil
}

// writeData sends the messages, and then a part's data, coded or raw.
func (w *writer) writeData(messages []wire.Message, p part, kind byte, data []byte) error {
	s := w.stream
	w.transport.sentData.Add(p.length)
	buffer := buffers.Get().(*[bufferLength]byte)
	defer buffers.Put(buffer)
	out, err := w.encode(buffer[:0], messages)
	if err != nil {
		return err
	}
	began := time.Now()
	err = w.writeThrottled(s.appendFrame(out, kind, data))
	took := p.waited + time.Since(began)
	s.frames.wrote(s.socket, p.length, took)
	s.costs.wrote(len(data), p.length, w.ownShare(took))
	return err
}

// writeThrottled sends sealed frames no faster than Config.UploadRate.
func (w *writer) writeThrottled(frames []byte) error {
	if throttle := w.transport.uploadLimit.Load(); throttle != nil {
		w.throttled.Store(true)
		defer w.throttled.Store(false)
		return throttle.write(w.ctx, flagged{w.stream.socket, &w.writing}, frames)
	}
	_, err := w.stream.socket.Write(frames)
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

// encode appends sealed messages to out, which it empties into the socket whenever it is large.
func (w *writer) encode(out []byte, messages []wire.Message) (_ []byte, err error) {
	for _, m := range messages {
		if len(out) > maxBatch {
			if _, err := w.stream.socket.Write(out); err != nil {
				return nil, err
			}
			out = out[:0]
		}
		before := len(out)
		if out, err = w.stream.appendMessage(out, m); err != nil {
			return nil, err
		}
		w.transport.sentControl.Add(int64(len(out) - before))
	}
	return out, nil
}
