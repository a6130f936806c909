package names

import (
	"cmp"
	"context"
	"maps"
	"slices"

	corenames "github.com/kettle-swarm/kettle/internal/core/names"
	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node/call"
	"github.com/kettle-swarm/kettle/internal/wire"
)

var errNoDaemon = errcode.New(errcode.Unavailable,
	"no daemon answers, and published names need one that belongs to the fleet; start it with `kettle serve`")

// refresh brings the table up to date with the voters of every site, and gives the other sites its news. The sites that did not
// answer may include this one. It also fails if there is no coordinator, since only that calls the other sites.
func (s *Service) refresh(ctx context.Context) (d doubt, _ error) {
	if s.agree(ctx) != nil {
		d.unanswered, d.trouble = []string{s.cfg.Site}, s.trouble()
		d.slow = d.trouble == "" || d.trouble == corenames.NoLeader
	}
	heard, err := s.consult(ctx, wire.NameSync{Sites: true})
	if err != nil {
		heard.Unanswered = slices.Collect(maps.Keys(s.cfg.Remotes()))
	} else if d.unasked = s.unasked(heard); len(d.unasked) > 0 {
		heard.Unanswered = append(heard.Unanswered, d.unasked...)
		d.trouble = cmp.Or(d.trouble, "this site's coordinator has no --remote for site "+d.unasked[0])
	}
	if d.unanswered = slices.Sorted(slices.Values(append(d.unanswered, heard.Unanswered...))); len(d.unanswered) == 0 {
		d.unfounded = heard.Unfounded
	}
	return d, err
}

// unasked returns the sites that this node names, and its coordinator does not, as while a new site is rolled into the settings.
func (s *Service) unasked(heard wire.SyncReply) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.cfg.Remotes())), func(site string) bool {
		return len(heard.Asked) == 0 || slices.Contains(heard.Asked, site)
	})
}

// DoubtDenial takes the coordinator's word that no node knows an identifier. It makes that a temporary failure if the coordinator
// has not asked all the sites that this node names.
func (s *Service) DoubtDenial(ctx context.Context, denial error) error {
	if len(s.cfg.Remotes()) == 0 {
		return denial
	}
	if d, err := s.refresh(ctx); err != nil || len(d.unasked) > 0 {
		return d.notFound(denial)
	}
	return denial
}

// catchUp is refresh for a command. It waits for as long as the node has no coordinator.
func (s *Service) catchUp(ctx context.Context, waiting func(reason string)) (d doubt, err error) {
	if !s.cfg.Self.IsValid() {
		return d, errNoDaemon
	}
	err = retry(ctx, waiting, func() (err error) {
		d, err = s.refresh(ctx)
		return err
	})
	return d, err
}

// withMajority is catchUp for a change. It waits until this node's own site is among those that answer.
func (s *Service) withMajority(ctx context.Context, waiting func(reason string)) (d doubt, err error) {
	err = retry(ctx, waiting, func() (err error) {
		if d, err = s.refresh(ctx); slices.Contains(d.unanswered, s.cfg.Site) {
			return s.errNoMajority()
		}
		return err
	})
	return d, err
}

// awaitFounding comes before any copy is promised, since only the voters of a founded site could free that again.
func (s *Service) awaitFounding(ctx context.Context, waiting func(reason string)) error {
	return retry(ctx, waiting, func() error {
		if s.cfg.Self.IsValid() && !s.replica.Status().Founded && s.agree(ctx) != nil {
			return s.errNoMajority()
		}
		return nil
	})
}

// withVoters waits until this node has all that its site's voters have confirmed. A site that is not founded has no voters.
func (s *Service) withVoters(ctx context.Context, waiting func(reason string)) error {
	return retry(ctx, waiting, func() error {
		if s.replica.Sync(ctx) != nil {
			return s.errNoMajority()
		}
		_, err := s.consult(ctx, wire.NameSync{Sites: true})
		return err
	})
}

// consult makes this node's table and its coordinator's equal, and has that do what ask says.
func (s *Service) consult(ctx context.Context, ask wire.NameSync) (wire.SyncReply, error) {
	return viaCoordinator(ctx, s,
		func(c *coordinator) (reply wire.SyncReply, _ error) {
			if ask.Sites {
				reply.Unanswered, reply.Unfounded = c.pollSites(ctx)
				reply.Asked = append(c.siteNames(), s.cfg.Site)
			}
			if ask.Keepers {
				reply.Keepers, reply.Full = c.keepersForOtherSites(), s.replica.Status().Full
			}
			return reply, nil
		},
		func(ctx context.Context, to call.Peer) (wire.SyncReply, error) { return s.exchange(ctx, to, ask) })
}

// exchange gives each of two nodes what the other knows, and returns the reply to ask. That takes one round if their
// tables are equal already. If the peer turns out to have lacked something, it is asked again, so its reply covers that.
func (s *Service) exchange(ctx context.Context, with call.Peer, ask wire.NameSync) (wire.SyncReply, error) {
	round := func(ask wire.NameSync) (wire.SyncReply, error) {
		reply, err := call.Node(ctx, s.calls, with, &ask)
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
			if news = news || last.News; max(len(ours.Records), len(last.State.Records)) < maxSynced {
				break // Whatever still differs is newer than the call.
			}
		}
		if err != nil || again || !news {
			return first, err
		}
	}
}

func (s *Service) serveSync(ctx context.Context, from wire.Link, ask *wire.NameSync) (reply wire.SyncReply, err error) {
	news := s.absorb(ask.State)
	agreed := !ask.Agree || s.agree(ctx) == nil
	if agreed && ask.Save {
		agreed = s.save(ctx) == nil
	}
	if ask.Sites {
		reply, err = s.consult(ctx, wire.NameSync{Sites: true})
	} else if ask.Keepers {
		brief, cancel := context.WithTimeout(ctx, memberTimeout/2)
		defer cancel()
		reply, _ = s.consult(brief, wire.NameSync{Keepers: true}) // Names need no coordinator.
	}
	if !agreed {
		reply.Unanswered = []string{s.cfg.Site}
	}
	if from != nil && from.Site() != s.cfg.Site {
		reply.Founded = s.replica.Status().Founded
		reply.Heir = ask.Save && agreed && !s.Drained() && !s.cfg.Spot
	}
	reply.State, reply.News = s.describe(&ask.State), news
	return reply, err
}

// absorb merges what another node has said of its table, and reports whether the table has changed.
func (s *Service) absorb(theirs wire.NameState) (news bool) {
	s.learnNamespaces(theirs.Namespaces)
	if len(theirs.Records) == 0 {
		return false
	}
	before := s.table.Digest()
	s.replica.Learn(theirs.Records...)
	return s.table.Digest() != before
}

// describe returns this node's side of a round, given the other side's last word, or nil in the first round.
func (s *Service) describe(theirs *wire.NameState) wire.NameState {
	ours := wire.NameState{Namespaces: s.namespaces()}
	s.read(func(t *registry.Table) {
		if ours.Digest = t.Digest(); theirs != nil && theirs.Digest != ours.Digest {
			ours.Buckets, ours.Records = t.Buckets(), t.Differing(theirs.Buckets, maxSynced)
		}
	})
	return ours
}
