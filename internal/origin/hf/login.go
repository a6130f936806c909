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

// judgeLogin makes a listing private although its hub calls it public, unless that shows it to a caller who has not logged in.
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
			listing.Private, listing.Unsure = true, verdict == httpclient.Unknown
			return
		}
	}
	c.open.Set(listing.Repo, began, openLife)
}
