package names

import (
	"context"
	"maps"
	"slices"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/wire"
)

var errNoDaemon = errcode.New(errcode.Unavailable,
	"no daemon answers, and published names need one that belongs to the fleet; start it with `kettle serve`")

// refresh brings the table up to date with the voters of every site, and theirs with it. It returns the sites that did not
// answer, which may include this one. It also fails if there is no coordinator, since only that calls the other sites.
func (s *Service) refresh(ctx context.Context) (unanswered []string, _ error) {
	if s.agree(ctx) != nil {
		unanswered = []string{s.cfg.Site}
	}
	heard, err := s.consult(ctx, wire.NameSync{Sites: true}, 0)
	if err != nil {
		heard.Unanswered = slices.Collect(maps.Keys(s.cfg.Remotes()))
	}
	return slices.Sorted(slices.Values(append(unanswered, heard.Unanswered...))), err
}

// catchUp is refresh for a command. It waits for as long as the node has no coordinator.
func (s *Service) catchUp(ctx context.Context, waiting func(reason string)) (unanswered []string, err error) {
	if !s.cfg.Self.IsValid() {
		return nil, errNoDaemon
	}
	err = retry(ctx, waiting, func() (err error) {
		unanswered, err = s.refresh(ctx)
		return err
	})
	return unanswered, err
}

// withMajority is catchUp for a change. It waits until this node's own site is among those that answer.
func (s *Service) withMajority(ctx context.Context, waiting func(reason string)) (unanswered []string, err error) {
	err = retry(ctx, waiting, func() (err error) {
		if unanswered, err = s.refresh(ctx); slices.Contains(unanswered, s.cfg.Site) {
			return s.errNoMajority()
		}
		return err
	})
	return unanswered, err
}

// consult makes this node's table and its coordinator's equal, and has that do what ask says.
func (s *Service) consult(ctx context.Context, ask wire.NameSync, hops int) (wire.NameReply, error) {
	return s.viaCoordinator(ctx, hops,
		func(c *coordinator) (reply wire.NameReply, _ error) {
			if ask.Sites {
				reply.Unanswered = c.pollSites(ctx)
			}
			if ask.Keepers {
				reply.Keepers = c.keepersForOtherSites()
			}
			return reply, nil
		},
		func(ctx context.Context, to peer) (wire.NameReply, error) { return s.exchange(ctx, to, ask, hops+1) })
}

// exchange gives each of two nodes what the other knows, and returns the reply to ask. That takes one round if their
// tables are equal already. If the peer turns out to have lacked something, it is asked again, so its reply covers that.
func (s *Service) exchange(ctx context.Context, with peer, ask wire.NameSync, hops int) (wire.NameReply, error) {
	round := func(ask wire.NameSync) (wire.NameReply, error) {
		reply, err := s.calls.call(ctx, with, wire.NameRequest{Sync: &ask, Hops: hops})
		s.absorb(reply.State)
		return reply, err
	}
	for again := false; ; again = true {
		ask.State = s.describe(nil)
		first, err := round(ask)
		news := false
		for last := first; err == nil; {
			ours := s.describe(&last.State)
			if ours.Digest == last.State.Digest {
				break
			}
			last, err = round(wire.NameSync{State: ours})
			if news = news || last.News; max(len(ours.Bindings), len(last.State.Bindings)) < maxSynced {
				break // Whatever still differs is newer than the call.
			}
		}
		if err != nil || again || !news {
			return first, err
		}
	}
}

func (s *Service) serveSync(ctx context.Context, ask wire.NameSync, hops int) (reply wire.NameReply, err error) {
	news := s.absorb(ask.State)
	agreed := !ask.Agree || s.agree(ctx) == nil
	if ask.Sites {
		reply, err = s.consult(ctx, wire.NameSync{Sites: true}, hops)
	} else if ask.Keepers {
		brief, cancel := context.WithTimeout(ctx, memberTimeout/2)
		defer cancel()
		reply, _ = s.consult(brief, wire.NameSync{Keepers: true}, hops) // Names need no coordinator.
		reply.Contacts = s.contacts()
	}
	if !agreed {
		reply.Unanswered = []string{s.cfg.Site}
	}
	reply.State, reply.News = s.describe(&ask.State), news
	return reply, err
}

// contacts returns a few members for another site to call, the coordinator first.
func (s *Service) contacts() []wire.Addr {
	site := s.observed()
	if !site.Coordinator.IsValid() {
		return nil
	}
	return distinct([]wire.Addr{site.Coordinator}, site.Members[:min(len(site.Members), maxSample)])
}

// absorb merges what another node has said of its table, and reports whether any binding was news.
func (s *Service) absorb(theirs wire.NameState) (news bool) {
	s.learnNamespaces(theirs.Namespaces)
	return s.learn(theirs.Bindings...)
}

// describe returns this node's side of a round, given the other side's last word, or nil in the first round.
func (s *Service) describe(theirs *wire.NameState) wire.NameState {
	s.mu.Lock()
	defer s.mu.Unlock()
	ours := wire.NameState{Digest: s.table.Digest(), Namespaces: s.namespacesLocked()}
	if theirs != nil && theirs.Digest != ours.Digest {
		ours.Buckets = s.table.Buckets()
		ours.Bindings = s.table.Differing(theirs.Buckets, maxSynced)
	}
	return ours
}
