package names

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Invariant: once a keeper has told a publisher that its copy is whole, it keeps that for as long as the proposal can be bound,
// restarts included. A proposal ends when it has been bound, when its publisher says that it will not be, or when the voters
// have recorded its lapse. The clock only says when to ask for that.

// openProposal is a keeper's state of one that has not ended.
type openProposal struct {
	renewed time.Time
	// saved is set once the disk has it. Only then is its publisher told that the copy is whole.
	saved bool
	// problem is why the last attempt to save it has failed.
	problem error
}

func (c *copies) proposalOf(request wire.KeepCopy) proposalID {
	return proposalID{Nonce: request.Binding.Nonce, Attempt: request.Binding.Attempt, Site: cmp.Or(request.Site, c.service.cfg.Site)}
}

// open starts or renews a proposal. The caller holds mu.
func (k *keptCopy) open(p proposalID) *openProposal {
	if k.proposals == nil {
		k.proposals = map[proposalID]*openProposal{}
	}
	open := cmp.Or(k.proposals[p], &openProposal{})
	k.proposals[p], open.renewed = open, time.Now()
	return open
}

func (k *keptCopy) isProposed() bool { return len(k.proposals) > 0 }

// endProposal ends one that can no longer be bound.
func (c *copies) endProposal(key uint64, p proposalID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if k := c.byKey[key]; k != nil {
		// A fetch ends at once, or it would go on if other machines' copies had the tag bound first.
		if delete(k.proposals, p); k.isUnbound() && !k.isProposed() && !k.relied && !c.kept.State(key).Whole {
			c.forget(key)
			signal(c.service.wake)
		}
		signal(c.wake)
	}
}

// outcomeOf returns a proposal's publish if that has been confirmed or has ended, and otherwise zero.
func (s *Service) outcomeOf(proposal wire.Binding) (outcome wire.Binding) {
	s.read(func(t *registry.Table) {
		if publish, _ := t.Publish(registry.IDOf(proposal)); !publish.Tentative || !publish.Live() {
			outcome = publish
		}
	})
	return outcome
}

// proposed returns one of the copy's proposals as its publisher has it.
func (k *keptCopy) proposed(p proposalID) wire.Binding {
	proposal := k.binding
	proposal.Nonce, proposal.Attempt = p.Nonce, p.Attempt
	return proposal
}

// endBoundProposals ends those that have an outcome. The caller holds mu.
func (c *copies) endBoundProposals(k *keptCopy) {
	maps.DeleteFunc(k.proposals, func(p proposalID, _ *openProposal) bool {
		return c.service.outcomeOf(k.proposed(p)).Sequence > 0
	})
}

// saveProposals makes the disk say for which proposals a whole copy is kept.
func (c *copies) saveProposals(key uint64) {
	c.promising.Lock()
	defer c.promising.Unlock()
	c.mu.Lock()
	k := c.byKey[key]
	if k == nil {
		c.mu.Unlock()
		return
	}
	s, open := c.kept.State(key), maps.Clone(k.proposals)
	record := proposalRecord{promise{k.binding, s.Listed}, slices.Collect(maps.Keys(open))}
	due := s.Whole && slices.ContainsFunc(record.Proposals, func(p proposalID) bool { return !open[p].saved })
	outdated := len(open) == 0 && c.isPromised(key, k)
	relied := k.relied
	k.relied = relied || due
	c.mu.Unlock()
	switch {
	case outdated: // If the record stays, the next process finds that its proposals have ended.
		c.proposals.Drop(key)
		c.kept.Erase()
	case due:
		err := c.proposals.Save(c.service.ctx, key, record)
		defer c.service.host.KeptChanged()
		c.mu.Lock()
		defer c.mu.Unlock()
		k.relied = relied || err == nil
		for _, p := range open {
			if !p.saved {
				p.saved, p.problem = err == nil, err
			}
		}
	}
}

// watchProposals calls endAbandoned now and then, for as long as there is any copy.
func (c *copies) watchProposals() {
	for s := c.service; pause(s.ctx, checkPause, nil); {
		c.endAbandoned()
		c.mu.Lock()
		idle := len(c.byKey) == 0
		c.mu.Unlock()
		if idle {
			pause(s.ctx, namespaceLife, c.gained)
		}
	}
}

// endAbandoned ends the proposals whose publishers have fallen silent, and the copies that those have left behind.
func (c *copies) endAbandoned() {
	if err := c.lapse(c.service.ctx, false, func(string) {}); err != nil {
		c.service.cfg.Log.Debug("keeping the files of an abandoned publish for now", "reason", err)
	}
	c.endStranded()
}

// lapse ends the proposals that have not been renewed in time, once no site can bind them any more. One that was bound
// after all is in the table by then. On a machine that is leaving it ends them all, and does not wait for a silent site.
func (c *copies) lapse(ctx context.Context, leaving bool, waiting func(reason string)) error {
	s := c.service
	stale := c.takeStale(leaving)
	if len(stale) == 0 {
		return nil
	}
	var silent []string
	spareUndecided := func() error {
		d, err := s.withMajority(ctx, waiting)
		silent = union(silent, d.unanswered)
		maps.DeleteFunc(stale, func(_ wire.Binding, p proposalID) bool {
			return !leaving && len(silent) > 0 && silent[0] <= p.Site
		})
		return err
	}
	if err := spareUndecided(); err != nil || len(stale) == 0 {
		return err
	}
	var changes []registry.Change
	for proposal := range stale {
		changes = append(changes, registry.Change{Lapse: &proposal})
	}
	d, err := s.commitEverywhere(ctx, waiting, changes...)
	if silent = d.unanswered; err == nil {
		err = spareUndecided()
	}
	if err != nil {
		return err
	}
	for proposal, p := range stale {
		c.endProposal(registry.CopyKey(proposal), p)
	}
	return nil
}

// takeStale returns the proposals that are due to lapse, or all, and puts off their next turn. It ends those on which no
// publisher can have relied.
func (c *copies) takeStale(all bool) map[wire.Binding]proposalID {
	c.mu.Lock()
	defer c.mu.Unlock()
	stale := map[wire.Binding]proposalID{}
	for key, k := range c.byKey {
		life := proposalLife
		if b, _ := c.service.binding(key); !b.Live() {
			life = revivalLife
		}
		for p, open := range k.proposals {
			switch {
			case !all && time.Since(open.renewed) < life:
			case open.saved:
				open.renewed = time.Now()
				stale[k.proposed(p)] = p
			default:
				delete(k.proposals, p)
				signal(c.wake)
			}
		}
	}
	return stale
}
