package node

import (
	"context"

	"github.com/kettle-swarm/kettle/internal/source"
)

// This file has the two lookups that a node makes by itself, because the site's shared one cannot answer. Each makes one
// attempt, and applies the same rule of access as Resolve. After a passing failure, callers fall back on Resolve.

// ResolveAfresh is Resolve for a repository that has just been changed through this node. The site's answer may be a few
// seconds old, and so from before the change.
func (n *Node) ResolveAfresh(ctx context.Context, target source.Target, token string,
) (listing source.Listing, remembered bool, err error) {
	if own, err := n.OwnsName(ctx, target.Repo, func(string) {}); own || err != nil {
		return n.resolveRepo(ctx, target, token, func(string) {})
	}
	listing, err = n.resolver.origin.Lookup(ctx, target, token, nil)
	return n.heed(ctx, n.question(target, token), token, listing, false, err)
}

// ResolveFile returns a listing that says whether a revision has a file, without using the hub's API. The listing is
// partial, unless the hub has refused and a pinned release stands in.
func (n *Node) ResolveFile(ctx context.Context, target source.Target, path, token string,
) (listing source.Listing, remembered bool, err error) {
	if own, err := n.OwnsName(ctx, target.Repo, func(string) {}); own || err != nil {
		return n.resolveRepo(ctx, target, token, func(string) {})
	}
	listing, err = n.resolver.origin.Hub.LookupFile(ctx, target, path, token)
	return n.heed(ctx, n.question(target, token), token, listing, false, err)
}

// Throttled reports whether the hub has lately put off a lookup of a repository with a token, for want of quota.
func (n *Node) Throttled(repo, token string) bool {
	return n.gate.throttles.has(source.Target{Repo: repo}, n.fingerprint(token), AccessLife)
}
