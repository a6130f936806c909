package transport

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// bulkBudget is the memory that all links together may spend on large messages,
	// from their headers until they have been acted on. Small ones never wait for it.
	bulkBudget = 8 * wire.MaxMessage
	// A large message must bring bulkStep bytes in each bulkGrace.
	bulkGrace = 10 * time.Second
	bulkStep  = 256 << 10
	// bulkLastLook is added once that has passed, since the bytes may have come while this process was paused.
	bulkLastLook = time.Second
)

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
	switch {
	case frame == wire.DataFrame:
		return r.readData(length)
	case frame == wire.CodedFrame:
		return r.readCoded(length)
	case length > wire.SmallMessage && wire.Known(frame):
		return r.readBulk(frame, length)
	default:
		return r.readMessage(r.stream, frame, length)
	}
}

func (r *reader) readBulk(frame byte, length int) error {
	t, cost := r.link.transport, int64(length+wire.MaxFootprint(length))
	if err := t.bulk.Acquire(r.link.ctx, cost); err != nil {
		return err
	}
	defer t.bulk.Release(cost)
	if err := r.readMessage(&paced{Reader: r.stream, socket: r.stream.socket}, frame, length); err != nil {
		return err
	}
	t.cfg.Handler.Drain()
	return r.stream.socket.SetReadDeadline(time.Time{})
}

// paced reads a large message, and renews its socket's deadline for as long as that keeps coming.
type paced struct {
	io.Reader
	socket net.Conn
	due    int  // the bytes that have yet to come before the deadline
	late   bool // They have had their last look.
}

func (p *paced) Read(b []byte) (int, error) {
	if p.due <= 0 {
		p.due, p.late = bulkStep, false
		_ = p.socket.SetReadDeadline(time.Now().Add(bulkGrace))
	}
	n, err := p.Reader.Read(b)
	if p.due -= n; errors.Is(err, os.ErrDeadlineExceeded) && !p.late {
		p.late = true
		return n, p.socket.SetReadDeadline(time.Now().Add(bulkLastLook))
	}
	return n, err
}

func (r *reader) readMessage(from io.Reader, frame byte, length int) error {
	if length > wire.SmallMessage && r.link.Purpose() == wire.ForSite { // Heartbeats wait behind it.
		from = counted{from, &r.link.progress}
	}
	m, err := readMessage(from, frame, length)
	if m == nil {
		return err
	}
	handler := r.link.transport.cfg.Handler
	switch m := m.(type) {
	case *wire.Piece:
		// Accept only pieces that were requested. For a file whose origin gives no digest, nothing later would catch a
		// false piece that some peer had pushed.
		if r.piece != nil || !answers(m, r.link.answered(m.ID)) {
			return fmt.Errorf("%w: piece out of turn", wire.ErrGarbled)
		}
		r.piece, r.sink, r.left = m, handler.Sink(r.link, m), m.Key.Layout().Length(m.Index)-m.Offset
		return nil
	case *wire.Busy:
		r.link.answered(m.ID)
	case *wire.Refuse:
		r.link.answered(m.ID)
		if r.piece != nil && r.piece.ID == m.ID {
			r.abort()
		}
	}
	handler.Received(r.link, m)
	return nil
}

func answers(piece *wire.Piece, request *wire.Request) bool {
	return request != nil && piece.Key == request.Key && (piece.Index == request.Index || request.OrAny) &&
		(piece.Offset == 0 || (piece.Offset == request.Offset && piece.Index == request.Index))
}

// expects reports whether a data frame of some length may come next in the piece under way.
func (r *reader) expects(length int) bool {
	part := length > 0 && int64(length) < r.left && length%wire.MinData == 0
	return r.piece != nil && (part || int64(length) == r.left)
}

func (r *reader) readData(length int) error {
	if !r.expects(length) {
		return fmt.Errorf("%w: data that no piece announced", wire.ErrGarbled)
	}
	buffer := buffers.Get().(*[bufferLength]byte)
	defer buffers.Put(buffer)
	if err := r.fill(buffer[:length]); err != nil {
		return err
	}
	r.sink.Write(buffer[:length])
	r.advance(int64(length))
	return nil
}

// fill reads a frame's data, no faster than the download rate. To the sender, that looks like a slower link.
func (r *reader) fill(data []byte) error {
	for len(data) > 0 {
		n, err := r.link.transport.downloadLimit.Load().take(r.link.ctx, len(data))
		if err == nil {
			err = r.stream.readData(data[:n], &r.link.progress)
		}
		if err != nil {
			return err
		}
		data = data[n:]
	}
	return nil
}

// advance counts some bytes of the piece under way, and commits it if they were its last.
func (r *reader) advance(length int64) {
	r.left -= length
	if r.left == 0 {
		r.sink.Commit()
		r.piece, r.sink = nil, nil
	}
}

func (r *reader) abort() {
	if r.piece != nil {
		r.sink.Abort()
		r.piece, r.sink = nil, nil
	}
}
