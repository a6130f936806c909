package api

import (
	"errors"
	"net"
	"os"
	"sync"
	"time"
)

// lastLook is how long a read goes on once its deadline is found to have passed. Go fails such a read even if its data are
// waiting, as they are when the daemon wakes from a pause. A slow client gains only this much, once for each deadline.
const lastLook = time.Second

// patientListener gives its connections that last look.
type patientListener struct{ net.Listener }

func (l patientListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &patient{Conn: conn}, nil
}

type patient struct {
	net.Conn

	mu sync.Mutex
	// owed is set while the deadline has had no last look.
	owed bool
}

// SetReadDeadline owes nothing for a deadline of long ago, which is how the server interrupts a read.
func (c *patient) SetReadDeadline(t time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.owed = t.After(time.Unix(1, 0))
	return c.Conn.SetReadDeadline(t)
}

func (c *patient) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n == 0 && errors.Is(err, os.ErrDeadlineExceeded) && c.extend() {
		return c.Conn.Read(p)
	}
	return n, err
}

func (c *patient) extend() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	owed := c.owed
	c.owed = false
	return owed && c.Conn.SetReadDeadline(time.Now().Add(lastLook)) == nil
}

// CloseWrite lets the server end an answer before it hangs up on a request that it has not read to its end.
func (c *patient) CloseWrite() error {
	if conn, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return conn.CloseWrite()
	}
	return nil
}
