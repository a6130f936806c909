package origin

import (
	"context"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
)

const (
	maxRedirects = 10
	// firstByte is the Range that asks about a file at the least cost.
	firstByte = "bytes=0-0"

	// A body that nobody wants is read to its end only if that is cheaper than
	// a new connection.
	drainLimit   = 4 << 10
	drainTimeout = 100 * time.Millisecond
)

// request is one question to an origin, redirects included.
type request struct {
	method string // empty for GET
	url    *url.URL
	token  string // sent until the first hop that is not the hub
	bytes  string // the Range header, if any

	// subject names what was asked for, in errors.
	subject string
	// bare is set when the origin is not the hub.
	bare bool
	// confined is set when every hop must be to an allowed origin.
	confined bool
	// missing is what a 404 means when the server does not say.
	missing errcode.Kind
	// stopAt, if set, picks a redirect to return instead of following it.
	stopAt func(redirect *http.Response, to *url.URL) bool
}

// send follows a request's redirects and returns the last response, whatever
// its status. It does so itself because http.Client would carry the token to
// other ports and subdomains, and quote signed links in errors and in Referer.
func (c *Client) send(ctx context.Context, r request) (*http.Response, error) {
	if strings.ContainsFunc(r.token, func(r rune) bool { return r <= ' ' || r > '~' }) {
		return nil, errcode.New(errcode.Invalid, "the hub token has characters that no token has; check HF_TOKEN")
	}
	at, token := r.url, r.token
	for range maxRedirects {
		if server := at.Scheme + "://" + at.Host; r.confined && !c.origins.Allows(server) {
			return nil, r.fail(errcode.Denied, "%v", Forbidden(server))
		}
		if !c.onHub(at) {
			token = ""
		}
		resp, err := c.transport.RoundTrip(r.hop(ctx, at, token))
		if err != nil {
			return nil, r.unreachable(ctx, at, err)
		}
		if !isRedirect(resp) {
			return resp, nil
		}
		at, err = resp.Location()
		if err != nil || !isHTTP(at) {
			discard(resp)
			return nil, r.garbled("a redirect that leads nowhere")
		}
		if r.stopAt != nil && r.stopAt(resp, at) {
			return resp, nil
		}
		discard(resp)
	}
	return nil, r.garbled("endless redirects")
}

func (r request) hop(ctx context.Context, to *url.URL, token string) *http.Request {
	header := http.Header{"User-Agent": {"kettle"}, "Accept-Encoding": {"identity"}}
	if token != "" {
		header.Set("Authorization", "Bearer "+token)
	}
	if r.bytes != "" {
		header.Set("Range", r.bytes)
	}
	return (&http.Request{Method: r.method, URL: to, Header: header}).WithContext(ctx)
}

func isRedirect(resp *http.Response) bool {
	switch resp.StatusCode {
	case http.StatusMovedPermanently, http.StatusFound, http.StatusSeeOther,
		http.StatusTemporaryRedirect, http.StatusPermanentRedirect:
		return true
	}
	return false
}

// discard closes a response, keeping its connection if the body is short.
func discard(resp *http.Response) {
	defer resp.Body.Close()
	if resp.ContentLength > 0 && resp.ContentLength <= drainLimit {
		stalled := time.AfterFunc(drainTimeout, func() { _ = resp.Body.Close() })
		defer stalled.Stop()
		_, _ = io.Copy(io.Discard, resp.Body) // a failure only costs the connection
	}
}
