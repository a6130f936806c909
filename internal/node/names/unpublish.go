package names

import (
	"context"
	"slices"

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
		if t.IsAlias(target) {
			return nil, errcode.New(errcode.Invalid, "%s is an alias; unpublish its tag, or run `kettle alias --remove %[1]s`", target)
		}
		return nil, errcode.New(errcode.RevisionNotFound, "%s was never published; check the name and the tag", target)
	})
}

// Retire unpublishes all but the latest few tags of a name. The target's own tag stays in any case, and so does any that an alias names.
func (s *Service) Retire(ctx context.Context, target source.Target, keep int, waiting func(reason string)) (Outcome, error) {
	return s.end(ctx, waiting, true, func(t *registry.Table) ([]registry.PublishID, error) {
		var tags []string
		_, old := t.Newest(target.Repo, keep)
		for _, b := range old {
			if b.Tag != target.Revision && !t.Spared(b.Name, b.Tag) {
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
		if s.read(func(t *registry.Table) { chosen.Ends, err = choose(t) }); errcode.Is(err, errcode.Invalid) {
			return Outcome{}, err
		} else if err != nil {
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
	if err := s.commit(ctx, waiting, endings(tombstones, retiring)...); err != nil {
		return Outcome{}, err
	}
	s.read(func(t *registry.Table) { // The voters spare a tag that an alias has come to name, and other sites must not end it either.
		ended := slices.DeleteFunc(slices.Clone(chosen.Ends), func(id registry.PublishID) bool {
			publish, _ := t.Publish(id)
			return publish.Live()
		})
		outcome.Aliases = t.Aliases(tombstones[0].Name)
		if len(ended) < len(chosen.Ends) {
			outcome.Bindings, tombstones = t.End(ended)
		}
	})
	if d, err = s.commitElsewhere(ctx, waiting, endings(tombstones, retiring)...); err != nil {
		return Outcome{}, err
	}
	s.copies.review(ctx) // The room is free when the command ends.
	// A site that did not answer at first may have a publish that was not chosen.
	outcome.Unanswered, outcome.Caveat = union(chosen.Unheard, d.unanswered), d.caveat
	return outcome, s.saveIfAlone(ctx, d, waiting)
}

// endings returns the changes that commit some tombstones.
func endings(tombstones []wire.Binding, retiring bool) []registry.Change {
	changes := registry.Commits(tombstones)
	for i := range changes {
		changes[i].Withdraws, changes[i].Retires = !retiring, retiring
	}
	return changes
}
