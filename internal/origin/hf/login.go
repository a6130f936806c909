package hf

import (
	"context"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/origin/httpclient"
	"github.com/kettle-swarm/kettle/internal/source"
)

const (
	// PublicHub is known to need no login for what it calls public.
	PublicHub = "https://huggingface.co"
	// openLife is how long another hub is taken to need none for a repository, once it has shown that without one.
	openLife = 30 * time.Second
	maxOpen  = 1 << 10
)

// judgeLogin makes a listing private if its hub calls it public, but shows it only to those who have logged in. If the hub fails to
// say, its word stands, unless that has been found false before.
func (c *Client) judgeLogin(ctx context.Context, listing *source.Listing, token string) {
	began := time.Now()
	if token != "" {
		if open := c.open.Get(listing.Repo); c.hub.String() == PublicHub || open != nil && source.Elapsed(open.Value(), began) < openLife {
			return
		}
		verdict := httpclient.Probe(ctx, func() error {
			_, err := c.pin(ctx, httpclient.Request{Subject: listing.Repo, Missing: errcode.RepoNotFound}, listing.Repo, listing.Commit)
			if errcode.Is(err, errcode.RevisionNotFound) { // It was let in, after a forced push.
				return nil
			}
			return err
		})
		if verdict != httpclient.Yes {
			c.wantsLogin.CompareAndSwap(false, verdict == httpclient.No)
			listing.Private, listing.Unsure = c.wantsLogin.Load(), verdict == httpclient.Unknown
			return
		}
	}
	c.open.Set(listing.Repo, began, openLife)
}
