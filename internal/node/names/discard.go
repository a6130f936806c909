package names

import (
	"context"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/node/coding"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// endedCopy is one whose tag has been unpublished. Its files are cache until they are removed.
type endedCopy struct {
	binding wire.Binding
	files   []source.Entry
	at      time.Time
}

// discard removes the files of some copies, and of those that it has spared before. It spares a step that has only made way for later ones
// while another machine downloads it. A worker that needs longer than a tag lives would otherwise never finish any. It also spares
// the step before the newest, while that one spreads as deltas against it.
func (c *copies) discard(ctx context.Context, ended []endedCopy) {
	c.mu.Lock()
	ended, c.spared = append(ended, c.spared...), nil
	c.mu.Unlock()
	var due []wire.Binding
	latest, isDue := map[string][]wire.Binding{}, map[uint64]bool{}
	for _, e := range ended {
		var live, retired bool
		key := registry.Key(e.binding)
		c.service.read(func(t *registry.Table) {
			now, _ := t.Get(key)
			live, retired = now.Live(), t.Retired(now)
			if name := e.binding.Name; retired && latest[name] == nil {
				latest[name] = t.Named(name)
			}
		})
		switch {
		case live: // It has been published again.
		case retired && (c.isFetched(e) || c.isBase(e, latest[e.binding.Name])):
			c.mu.Lock()
			c.spared = append(c.spared, e)
			c.mu.Unlock()
		case !isDue[key]: // It may be in shares.
			due, isDue[key] = append(due, e.binding), true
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

// isBase reports whether a copy is of the step just before a name's newest, and that one is being downloaded or is about to be.
// Named is [registry.Table.Named].
func (c *copies) isBase(e endedCopy, named []wire.Binding) bool {
	isLarge := func(file source.Entry) bool { return coding.MayHaveBase(file.Key) }
	if len(named) < 2 || registry.Key(named[1]) != registry.Key(e.binding) || !named[0].Live() || !slices.ContainsFunc(e.files, isLarge) {
		return false
	}
	return time.Since(e.at) < checkPause || len(c.service.host.Traded(source.Keys(c.kept.State(registry.Key(named[0])).Files))) > 0
}
