package listings

import (
	"cmp"
	"strings"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	ledger "github.com/kettle-swarm/kettle/internal/storage/access"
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

// suspend records the suspensions that follow from the refusal of a token.
func (g *gate) suspend(r wire.Refusal, at time.Time) {
	var subjects []ledger.Subject
	if r.Login != (Credential{}) {
		subjects = append(subjects, ledger.Caller(r.Target, r.Login))
		if r.Extent == wire.TokenInvalid {
			subjects = append(subjects, ledger.Token(r.Login))
		}
	}
	if r.Target.Origin().HasPrefixes() {
		segments := segmentsOf(r.Target)
		for depth := range min(len(segments)-1, maxPrefixDepth) {
			subjects = append(subjects, within(segments[:depth+1], cmp.Or(r.Login, r.Credential)))
		}
	}
	g.warn(g.ledger.Suspend(at, subjects...))
}

// segmentsOf returns a prefix's bucket, and each of its folders.
func segmentsOf(prefix source.Target) []string {
	_, path, _ := strings.Cut(strings.TrimSuffix(prefix.URL, "/"), "://")
	return strings.Split(path, "/")
}

func within(segments []string, credential Credential) ledger.Subject {
	return ledger.Within(strings.Join(segments[:min(len(segments), maxPrefixDepth)], "/"), credential)
}

// suspensions returns those that may bear on a question. The node with the listing may know only one of a repository's names, so
// each node reports every repository of its own that has been refused under another name than the question's.
func (g *gate) suspensions(q wire.Question, now time.Time) (found []wire.Suspension) {
	report := func(caller ledger.Subject, suspension wire.Suspension) {
		if s := g.ledger.Standing(caller); s.Refused && now.Sub(s.At) > -clockDoubt {
			suspension.Age = max(now.Sub(s.At), 0)
			found = append(found, suspension)
		}
	}
	if q.Login != (Credential{}) {
		report(ledger.Caller(q.Target, q.Login), wire.Suspension{})
	}
	if q.Target.Origin().HasPrefixes() {
		report(within(segmentsOf(q.Target), cmp.Or(q.Login, q.Credential)), wire.Suspension{})
	}
	if q.Target.Origin() != source.HubOrigin {
		return found
	}
	for repo := range g.catalog.Repositories() {
		if source.SameRepo(repo.Name, q.Target.Repo) {
			continue
		}
		other := source.Target{Repo: repo.Name}
		if caller := ledger.Caller(other, q.Credential); q.Credential != (Credential{}) && !g.ledger.Standing(caller).Elsewhere {
			report(caller, wire.Suspension{Repository: repo.ID})
		}
		if repo.Identified { // Anyone can fork a commit and then hide the fork.
			report(ledger.Everyone(other), wire.Suspension{Repository: repo.ID, Closed: true})
		}
	}
	return wire.LatestSuspensions(found)
}
