// Package oci is the origin of oci:// targets: artifacts in a registry that speaks the OCI distribution API.
//
// A caller finds its own login, with [Token], and hands it to the node on its machine as it would a hub's token. Docker's
// credential files and the answers to a registry's challenges are left to oras-go. The connections are httpclient's, as
// those to every origin are.
package oci

import (
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"net/url"
	"time"

	"github.com/jellydator/ttlcache/v3"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/origin/httpclient"
	"github.com/kettle-swarm/kettle/internal/source"
)

const (
	// reuseFor is how long a session or a link is kept, unless it is refused sooner.
	reuseFor = 10 * time.Minute

	maxSessions, maxLinks, maxArtifacts = 256, 1024, 64
)

// Client looks up and reads artifacts. It is safe for concurrent use.
type Client struct {
	http *httpclient.Client
	// sessions has the latest of each token, by repository, and links where the registry has sent it, by blob.
	sessions *ttlcache.Cache[holding, *session]
	links    *ttlcache.Cache[holding, *url.URL]
	// artifacts has what each tag or digest last meant. One is used only after the registry has told the caller that it still does.
	artifacts *ttlcache.Cache[source.Target, artifact]
}

// holding names something that is as good as the token that got it, so that tokens do not share it.
type holding struct {
	of    string
	token [sha256.Size]byte
}

func holdingOf(of, token string) holding { return holding{of, sha256.Sum256([]byte(token))} }

// New returns a client.
func New(client *httpclient.Client) *Client {
	return &Client{
		http:      client,
		sessions:  newCache[holding, *session](maxSessions),
		links:     newCache[holding, *url.URL](maxLinks),
		artifacts: newCache[source.Target, artifact](maxArtifacts),
	}
}

func newCache[K comparable, V any](capacity uint64) *ttlcache.Cache[K, V] {
	return ttlcache.New(ttlcache.WithCapacity[K, V](capacity), ttlcache.WithDisableTouchOnHit[K, V]())
}

// Server implements origin.Origin.
func (c *Client) Server(target source.Target, _ string) string {
	host, _ := source.SplitOCI(target.Repo)
	return source.RegistryServer(host) + "/v2/"
}

// newRequest returns what a caller's requests to a repository have in common. A registry names its own token service and store of
// blobs. One on the internet may not send a confined caller to an internal server in that way.
func (c *Client) newRequest(repo string, confined bool) (httpclient.Request, error) {
	server := c.Server(source.Target{Repo: repo}, "")
	if confined && !c.http.Allows(server) {
		return httpclient.Request{}, httpclient.Forbidden(server)
	}
	at, err := url.Parse(server)
	return httpclient.Request{Handed: confined, Registry: at}, err
}

// Open implements origin.Origin. Most registries redirect to a store, and that link then serves the blob's other ranges.
func (c *Client) Open(ctx context.Context, loc source.Location, token string, offset, length int64) (io.ReadCloser, error) {
	r, err := c.newRequest(loc.Repo, loc.Confined)
	if err != nil {
		return nil, err
	}
	r.Subject = loc.Repo + "/" + loc.Path
	r = r.ForRange(offset, length)
	blob := blobPath(loc.Entry)
	name := holdingOf(loc.Repo+blob, token)
	if link := c.links.Get(name); link != nil {
		r.URL = link.Value()
		resp, err := c.http.Send(ctx, r)
		if err == nil && !httpclient.IsLinkRefused(resp.StatusCode) {
			return r.ReadLinked(resp, loc.Entry, offset, length, func() { c.links.Delete(name) })
		}
		if c.links.Delete(name); err != nil { // The registry may know of another host by now.
			return nil, err
		}
		httpclient.Discard(resp)
	}

	kept, _ := c.sessions.GetOrSet(holdingOf(loc.Repo, token), c.newSession(loc.Repo, token), ttlcache.WithTTL[holding, *session](reuseFor))
	s := kept.Value()
	resp, err := s.send(ctx, r, blob)
	// A registry may go on redirecting to a layer that has been collected from its store.
	if errcode.Is(err, errcode.RevisionNotFound) || errors.Is(err, errNotStored) && s.lacks(ctx, r, loc.Commit) {
		return nil, r.Fail(errcode.Changed, "the registry no longer has this layer; pull again, or push the artifact again")
	} else if err != nil {
		return nil, err
	}
	body, err := r.ReadRange(resp, loc.Entry, offset, length)
	if err == nil && s.left(resp) {
		c.links.Set(name, resp.Request.URL, reuseFor)
	}
	return body, err
}
