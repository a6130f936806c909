package names

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

var errUnpublished = errors.New("the release has been unpublished")

// Drain returns once no published release depends on this node, with those that it has handed over. From the call until
// one with undo, and across restarts, the node takes on no release and lets no other node give one up on its word.
func (s *Service) Drain(ctx context.Context, undo bool, waiting func(reason string)) (outcome Outcome, _ error) {
	if undo {
		return outcome, s.copies.setDrained(false)
	}
	if _, err := s.catchUp(ctx, wire.NameSync{}, waiting); err != nil { // A node without peers must not be marked.
		return outcome, err
	}
	if err := s.copies.setDrained(true); err != nil {
		return outcome, err
	}
	// Spread passes on any binding that only this node has heard of.
	heard, err := s.catchUp(ctx, wire.NameSync{Reach: wire.ReachFleet, Spread: true, Keepers: true}, waiting)
	if err != nil {
		return outcome, err
	}
	outcome.Unanswered = heard.Unanswered
	for _, b := range s.dependants(registry.NewCopyIndex(heard.Keepers)) {
		if err := s.handOver(ctx, b, waiting); err == nil {
			outcome.Bindings = append(outcome.Bindings, b)
		} else if !errors.Is(err, errUnpublished) {
			return outcome, err
		}
	}
	return outcome, nil
}

// Drained reports whether the node has been drained, and keeps no release.
func (s *Service) Drained() bool {
	s.copies.mu.Lock()
	defer s.copies.mu.Unlock()
	return s.copies.drained && len(s.copies.byKey) == 0
}

// KeptElsewhere returns those of some identifiers that two other nodes keep, given the outcome of a drain. It has their
// copies hashed, and waits for any repair that they need.
func (s *Service) KeptElsewhere(ctx context.Context, ids []manifest.Hash, drained Outcome, waiting func(reason string),
) (map[manifest.Hash]bool, error) {
	heard, err := s.catchUp(ctx, wire.NameSync{Reach: wire.ReachFleet, Keepers: true}, waiting)
	if err != nil {
		return nil, err
	}
	index := registry.NewCopyIndex(slices.DeleteFunc(heard.Keepers, func(node wire.Keeper) bool { return node.Addr == s.cfg.Self }))
	kept := map[manifest.Hash]bool{}
	for _, b := range drained.Bindings {
		kept[b.ID], kept[b.Folder] = true, true
	}
	var bindings map[uint64]wire.Binding
	s.read(func(t *registry.Table) { bindings = maps.Collect(t.All()) })
	for key, b := range bindings {
		keepers := index.Having(key, wire.CopyWhole)
		wanted := slices.Contains(ids, b.ID) || !b.Folder.IsZero() && slices.Contains(ids, b.Folder)
		if !wanted || kept[b.ID] || !b.Live() || len(keepers) < registry.Copies {
			continue
		}
		r := s.newRecruiter(b, s.localFiles(b.Sum), waiting)
		r.chosen = slices.Clone(keepers[:registry.Copies])
		waiting(fmt.Sprintf("the keepers of %s are checking their copies", b))
		if err := r.recruit(ctx, registry.Copies, s.whilePublished(key)); err == nil {
			kept[b.ID], kept[b.Folder] = true, true
		} else if !errors.Is(err, errUnpublished) {
			return nil, err
		}
	}
	delete(kept, manifest.Hash{})
	return kept, nil
}

// whilePublished returns a recruiter's test that ends its work if a binding is unpublished.
func (s *Service) whilePublished(key uint64) func() (bool, error) {
	return func() (bool, error) {
		if now, _ := s.binding(key); !now.Live() {
			return false, errUnpublished
		}
		return true, nil
	}
}

// dependants returns the releases that this node keeps, and those that it has pulled and that lack a keeper.
func (s *Service) dependants(index *registry.CopyIndex) []wire.Binding {
	var bindings map[uint64]wire.Binding
	s.read(func(t *registry.Table) { bindings = maps.Collect(t.All()) })
	maps.DeleteFunc(bindings, func(key uint64, b wire.Binding) bool {
		switch keepers := len(index.Having(key, wire.CopyWhole)); {
		case !b.Live() || s.copies.has(key):
			return !b.Live()
		case len(index.Having(key, wire.CopyWhole, wire.CopyFilling, wire.CopyStalled)) == 0:
			return !s.cached(b)
		default: // A keeper may need any of its files for a repair.
			stored := func(e source.Entry) bool { return e.Key.Size > 0 && s.host.Has([]source.Entry{e}) }
			return keepers >= registry.Copies || !slices.ContainsFunc(s.localFiles(b.Sum), stored)
		}
	})
	return slices.Collect(maps.Values(bindings))
}

// handOver gets two other nodes to keep a release, and then gives up this node's copy.
func (s *Service) handOver(ctx context.Context, b wire.Binding, waiting func(reason string)) error {
	key := registry.Key(b)
	err := s.newRecruiter(b, s.localFiles(b.Sum), waiting).recruit(ctx, registry.Copies, s.whilePublished(key))
	if err != nil {
		return err
	}
	s.copies.giveUp(key, func(*keptCopy) bool { return s.copies.drained })
	if s.copies.has(key) {
		return errcode.New(errcode.Invalid, "the drain was undone meanwhile")
	}
	return nil
}

// setDrained also ends the copies for publishes that are under way, whose publishers then turn to another node.
func (c *copies) setDrained(drained bool) error {
	c.promising.Lock()
	defer c.promising.Unlock()
	if err := c.service.folder.SetDrained(drained); err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.drained = drained
	clear(c.refused)
	for key, k := range c.byKey {
		if b, bound := c.service.binding(key); drained && k.isProposal() && (!bound || !b.Live()) {
			c.forget(key)
		}
	}
	return nil
}

func (c *copies) has(key uint64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.byKey[key] != nil
}
