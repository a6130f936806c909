package httpfile

import (
	"context"
	"net/http"
	"time"

	"github.com/kettle-swarm/kettle/internal/origin/httpclient"
)

// A lookup is a series of requests. A server that allows no burst refuses the second, so a lookup that failed for that and
// began again would never get further. A refusal that follows an answer is therefore waited out. One of the first request
// is not, since the server may be down, and the site must hear so at once.

// busyPatience is how long one request is repeated to a server that is busy.
const busyPatience = 10 * time.Second

type seriesKey struct{}

// withSeries returns the context of one lookup, whose requests must not overlap.
func withSeries(ctx context.Context) context.Context {
	return context.WithValue(ctx, seriesKey{}, new(bool))
}

// isLimit reports whether a response refuses a request after the server has answered another of the series.
func isLimit(ctx context.Context, resp *http.Response) bool {
	answered, ok := ctx.Value(seriesKey{}).(*bool)
	if ok && !isBusy(resp) && resp.StatusCode < http.StatusInternalServerError {
		*answered = true
	}
	return ok && *answered && isBusy(resp)
}

func isBusy(resp *http.Response) bool {
	return resp.StatusCode == http.StatusTooManyRequests || resp.StatusCode == http.StatusServiceUnavailable
}

func (c *Client) sendInSeries(ctx context.Context, r httpclient.Request) (*http.Response, error) {
	return c.sendWhile(ctx, r, func(resp *http.Response) bool { return isLimit(ctx, resp) })
}

func (c *Client) sendPatiently(ctx context.Context, r httpclient.Request) (*http.Response, error) {
	return c.sendWhile(ctx, r, isBusy)
}

// sendWhile repeats a request, with growing pauses, while it is refused and patience lasts.
func (c *Client) sendWhile(ctx context.Context, r httpclient.Request, refused func(*http.Response) bool) (*http.Response, error) {
	began := time.Now()
	for wait := confirmPause / 4; ; wait *= 2 {
		resp, err := c.http.Send(ctx, r)
		if err != nil || !refused(resp) {
			return resp, err
		}
		if wait = max(wait, r.Refused(resp).RetryAfter); time.Since(began)+wait > busyPatience {
			return resp, nil
		}
		httpclient.Discard(resp)
		pause(ctx, wait)
	}
}

func pause(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}
