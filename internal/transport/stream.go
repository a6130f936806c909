package transport

import (
	"crypto/tls"
	"io"
	"net"
	"sync"
	"sync/atomic"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// bufferLength holds a data frame, a few messages, and TLS's overhead on both.
const bufferLength = wire.MaxData + 8<<10

// Buffers are borrowed only while a piece moves, so idle links cost none.
var buffers = sync.Pool{New: func() any { return new([bufferLength]byte) }}

// stream is a connection that frames can be read from and written to.
type stream struct {
	io.ReadWriter // plaintext
	socket        *socket
	header        [wire.HeaderLength]byte
}

func plain(conn net.Conn) *stream {
	s := &socket{Conn: conn}
	return &stream{ReadWriter: s, socket: s}
}

func secure(conn net.Conn, side func(net.Conn, *tls.Config) *tls.Conn, cfg *tls.Config) *stream {
	limitUnsent(conn)
	s := &socket{Conn: conn}
	return &stream{ReadWriter: side(s, cfg), socket: s}
}

// close skips TLS's goodbye, which can block; frames delimit themselves.
func (s *stream) close() { _ = s.socket.Close() }

func (s *stream) readHeader() (frame byte, length int, err error) {
	if _, err := io.ReadFull(s, s.header[:]); err != nil {
		return 0, 0, err
	}
	return wire.ParseHeader(s.header[:])
}

func (s *stream) readMessage(frame byte, length int) (wire.Message, error) {
	body, err := wire.ReadBody(s, length)
	if err != nil {
		return nil, err
	}
	return wire.Decode(frame, body)
}

// readData fills p in few system calls. It counts bytes as they come, so that a
// slow link is not taken for a stalled one.
func (s *stream) readData(p []byte, progress *atomic.Int64) error {
	s.socket.bulk = true
	defer func() { s.socket.bulk = false }()
	for len(p) > 0 {
		n, err := s.Read(p)
		progress.Add(int64(n))
		if p = p[n:]; err != nil && len(p) > 0 {
			return err
		}
	}
	return nil
}

// writeAll sends the parts in one system call.
func (s *stream) writeAll(parts ...[]byte) error {
	s.socket.cork()
	for _, part := range parts {
		if _, err := s.Write(part); err != nil {
			return err
		}
	}
	return s.socket.uncork()
}

// socket buffers beneath TLS, which would otherwise make a system call for
// every 16 KiB record.
type socket struct {
	net.Conn

	// These belong to the reading goroutine.
	bulk   bool
	in     *[bufferLength]byte
	unread []byte

	// TLS may also write from the reading goroutine, to send an alert.
	writing sync.Mutex
	out     *[bufferLength]byte
	unsent  []byte
}

func (s *socket) Read(p []byte) (int, error) {
	if s.in == nil {
		if !s.bulk {
			return s.Conn.Read(p)
		}
		in := buffers.Get().(*[bufferLength]byte)
		n, err := s.Conn.Read(in[:])
		if n == 0 {
			buffers.Put(in)
			return 0, err
		}
		s.in, s.unread = in, in[:n]
	}
	n := copy(p, s.unread)
	if s.unread = s.unread[n:]; len(s.unread) == 0 {
		buffers.Put(s.in)
		s.in, s.unread = nil, nil
	}
	return n, nil
}

func (s *socket) Write(p []byte) (int, error) {
	s.writing.Lock()
	defer s.writing.Unlock()
	if s.out == nil {
		return s.Conn.Write(p)
	}
	s.unsent = append(s.unsent, p...)
	return len(p), nil
}

func (s *socket) cork() {
	s.writing.Lock()
	defer s.writing.Unlock()
	s.out = buffers.Get().(*[bufferLength]byte)
	s.unsent = s.out[:0]
}

func (s *socket) uncork() error {
	s.writing.Lock()
	defer s.writing.Unlock()
	_, err := s.Conn.Write(s.unsent)
	buffers.Put(s.out)
	s.out, s.unsent = nil, nil
	return err
}
