package hf

import (
	"context"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/origin/httpclient"
	"github.com/kettle-swarm/kettle/internal/source"
)

const (
	// PublicHub shows the world what it calls public, though an organisation can have it demand a login of its own networks.
	PublicHub = "https://huggingface.co"
	// openLife is how long a hub is taken to need none for a repository, once it has shown that without one.
	openLife = 30 * time.Second
	maxOpen  = 1 << 10
)

// judgeLogin makes a listing private although its hub calls it public, unless that shows it to a caller who has not logged in.
// If the public hub does not say, the files are no secret, so the listing only takes back no refusal.
func (c *Client) judgeLogin(ctx context.Context, listing *source.Listing, token string) {
	began := time.Now()
	if token != "" {
		if open := c.open.Get(listing.Repo); open != nil && source.Elapsed(open.Value(), began) < openLife {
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
			listing.Unsure = verdict == httpclient.Unknown
			listing.Private = !listing.Unsure || !c.public
			return
		}
	}
	c.open.Set(listing.Repo, began, openLife)
}
