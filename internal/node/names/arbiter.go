package names

import (
	"context"
	"slices"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/node/call"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Moves of aliases and retirements are decided by the voters of one site, the arbiter, whose leader refuses an alias of a tag that has
// ended and spares a tag that has an alias. Sites that do not answer each other have different arbiters; see [registry.Absence].

// decision says where a change was decided.
type decision struct {
	// referred is set if another site's voters have decided. This site's have then yet to save the outcome.
	referred bool
	// silent are the sites that the arbiter has decided without.
	silent []string
}

// decide has the arbiter decide a move or a retirement. The table must be up to date, apart from some silent sites.
// After an error that may pass, the change may take effect all the same.
func (s *Service) decide(ctx context.Context, waiting func(reason string), change registry.Change, silent []string) (decision, error) {
	if change = s.sparing(change, silent); len(s.cfg.Remotes()) > 0 && !change.IsEmpty() {
		reply, err := call.Coordinator(ctx, s.calls, &wire.NameChange{Command: change.Encode(), Refer: true})
		if silent = union(silent, reply.Unanswered); err != nil || reply.Referred {
			return decision{referred: true, silent: silent}, err
		}
	}
	return decision{silent: silent}, s.decideHere(ctx, waiting, change, silent)
}

func (s *Service) decideHere(ctx context.Context, waiting func(reason string), change registry.Change, silent []string) (err error) {
	if change = s.sparing(change, silent); !change.IsEmpty() {
		_, err = s.propose(ctx, waiting, change)
	}
	return err
}

func (s *Service) sparing(change registry.Change, silent []string) registry.Change {
	s.read(func(t *registry.Table) { change = t.Sparing(change, silent) })
	return change
}

// arbitrate answers a [wire.NameChange] that has Refer or Decide.
func (c *coordinator) arbitrate(ctx context.Context, request wire.NameChange, change registry.Change) (reply wire.ChangeReply, err error) {
	if request.Decide {
		if len(c.silentSites()) > 0 { // They may be back.
			reply.Unanswered, _ = c.pollSites(ctx)
		}
		return reply, c.decideHere(ctx, func(string) {}, change, reply.Unanswered)
	}
	arbiter := c.arbiter()
	if arbiter == nil {
		return wire.ChangeReply{Unanswered: c.silentSites()}, nil
	}
	reply, err = callFirstSite(ctx, c, arbiter, &wire.NameChange{Command: request.Command, Decide: true})
	reply.Referred = true
	return reply, err
}

// arbiter is firstSite, and also passes over this site while it is full, as the others then do.
func (c *coordinator) arbiter() *poller {
	if first := c.firstSite(); first != nil || !c.replica.Status().Full {
		return first
	}
	sites := c.enlist()
	c.guard.Lock()
	defer c.guard.Unlock()
	if i := slices.IndexFunc(sites, func(p *poller) bool { return p.answered && !p.full }); i >= 0 {
		return sites[i]
	}
	return nil
}

// noteUnheard records that some sites will not hear of a proposal's tag as it is bound.
func (s *Service) noteUnheard(proposal wire.Binding, silent []string) {
	var records [][]byte
	s.read(func(t *registry.Table) { records = t.Unheard(proposal, s.cfg.Site, silent) })
	if len(records) > 0 {
		s.replica.Learn(records...)
	}
}

// noteHeard takes that back for a site that has answered its last poll.
func (c *coordinator) noteHeard(p *poller) {
	var records [][]byte
	c.read(func(t *registry.Table) { records = t.Heard(p.site, c.cfg.Site) })
	if len(records) > 0 && !slices.Contains(c.silentSites(), p.site) {
		c.replica.Learn(records...)
	}
}
