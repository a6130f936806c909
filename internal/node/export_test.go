package node

import (
	"context"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/node/listings"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

func (n *Node) busy() (work listings.Work) {
	_ = n.loop.Call(func() { work = n.listings.Busy() })
	return work
}

func question(target source.Target, token string) wire.Question {
	return wire.Question{Target: target, Credential: listings.CredentialOf(token)}
}

// AwaitsAnswer reports whether the node has sent the coordinator a lookup that is still open.
func (n *Node) AwaitsAnswer() bool { return n.busy().Questions > 0 }

// WaitingSaves returns how many saves of listings wait for the catalog.
func (n *Node) WaitingSaves() int { return n.busy().Saves }

// CrowdWithLookups has the node count as many lookups under way as it lets outlast their callers.
func (n *Node) CrowdWithLookups() { _ = n.loop.Call(n.listings.Crowd) }

// Lookups returns how many lookups at the origin are under way.
func (n *Node) Lookups() int { return n.busy().Lookups }

// Compares reports whether a caller needs a file to be compared with its origin.
func (n *Node) Compares() bool { return n.busy().Comparisons > 0 }

// StallCatalog holds up the catalog's work until resume is called, which returns once that work is done.
func (n *Node) StallCatalog() (resume func()) {
	stalled := make(chan struct{})
	_ = n.loop.Call(func() { n.listings.InTurn(func() { <-stalled }) })
	return func() {
		close(stalled)
		_ = n.listings.AwaitSaves()
	}
}

// Refuses reports whether the hub's last known word on a token and a repository is a refusal.
func (n *Node) Refuses(target source.Target, token string) bool {
	return n.listings.Standing(target, token).Refused
}

// Recalls reports whether the node would offer a token a remembered listing if the hub were failing.
func (n *Node) Recalls(target source.Target, token string) bool {
	memory := n.listings.Memory(question(target, token))
	if l := memory.Listing; l == nil || !l.Private {
		return l != nil
	}
	return slices.ContainsFunc(memory.Access.Grants, func(g wire.Grant) bool { return g.Scope == memory.Listing.Scope() })
}

// Recalled returns the public listing that the node remembers for a target, or nil.
func (n *Node) Recalled(target source.Target) *source.Listing {
	return n.listings.Memory(question(target, "")).Listing
}

// Remember saves a listing as it is.
func (n *Node) Remember(l source.Listing) error { return n.catalog.Save(l.Target(), l, nil) }

// LastWord returns what the node would report of the origin's last word on a token.
func (n *Node) LastWord(target source.Target, token string) *wire.Word {
	return n.listings.Memory(question(target, token)).Access.Caller
}

// HeardOfPin reports whether the node knows that a release of a target's name has been pinned.
func (n *Node) HeardOfPin(target source.Target) bool { return n.listings.HeardOfPin(target) }

// ConfirmAccess waits a while for leave to deliver a file of a listing, as a pull that is under way does.
func (n *Node) ConfirmAccess(ctx context.Context, l source.Listing, token string, patience time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return n.listings.NewPermit(l.Target(), l, token).Confirm(ctx, func(string) {})
}

// LookUpForOthers begins a lookup as if the coordinator had asked for this node's opinion.
func (n *Node) LookUpForOthers(target source.Target) {
	_ = n.loop.Call(func() { n.listings.ForCore().Lookup(&wire.Lookup{Question: question(target, ""), ForOthers: true}) })
}

// PinAnswers reports whether a pin of this node's answers for a target.
func (n *Node) PinAnswers(target source.Target) bool {
	return n.listings.Memory(question(target, "")).Pinned
}

// FileState reports whether a file is open, and whether the node is about to look at it again.
func (n *Node) FileState(key source.Key) (open, retrying bool) {
	_ = n.loop.Call(func() { open, retrying = n.transfer.IsOpen(key), n.transfer.Troubled(key) })
	return open, retrying
}

// SetDiskPatience changes how long the site waits for this node's failing disk.
func (n *Node) SetDiskPatience(patience time.Duration) {
	_ = n.loop.Call(func() { n.transfer.SetDiskPatience(patience) })
}

// KeptDigest returns what the site is told that the node keeps.
func (n *Node) KeptDigest() uint64 { return n.keptDigest() }
