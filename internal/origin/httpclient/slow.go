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
// repeated in the background with ever more patience, and only two late answers in a row mark the server as slow. One may have
// waited for the end of an outage.

const (
	// slowAnswerTimeout is the least wait for a slow server's headers.
	slowAnswerTimeout = 2 * time.Minute
	// slowFor is how long, at least, a server counts as slow after a late answer.
	slowFor = 2 * time.Minute
	// These bound how many servers are known to be slow, and how many are being timed.
	maxSlow, maxTimed = 256, 32
)

// slowServers knows which servers are slow, by host and port.
type slowServers struct {
	known  *ttlcache.Cache[string, time.Duration] // with the patience that each needs
	missed *ttlcache.Cache[string, struct{}]      // those that have lately timed out

	mu     sync.Mutex
	timed  map[timing]context.CancelFunc
	timers sync.WaitGroup
	closed bool
}

// timing names a request in the background. One with much patience may have been lost, so it leaves room for a usual one.
type timing struct {
	server string
	long   bool
}

func newSlowServers() *slowServers {
	s := &slowServers{timed: map[timing]context.CancelFunc{}}
	s.known = ttlcache.New(ttlcache.WithCapacity[string, time.Duration](maxSlow), ttlcache.WithDisableTouchOnHit[string, time.Duration]())
	s.missed = ttlcache.New(ttlcache.WithCapacity[string, struct{}](maxSlow), ttlcache.WithTTL[string, struct{}](slowFor))
	return s
}

// roundTrip sends one hop, with the patience that its server is known to need.
func (c *Client) roundTrip(hop *http.Request) (answer *http.Response, _ error) {
	defer func() {
		c.count(hop, answer)
		noteClock(hop.Context(), answer)
	}()
	if slow := c.slow.known.Get(hop.URL.Host); slow != nil {
		resp, late, err := c.awaitSlow(hop, slow.Value())
		c.noteLate(hop.URL.Host, late)
		return resp, err
	}
	resp, err := c.exchange(hop, c.patience)
	if failure, ok := errors.AsType[net.Error](err); ok && failure.Timeout() && hop.Context().Err() == nil {
		if _, again := c.slow.missed.GetOrSet(hop.URL.Host, struct{}{}); again {
			c.timeServer(hop, c.slowPatience)
		}
	}
	return resp, err
}

// awaitSlow sends a hop with much patience. Late is how long its answer took, if it has needed that, and else zero.
func (c *Client) awaitSlow(hop *http.Request, patience time.Duration) (_ *http.Response, late time.Duration, _ error) {
	began := time.Now()
	resp, err := c.exchange(hop, patience)
	if took := min(time.Since(began), patience); err == nil && took > c.patience/2 {
		late = took
	}
	return resp, late, err
}

// noteLate takes a result of awaitSlow.
func (c *Client) noteLate(server string, late time.Duration) {
	if late > 0 {
		c.slow.known.Set(server, max(c.slowPatience, 2*late), max(slowFor, 2*late))
	}
}

// timeServer repeats a hop that has timed out, unless its server is being timed in that way already. It takes no more than one byte
// of a range.
func (c *Client) timeServer(hop *http.Request, patience time.Duration) {
	s, name := c.slow, timing{hop.URL.Host, patience > c.slowPatience}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed || s.timed[name] != nil || len(s.timed) == maxTimed {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	s.timed[name] = cancel
	again := hop.Clone(ctx)
	if again.Header.Get("Range") != "" {
		again.Header.Set("Range", FirstByte)
	}
	s.timers.Go(func() {
		defer cancel()
		late, timedOut := c.timeAnswer(again, patience)
		if late > 0 {
			late, _ = c.timeAnswer(again, max(patience, 2*late))
			c.noteLate(name.server, late)
		}
		s.mu.Lock()
		delete(s.timed, name)
		s.mu.Unlock()
		if timedOut && s.missed.Has(name.server) { // Somebody still needs it.
			c.timeServer(again, 2*patience)
		}
	})
}

func (c *Client) timeAnswer(hop *http.Request, patience time.Duration) (late time.Duration, timedOut bool) {
	resp, late, err := c.awaitSlow(hop, patience)
	if err == nil {
		_ = resp.Body.Close()
	}
	return late, errors.Is(err, headerTimeoutError{})
}

func (s *slowServers) close() {
	s.mu.Lock()
	s.closed = true
	for _, cancel := range s.timed {
		cancel()
	}
	s.mu.Unlock()
	s.timers.Wait()
}
