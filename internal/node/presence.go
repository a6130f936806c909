package node

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/access"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Where a hub gives no identifier, a copy of a repository's git history under its freed name passes for that repository.
// The history has only pointers to the large files, though, and a hub takes no upload that lacks its stated digest. So
// there a token is given a large private file only once the hub has shown that it would serve that token the file. That
// takes none of its bytes, and is done once for each token and file in a site.
//
// While memory stands in for the hub, there is nobody to ask.

// needsPresence reports whether the hub must show that it has a file, before the pull is given that.
func (p *pull) needsPresence(key source.Key) bool {
	l := p.listing
	return l.Private && l.Origin() == source.HubOrigin && key.Kind == source.SHA256 && key.Size > 0 &&
		(l.Realm == "" || strings.HasPrefix(l.Realm, byHistory)) &&
		!p.node.gate.recalled.has(l.Target(), p.question.Credential, accessLimit)
}

// awaitPresence returns once the hub is known to serve a file to the pull's token, or to be failing.
func (p *pull) awaitPresence(ctx context.Context, x *want, waiting func(string)) error {
	n, loc := p.node, x.location
	subject := access.OwnerOf(fmt.Sprint("present", p.owner, p.question.Credential))
	query := wire.ProofQuery{ID: rand.Uint64(), Owner: subject, Key: loc.Key}
	report := func(outcome wire.ProofOutcome) error {
		query.Outcome = outcome
		return n.loop.Call(func() { n.core.Send(&query) })
	}
	var served bool
	if err := n.loop.Call(func() { served = len(x.route.brought) > 0 }); err != nil {
		return err
	} else if served {
		return report(wire.ProofPassed)
	}
	for p.needsPresence(loc.Key) {
		if proven, err := n.awaitTurn(ctx, query, waiting); proven || err != nil {
			return err
		}
		err := n.resolver.origin.Hub.Serves(ctx, loc, p.token)
		why := errcode.From(err)
		if err == nil {
			return report(wire.ProofPassed)
		} else if !why.Passing() {
			_ = report(wire.ProofFailed)
			_, remembered, gone := n.resolveRepo(ctx, p.listing.Target(), p.token, waiting)
			if refusalIn(gone, p.token) == wire.RevisionRefused {
				return gone // A forced push takes no access away, and the pull can start over.
			} else if remembered {
				return errcode.New(errcode.Unavailable, "%v; the hub cannot say now whether it has dropped the commit, so try again", err)
			}
			return unproven(err)
		}
		waiting("the hub has to show that this repository has the file: " + why.Message)
		if _, remembered, err := n.resolveRepo(ctx, p.listing.Target(), p.token, waiting); remembered || err != nil {
			return err
		}
		if err := sleep(ctx, max(proofRetry, why.RetryAfter)); err != nil {
			return err
		}
	}
	return nil
}
