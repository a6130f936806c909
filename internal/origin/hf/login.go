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
	// openLife is how long another hub is taken to need none, once it has answered without one.
	openLife = 30 * time.Second
)

// judgeLogin makes a listing private if its hub calls it public, but shows it only to those who have logged in.
func (c *Client) judgeLogin(ctx context.Context, listing *source.Listing, token string) {
	began := time.Now()
	if token != "" {
		if open := c.open.Load(); c.hub.String() == PublicHub || open != nil && source.Elapsed(*open, began) < openLife {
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
	c.open.Store(&began)
}
