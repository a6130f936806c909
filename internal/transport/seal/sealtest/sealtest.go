// Package sealtest lets a test speak on a link in plain bytes, which need not be whole or valid frames.
package sealtest

import (
	"bytes"
	"encoding/binary"
	"io"
	"net"
	"sync"

	"github.com/kettle-swarm/kettle/internal/transport/seal"
	"github.com/kettle-swarm/kettle/internal/wire"
)

func bodyLength(header []byte) int { return int(binary.BigEndian.Uint32(header[1:])) }

// Seal returns some frames as they are sent. If the last is cut short, so is the result, and that part is not copied.
func Seal(out *seal.Direction, frames []byte) *net.Buffers {
	var sealed []byte
	for len(frames) >= wire.HeaderLength {
		length := bodyLength(frames)
		sealed, frames = out.Seal(sealed, frames[:wire.HeaderLength]), frames[wire.HeaderLength:]
		if len(frames) < length {
			break
		}
		sealed, frames = out.Seal(sealed, frames[:length]), frames[length:]
	}
	return &net.Buffers{sealed, frames}
}

// Conn is one end of a link. The first frame in each direction passes through TLS, as a hello does. Any goroutine may write.
type Conn struct {
	*seal.Handshake
	Socket *net.TCPConn

	once    sync.Once
	out, in *seal.Direction
	err     error

	writing sync.Mutex // guards out and greeted
	greeted bool

	heard  bool
	unread bytes.Buffer
}

func (c *Conn) finish() error {
	c.once.Do(func() {
		if c.err = c.Conn.Handshake(); c.err == nil {
			c.out, c.in, c.err = c.Finish()
		}
	})
	return c.err
}

// Write sends frames. One that it cuts short cannot be continued.
func (c *Conn) Write(p []byte) (n int, err error) {
	if err := c.finish(); err != nil {
		return 0, err
	}
	c.writing.Lock()
	defer c.writing.Unlock()
	if !c.greeted {
		c.greeted = true
		if n, err = c.Conn.Write(p[:wire.HeaderLength+bodyLength(p)]); err != nil {
			return n, err
		}
	}
	_, err = Seal(c.out, p[n:]).WriteTo(c.Socket)
	return len(p), err
}

// Read returns the peer's frames, opened.
func (c *Conn) Read(p []byte) (int, error) {
	if err := c.finish(); err != nil {
		return 0, err
	}
	if c.unread.Len() == 0 {
		if err := c.readRecord(wire.HeaderLength); err != nil {
			return 0, err
		}
		if err := c.readRecord(bodyLength(c.unread.Bytes())); err != nil {
			return 0, err
		}
		c.heard = true
	}
	return c.unread.Read(p)
}

func (c *Conn) readRecord(length int) error {
	if !c.heard {
		_, err := io.CopyN(&c.unread, c.Conn, int64(length))
		return err
	}
	record, err := wire.ReadBody(c.Socket, length+seal.Overhead)
	if err == nil {
		record, err = c.in.Open(record[:0], record)
		c.unread.Write(record)
	}
	return err
}
