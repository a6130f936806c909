package node

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/catalog"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// This file holds the one rule about who may have a file: a caller gets it only while the hub has lately let that
// caller read the commit that lists it. Every way into the node gets its listing from Resolve and its bytes from Fetch,
// and both apply the rule. What nodes remember about an identifier only says which commit to ask the hub about.
//
// The question goes through the site's shared lookup, so the hub hears it once for each token and not for each node,
// and remembered listings stand in while the hub is failing.

const (
	// AccessLife is how long the hub's permission is relied on before it is asked again. Whatever keeps the result of
	// Resolve must not keep it for longer.
	AccessLife = 30 * time.Second
	// accessLimit is the age of a permission at which a new fetch waits for the next one. With the few seconds for
	// which a site shares an answer, it stays under a minute.
	accessLimit = 45 * time.Second

	// pinSearchTime is how long the fleet has to find a pin after a refusal.
	pinSearchTime = 2500 * time.Millisecond
	// anonymousTime is how long a remembered listing is held back, to ask without a token that the hub has put off.
	anonymousTime = pinSearchTime + 500*time.Millisecond
	// maxSources is how many repositories are tried for one identifier.
	maxSources = 4
)

// Resolve pins a target to a listing that the token may see. Remembered is set if the origin could not say and an
// earlier listing stands in. It waits out passing failures, and tells waiting what they are.
func (n *Node) Resolve(ctx context.Context, target source.Target, token string, waiting func(reason string),
) (listing source.Listing, remembered bool, err error) {
	switch target.Origin() {
	case source.NoOrigin:
		return n.resolveID(ctx, target, token, waiting)
	case source.HubOrigin:
		return n.resolveRepo(ctx, target, token, waiting)
	default:
		return n.resolveURL(ctx, target, token, waiting)
	}
}

// resolveURL asks an origin other than the hub. Each credential is a question of its own, so the origin itself checks
// every one, even if the site has the files already.
func (n *Node) resolveURL(ctx context.Context, target source.Target, token string, waiting func(reason string),
) (listing source.Listing, remembered bool, err error) {
	q := n.question(target, token)
	listing, remembered, err = n.lookUp(ctx, q, token, waiting)
	switch {
	case q.Credential == catalog.Credential{}:
	case err == nil:
		n.gate.allowed(listing, q.Credential, remembered)
	case errcode.Is(err, errcode.Denied):
		q.Refusal = wire.TokenRefused
		n.reportRefusal(ctx, q)
	}
	return listing, remembered, err
}

// resolveRepo asks the hub about a repository, unless its name is the fleet's own. Only an operator's pin overrules a
// refusal.
func (n *Node) resolveRepo(ctx context.Context, target source.Target, token string, waiting func(reason string),
) (listing source.Listing, remembered bool, err error) {
	if own, err := n.OwnsName(ctx, target.Repo, waiting); err != nil {
		return listing, false, err
	} else if own {
		listing, err = n.names.Resolve(ctx, target, waiting)
		return listing, false, err
	}
	q := n.question(target, token)
	listing, remembered, err = n.lookUp(ctx, q, token, waiting)
	if n.names.Owns(target.Repo) { // The news of the namespace has overtaken the hub's answer.
		return n.resolveRepo(ctx, target, token, waiting)
	}
	if err == nil && remembered && token != "" && !listing.Private && n.Throttled(target.Repo, token) {
		// Anyone can use up a token's quota at will. The listing is offered because it was public, and the hub may be
		// well able to say whether it still is.
		brief, cancel := context.WithTimeout(ctx, anonymousTime)
		defer cancel()
		public, fromMemory, why := n.resolveRepo(brief, target, "", func(string) {})
		if why == nil && !fromMemory && public.Commit != listing.Commit {
			n.gate.asked(n.question(source.Target{Repo: public.Repo, Revision: public.Commit}, token))
			return public, false, nil
		}
		if refusalIn(why, "") != 0 {
			listing, remembered, err = n.lookUp(ctx, q, token, waiting) // The nodes no longer offer it.
		}
	}
	return n.heed(ctx, q, token, listing, remembered, err)
}

// heed takes note of the hub's permission or refusal, and returns what the caller gets.
func (n *Node) heed(ctx context.Context, q wire.Question, token string, listing source.Listing, remembered bool, err error,
) (source.Listing, bool, error) {
	if q.Refusal = refusalIn(err, token); q.Refusal != 0 {
		var pinned bool
		if listing, pinned = n.reportRefusal(ctx, q); !pinned {
			return source.Listing{}, false, withPinAdvice(err, q.Target)
		}
		remembered = true
	} else if err != nil {
		return listing, false, err
	}
	n.gate.allowed(listing, q.Credential, remembered)
	return listing, remembered, nil
}

