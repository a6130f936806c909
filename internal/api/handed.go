package api

import (
	"context"
	"net"
	"sync"
)

// Handed is a listener whose connections are handed to it.
type Handed struct {
	conns  chan net.Conn
	closed chan struct{}
	once   sync.Once
}

// NewHanded returns a listener with no connections.
func NewHanded() *Handed { return &Handed{conns: make(chan net.Conn), closed: make(chan struct{})} }

// Hand waits until a connection has been accepted. It closes the connection if ctx ends first.
func (h *Handed) Hand(ctx context.Context, conn net.Conn) error {
	select {
	case h.conns <- conn:
		return nil
	case <-ctx.Done():
		_ = conn.Close() // Nothing was sent.
		return ctx.Err()
	}
}

// Accept implements net.Listener.
func (h *Handed) Accept() (net.Conn, error) {
	select {
	case conn := <-h.conns:
		return conn, nil
	case <-h.closed:
		return nil, net.ErrClosed
	}
}

// Close implements net.Listener.
func (h *Handed) Close() error {
	h.once.Do(func() { close(h.closed) })
	return nil
}

// Addr implements net.Listener.
func (*Handed) Addr() net.Addr { return &net.UnixAddr{Net: "unix"} }
