package listings

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/access"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/origin/httpclient"
	"github.com/kettle-swarm/kettle/internal/source"
	ledger "github.com/kettle-swarm/kettle/internal/storage/access"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// A name that nobody has listed may be a typing mistake, or the new name of a repository for which the refused token has a grant.
// Only the hub can tell. So the node that gets such a refusal, which has the token, asks about each of that token's grants at once.
// A typing mistake then ends no grace.

// recheckTime bounds that. A hub refuses at its first request, so a lookup that takes longer is no refusal.
const recheckTime = 1500 * time.Millisecond

// recheckGrants follows the hub's refusal of a token, and ends those of the token's grants that the hub now refuses too.
func (s *Service) recheckGrants(ctx context.Context, refused source.Target, token string, why error) {
	q := s.question(refused, token)
	if refused.Origin() != source.HubOrigin || token == "" || !isHubsRefusal(why, token) ||
		s.gate.ledger.Standing(ledger.Caller(refused, q.Credential)).Refused || len(s.gate.catalog.Names(refused)) > 0 {
		return
	}
	q.Kind = wire.FindReader
	granted := s.gate.reader(q).Sources
	search, cancel := context.WithTimeout(ctx, recheckTime)
	defer cancel()
	if answer, err := s.ask(search, q, "", freshness{since: time.Now()}, func(string) {}); err == nil && answer.Ownership != nil {
		granted = append(granted, answer.Ownership.Sources...)
	}
	commits := map[source.Owner]source.Target{}
	for _, grant := range granted {
		commits[grant.Owner] = grant.Commit
	}
	httpclient.Progress(ctx)
	var asking sync.WaitGroup
	for _, commit := range commits {
		asking.Go(func() {
			brief, cancel := context.WithTimeout(s.loop.Context(), recheckTime) // The refusal keeps its own date.
			defer cancel()
			if _, err := s.cfg.Origin.Lookup(brief, commit, token, nil); isHubsRefusal(err, token) {
				s.announce(brief, s.question(commit, token).Refusal(wire.TokenRefused))
			}
		})
	}
	asking.Wait()
}

// isHubsRefusal reports whether an error keeps a valid token from one repository, and can be from nobody but the hub.
func isHubsRefusal(err error, token string) bool {
	why := errcode.From(err)
	return access.Revokes(err, token) && !why.BadToken && !why.MayBeLocal && !why.Local && !why.OverAllowance
}

// granted returns a commit of each of the hub's repositories for which a question's token has a grant within its grace.
func (g *gate) granted(q wire.Question) (found []wire.FileSource) {
	for repo := range g.catalog.Repositories() {
		name := source.Target{Repo: repo.Name}
		caller := ledger.Caller(name, q.Credential)
		lasts := func(grant ledger.Grant) bool { return !grant.At.IsZero() && age(grant.At) <= q.Grace }
		if len(found) == wire.MaxOwners || !slices.ContainsFunc(g.standing(caller).Grants, lasts) {
			continue
		}
		if commits := slices.Sorted(maps.Values(g.catalog.Names(name))); len(commits) > 0 {
			name.Revision = commits[0]
		} else if listings := g.catalog.Private(name); len(listings) > 0 {
			name = listings[0].Target()
		} else {
			continue
		}
		found = append(found, wire.FileSource{Owner: caller.Name, Commit: name})
	}
	return found
}
