package api

import (
	"context"
	"net"
	"net/http"
	"sync"
	"time"
)

// How many seconds a connection gets for the headers of its first request, and of each later one.
const (
	firstRequestTicks = 10
	nextRequestTicks  = 120
)

// idleConns closes the connections that send no request. It counts the ticks of a ticker, of which a pause of any length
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

func (c *idleConns) run(ctx context.Context) {
	for ticks := time.Tick(time.Second); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		for _, conn := range c.tick() {
			_ = conn.Close() // It has no response under way.
		}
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
