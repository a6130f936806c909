package node

import (
	"context"
	"strings"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/catalog"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// A private repository may have been listed under its former name on one machine, and under its present name on another.
// So a token's refusal is reported a second time, with the realm that the fleet knows for the refused name.

const (
	// realmPrefix, with a realm, is the revision of that report. Git allows no such name.
	realmPrefix = "^realm "
	// maxRealmReports bounds those that are under way.
	maxRealmReports = 16
)

// reportByRealm sends that report in the background.
func (n *Node) reportByRealm(q wire.Question) {
	if q.Target.Origin() != source.HubOrigin || q.Credential == (catalog.Credential{}) ||
		q.Refusal != wire.TokenRefused && q.Refusal != wire.RepoRefused {
		return
	}
	if n.realmReports.Add(1) > maxRealmReports {
		n.realmReports.Add(-1)
		return
	}
	n.loop.Post(func() {
		n.loop.Work(func() {
			defer n.realmReports.Add(-1)
			ctx, cancel := context.WithTimeout(n.loop.Context(), 2*pinSearchTime)
			defer cancel()
			search := wire.Question{Target: source.Target{Repo: q.Target.Repo, Revision: lastSeen}, Saved: true}
			if last, err := n.searchPins(ctx, search); err == nil && !lacksIdentifier(last) {
				// It travels as a refusal that takes nothing away, so that a node which does not know of it ignores it.
				q.Target.Revision, q.Refusal = realmPrefix+last.Realm, wire.Unusable
				_, _ = n.searchPins(ctx, q)
			}
		})
	})
}

// closeRealm takes that report, and does nothing for any other.
func (g *gate) closeRealm(q wire.Question) {
	realm, ok := strings.CutPrefix(q.Target.Revision, realmPrefix)
	if !ok {
		return
	}
	for _, name := range g.catalog.NamesOf(realm) {
		if l := g.latest(name); name != q.Target.Repo && l.Private && l.Realm == realm {
			g.closeTo(wire.Question{Target: source.Target{Repo: name}, Credential: q.Credential, Refusal: wire.TokenRefused})
		}
	}
}
