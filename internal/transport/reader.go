package transport

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"time"

	"github.com/kettle-swarm/kettle/internal/transport/seal"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// bulkBudget is the memory that all links together may spend on large messages,
	// from their headers until they have been acted on. Small ones never wait for it. One that may need more takes it all.
	bulkBudget = wire.MaxMessage + 64<<20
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

	piece *arrival // nil between pieces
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
	case length > wire.SmallMessage:
		return r.readBulk(frame, length)
	default:
		return r.readMessage(r.stream.incoming, frame, length)
	}
}

func (r *reader) readBulk(frame byte, length int) error {
	t, cost := r.link.transport, min(int64(length+wire.MaxFootprint(length)), bulkBudget)
	if err := t.bulk.Acquire(r.link.ctx, cost); err != nil {
		return err
	}
	defer t.bulk.Release(cost)
	if err := r.readMessage(&paced{Reader: r.stream.incoming, socket: r.stream.socket}, frame, length); err != nil {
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
	if purpose := r.link.Purpose(); length > wire.SmallMessage && (purpose == wire.ForSite || purpose == wire.ForCalls) {
		from = counted{from, &r.link.progress}
	}
	m, err := r.stream.readMessage(from, frame, length)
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
		r.piece = newArrival(m, handler.Sink(r.link, m))
		return nil
	case *wire.Busy:
		r.link.answered(m.ID)
	case *wire.Refuse:
		r.link.answered(m.ID)
		if r.piece != nil && r.piece.id == m.ID {
			r.abort()
		}
	}
	handler.Received(r.link, m)
	return nil
}

func answers(piece *wire.Piece, request *wire.Request) bool {
	return request != nil && piece.Key == request.Key && piece.End == request.End && (piece.Index == request.Index || request.OrAny) &&
		(piece.Offset == 0 || (piece.Offset == request.Offset && piece.Index == request.Index))
}

func (r *reader) readData(length int) error {
	if !r.piece.expects(length) {
		return fmt.Errorf("%w: data that no piece announced", wire.ErrGarbled)
	}
	if err := r.fillTimed(r.piece.room(length)); err != nil {
		return err
	}
	r.advance(length)
	return nil
}

// fill reads a frame's body, no faster than the download rate. To the sender, that looks like a slower link. Bytes count as
// progress as they come, so that a slow link is not taken for a stalled one. The body is opened in place, so it needs
// capacity for seal.Overhead more bytes, which are overwritten.
func (r *reader) fill(body []byte) error {
	record := body[:len(body)+seal.Overhead]
	for have, allowed := 0, 0; have < len(record); {
		if have == allowed {
			more, err := r.link.transport.downloadLimit.Load().take(r.link.ctx, len(record)-have)
			if err != nil {
				return err
			}
			allowed += more
		}
		n, err := r.stream.incoming.Read(record[have:allowed])
		r.link.progress.Add(int64(min(have+n, len(body)) - min(have, len(body))))
		if have += n; err != nil && have < len(record) {
			return err
		}
	}
	_, err := r.stream.in.Open(body[:0], record)
	return err
}

// advance counts some bytes of the piece under way, and commits it if they were its last.
func (r *reader) advance(length int) {
	if r.piece.advance(length) {
		r.piece.sink.Commit()
		r.piece = nil
	}
}

func (r *reader) abort() {
	if r.piece != nil {
		r.piece.flush()
		r.piece.sink.Abort()
		r.piece = nil
	}
}
