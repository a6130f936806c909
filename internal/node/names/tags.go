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
	s.read(func(t *registry.Table) { live, conflicts = t.Live(name), t.Conflicts(name) })
	if len(live) == 0 || ctx.Err() != nil {
		return Outcome{}, cmp.Or(err, ctx.Err(), error(errcode.New(errcode.RepoNotFound, "%s was unpublished meanwhile", name)))
	}
	slices.Reverse(live)
	return Outcome{Bindings: live, Conflicts: conflicts, Unanswered: d.unanswered, Caveat: d.caveat}, nil
}
