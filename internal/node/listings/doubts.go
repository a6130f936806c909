package listings

import (
	"context"
	"time"

	"github.com/kettle-swarm/kettle/internal/node/loop"
	"github.com/kettle-swarm/kettle/internal/source"
	ledger "github.com/kettle-swarm/kettle/internal/storage/access"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// A commit is kept as private while its hub only fails callers with no token. The next pull corrects that, but a pinned
// release may see no other before the outage that it is kept for. So the node asks as such a caller would.

// SettleDoubts asks the hub, with no token, for the commits of a repository that are private here only for want of its answer.
// It reports whether that is still lacking.
func (s *Service) SettleDoubts(ctx context.Context, repo string) (open bool) {
	name := source.Target{Repo: repo}
	if name.Origin() != source.HubOrigin || s.gate.ledger.Standing(ledger.Everyone(name)).Refused || s.names.Owns(repo) {
		return false
	}
	for _, item := range s.gate.catalog.Private(name) {
		q := wire.Question{Target: item.Target()}
		answer, _ := s.resolver.askOrigin(ctx, q, "", &item.Listing, func() {})
		switch l := answer.Listing; {
		case l != nil && !l.Private:
			s.noteUnheard(answer, "")
			s.resolver.store(q, *l, nil, s.gate.catalog.SaveFiles)
		case l == nil && (answer.Problem.Passing() || ctx.Err() != nil):
			return true
		}
	}
	return false
}

// SettlePins does that for the private pins, until the hub has answered about each.
func (s *Service) SettlePins(ctx context.Context) {
	settled := map[source.Target]bool{}
	for pause := time.Second; loop.Sleep(ctx, pause) == nil; pause = min(2*pause, s.pinPeriod()) {
		pins, _ := s.gate.pins()
		for _, pin := range pins {
			if commit := (source.Target{Repo: pin.Name, Revision: pin.Version}); pin.Private && commit.NamesCommit() && !settled[commit] {
				settled[commit] = !s.SettleDoubts(ctx, pin.Name)
			}
		}
	}
}