// refusalIn returns how much access an error from the hub takes away, or zero.
func refusalIn(err error, token string) wire.Refusal {
	why, ok := errors.AsType[*errcode.Error](err)
	switch {
	case !ok:
		return 0
	case why.Kind == errcode.RevisionNotFound, why.Kind == errcode.FileNotFound:
		return wire.RevisionRefused
	case why.Kind == errcode.RepoNotFound, why.Kind == errcode.Denied && (why.Gated || token == ""):
		return wire.RepoRefused
	case why.Kind == errcode.Denied:
		return wire.TokenRefused
	default:
		return 0
	}
}

// reportRefusal tells every node of every site that the hub has refused a question, so that none lets this caller back
// in from memory during a later outage. It returns the release if some node has it pinned.
func (n *Node) reportRefusal(ctx context.Context, q wire.Question) (_ source.Listing, pinned bool) {
	ctx, cancel := context.WithTimeout(ctx, pinSearchTime)
	defer cancel()
	if listing, _, err := n.lookUp(ctx, q, "", func(string) {}); err == nil {
		return listing, true
	}
	// A coordinator of an older version does not pass the report on, even to this node.
	n.gate.refused(q)
	return n.gate.pinned(q.Target)
}

func withPinAdvice(err error, target source.Target) error {
	why := errcode.From(err)
	why.Message += "; if it used to be public, an operator can keep it available with `kettle pin " + target.Repo +
		"` on a node that has it"
	return why
}

// resolveID turns an identifier into files, and has the hub confirm the caller's access to them. The same content may
// be in several repositories. After a refusal the nodes pass over the one that refused, so asking again finds the next.
func (n *Node) resolveID(ctx context.Context, target source.Target, token string, waiting func(reason string),
) (listing source.Listing, remembered bool, err error) {
	if files, err := n.names.Identified(ctx, target.ID, waiting); files != nil || err != nil {
		return source.Listing{Files: files, Taken: time.Now()}, false, err
	}
	var refusal error
	var refused []source.Target
	for range maxSources {
		if listing, _, err = n.lookUp(ctx, n.question(target, token), token, waiting); err != nil {
			break
		}
		commits := listing.Commits()
		if refusal != nil && slices.Equal(commits, refused) {
			continue // The node that answered first has not heard of the refusal.
		}
		listing, remembered, err = n.confirm(ctx, listing, token, waiting)
		if refusalIn(err, token) == 0 {
			return listing, remembered, err
		}
		refusal = err
		refused = commits
	}
	if refusal != nil {
		err = refusal
	}
	return source.Listing{}, false, err
}

// confirm asks the hub whether the token may still read a listing that came from a node's memory.
func (n *Node) confirm(ctx context.Context, listing source.Listing, token string, waiting func(reason string),
) (_ source.Listing, remembered bool, _ error) {
	commits := listing.Commits()
	if listing.Private && len(commits) == 0 {
		return source.Listing{}, false, errcode.New(errcode.Denied,
			"the files are private, and the node that knows them is too old to say from where; pull them by name")
	}
	for _, commit := range commits {
		current, fromMemory, err := n.resolveRepo(ctx, commit, token, waiting)
		if err != nil {
			return source.Listing{}, false, err
		}
		remembered = remembered || fromMemory
		listing.Private = listing.Private || current.Private
		if commit.Repo == listing.Repo {
			// This node can then answer the same question during an outage, even if it is the last to have the files.
			n.loop.Post(func() { n.resolver.save(n.question(commit, token), current, nil) })
		}
	}
	return listing, remembered, nil
}

// keepAccess returns a context that ends, with the refusal as its cause, if the hub takes a listing away from the
// token. It asks again in the background, so a hub that is slow or failing does not hold up a fetch that is under way.
// The caller must call stop.
func (n *Node) keepAccess(ctx context.Context, listing source.Listing, token string) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	if err := n.renew(ctx, listing, token, accessLimit); err != nil {
		cancel(err)
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		ticker := time.NewTicker(time.Second)
		defer ticker.Stop()
		for {
			select {
			case <-ctx.Done():
				return
			case <-ticker.C:
				if err := n.renew(ctx, listing, token, AccessLife); err != nil {
					cancel(err)
				}
			}
		}
	}()
	return ctx, func() {
		cancel(nil)
		<-done
	}
}

// renew asks the origin again for each of a listing's permissions that is older than maxAge. It returns an error only
// if access has been taken away. A branch that was rewritten has lost its old commits, but no access.
func (n *Node) renew(ctx context.Context, listing source.Listing, token string, maxAge time.Duration) error {
	for _, commit := range listing.Permissions() {
		q := n.question(permitted(commit, listing), token)
		if n.gate.askedWithin(q, maxAge) {
			continue
		}
		var err error
		if listing.Partial {
			_, _, err = n.ResolveFile(ctx, commit, listing.Files[0].Path, token)
		} else {
			_, _, err = n.Resolve(ctx, commit, token, func(string) {})
		}
		if slices.Contains([]wire.Refusal{wire.TokenRefused, wire.RepoRefused}, refusalIn(err, token)) {
			return err
		}
		if ctx.Err() == nil {
			n.gate.asked(q)
		}
	}
	return nil
}
