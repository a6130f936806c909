package names

import (
	"context"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node/plan"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Unpublish ends the bindings of a tag. Their keepers then remove the files. It returns once the voters of this site, and of
// every other site that it does not name, have saved that.
func (s *Service) Unpublish(ctx context.Context, target source.Target, waiting func(reason string)) (Outcome, error) {
	return s.end(ctx, waiting, false, func(t *registry.Table) ([]registry.PublishID, error) {
		if ids := t.Publishes(target.Repo, target.Revision); len(ids) > 0 {
			return ids, nil
		}
		return nil, errcode.New(errcode.RevisionNotFound, "%s was never published; check the name and the tag", target)
	})
}

// Retire unpublishes all but the latest few tags of a name. The target's own tag stays in any case.
func (s *Service) Retire(ctx context.Context, target source.Target, keep int, waiting func(reason string)) (Outcome, error) {
	return s.end(ctx, waiting, true, func(t *registry.Table) ([]registry.PublishID, error) {
		var tags []string
		_, old := t.Newest(target.Repo, keep)
		for _, b := range old {
			if b.Tag != target.Revision {
				tags = append(tags, b.Tag)
			}
		}
		return t.Publishes(target.Repo, tags...), nil
	})
}

// end ends the publishes of one name that choose takes from an up-to-date table. A command chooses only once, since whatever
// appears later may have been published by somebody who saw the first ones end.
func (s *Service) end(ctx context.Context, waiting func(reason string), retiring bool,
	choose func(*registry.Table) ([]registry.PublishID, error),
) (Outcome, error) {
	d, err := s.withMajority(ctx, waiting)
	if err != nil {
		return Outcome{}, err
	}
	chosen := plan.Of(ctx)
	if chosen.Ends == nil {
		if s.read(func(t *registry.Table) { chosen.Ends, err = choose(t) }); err != nil {
			return Outcome{}, d.notFound(err)
		}
		if chosen.Unheard = d.unanswered; len(chosen.Ends) == 0 {
			return Outcome{Unanswered: d.unanswered}, nil
		}
		if err := plan.Settle(ctx, func(p *plan.Plan) { *p = chosen }); err != nil {
			return Outcome{}, err
		}
	}
	var outcome Outcome
	var tombstones []wire.Binding
	s.read(func(t *registry.Table) { outcome.Bindings, tombstones = t.End(chosen.Ends) })
	if len(tombstones) < len(chosen.Ends) {
		return Outcome{}, errcode.New(errcode.Unavailable,
			"the daemon has restarted and no longer knows what it was to unpublish, so that may or may not have happened; run this again")
	}
	changes := registry.Commits(tombstones)
	for i := range changes {
		changes[i].Withdraws, changes[i].Retires = !retiring, retiring
	}
	if d, err = s.commitEverywhere(ctx, waiting, changes...); err != nil {
		return Outcome{}, err
	}
	s.copies.review(ctx) // The room is free when the command ends.
	// A site that did not answer at first may have a publish that was not chosen.
	outcome.Unanswered, outcome.Caveat = union(chosen.Unheard, d.unanswered), d.caveat
	if len(d.unanswered) >= len(s.cfg.Remotes()) || s.Drained() { // The sites that have answered may be drained too.
		err = retry(ctx, waiting, func() error { return s.saveElsewhere(ctx) })
	}
	return outcome, err
}
