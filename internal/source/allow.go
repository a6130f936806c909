package source

import (
	"slices"
	"strings"

	"github.com/kettle-swarm/kettle/internal/errcode"
)

// Origins are the servers that a confined target may lead to. The zero value has none.
type Origins struct {
	all    bool
	exact  []string
	groups []originGroup
}

// originGroup is SCHEME://*.DOMAIN[:PORT], without the star.
type originGroup struct{ prefix, suffix string }

// ParseOrigins reads patterns of the forms SCHEME://HOST[:PORT],
// SCHEME://*.DOMAIN[:PORT] and *. The scheme oci stands for the one by which that registry is allowed.
func ParseOrigins(patterns []string) (Origins, error) {
	var o Origins
	for _, pattern := range patterns {
		if pattern == "*" {
			o.all = true
			continue
		}
		if host, ok := strings.CutPrefix(pattern, ociScheme); ok {
			pattern = RegistryServer(strings.TrimSuffix(host, "/"))
		}
		plain := strings.Replace(pattern, "://*.", "://", 1)
		origin, rest, ok := splitOrigin(plain)
		if !ok || rest != "" {
			return Origins{}, errcode.New(errcode.Invalid,
				"%q is not an origin; give https://HOST[:PORT] or https://*.DOMAIN, without a path, or *", pattern)
		}
		if scheme, host, _ := strings.Cut(origin, "://"); plain != pattern {
			o.groups = append(o.groups, originGroup{scheme + "://", "." + host})
		} else {
			o.exact = append(o.exact, origin)
		}
	}
	return o, nil
}

// Allows reports whether a URL is on one of the servers.
func (o Origins) Allows(url string) bool {
	origin, _, ok := splitOrigin(url)
	return o.all || ok && (slices.Contains(o.exact, origin) || slices.ContainsFunc(o.groups, func(g originGroup) bool {
		return strings.HasPrefix(origin, g.prefix) && strings.HasSuffix(origin, g.suffix)
	}))
}

// splitOrigin cuts the normal form of a URL at the slash that starts its path.
func splitOrigin(url string) (origin, rest string, ok bool) {
	url, err := NormalizeURL(url)
	scheme, rest, _ := strings.Cut(url, "://")
	authority, rest, _ := strings.Cut(rest, "/")
	return scheme + "://" + authority, rest, err == nil
}
