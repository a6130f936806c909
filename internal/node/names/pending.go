package names

import (
	"context"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// confirmPending has a name's tentative bindings confirmed, in case their publishers have died. It does not wait for that.
func (s *Service) confirmPending(name string) {
	var pending []wire.Binding
	if s.read(func(t *registry.Table) { pending = t.Pending(name) }); len(pending) == 0 {
		return
	}
	if _, underWay := s.confirming.LoadOrStore(name, nil); !underWay {
		s.spawn(func() {
			defer s.confirming.Delete(name)
			_, _, _ = s.bind(s.ctx, func(string) {}, pending[len(pending)-1]) // The next lookup or round of repair tries again.
		})
	}
}

// awaitPending gives the pending bindings that a target would mean some time to be confirmed. An answer without them would be right
// too, but the tag of a publish that has been interrupted would then appear just after somebody has looked for it.
//
// It leaves that to the publisher and the coordinator at first, since every watcher looks at once. It reports whether none is left.
func (s *Service) awaitPending(ctx context.Context, target source.Target) (settled bool) {
	ctx, cancel := context.WithTimeout(ctx, siteTimeout)
	defer cancel()
	began := time.Now()
	var pending []wire.Binding
	look := func(t *registry.Table) { pending = t.Pending(target.Repo) }
	changed := s.table.watch(look)
	for _, b := range pending {
		meant := b.Tag == target.Revision || source.MeansLatest(target.Revision)
		for meant && slices.Contains(pending, b) {
			if !pause(ctx, retryPatience, changed) {
				return false
			}
			if changed = s.table.watch(look); time.Since(began) >= beatPause {
				s.confirmPending(target.Repo)
			}
		}
	}
	return true
}

// isStranded is [registry.Table.Stranded].
func (s *Service) isStranded(key uint64) (stranded bool) {
	s.read(func(t *registry.Table) { stranded = t.Stranded(key) })
	return stranded
}

// endStranded gives up the copies of stranded bindings, once every site has said that it has not confirmed them.
// Their records stay as they are, so one that turns out confirmed after all is copied from the cache.
func (c *copies) endStranded() {
	s := c.service
	spare := func(key uint64, k *keptCopy) bool {
		return !k.isProposed() && time.Since(k.renewed) > 2*callTimeout && s.isStranded(key)
	}
	var stranded []uint64
	c.mu.Lock()
	for key, k := range c.byKey {
		if spare(key, k) {
			stranded = append(stranded, key)
		}
	}
	c.mu.Unlock()
	if len(stranded) == 0 {
		return
	}
	if d, err := s.refresh(s.ctx); err != nil || !d.heardAll() {
		return
	}
	for _, key := range stranded {
		c.giveUp(key, func(k *keptCopy) bool { return spare(key, k) })
	}
}

// freeTag ends the abandoned publishes that hold a publication's tag. Any site may have confirmed one, so every site must answer
// before the change, and must save the change before the tag is bound again.
func (p *publication) freeTag(ctx context.Context) error {
	abandoned := func() (publishes []wire.Binding) {
		p.read(func(t *registry.Table) { publishes = t.Abandoned(p.binding) })
		return publishes
	}
	if p.freeing == nil && abandoned() != nil {
		if err := p.needEverySite(p.catchUp(ctx, p.waiting)); err != nil {
			return err
		}
		p.freeing = abandoned()
	}
	if p.freeing == nil {
		return nil
	}
	var changes []registry.Change
	for _, publish := range p.freeing {
		changes = append(changes, registry.Change{Free: &publish})
	}
	if err := p.needEverySite(p.commitEverywhere(ctx, p.waiting, changes...)); err != nil {
		return err
	}
	p.freeing = nil
	return nil
}

// needEverySite turns the doubt after a step of freeTag into a reason to wait.
func (p *publication) needEverySite(d doubt, err error) error {
	if err != nil || d.heardAll() {
		return err
	}
	return d.notFound(errcode.New(errcode.Unavailable, "an interrupted publish of other files seems to have left the tag %s unused, "+
		"so choose another tag or wait", p.binding))
}
