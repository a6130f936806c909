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

// series is what the answers of one lookup have shown.
type series struct {
	answered bool
	// dates has the ETag that came with each date of the file, as [source.Entry.Modified] spells it. Dates that may be made up are left out.
	dates map[string]string
	// sampled is set once the lookup has looked for the newest date.
	sampled bool
	// had is as in [httpclient.Watch].
	had httpclient.Version
}

// withSeries returns the context of one lookup, whose requests must not overlap.
func withSeries(ctx context.Context) (context.Context, *series) {
	s := &series{dates: map[string]string{}}
	return context.WithValue(ctx, seriesKey{}, s), s
}

// seriesOf returns a context's series, or a new one that nobody reads.
func seriesOf(ctx context.Context) *series {
	s, ok := ctx.Value(seriesKey{}).(*series)
	if !ok {
		_, s = withSeries(ctx)
	}
	return s
}

// hear takes a response. It reports whether that refuses a request after the server has answered another of the series.
func (s *series) hear(resp *http.Response) (limit bool) {
	if !isBusy(resp) && resp.StatusCode < http.StatusInternalServerError {
		s.answered = true
	}
	if date := statedDate(resp); date != "" {
		s.dates[date] = httpclient.StrongETag(resp.Header)
	}
	return s.answered && isBusy(resp)
}

func isBusy(resp *http.Response) bool {
	return resp.StatusCode == http.StatusTooManyRequests || resp.StatusCode == http.StatusServiceUnavailable
}

func (c *Client) sendInSeries(ctx context.Context, r httpclient.Request) (*http.Response, error) {
	return c.sendWhile(ctx, r, seriesOf(ctx).hear)
}

func (c *Client) sendPatiently(ctx context.Context, r httpclient.Request) (*http.Response, error) {
	return c.sendWhile(ctx, r, func(resp *http.Response) bool {
		seriesOf(ctx).hear(resp)
		return isBusy(resp)
	})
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
