package names

import (
	"context"
	"slices"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// endedCopy is one whose tag has been unpublished. Its files are cache until they are removed.
type endedCopy struct {
	binding wire.Binding
	files   []source.Entry
}

// discard removes the files of some copies, and of those that it has spared before. It spares a step that has only made way for later ones
// while another machine downloads it. A worker that needs longer than a tag lives would otherwise never finish any.
func (c *copies) discard(ctx context.Context, ended []endedCopy) {
	c.mu.Lock()
	ended, c.spared = append(ended, c.spared...), nil
	c.mu.Unlock()
	var due []wire.Binding
	for _, e := range ended {
		var live, retired bool
		c.service.read(func(t *registry.Table) {
			now, _ := t.Get(registry.Key(e.binding))
			live, retired = now.Live(), t.Retired(now)
		})
		switch {
		case live: // It has been published again.
		case retired && c.isFetched(e):
			c.mu.Lock()
			c.spared = append(c.spared, e)
			c.mu.Unlock()
		case !slices.ContainsFunc(due, func(b wire.Binding) bool { return registry.Key(b) == registry.Key(e.binding) }): // It may be in shares.
			due = append(due, e.binding)
		}
	}
	if len(due) > 0 {
		c.service.host.Discard(ctx, due)
	}
}

// isFetched reports whether a neighbour is getting a file that only an ended copy has.
func (c *copies) isFetched(e endedCopy) bool {
	return slices.ContainsFunc(c.service.host.Traded(source.Keys(e.files)), func(key source.Key) bool { return !c.kept.Keeps(key) })
}
