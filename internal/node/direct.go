package node

import (
	"cmp"
	"context"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
)

// This file has the two lookups that a node sends to the hub directly, because the site's shared lookup cannot answer
// them. Each makes one attempt, and applies the same rule of access as Resolve. After a temporary failure, callers fall
// back on Resolve.

// ResolveAfresh is Resolve for a repository that has just been changed through this node. The site's answer may be a few
// seconds old, and so from before the change.
func (n *Node) ResolveAfresh(ctx context.Context, target source.Target, token string,
) (listing source.Listing, remembered bool, err error) {
	if own, err := n.OwnsName(ctx, target.Repo, func(string) {}); own || err != nil {
		return n.resolveRepo(ctx, target, token, func(string) {})
	}
	began := time.Now()
	listing, err = n.resolver.origin.Lookup(ctx, target, token, nil)
	listing.Asked = cmp.Or(listing.Asked, began)
	listing.Allowed = listing.Asked
	return n.applyAnswer(ctx, n.question(target, token), token, listing, false, err)
}

// ResolveFile returns a listing that says whether a revision has a file, without using the hub's API. The listing is
// partial, unless the hub has refused and a pinned release stands in.
func (n *Node) ResolveFile(ctx context.Context, target source.Target, path, token string,
) (listing source.Listing, remembered bool, err error) {
	if own, err := n.OwnsName(ctx, target.Repo, func(string) {}); own || err != nil {
		return n.resolveRepo(ctx, target, token, func(string) {})
	}
	began := time.Now()
	listing, err = n.resolver.origin.Hub.LookupFile(ctx, target, path, token)
	listing.Asked, listing.Allowed = began, began
	return n.applyAnswer(ctx, n.question(target, token), token, listing, false, err)
}

// ErrOwnName is the answer to a request that would ask the hub about one of the fleet's own namespaces.
var ErrOwnName = errcode.New(errcode.Invalid, "this name is in one of the fleet's own namespaces, "+
	"which the hub is never asked about; download it as NAMESPACE/NAME, and change it with `kettle publish`")

// CheckURL returns ErrOwnName for a URL that would ask the hub about one of the fleet's own namespaces. Every request
// whose URL a caller chooses must pass it, whatever its form. Names of repositories go through [Node.OwnsName].
func (n *Node) CheckURL(ctx context.Context, address string) error {
	return n.checkURL(ctx, address, func(string) {})
}

// checkURL is CheckURL for a caller who is told why it waits.
func (n *Node) checkURL(ctx context.Context, address string, waiting func(reason string)) error {
	for _, owner := range source.HubOwners(address, n.Hub()) {
		if own, err := n.OwnsName(ctx, owner+"/name", waiting); own || err != nil {
			return cmp.Or[error](err, ErrOwnName)
		}
	}
	return nil
}

// Throttled reports whether the hub has recently rate-limited a token's lookup of a repository.
func (n *Node) Throttled(repo, token string) bool {
	return n.gate.throttles.has(source.Target{Repo: repo}, fingerprintOf(token), AccessLife)
}
