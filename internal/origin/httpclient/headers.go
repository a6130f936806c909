package httpclient

import (
	"context"
	"io"
	"net/http"
	"net/http/httptrace"
	"sync"
	"time"
)

// headerSteps is in how many steps the wait for a response's headers is counted. A pause of any length costs one.
const headerSteps = 20

// headerTimeoutError is a net.Error.
type headerTimeoutError struct{}

func (headerTimeoutError) Error() string   { return "timeout awaiting response headers" }
func (headerTimeoutError) Timeout() bool   { return true }
func (headerTimeoutError) Temporary() bool { return true }
func (headerTimeoutError) Unwrap() error   { return context.DeadlineExceeded }

// exchange sends one hop, and waits so long for its headers. Unlike the transport's own timeout, that leaves out any pause of this
// process. It would wake to find the answer in its socket, and hanging up then would make the origin send it twice.
func (c *Client) exchange(hop *http.Request, patience time.Duration) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(hop.Context())
	written, over := make(chan struct{}), make(chan struct{})
	var timer sync.WaitGroup
	timer.Go(func() {
		select {
		case <-written:
		case <-over:
		}
		for range headerSteps {
			select {
			case <-time.After(patience / headerSteps):
			case <-over:
				return
			}
		}
		cancel(headerTimeoutError{})
	})
	wrote := sync.OnceFunc(func() { close(written) })
	trace := &httptrace.ClientTrace{WroteRequest: func(httptrace.WroteRequestInfo) { wrote() }}
	resp, err := c.transport.RoundTrip(hop.WithContext(httptrace.WithClientTrace(ctx, trace)))
	close(over)
	timer.Wait()
	if err != nil {
		cancel(nil)
		return nil, err
	}
	resp.Request, resp.Body = hop, releasing{resp.Body, cancel}
	return resp, nil
}

// releasing is a body that ends its request's context when it is closed.
type releasing struct {
	io.ReadCloser
	cancel context.CancelCauseFunc
}

func (r releasing) Close() error {
	defer r.cancel(nil)
	return r.ReadCloser.Close()
}
