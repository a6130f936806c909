package httpclient

import (
	"context"
	"io"
	"maps"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
)

const (
	maxRedirects   = 10
	maxTokenLength = 4 << 10
	// FirstByte is the Range that asks about a file at the least cost.
	FirstByte = "bytes=0-0"

	// A body that nobody wants is read to its end only if that is cheaper than
	// a new connection.
	drainLimit   = 4 << 10
	drainTimeout = 100 * time.Millisecond
)

// Request is one question to an origin, redirects included.
type Request struct {
	Method string // empty for GET
	URL    *url.URL
	Token  string // sent until the first hop that is not the hub
	Range  string // the Range header, if any
	// IfMatch, if set, is the ETag that the file must still have. A server that honours it sends no other version.
	IfMatch string
	// IfNoneMatch, if set, is an ETag for which the server need send no body.
	IfNoneMatch string
	// IfModifiedSince, if not zero, is a date for which the server need send no body.
	IfModifiedSince time.Time
	// Close ends the connection after the response, so that the next request may meet another server of the same name.
	Close bool
	// Header has further headers. They may be signed for this one URL, so a request that has any follows no redirect.
	Header http.Header
	// Secret is anything in Header that errors must not quote.
	Secret string

	// Subject names what was asked for, in errors.
	Subject string
	// Bare is set when the origin is not the hub.
	Bare bool
	// Presigned is set when the URL's query is the caller's proof of access.
	Presigned bool
	// Confined is set when every hop must be to an allowed origin.
	Confined bool
	// Handed is set when a peer or a registry supplies the URL, so that no hop may lead to an internal server.
	Handed bool
	// Registry is that registry, if it is one. It may name any server if it is known to be internal itself.
	Registry *url.URL
	// Missing is what a 404 means when the server does not say.
	Missing errcode.Kind
	// StopAt, if set, picks a redirect to return instead of following it.
	StopAt func(redirect *http.Response, to *url.URL) bool
}

// Send follows a request's redirects and returns the last response, whatever
// its status. It does so itself because http.Client would carry the token to
// other ports and subdomains, and quote signed links in errors and in Referer.
func (c *Client) Send(ctx context.Context, r Request) (*http.Response, error) {
	if strings.ContainsFunc(r.Token, func(r rune) bool { return r <= ' ' || r > '~' }) {
		return nil, errcode.New(errcode.Invalid, "the hub token has characters that no token has; check HF_TOKEN")
	}
	// Servers hang up on a huge header. That would pass for an outage, and get the caller a listing from memory.
	if len(r.Token) > maxTokenLength {
		return nil, errcode.New(errcode.Invalid, "the hub token is longer than any token; check HF_TOKEN")
	}
	noteRequest(ctx)
	at, token := r.URL, r.Token
	for range maxRedirects {
		if server := at.Scheme + "://" + at.Host; r.Confined && !c.origins.Allows(server) {
			return nil, r.Fail(errcode.Denied, "%v", Forbidden(server))
		}
		if r.Handed {
			if err := c.checkHanded(ctx, r, at); err != nil {
				return nil, err
			}
		}
		if !c.OnHub(at) {
			token = ""
		}
		resp, err := c.roundTrip(r.hop(ctx, at, token))
		if err != nil {
			return nil, r.unreachable(ctx, at, err)
		}
		if !IsRedirect(resp) || r.Header != nil {
			mendStatus(resp)
			return resp, nil
		}
		at, err = resp.Location()
		if err != nil || !IsHTTP(at) {
			Discard(resp)
			return nil, r.Garbled("a redirect that leads nowhere")
		}
		if r.StopAt != nil && r.StopAt(resp, at) {
			return resp, nil
		}
		Discard(resp)
	}
	return nil, r.Garbled("endless redirects")
}

// commonHeaders go with every request. A caching proxy must ask the origin, since a file or the access to it may have changed.
func commonHeaders() http.Header {
	return http.Header{"User-Agent": {"kettle"}, "Accept-Encoding": {"identity"}, "Cache-Control": {"no-cache"}}
}

func (r Request) hop(ctx context.Context, to *url.URL, token string) *http.Request {
	header := commonHeaders()
	maps.Copy(header, r.Header)
	if token != "" {
		header.Set("Authorization", "Bearer "+token)
	}
	if r.Range != "" {
		header.Set("Range", r.Range)
	}
	if r.IfMatch != "" {
		header.Set("If-Match", r.IfMatch)
	}
	if r.IfNoneMatch != "" {
		header.Set("If-None-Match", r.IfNoneMatch)
	}
	if !r.IfModifiedSince.IsZero() {
		header.Set("If-Modified-Since", r.IfModifiedSince.UTC().Format(http.TimeFormat))
	}
	return (&http.Request{Method: r.Method, URL: to, Header: header, Close: r.Close}).WithContext(ctx)
}

// IsRedirect reports whether a response sends the client elsewhere.
func IsRedirect(resp *http.Response) bool {
	switch resp.StatusCode {
	case http.StatusMovedPermanently, http.StatusFound, http.StatusSeeOther,
		http.StatusTemporaryRedirect, http.StatusPermanentRedirect:
		return true
	}
	return false
}

// IsLinkRefused reports whether a status is one that stores give to expired links.
func IsLinkRefused(status int) bool {
	switch status {
	case http.StatusBadRequest, http.StatusUnauthorized, http.StatusForbidden, http.StatusNotFound, http.StatusGone:
		return true
	}
	return false
}

// ReadFailure closes a response that is no success, and returns as much of its body as came promptly. That only adds detail to its status.
func ReadFailure(resp *http.Response) []byte {
	const maxSize, patience = 16 << 10, time.Second
	defer resp.Body.Close()
	stalled := time.AfterFunc(patience, func() { _ = resp.Body.Close() })
	defer stalled.Stop()
	text, _ := io.ReadAll(io.LimitReader(resp.Body, maxSize))
	return text
}

// Discard closes a response, keeping its connection if the body is short.
func Discard(resp *http.Response) {
	defer resp.Body.Close()
	if resp.ContentLength > 0 && resp.ContentLength <= drainLimit {
		stalled := time.AfterFunc(drainTimeout, func() { _ = resp.Body.Close() })
		defer stalled.Stop()
		_, _ = io.Copy(io.Discard, resp.Body) // a failure only costs the connection
	}
}
