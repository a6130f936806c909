package hf

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/origin/httpclient"
	"github.com/kettle-swarm/kettle/internal/source"
)

// maxLinkLife is the longest that a link is reused, whatever it says of itself.
const maxLinkLife = time.Hour

// link is where the hub last said that a file's bytes are.
type link struct {
	url *url.URL
	// direct is set when the hub serves the file itself instead of redirecting.
	direct bool
	// described is set if the hub gave the file's own digest or size with it.
	described bool
	expires   time.Time
}

// sendByLink sends a request for an LFS file to the file's signed link. Only
// resolving counts against the hub's quota, so one link serves every range.
func (c *Client) sendByLink(ctx context.Context, r httpclient.Request, key source.Key) (*http.Response, error) {
	name := nameOfLink(r)
	var status int
	for range 2 {
		to, err := c.links.get(ctx, name, func() (*link, error) {
			if status != 0 { // The link may have been signed for the method or the range that got it.
				return c.resolveBy(ctx, withoutRange(r), key, http.MethodGet)
			}
			return c.resolve(ctx, r, key)
		})
		if err != nil {
			return nil, err
		}
		ranged := r
		ranged.URL = to.url
		resp, err := c.http.Send(ctx, ranged)
		if err != nil {
			// The hub may know of another host by now.
			if ctx.Err() == nil {
				c.links.drop(name, to)
			}
			return nil, err
		}
		if to.direct && resp.Request.URL != to.url {
			c.links.drop(name, to) // the hub redirects after all
		}
		if to.direct || !httpclient.IsLinkRefused(resp.StatusCode) {
			return resp, nil
		}
		status = resp.StatusCode
		httpclient.Discard(resp)
		c.links.drop(name, to)
	}
	// The hub accepted the token just now, so this is not the caller's fault.
	return nil, r.Garbled("a fresh link that is refused with status %d", status)
}

// resolve asks the hub where a file is. It uses HEAD, so that a hub that serves the file itself sends no bytes outside a lease.
// A hub without HEAD is asked for one byte.
func (c *Client) resolve(ctx context.Context, r httpclient.Request, key source.Key) (*link, error) {
	to, err := c.resolveBy(ctx, withoutRange(r), key, http.MethodHead)
	if mayLackHEAD(err) {
		return c.resolveBy(ctx, r.ForRange(0, 1), key, http.MethodGet)
	}
	return to, err
}

// withoutRange keeps a link's signature from being bound to one range.
func withoutRange(r httpclient.Request) httpclient.Request {
	r.Range = ""
	return r
}

var errNotImplemented = errors.New("the server does not know the method")

// mayLackHEAD reports whether a refusal may be only of that method. Servers with no route for it give all kinds of status.
func mayLackHEAD(err error) bool {
	return err != nil && (errcode.From(err).MayBeLocal || errors.Is(err, errNotImplemented))
}

func (c *Client) resolveBy(ctx context.Context, r httpclient.Request, key source.Key, method string) (*link, error) {
	r.Method = method
	r.StopAt = func(redirect *http.Response, to *url.URL) bool {
		return !c.http.OnHub(to) || redirect.Header.Get("X-Linked-Etag") != ""
	}
	resp, err := c.http.Send(ctx, r)
	if err != nil {
		return nil, err
	}
	httpclient.Discard(resp)
	if resp.StatusCode != http.StatusOK && resp.StatusCode != http.StatusPartialContent && !httpclient.IsRedirect(resp) {
		why := r.Refused(resp)
		if resp.StatusCode == http.StatusNotImplemented {
			why.Cause = errNotImplemented
		}
		return nil, why
	}
	if !describes(resp.Header, key) {
		return nil, r.Changed()
	}
	if to, err := resp.Location(); err == nil && httpclient.IsRedirect(resp) {
		return &link{url: to, described: states(resp, key), expires: time.Now().Add(linkLife(to, httpclient.ServerTime(resp.Header)))}, nil
	}
	if resp.StatusCode == http.StatusOK && httpclient.IsHTML(resp.Header) && resp.ContentLength != key.Size {
		return nil, undescribed(r, httpclient.ErrorPage)
	}
	return &link{url: r.URL, direct: true, described: states(resp, key), expires: time.Now().Add(maxLinkLife)}, nil
}

// states reports whether a response has a file's own digest or size.
func states(resp *http.Response, key source.Key) bool {
	var said fileHeaders
	said.add(resp)
	return said.size == strconv.FormatInt(key.Size, 10) || isObjectName(said.digest) && strings.HasPrefix(key.Digest.String(), said.digest)
}

// describes reports whether what the hub says of an LFS file fits its key. The
// plain ETag is no guide: on a CDN it looks like a SHA-256 and is not one.
func describes(h http.Header, key source.Key) bool {
	if size, err := strconv.ParseInt(h.Get("X-Linked-Size"), 10, 64); err == nil && size != key.Size {
		return false
	}
	want := key.Digest.String()
	tag := strings.Trim(strings.TrimPrefix(h.Get("X-Linked-Etag"), "W/"), `"`)
	isDigest := isObjectName(tag) && len(tag) == sha256Digits
	return key.Kind != source.SHA256 || !isDigest || tag == want
}

// linkLife returns how long a link signed at the given time can be used. A wrong
// guess costs one refused request.
func linkLife(u *url.URL, signed time.Time) time.Duration {
	life := maxLinkLife
	query := u.Query()
	if at, err := strconv.ParseInt(query.Get("Expires"), 10, 64); err == nil {
		life = min(life, time.Unix(at, 0).Sub(signed))
	} else if stated := httpclient.Seconds(query.Get("X-Amz-Expires")); stated > 0 {
		life = min(life, stated)
	}
	// The margin covers the rounding of both clocks and the next request's journey.
	return max(life-life/10, 0)
}
