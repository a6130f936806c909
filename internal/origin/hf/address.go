package hf

import (
	"net/url"
	"strings"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/origin/httpclient"
	"github.com/kettle-swarm/kettle/internal/source"
)

// hubURL returns the hub's address followed by the given path segments. A slash
// inside a segment, as in refs/pr/1, is escaped.
func (c *Client) hubURL(segments ...[]string) (*url.URL, error) {
	address := c.hub.String()
	for _, group := range segments {
		for _, segment := range group {
			if segment == "" || segment == "." || segment == ".." {
				return nil, errcode.New(errcode.Invalid,
					"%q cannot be part of a repository, revision or path; check the name", segment)
			}
			address += "/" + url.PathEscape(segment)
		}
	}
	return httpclient.ParseURL(address)
}

// apiURL returns the address of a repository's "revision" or "tree".
func (c *Client) apiURL(repo, what, revision string, below ...string) (*url.URL, error) {
	kind, name := source.SplitRepo(repo)
	return c.hubURL([]string{"api", kind}, strings.Split(name, "/"), []string{what, revision}, below)
}

// resolveURL returns the address at which the hub serves or redirects to a file.
func (c *Client) resolveURL(repo, commit, path string) (*url.URL, error) {
	return c.hubURL(strings.Split(repo, "/"), []string{"resolve", commit}, strings.Split(path, "/"))
}
