package origin

import (
	"context"
	"crypto/sha256"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
)

// maxLinkLife is the longest that a link is reused, whatever it says of itself.
const maxLinkLife = time.Hour

// link is where the hub last said that a file's bytes are.
type link struct {
	url *url.URL
	// direct is set when the hub serves the file itself instead of redirecting.
	direct  bool
	expires time.Time
}

// sendByLink sends a request for an LFS file to the file's signed link. Only
// resolving counts against the hub's quota, so one link serves every range.
func (c *Client) sendByLink(ctx context.Context, r request, key source.Key) (*http.Response, error) {
	// A link is as good as the token that got it, so tokens do not share links.
	name := linkName{url: r.url.String(), token: sha256.Sum256([]byte(r.token))}
	var status int
	for range 2 {
		to, err := c.links.get(ctx, name, func() (*link, error) { return c.resolve(ctx, r, key) })
		if err != nil {
			return nil, err
		}
		ranged := r
		ranged.url = to.url
		resp, err := c.send(ctx, ranged)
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
		if to.direct || !isLinkRefused(resp.StatusCode) {
			return resp, nil
		}
		status = resp.StatusCode
		discard(resp)
		c.links.drop(name, to)
	}
	// The hub accepted the token just now, so this is not the caller's fault.
	return nil, r.garbled("a fresh link that is refused with status %d", status)
}

// isLinkRefused reports whether a status is one that stores give to expired links.
func isLinkRefused(status int) bool {
	switch status {
	case http.StatusBadRequest, http.StatusUnauthorized, http.StatusForbidden, http.StatusNotFound, http.StatusGone:
		return true
	}
	return false
}

// resolve asks the hub where a file is. It sends no Range, which would bind the
// signature to that range, and uses HEAD, so that a hub that serves the file
// itself sends no bytes outside a lease. A hub without HEAD is asked for one byte.
func (c *Client) resolve(ctx context.Context, r request, key source.Key) (*link, error) {
	r.method, r.bytes = http.MethodHead, ""
	r.stopAt = func(redirect *http.Response, to *url.URL) bool {
		return !c.onHub(to) || redirect.Header.Get("X-Linked-Etag") != ""
	}
	resp, err := c.send(ctx, r)
	if err == nil && (resp.StatusCode == http.StatusMethodNotAllowed || resp.StatusCode == http.StatusNotImplemented) {
		discard(resp)
		r.method, r.bytes = http.MethodGet, firstByte
		resp, err = c.send(ctx, r)
	}
	if err != nil {
		return nil, err
	}
	discard(resp)
	if resp.StatusCode != http.StatusOK && resp.StatusCode != http.StatusPartialContent && !isRedirect(resp) {
		return nil, r.refused(resp)
	}
	if !describes(resp.Header, key) {
		return nil, r.changed()
	}
	if to, err := resp.Location(); err == nil && isRedirect(resp) {
		return &link{url: to, expires: time.Now().Add(linkLife(to, serverTime(resp.Header)))}, nil
	}
	if resp.StatusCode == http.StatusOK && isHTML(resp.Header) && resp.ContentLength != key.Size {
		return nil, r.garbled(errorPage)
	}
	return &link{url: r.url, direct: true, expires: time.Now().Add(maxLinkLife)}, nil
}

// describes reports whether what the hub says of an LFS file fits its key. The
// plain ETag is no guide: on a CDN it looks like a SHA-256 and is not one.
func describes(h http.Header, key source.Key) bool {
	if size, err := strconv.ParseInt(h.Get("X-Linked-Size"), 10, 64); err == nil && size != key.Size {
		return false
	}
	want := key.Digest.String()
	tag := strings.Trim(strings.TrimPrefix(h.Get("X-Linked-Etag"), "W/"), `"`)
	return key.Kind != source.SHA256 || !isHex(tag, len(want)) || tag == want
}

// linkLife returns how long a link signed at the given time can be used. A wrong
// guess costs one refused request.
func linkLife(u *url.URL, signed time.Time) time.Duration {
	life := maxLinkLife
	query := u.Query()
	if at, err := strconv.ParseInt(query.Get("Expires"), 10, 64); err == nil {
		life = min(life, time.Unix(at, 0).Sub(signed))
	} else if stated := seconds(query.Get("X-Amz-Expires")); stated > 0 {
		life = min(life, stated)
	}
	// The margin covers the rounding of both clocks and the next request's journey.
	return max(life-life/10, 0)
}
