package listings

import (
	"cmp"
	"strings"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/access"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// A refusal is of one token under one name, but the same files may be remembered under another. So until the origin says yes
// again, a refusal also suspends
//
//   - the token's grants for the shorter prefixes of an object store, whose listings may have the refused objects;
//   - the token's grants under every other name of the same repository, as far as any node has seen both names; and
//   - the grants of a short password on the other nodes, which have other fingerprints of that password.

// maxPrefixDepth bounds what one refusal adds to the ledger. Deeper prefixes are suspended together.
const maxPrefixDepth = 8

// suspend records the suspensions that follow from the refusal of a question's token.
func (g *gate) suspend(q wire.Question, at time.Time) {
	var callers []access.Caller
	if q.Login != (Credential{}) {
		callers = append(callers, callerOf(q.Target, q.Login))
		if q.Refusal == wire.TokenInvalid {
			callers = append(callers, access.Caller{Credential: q.Login})
		}
	}
	if q.Target.Origin().HasPrefixes() {
		for depth := range min(len(segmentsOf(q.Target))-1, maxPrefixDepth) {
			callers = append(callers, refusedWithin(q, depth+1))
		}
	}
	g.warn(g.ledger.Suspend(at, callers...))
}

// segmentsOf returns a prefix's bucket, and each of its folders.
func segmentsOf(prefix source.Target) []string {
	_, path, _ := strings.Cut(strings.TrimSuffix(prefix.URL, "/"), "://")
	return strings.Split(path, "/")
}

// refusedWithin returns whom the ledger has a refusal under if it was of anything below the first segments of a question's prefix.
func refusedWithin(q wire.Question, depth int) access.Caller {
	segments := segmentsOf(q.Target)
	name := source.OwnerOf("within\n" + strings.Join(segments[:min(depth, len(segments))], "/"))
	return access.Caller{Name: name, Credential: cmp.Or(q.Login, q.Credential)}
}

// suspensions returns those that may bear on a question. The node with the listing may know only one of a repository's names, so
// each node reports every repository of its own that has been refused under another name than the question's.
func (g *gate) suspensions(q wire.Question, now time.Time) (found []wire.Suspension) {
	report := func(caller access.Caller, suspension wire.Suspension) {
		if s := g.ledger.Standing(caller); s.Refused && now.Sub(s.At) > -clockDoubt {
			suspension.Age = max(now.Sub(s.At), 0)
			found = append(found, suspension)
		}
	}
	if q.Login != (Credential{}) {
		report(callerOf(q.Target, q.Login), wire.Suspension{})
	}
	if q.Target.Origin().HasPrefixes() {
		report(refusedWithin(q, maxPrefixDepth), wire.Suspension{})
	}
	if q.Target.Origin() != source.HubOrigin {
		return found
	}
	for repo := range g.catalog.Repositories() {
		if source.SameRepo(repo.Name, q.Target.Repo) {
			continue
		}
		other := source.Target{Repo: repo.Name}
		if caller := callerOf(other, q.Credential); q.Credential != (Credential{}) && !g.ledger.Standing(caller).Elsewhere {
			report(caller, wire.Suspension{Repository: repo.ID})
		}
		if repo.Identified { // Anyone can fork a commit and then hide the fork.
			report(anyoneAt(other), wire.Suspension{Repository: repo.ID, Closed: true})
		}
	}
	return wire.LatestSuspensions(found)
}
