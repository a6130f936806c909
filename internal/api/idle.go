package api

import (
	"net"
	"net/http"
	"sync"
)

// How many seconds a connection gets for the headers of its first request, and of each later one.
const (
	firstRequestTicks = 10
	nextRequestTicks  = 120
)

// idleConns closes the connections that send no request. It counts ticks of a second, of which a pause of any length
// is one. Deadlines would not do: once one has passed, Go fails the read even if a request came during the pause.
type idleConns struct {
	mu        sync.Mutex
	ticksLeft map[net.Conn]int
}

func newIdleConns() *idleConns { return &idleConns{ticksLeft: map[net.Conn]int{}} }

// observe takes a connection's new state.
func (c *idleConns) observe(conn net.Conn, state http.ConnState) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch state {
	case http.StateNew:
		c.ticksLeft[conn] = firstRequestTicks
	case http.StateIdle:
		c.ticksLeft[conn] = nextRequestTicks
	default:
		delete(c.ticksLeft, conn)
	}
}

// closeExpired is one tick.
func (c *idleConns) closeExpired() {
	for _, conn := range c.tick() {
		_ = conn.Close() // It has no response under way.
	}
}

func (c *idleConns) tick() (expired []net.Conn) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for conn := range c.ticksLeft {
		if c.ticksLeft[conn]--; c.ticksLeft[conn] < 0 {
			delete(c.ticksLeft, conn)
			expired = append(expired, conn)
		}
	}
	return expired
}
