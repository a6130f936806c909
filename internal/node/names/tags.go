package names

import (
	"cmp"
	"context"
	"slices"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Tags returns the live bindings of a name, the latest last, after asking every site what it knows. A tag with a conflict
// comes once for each content.
func (s *Service) Tags(ctx context.Context, name string) (Outcome, error) {
	_, d, err := s.lookUp(ctx, source.Target{Repo: name, Revision: source.LatestTag})
	var live []wire.Binding
	var conflicts []string
	var aliases []registry.Alias
	s.read(func(t *registry.Table) { live, conflicts, aliases = t.Live(name), t.Conflicts(name), t.Aliases(name) })
	if len(live) == 0 || ctx.Err() != nil {
		return Outcome{}, cmp.Or(err, ctx.Err(), error(errcode.New(errcode.RepoNotFound, "%s was unpublished meanwhile", name)))
	}
	slices.Reverse(live)
	return Outcome{Bindings: live, Conflicts: conflicts, Aliases: aliases, Unanswered: d.unanswered, Caveat: d.caveat}, nil
}

// Names returns the latest binding of each name in a namespace, after asking every site what it knows.
func (s *Service) Names(ctx context.Context, namespace string, waiting func(reason string)) (Outcome, error) {
	d, err := s.catchUp(ctx, waiting)
	if err != nil {
		return Outcome{}, err
	}
	found := Outcome{Unanswered: d.unanswered, Caveat: d.caveat}
	if s.read(func(t *registry.Table) { found.Bindings = t.Latest(namespace) }); len(found.Bindings) == 0 && !d.heardAll() {
		return Outcome{}, d.notFound(errcode.New(errcode.RepoNotFound, "nothing is known to be published in %s", namespace))
	}
	return found, nil
}
