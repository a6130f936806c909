package names

import (
	"context"
	"math/rand/v2"
	"strings"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node/plan"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Alias makes an alias name a tag, or removes it if the tag is empty. It returns once the voters of this site, and of every other site
// that it does not name, have saved that. The outcome has the tag's binding.
func (s *Service) Alias(ctx context.Context, alias source.Target, tag string, waiting func(reason string)) (Outcome, error) {
	move := registry.Move{Name: strings.ToLower(alias.Repo), Alias: alias.Revision, Tag: tag, ID: plan.Of(ctx).Move}
	if move.ID == 0 {
		move.ID = rand.Uint64() | 1
		if err := plan.Settle(ctx, func(p *plan.Plan) { p.Move = move.ID }); err != nil {
			return Outcome{}, err
		}
	}
	move, err := s.decideMove(ctx, move, waiting)
	if err != nil {
		return Outcome{}, err
	}
	d, err := s.commitElsewhere(ctx, waiting, registry.Change{Moved: &move})
	if err == nil && len(d.unanswered) < len(s.cfg.Remotes()) { // A site may have retired the tag, or moved the alias, just before it heard.
		_, err = s.catchUp(ctx, waiting)
	}
	if err == nil {
		err = s.saveIfAlone(ctx, d, waiting)
	}
	outcome := Outcome{Unanswered: d.unanswered, Caveat: d.caveat}
	if err == nil {
		s.read(func(t *registry.Table) { outcome.Bindings, err = afterMove(t, move) })
	}
	return outcome, err
}

// decideMove returns a move as this site's voters have confirmed it. They make it only once, however often it is sent.
func (s *Service) decideMove(ctx context.Context, move registry.Move, waiting func(reason string)) (registry.Move, error) {
	for {
		d, err := s.withMajority(ctx, waiting)
		if err != nil {
			return move, err
		}
		s.read(func(t *registry.Table) { move = t.Replacing(move) })
		_, err = s.propose(ctx, waiting, registry.Change{Move: &move})
		switch {
		case err == nil:
			s.read(func(t *registry.Table) { move, _ = t.Move(move) })
			return move, nil
		case errcode.Is(err, errcode.RevisionNotFound):
			return move, d.notFound(err)
		case !errcode.Is(err, errcode.Unavailable):
			return move, err
		}
		if waiting(err.Error()); !pause(ctx, rand.N(retryPause), nil) {
			return move, ctx.Err()
		}
	}
}

// afterMove returns the binding of a move's tag. It fails if the move stands, and yet its alias cannot be pulled.
func afterMove(t *registry.Table, move registry.Move) ([]wire.Binding, error) {
	alias := source.Target{Repo: move.Name, Revision: move.Alias}
	if _, replaced := t.Move(move); !replaced && t.IsAlias(alias) {
		if _, err := t.Resolve(alias); err != nil {
			return nil, err
		}
	}
	return t.Tagged(move.Name, move.Tag), nil
}
