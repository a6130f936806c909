package transport

import (
	"crypto/tls"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// headroom holds a data frame's header and the few messages that go with it. It
	// is whole pages, so that the data starts on one: on AMD's Zen 3, the kernel's
	// copy from a file to a few bytes past a page boundary is much slower.
	headroom     = 8 << 10
	bufferLength = headroom + wire.MaxData
)

// Buffers are borrowed only while a piece moves, so idle links cost none.
var buffers = sync.Pool{New: func() any { return new([bufferLength]byte) }}

// stream is a connection that frames can be read from and written to.
type stream struct {
	io.ReadWriter // plaintext
	socket        net.Conn
	session       *tls.Conn // nil on a link to the node itself
	header        [wire.HeaderLength]byte
	frames        framer       // It belongs to the goroutine that writes.
	costs         costs        // So does this.
	heard         atomic.Int64 // when the last frame began, in Unix nanoseconds
}

func plain(conn net.Conn) *stream { return &stream{ReadWriter: conn, socket: conn} }

func secure(conn net.Conn, side func(net.Conn, *tls.Config) *tls.Conn, cfg *tls.Config) *stream {
	limitUnsent(conn, 2*wire.MaxData)
	below := &batcher{Conn: conn}
	session := side(below, cfg)
	return &stream{ReadWriter: batched{session, below}, socket: conn, session: session}
}

// close closes the socket without TLS's closing alert, which can block. Frames carry their lengths, so the peer notices
// a truncated one anyway.
func (s *stream) close() { _ = s.socket.Close() }

func (s *stream) readHeader() (frame byte, length int, err error) {
	if _, err := io.ReadFull(s, s.header[:]); err != nil {
		return 0, 0, err
	}
	s.heard.Store(time.Now().UnixNano())
	return wire.ParseHeader(s.header[:])
}

// readMessage returns a nil message for a frame type of a later release.
func (s *stream) readMessage(frame byte, length int) (wire.Message, error) {
	return readMessage(s, frame, length)
}

func readMessage(s io.Reader, frame byte, length int) (wire.Message, error) {
	if !wire.Known(frame) {
		_, err := io.CopyN(io.Discard, s, int64(length))
		return nil, err
	}
	body, err := wire.ReadBody(s, length)
	if err != nil {
		return nil, err
	}
	return wire.Decode(frame, body)
}

// counted is a reader that counts bytes as they come.
type counted struct {
	io.Reader
	progress *atomic.Int64
}

func (c counted) Read(p []byte) (int, error) {
	n, err := c.Reader.Read(p)
	c.progress.Add(int64(n))
	return n, err
}

// readData fills p. It counts bytes as they come, so that a slow link is not
// taken for a stalled one.
func (s *stream) readData(p []byte, progress *atomic.Int64) error {
	for len(p) > 0 {
		n, err := s.Read(p)
		progress.Add(int64(n))
		if p = p[n:]; err != nil && len(p) > 0 {
			return err
		}
	}
	return nil
}
