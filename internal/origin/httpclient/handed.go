package httpclient

import (
	"context"
	"net"
	"net/netip"
	"net/url"
	"slices"

	"github.com/kettle-swarm/kettle/internal/errcode"
)

// A node that fetches a private file for another is handed the hub's signed link to it. That link is only a peer's
// word, and the bytes go back to that peer, so it must not lead to servers that only this node can reach.

// checkHanded returns an error unless a handed link, or a redirect from it, leads to this node's own hub, to a server
// that the operator has allowed, or over HTTPS to public addresses only.
//
// The name is resolved again when the connection is made, perhaps by a proxy, and may then lead elsewhere. That is
// why HTTPS is required: an internal server has no certificate for an outsider's name, so it is sent no request.
func (c *Client) checkHanded(ctx context.Context, r Request, at *url.URL) error {
	server := at.Scheme + "://" + at.Host
	if c.OnHub(at) || c.origins.Allows(server) {
		return nil
	}
	if at.Scheme == "https" && IsPublic(ctx, at.Hostname()) {
		return nil
	}
	return r.Fail(errcode.Denied, "its link leads to %s, which is not a public HTTPS server; "+
		"if that belongs to the origin, run every node with `--allow-origin %[1]s`", server)
}

// IsPublic reports whether a host is known to have only addresses that the internet routes.
func IsPublic(ctx context.Context, host string) bool {
	addrs, err := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	return err == nil && !slices.ContainsFunc(addrs, isInternal)
}

// notPublic are the ranges that netip counts as global and not private, although the internet does not route them,
// or although they can stand for an IPv4 address that it does not.
var notPublic = []netip.Prefix{
	netip.MustParsePrefix("0.0.0.0/8"),
	netip.MustParsePrefix("100.64.0.0/10"),
	netip.MustParsePrefix("192.0.0.0/24"),
	netip.MustParsePrefix("192.0.2.0/24"),
	netip.MustParsePrefix("198.18.0.0/15"),
	netip.MustParsePrefix("198.51.100.0/24"),
	netip.MustParsePrefix("203.0.113.0/24"),
	netip.MustParsePrefix("240.0.0.0/4"),
	netip.MustParsePrefix("::/3"),
	netip.MustParsePrefix("2001::/32"),
	netip.MustParsePrefix("2001:db8::/32"),
	netip.MustParsePrefix("2002::/16"),
	netip.MustParsePrefix("fec0::/10"),
}

func isInternal(addr netip.Addr) bool {
	addr = addr.Unmap().WithZone("")
	return !addr.IsGlobalUnicast() || addr.IsPrivate() ||
		slices.ContainsFunc(notPublic, func(p netip.Prefix) bool { return p.Contains(addr) })
}
