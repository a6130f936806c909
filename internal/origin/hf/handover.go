package hf

import (
	"context"
	"crypto/sha256"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/origin/httpclient"
	"github.com/kettle-swarm/kettle/internal/source"
)

// SignedLink returns the hub's link to a file, and how long it will work. The link is empty if the hub has none that
// works without the token.
func (c *Client) SignedLink(ctx context.Context, loc source.Location, token string) (string, time.Duration, error) {
	r, err := c.fileRequest(loc, token)
	if err != nil || !isLinked(loc.Key.Kind) {
		return "", 0, err
	}
	name := linkName{url: r.URL.String(), token: sha256.Sum256([]byte(token))}
	to, err := c.links.get(ctx, name, func() (*link, error) { return c.resolve(ctx, r, loc.Key) })
	if err != nil {
		return "", 0, err
	}
	// The next call comes because this link is ageing or has been refused, so it must get a new one.
	c.links.drop(name, to)
	if !to.direct && !to.described { // A mirror may sign it for the method that got it, and a helper cannot renew it.
		if to, err = c.resolveBy(ctx, r, loc.Key, http.MethodGet); err != nil {
			return "", 0, err
		}
	}
	if to.direct || to.url.User != nil || revealsToken(to.url, token) {
		return "", 0, nil
	}
	return to.url.String(), max(time.Until(to.expires), 0), nil
}

func revealsToken(u *url.URL, token string) bool {
	plain, _ := url.QueryUnescape(u.String())
	return token != "" && (strings.Contains(u.String(), token) || strings.Contains(plain, token))
}

// handedRequest returns a GET of a link that a peer has handed over.
func handedRequest(link string) (httpclient.Request, error) {
	u, err := httpclient.ParseURL(link)
	return httpclient.Request{
		URL: u, Handed: true, Bare: true, Subject: "a private file", Missing: errcode.FileNotFound,
	}, err
}
