package hf

import (
	"context"
	"net/url"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/origin/httpclient"
)

// Repository is an entry of the hub's list of repositories.
type Repository struct {
	// Name is ORG/NAME, without the repository's kind.
	Name string `json:"id"`
	// Commit is the head of the default branch. Some mirrors leave it out.
	Commit   string    `json:"sha"`
	Created  time.Time `json:"createdAt"`
	Modified time.Time `json:"lastModified"`
	Private  bool      `json:"private"`
}

// Repositories returns all those of an organisation or a user that the token may see. Kind is as source.SplitRepo
// returns it.
func (c *Client) Repositories(ctx context.Context, kind, owner, token string) (all []Repository, err error) {
	r := httpclient.Request{Token: token, Subject: "the repositories of " + owner, Missing: errcode.RepoNotFound}
	if r.URL, err = c.hubURL([]string{"api", kind}); err != nil {
		return nil, err
	}
	r.URL.RawQuery = url.Values{"author": {owner}, "expand": {"sha", "createdAt", "lastModified", "private"}}.Encode()
	for range maxPages {
		var page []Repository
		header, err := c.getJSON(ctx, r, &page)
		if err != nil {
			return nil, err
		}
		all = append(all, page...)
		target, more := httpclient.NextLink(header)
		if !more {
			return all, nil
		}
		if r.URL = c.nextPage(r.URL, target); r.URL == nil {
			return nil, hostile(r, "its link to the next page leads elsewhere, and names no page of the hub's own")
		}
	}
	return nil, hostile(r, "it has over %d pages", maxPages)
}
