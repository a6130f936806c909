package httpclient

import (
	"cmp"
	"context"
	"errors"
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
	var unresolved error
	if at.Scheme == "https" {
		internal, err := hasInternalAddress(ctx, at)
		if err == nil && !internal || r.Registry != nil && c.onlyProxyKnows(at, err) {
			return nil
		}
		unresolved = err
	}
	if r.Registry != nil {
		internal, err := hasInternalAddress(ctx, r.Registry)
		if internal { // It is the operator's own, and so is its store.
			return nil
		} else if !c.onlyProxyKnows(r.Registry, err) {
			unresolved = cmp.Or(unresolved, err)
		}
	}
	const advice = "if that belongs to the origin, run every node with `--allow-origin %[1]s`"
	if r.Registry != nil && unresolved != nil {
		why := r.Fail(errcode.Unavailable, "its link leads to %s, and DNS does not say whether it may (%v); "+advice, server, unresolved)
		why.Exhausted = exhausted(unresolved)
		return why
	}
	why := r.Fail(errcode.Denied, "its link leads to %s, which is not a public HTTPS server; "+advice, server)
	why.Local = r.Registry != nil // The origin has refused nothing.
	return why
}

// hasInternalAddress reports whether a server has an address that the internet does not route.
func hasInternalAddress(ctx context.Context, server *url.URL) (bool, error) {
	addrs, err := net.DefaultResolver.LookupNetIP(ctx, "ip", server.Hostname())
	return slices.ContainsFunc(addrs, isInternal), err
}

// onlyProxyKnows reports whether a server is reached through a proxy, and this network's DNS has said that it has no such name.
func (c *Client) onlyProxyKnows(server *url.URL, lookup error) bool {
	why, failed := errors.AsType[*net.DNSError](lookup)
	return failed && why.IsNotFound && c.Proxy(server) != ""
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
