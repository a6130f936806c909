package node

import (
	"context"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/access"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// AwaitsAnswer reports whether the node has sent the coordinator a lookup that is still open.
func (n *Node) AwaitsAnswer() (open bool) {
	return n.loop.Call(func() { open = len(n.resolver.questions) > 0 }) == nil && open
}

// StallCatalog holds up the catalog's work until resume is called, which returns once that work is done.
func (n *Node) StallCatalog() (resume func()) {
	stalled := make(chan struct{})
	_ = n.loop.Call(func() { n.resolver.turns.Take(n.loop.Queue, func() { <-stalled }) })
	return func() {
		close(stalled)
		_ = n.awaitSaves()
	}
}

// WaitingSaves returns how many saves of listings wait for the catalog.
func (n *Node) WaitingSaves() int { return len(n.saves.slots) }

// Refuses reports whether the hub's last known word on a token and a repository is a refusal.
func (n *Node) Refuses(target source.Target, token string) bool {
	return n.gate.verdict(access.Caller{Repo: ledgerName(target), Credential: fingerprintOf(token)}).Refused
}

// CrowdWithLookups has the node count as many lookups under way as it lets outlast their callers.
func (n *Node) CrowdWithLookups() { _ = n.loop.Call(func() { n.resolver.lookups += maxDetached }) }

// Recalls reports whether the node would offer a token a remembered listing if the hub were failing.
func (n *Node) Recalls(target source.Target, token string) bool {
	return n.gate.recall(n.question(target, token)).Listing != nil
}

// HeardOfPin reports whether the node knows that a release of a target's name has been pinned.
func (n *Node) HeardOfPin(target source.Target) bool { return n.gate.heardOfPin(target) }

// ConfirmAccess waits a while for leave to deliver a file of a listing, as a pull that is under way does.
func (n *Node) ConfirmAccess(ctx context.Context, l source.Listing, token string, patience time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	p := &pull{node: n, question: n.question(l.Target(), token), token: token, listing: l}
	return p.confirmAccess(ctx, func(string) {})
}

// LookUpForOthers begins a lookup as if the coordinator had asked for this node's opinion.
func (n *Node) LookUpForOthers(target source.Target) {
	_ = n.loop.Call(func() { n.resolver.lookUpForOthers(n.question(target, ""), order{}) })
}

// Lookups returns how many lookups at the origin are under way.
func (n *Node) Lookups() (count int) {
	_ = n.loop.Call(func() { count = n.resolver.lookups })
	return count
}

// PinAnswers reports whether a pin of this node's answers for a target.
func (n *Node) PinAnswers(target source.Target) bool {
	_, pinned := n.gate.pinned(target)
	return pinned
}

// FollowUps returns how many refusals are being followed up.
func (n *Node) FollowUps() (count int) {
	_ = n.loop.Call(func() { count = len(n.followUps) })
	return count
}

// HearRefusal has the node take another's report that the hub has refused a token.
func (n *Node) HearRefusal(target source.Target, token string) {
	q := n.question(target, token)
	q.Refusal = wire.TokenRefused
	n.gate.refused(q)
}

// FileState reports whether a file is open, and whether the node is about to look at it again.
func (n *Node) FileState(key source.Key) (open, retrying bool) {
	_ = n.loop.Call(func() { open, retrying = n.openFiles.slots[key] != nil, n.openFiles.troubles.has(key) })
	return open, retrying
}
