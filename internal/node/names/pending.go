package names

import (
	"context"
	"slices"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// confirmPending has a name's tentative bindings confirmed, in case their publishers have died. It does not wait for that.
func (c *coordinator) confirmPending(name string) {
	var pending []wire.Binding
	if c.read(func(t *registry.Table) { pending = t.Pending(name) }); len(pending) == 0 {
		return
	}
	if _, underWay := c.confirming.LoadOrStore(name, nil); !underWay {
		c.spawn(func() {
			defer c.confirming.Delete(name)
			_, _, _ = c.bind(c.ctx, func(string) {}, pending[len(pending)-1]) // The next round of repair tries again.
		})
	}
}

// awaitPending gives the pending bindings that a target would mean some time to be confirmed. An answer without them would be right
// too, but the tag of a publish that has been interrupted would then appear just after somebody has looked for it.
func (s *Service) awaitPending(ctx context.Context, target source.Target) {
	ctx, cancel := context.WithTimeout(ctx, siteTimeout)
	defer cancel()
	var pending []wire.Binding
	look := func(t *registry.Table) { pending = t.Pending(target.Repo) }
	changed := s.table.watch(look)
	for _, b := range pending {
		meant := b.Tag == target.Revision || source.MeansLatest(target.Revision)
		for meant && slices.Contains(pending, b) && pause(ctx, siteTimeout, changed) {
			changed = s.table.watch(look)
		}
	}
}
