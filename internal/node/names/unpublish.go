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

// ending is a command that ends some publishes of one name.
type ending interface {
	// choose takes them from a table that is up to date, but for a doubt.
	choose(context.Context, doubt) ([]registry.PublishID, error)
	// carryOut returns once this site's voters have saved those of some tombstones that take effect. It may name sites that were not heard.
	carryOut(ctx context.Context, d doubt, tombstones []wire.Binding) (silent []string, _ error)
	// changes returns the changes that commit some tombstones.
	changes(tombstones []wire.Binding) []registry.Change
}

// Unpublish ends the bindings of a tag. Their keepers then remove the files. It returns once the voters of this site, and of
// every other site that it does not name, have saved that.
func (s *Service) Unpublish(ctx context.Context, target source.Target, waiting func(reason string)) (Outcome, error) {
	return s.end(ctx, waiting, withdrawal{s, target, waiting})
}

// withdrawal is one call of Unpublish. It is an ending.
type withdrawal struct {
	*Service
	target  source.Target
	waiting func(reason string)
}

func (w withdrawal) choose(_ context.Context, d doubt) (ids []registry.PublishID, _ error) {
	var isAlias bool
	w.read(func(t *registry.Table) {
		ids, isAlias = t.Publishes(w.target.Repo, w.target.Revision), t.IsAlias(w.target)
	})
	switch {
	case len(ids) > 0:
		return ids, nil
	case isAlias:
		return nil, errcode.New(errcode.Invalid, "%s is an alias; unpublish its tag, or run `kettle alias --remove %[1]s`", w.target)
	}
	return nil, d.notFound(errcode.New(errcode.RevisionNotFound, "%s was never published; check the name and the tag", w.target))
}

func (w withdrawal) carryOut(ctx context.Context, _ doubt, tombstones []wire.Binding) ([]string, error) {
	return nil, w.commit(ctx, w.waiting, w.changes(tombstones)...)
}

func (withdrawal) changes(tombstones []wire.Binding) []registry.Change {
	changes := registry.Commits(tombstones)
	for i := range changes {
		changes[i].Withdraws = true
	}
	return changes
}

// end runs an ending. A command chooses only once, since whatever appears later may have been published by somebody who saw the
// first ones end.
func (s *Service) end(ctx context.Context, waiting func(reason string), e ending) (Outcome, error) {
	d, err := s.withMajority(ctx, waiting)
	if err != nil {
		return Outcome{}, err
	}
	chosen := plan.Of(ctx)
	if chosen.Ends == nil {
		if chosen.Ends, err = e.choose(ctx, d); err != nil {
			return Outcome{}, err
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
	silent, err := e.carryOut(ctx, d, tombstones)
	if err != nil {
		return Outcome{}, err
	}
	ended := s.endedOf(tombstones) // Other sites must not end a tag that was spared.
	outcome.Bindings = slices.DeleteFunc(outcome.Bindings, func(b wire.Binding) bool {
		return !slices.ContainsFunc(ended, func(e wire.Binding) bool { return e.Tag == b.Tag && e.Sum == b.Sum })
	})
	s.read(func(t *registry.Table) { outcome.Aliases = t.Aliases(tombstones[0].Name) })
	if d, err = s.commitElsewhere(ctx, waiting, e.changes(ended)...); err != nil {
		return Outcome{}, err
	}
	s.copies.review(ctx) // The room is free when the command ends.
	// A site that did not answer at first may have a publish that was not chosen.
	outcome.Unanswered, outcome.Caveat = union(union(chosen.Unheard, silent), d.unanswered), d.caveat
	return outcome, s.saveIfAlone(ctx, d, waiting)
}

// endedOf returns those of some tombstones that the table has.
func (s *Service) endedOf(tombstones []wire.Binding) (ended []wire.Binding) {
	s.read(func(t *registry.Table) {
		ended = slices.DeleteFunc(slices.Clone(tombstones), func(b wire.Binding) bool {
			publish, _ := t.Publish(registry.IDOf(b))
			return publish.Live()
		})
	})
	return ended
}
