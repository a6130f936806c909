package transport

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kettle-swarm/kettle/internal/transport/seal"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// bufferLength holds a sealed data frame, and the few messages that go with it.
	bufferLength = wire.MaxData + 16<<10
	// readAhead lets one system call fetch a few small frames. Every link keeps this much memory.
	readAhead = 1 << 10
)

// Buffers are borrowed only while a piece moves, so idle links cost none.
var buffers = sync.Pool{New: func() any { return new([bufferLength]byte) }}

// stream is a connection that sealed frames can be read from and written to.
type stream struct {
	socket    net.Conn
	handshake *seal.Handshake      // nil once the hellos have passed
	session   *tls.ConnectionState // nil until then, and on a link to the node itself
	heard     atomic.Int64         // when the last frame began, in Unix nanoseconds

	// These belong to the goroutine that reads.
	incoming io.Reader
	in       *seal.Direction
	header   [wire.HeaderLength + seal.Overhead]byte

	// These belong to the goroutine that writes.
	out    *seal.Direction
	frames framer
	costs  costs
}

// local returns an end of a link inside the process. Nobody else sees its bytes, so its key need be no secret.
func local(conn net.Conn) *stream {
	return &stream{socket: conn, incoming: conn, in: seal.NewDirection(seal.Secret{}), out: seal.NewDirection(seal.Secret{})}
}

func secure(conn net.Conn, side func(net.Conn, *tls.Config) *seal.Handshake, cfg *tls.Config) *stream {
	limitUnsent(conn, 2*wire.MaxData)
	return &stream{socket: conn, handshake: side(conn, cfg)}
}

// readHello reads the one frame that comes through TLS, as it does in every version of the protocol.
func (s *stream) readHello() (wire.Message, error) {
	if _, err := io.ReadFull(s.handshake, s.header[:wire.HeaderLength]); err != nil {
		return nil, err
	}
	frame, length, err := wire.ParseHeader(s.header[:])
	if err != nil {
		return nil, err
	}
	if length > wire.SmallMessage {
		return nil, errVersion
	}
	body, err := wire.ReadBody(s.handshake, length)
	if err != nil {
		return nil, err
	}
	return wire.Decode(frame, body)
}

// leaveTLS follows the hellos.
func (s *stream) leaveTLS() (err error) {
	s.out, s.in, err = s.handshake.Finish()
	s.session, s.handshake = new(s.handshake.ConnectionState()), nil
	s.incoming = bufio.NewReaderSize(s.socket, readAhead)
	return err
}

// close sends no goodbye. A link that ends says nothing by that, and a frame that is cut short is never opened.
func (s *stream) close() { _ = s.socket.Close() }

func (s *stream) readHeader() (frame byte, length int, err error) {
	if _, err := io.ReadFull(s.incoming, s.header[:]); err != nil {
		return 0, 0, err
	}
	header, err := s.in.Open(s.header[:0], s.header[:])
	if err != nil {
		return 0, 0, err
	}
	s.heard.Store(time.Now().UnixNano())
	return wire.ParseHeader(header)
}

// readMessage reads a body from incoming, by way of from. It returns a nil message for a frame type of a later release.
func (s *stream) readMessage(from io.Reader, frame byte, length int) (wire.Message, error) {
	body, err := wire.ReadBody(from, length+seal.Overhead)
	if err != nil {
		return nil, err
	}
	if body, err = s.in.Open(body[:0], body); err != nil {
		return nil, err
	}
	return wire.Decode(frame, body)
}

// appendFrame seals a frame, which must then be sent.
func (s *stream) appendFrame(dst []byte, frame byte, body []byte) []byte {
	var header [wire.HeaderLength]byte
	wire.PutHeader(header[:], frame, len(body))
	dst = slices.Grow(dst, len(header)+len(body)+2*seal.Overhead)
	return s.out.Seal(s.out.Seal(dst, header[:]), body)
}

// appendMessage does that for every frame of a message's encoding.
func (s *stream) appendMessage(dst []byte, m wire.Message) ([]byte, error) {
	var frames bytes.Buffer
	if err := wire.Encode(&frames, m); err != nil {
		return nil, err
	}
	for frames.Len() > 0 {
		header := frames.Next(wire.HeaderLength)
		dst = s.appendFrame(dst, header[0], frames.Next(int(binary.BigEndian.Uint32(header[1:]))))
	}
	return dst, nil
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
