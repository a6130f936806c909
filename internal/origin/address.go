package origin

import (
	"cmp"
	"net/url"
	"strings"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
)

// fallbackName is the name of a file whose URL offers no usable one.
const fallbackName = "download"

// parseURL reads an address that the client may ask. Its errors never quote the
// address, which may hold a secret.
func parseURL(text string) (*url.URL, error) {
	u, err := url.Parse(text)
	if err != nil || !isHTTP(u) {
		return nil, errcode.New(errcode.Invalid, "the URL is malformed; it must look like https://HOST/PATH")
	}
	if u.User != nil {
		return nil, errcode.New(errcode.Invalid,
			"%s: a URL is shared with other machines, so it cannot hold a user name or password; remove them", redact(u))
	}
	return u, nil
}

func isHTTP(u *url.URL) bool {
	return (u.Scheme == "http" || u.Scheme == "https") && u.Hostname() != ""
}

// redact returns the parts of a URL that are safe to show.
func redact(u *url.URL) string { return u.Scheme + "://" + u.Host + u.EscapedPath() }

// onHub reports whether u has the hub's scheme, host and port.
func (c *Client) onHub(u *url.URL) bool {
	return u.Scheme == c.hub.Scheme && strings.EqualFold(u.Hostname(), c.hub.Hostname()) && port(u) == port(c.hub)
}

func port(u *url.URL) string {
	if u.Scheme == "https" {
		return cmp.Or(u.Port(), "443")
	}
	return cmp.Or(u.Port(), "80")
}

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
	return parseURL(address)
}

// apiURL returns the address of a repository's "revision" or "tree".
func (c *Client) apiURL(repo, what, revision string) (*url.URL, error) {
	kind, name := source.SplitRepo(repo)
	return c.hubURL([]string{"api", kind}, strings.Split(name, "/"), []string{what, revision})
}

// resolveURL returns the address at which the hub serves or redirects to a file.
func (c *Client) resolveURL(repo, commit, path string) (*url.URL, error) {
	return c.hubURL(strings.Split(repo, "/"), []string{"resolve", commit}, strings.Split(path, "/"))
}

// fileName returns the last segment of a URL's path as a safe file name.
func fileName(u *url.URL) string {
	name := strings.Map(func(r rune) rune {
		if r < ' ' || r == 0x7f || r == '\\' {
			return '_'
		}
		return r
	}, u.Path[strings.LastIndexByte(u.Path, '/')+1:])
	if manifest.CheckPath(name) != nil {
		return fallbackName
	}
	return name
}
