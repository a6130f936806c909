package httpclient

import (
	"cmp"
	"net/url"
	"strings"

	"github.com/kettle-swarm/kettle/internal/errcode"
)

// ParseURL reads an address that the client may ask. Its errors never quote the
// address, which may hold a secret.
func ParseURL(text string) (*url.URL, error) {
	u, err := url.Parse(text)
	if err != nil || !IsHTTP(u) {
		return nil, errcode.New(errcode.Invalid, "the URL is malformed; it must look like https://HOST/PATH")
	}
	if u.User != nil {
		return nil, errcode.New(errcode.Invalid,
			"%s: a URL is shared with other machines, so it cannot hold a user name or password; remove them", Redact(u))
	}
	return u, nil
}

// IsHTTP reports whether a URL names a server by HTTP or HTTPS.
func IsHTTP(u *url.URL) bool {
	return (u.Scheme == "http" || u.Scheme == "https") && u.Hostname() != ""
}

// Redact returns the parts of a URL that are safe to show.
func Redact(u *url.URL) string { return u.Scheme + "://" + u.Host + u.EscapedPath() }

func port(u *url.URL) string {
	if u.Scheme == "https" {
		return cmp.Or(u.Port(), "443")
	}
	return cmp.Or(u.Port(), "80")
}

// sameServer reports whether two URLs have the same scheme, host and port.
func sameServer(a, b *url.URL) bool {
	return a.Scheme == b.Scheme && strings.EqualFold(a.Hostname(), b.Hostname()) && port(a) == port(b)
}

// OnHub reports whether u has the hub's scheme, host and port.
func (c *Client) OnHub(u *url.URL) bool { return sameServer(u, c.hub) }
