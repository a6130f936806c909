// Package hf is the origin of repositories: a hub that speaks the Hugging Face API.
package hf

import (
	"context"
	"io"
	"net/http"
	"net/url"
	"time"

	"github.com/jellydator/ttlcache/v3"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/origin/httpclient"
	"github.com/kettle-swarm/kettle/internal/source"
)

// Client looks up and reads the repositories of one hub. It is safe for concurrent use.
type Client struct {
	hub   *url.URL
	http  *httpclient.Client
	links *linkCache
	// public is set for [PublicHub].
	public bool
	// open is when the hub last showed each repository to a caller with no token.
	open *ttlcache.Cache[string, time.Time]
}

// New returns a client of the hub with the given base URL.
func New(client *httpclient.Client, hub *url.URL) *Client {
	return &Client{
		hub: hub, http: client, links: newLinkCache(), public: hub.String() == PublicHub,
		open: ttlcache.New(ttlcache.WithCapacity[string, time.Time](maxOpen)),
	}
}

// Address returns the hub's URL, with the proxy that leads to it, if any. Nodes with the same address are taken to ask
// the same hub. It holds no password.
func (c *Client) Address() string {
	if proxy := c.http.Proxy(c.hub); proxy != "" {
		return c.hub.String() + " through " + proxy
	}
	return c.hub.String()
}

// Probe reports whether the hub answers at all, with any status. It sends no
// token and names no repository, so any node can do it for its site.
func (c *Client) Probe(ctx context.Context) bool { return c.http.Answers(ctx, c.hub) }

// Open implements origin.Origin.
func (c *Client) Open(ctx context.Context, loc source.Location, token string, offset, length int64,
) (io.ReadCloser, error) {
	r, err := c.fileRequest(loc, token)
	if err != nil {
		return nil, err
	}
	r = r.ForRange(offset, length)
	var resp *http.Response
	if isLinked(loc.Key.Kind) && !r.Handed {
		resp, err = c.sendByLink(ctx, r, loc.Key)
	} else {
		resp, err = c.http.Send(ctx, r)
	}
	if err != nil {
		return nil, err
	}
	return r.ReadLinked(resp, loc.Entry, offset, length, func() { c.links.forget(nameOfLink(r)) })
}

// fileRequest returns a GET of a file at the hub.
func (c *Client) fileRequest(loc source.Location, token string) (httpclient.Request, error) {
	if loc.Link != "" {
		return handedRequest(loc.Link)
	}
	u, err := c.resolveURL(loc.Repo, loc.Commit, loc.Path)
	subject := loc.Repo + "/" + loc.Path
	return httpclient.Request{URL: u, Token: token, Subject: subject, Missing: errcode.FileNotFound}, err
}

// Server implements origin.Origin.
func (c *Client) Server(source.Target, string) string { return "" }
