package httpclient

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/jellydator/ttlcache/v3"
)

// A server that is slow to begin its answers must get the time that it needs. But a request that hangs in an outage must
// end soon, or it would hide the recovery. So a timeout changes nothing by itself. After a server's second, the request is
// repeated in the background with more patience, and only two late answers in a row mark the server as slow. One may have
// waited for the end of an outage.

const (
	// slowAnswerTimeout bounds the wait for a slow server's headers.
	slowAnswerTimeout = 2 * time.Minute
	// slowFor is how long a server counts as slow after a late answer.
	slowFor = 2 * time.Minute
	// These bound how many servers are known to be slow, and how many are being timed.
	maxSlow, maxTimed = 256, 16
)

// slowServers knows which servers are slow, by host and port.
type slowServers struct {
	known  *ttlcache.Cache[string, struct{}]
	missed *ttlcache.Cache[string, struct{}] // those that have lately timed out

	mu     sync.Mutex
	timed  map[string]context.CancelFunc
	timers sync.WaitGroup
}

func newSlowServers() *slowServers {
	s := &slowServers{timed: map[string]context.CancelFunc{}}
	s.known = ttlcache.New(ttlcache.WithCapacity[string, struct{}](maxSlow))
	s.missed = ttlcache.New(ttlcache.WithCapacity[string, struct{}](maxSlow), ttlcache.WithTTL[string, struct{}](slowFor))
	return s
}

// roundTrip sends one hop, with the patience that its server is known to need.
func (c *Client) roundTrip(hop *http.Request) (answer *http.Response, _ error) {
	defer func() {
		c.count(hop, answer)
		noteClock(hop.Context(), answer)
	}()
	if c.slow.known.Has(hop.URL.Host) {
		resp, late, err := c.awaitSlow(hop)
		if late {
			c.slow.known.Set(hop.URL.Host, struct{}{}, slowFor)
		}
		return resp, err
	}
	resp, err := c.exchange(hop, c.patience)
	if failure, ok := errors.AsType[net.Error](err); ok && failure.Timeout() && hop.Context().Err() == nil {
		if _, again := c.slow.missed.GetOrSet(hop.URL.Host, struct{}{}); again {
			c.timeServer(hop)
		}
	}
	return resp, err
}

// awaitSlow sends a hop with much patience, and reports whether its answer has needed that.
func (c *Client) awaitSlow(hop *http.Request) (_ *http.Response, late bool, _ error) {
	began := time.Now()
	resp, err := c.exchange(hop, c.slowPatience)
	return resp, err == nil && time.Since(began) > c.patience/2, err
}

// timeServer repeats a hop that has timed out, unless its server is being timed already. It takes no more than one byte
// of a range.
func (c *Client) timeServer(hop *http.Request) {
	s, server := c.slow, hop.URL.Host
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.timed[server] != nil || len(s.timed) == maxTimed {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	s.timed[server] = cancel
	again := hop.Clone(ctx)
	if again.Header.Get("Range") != "" {
		again.Header.Set("Range", FirstByte)
	}
	s.timers.Go(func() {
		defer cancel()
		isLate := func() bool {
			resp, late, err := c.awaitSlow(again)
			if err == nil {
				_ = resp.Body.Close()
			}
			return late
		}
		if first := isLate(); first && isLate() {
			s.known.Set(server, struct{}{}, slowFor)
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.timed, server)
	})
}

func (s *slowServers) close() {
	s.mu.Lock()
	for _, cancel := range s.timed {
		cancel()
	}
	s.mu.Unlock()
	s.timers.Wait()
}
