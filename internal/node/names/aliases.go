package names

import (
	"context"
	"math/rand/v2"
	"strings"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node/plan"
	"github.com/kettle-swarm/kettle/internal/source"
)

// Alias makes an alias name a tag, or removes it if the tag is empty. It returns once the voters of this site, and of every other site
// that it does not name, have saved that. The outcome has the tag's binding. Once the move is decided, only the end of ctx fails the call.
func (s *Service) Alias(ctx context.Context, alias source.Target, tag string, waiting func(reason string)) (Outcome, error) {
	move := registry.Move{Name: strings.ToLower(alias.Repo), Alias: alias.Revision, Tag: tag, ID: plan.Of(ctx).Move}
	if move.ID == 0 {
		move.ID = rand.Uint64() | 1
	}
	move, err := s.decideMove(ctx, move, waiting)
	if err != nil {
		return Outcome{}, err
	}
	d, err := s.commitElsewhere(ctx, waiting, registry.Change{Moved: &move})
	if err == nil {
		err = s.saveIfAlone(ctx, d, waiting)
	}
	outcome := Outcome{Unanswered: d.unanswered, Caveat: d.caveat}
	s.read(func(t *registry.Table) {
		outcome.Bindings = t.Tagged(move.Name, move.Tag)
		if _, replaced := t.Move(move); !replaced && t.IsAlias(alias) {
			if _, problem := t.Resolve(alias); problem != nil { // An unpublish has followed the move, or a split has just ended.
				outcome.Caveat = problem.Error()
			}
		}
	})
	return outcome, err
}

// decideMove returns a move as this site's voters have saved it. The arbiter makes it only once, however often it is sent.
func (s *Service) decideMove(ctx context.Context, move registry.Move, waiting func(reason string)) (registry.Move, error) {
	for {
		d, err := s.withMajority(ctx, waiting)
		if err != nil {
			return move, err
		}
		var decided decision
		if move, err = s.prepareMove(ctx, move, d); err == nil {
			decided, err = s.decide(ctx, waiting, registry.Change{Move: &move}, d.unanswered)
		}
		switch {
		case err == nil && decided.referred:
			return move, s.commit(ctx, waiting, registry.Change{Moved: &move})
		case err == nil:
			s.read(func(t *registry.Table) { move, _ = t.Move(move) })
			return move, nil
		case errcode.Is(err, errcode.RevisionNotFound):
			return move, d.notFound(err)
		case !errcode.From(err).Passing():
			return move, err
		}
		if waiting(err.Error()); !pause(ctx, rand.N(retryPause), nil) {
			return move, ctx.Err()
		}
	}
}

// prepareMove returns a move as it is to be sent, and plans it. It fails with a refusal, or the reason to wait.
func (s *Service) prepareMove(ctx context.Context, move registry.Move, d doubt) (_ registry.Move, err error) {
	s.read(func(t *registry.Table) {
		if made, _ := t.Move(move); made.ID != 0 {
			move = made
			return
		}
		move, err = t.Replacing(move), t.CheckMove(move)
		if site, found := t.MayRetireUnseen(move, s.cfg.Site, d.unanswered); found && err == nil {
			err = errcode.New(errcode.Unavailable, "site %s does not answer, and may retire %s@%s, which was published without this site",
				site, move.Name, move.Tag)
		}
	})
	if err == nil && plan.Of(ctx).Move == 0 {
		err = plan.Settle(ctx, func(p *plan.Plan) { p.Move = move.ID })
	}
	return move, err
}
