package names

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/wire"
)

var errNoRegistrar = errcode.New(errcode.Unavailable,
	"this node is not in touch with its site; run `kettle doctor` on it")

// absorb merges what another node has said of its table.
func (s *Service) absorb(theirs wire.NameState) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, b := range theirs.Bindings {
		s.learnLocked(b)
	}
	for _, e := range theirs.Electorates {
		s.learnElectorateLocked(e)
	}
	for _, namespace := range theirs.Namespaces {
		if s.listed[namespace.Name].IsZero() {
			signal(s.wake)
			signal(s.copies.wake)
		}
		if heard := time.Now().Add(-namespace.Age); heard.After(s.listed[namespace.Name]) {
			s.listed[namespace.Name] = heard
		}
	}
	if len(theirs.Bindings) > 0 {
		signal(s.wake)
	}
}

// describe returns this node's side of a round, given the other side's last word, or nil in the first round.
func (s *Service) describe(theirs *wire.NameState, peerSite string) wire.NameState {
	s.mu.Lock()
	defer s.mu.Unlock()
	ours := wire.NameState{Site: s.cfg.Site, Digest: s.table.Digest(), Namespaces: s.namespacesLocked()}
	s.votes.describe(&ours, theirs, peerSite)
	if theirs != nil && theirs.Digest != ours.Digest {
		ours.Buckets = s.table.Buckets()
		ours.Bindings = s.table.Differing(theirs.Buckets, maxSynced)
	}
	return ours
}

// exchange makes this node's table and a peer's equal, and returns the reply to the request that ask describes. That
// takes one round if they are equal already.
func (s *Service) exchange(ctx context.Context, with peer, ask wire.NameSync, hops int) (*wire.NameReply, error) {
	if ask.Spread { // The peer must have our news before it passes its table on.
		if _, err := s.exchange(ctx, with, wire.NameSync{}, 0); err != nil {
			return nil, err
		}
	}
	ask.State = s.describe(nil, with.site)
	var first *wire.NameReply
	for {
		sent := ask // The link may still be reading the last one.
		sent.State.Challenge = s.challenge.Load()
		reply, err := s.calls.call(ctx, with, wire.NameRequest{Sync: &sent, Hops: hops})
		if err != nil {
			return nil, err
		}
		if first == nil {
			first = reply
		}
		s.absorb(reply.State)
		if reply.State.Challenge != 0 {
			s.challenge.Store(reply.State.Challenge)
		}
		ask = wire.NameSync{State: s.describe(&reply.State, with.site)}
		if !equal(ask.State, reply.State) {
			continue
		}
		if first.Informed {
			s.greet()
		}
		return first, nil
	}
}

func equal(a, b wire.NameState) bool { return a.Digest == b.Digest && a.Votes == b.Votes }

func (s *Service) serveSync(ctx context.Context, ask wire.NameSync, hops int) (reply wire.NameReply) {
	s.absorb(ask.State)
	var challenge uint64
	if r := s.ownRegistrar(); r != nil && ask.State.Site == s.cfg.Site {
		challenge = r.heardCall(ask.State, equal(ask.State, s.describe(nil, ask.State.Site)))
	}
	var wanted []uint64
	if ask.Poll != nil {
		wanted = ask.Poll.Wanted
		s.notePoll(ask.Poll.Warnings)
	}
	if ask.Reach != wire.ReachNode {
		var err error
		if reply, err = s.refresh(ctx, ask, hops); err != nil {
			reply.Unanswered = []string{s.cfg.Site}
		}
	} else if ask.Keepers {
		reply.Keepers = []wire.Keeper{s.copies.report(wanted)}
	}
	if ask.State.Site != s.cfg.Site {
		s.mu.Lock()
		reply.Contacts = s.line[:min(len(s.line), maxSample)]
		s.mu.Unlock()
	}
	if ask.Reach == wire.ReachNode && ask.Spread && s.save() != nil {
		reply.Unanswered = []string{s.cfg.Site} // A restart would forget the news, so this node must not be counted.
	}
	reply.Informed = s.informed()
	reply.State = s.describe(&ask.State, ask.State.Site)
	reply.State.Challenge = challenge
	return reply
}

func (s *Service) informed() bool {
	select {
	case <-s.greeted:
		return true
	default:
		return false
	}
}

func (s *Service) notePoll(warnings []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.polled = time.Now()
	s.warnings = warnings
}

// refresh brings the table up to date with all within reach, and returns who did not answer, and the keepers if asked.
func (s *Service) refresh(ctx context.Context, ask wire.NameSync, hops int) (reply wire.NameReply, err error) {
	ask = wire.NameSync{Reach: ask.Reach, Spread: ask.Spread, Keepers: ask.Keepers, Leaving: ask.Leaving}
	err = s.viaRegistrar(ctx, hops,
		func(r *registrar) { reply = r.refresh(ctx, ask) },
		func(ctx context.Context, registrar peer) error {
			got, err := s.exchange(ctx, registrar, ask, hops+1)
			if err == nil {
				reply = *got
			}
			return err
		})
	return reply, err
}

// viaRegistrar calls here if this node is the registrar, and otherwise there, with one member after another until one
// answers. So names still work where the coordinator cannot be reached from this node.
func (s *Service) viaRegistrar(ctx context.Context, hops int, here func(*registrar),
	there func(context.Context, peer) error,
) error {
	for ctx.Err() == nil {
		addr, own, term := s.findRegistrar()
		switch {
		case own != nil:
			here(own)
			if own.ctx.Err() != nil { // The role ended meanwhile, and its polls with it.
				continue
			}
			return ctx.Err()
		case !addr.IsValid() || hops >= maxHops:
			return errNoRegistrar
		}
		attempt, cancel := context.WithTimeout(ctx, callTimeout)
		unwatch := context.AfterFunc(term, cancel)
		err := there(attempt, peer{addr: addr, site: s.cfg.Site})
		unwatch()
		cancel()
		if !errors.Is(err, errSilent) {
			return err
		}
		s.mu.Lock()
		if ctx.Err() == nil && term.Err() == nil {
			s.skipped[addr] = time.Now()
		}
		s.mu.Unlock()
	}
	return ctx.Err()
}

// findRegistrar returns the first member in line that has not just failed to answer, or no address while the site has
// no coordinator. If that member is this node, it takes up the role and returns own. Otherwise it lays the role down.
func (s *Service) findRegistrar() (addr wire.Addr, own *registrar, term context.Context) {
	s.mu.Lock()
	defer s.mu.Unlock()
	i := slices.IndexFunc(s.line, func(a wire.Addr) bool { return time.Since(s.skipped[a]) > skipTime })
	switch {
	case s.ctx.Err() != nil:
	case i >= 0:
		addr = s.line[i]
	case len(s.line) > 0: // The roster does not list this node yet.
		addr = s.cfg.Self
	}
	if leading := addr.IsValid() && addr == s.cfg.Self; leading && s.registrar == nil {
		s.registrar = newRegistrar(s)
		s.workers.Go(s.registrar.run)
	} else if !leading && s.registrar != nil {
		s.registrar.stop()
		s.registrar = nil
	}
	return addr, s.registrar, s.term
}

// ownRegistrar returns nil unless this node has that role.
func (s *Service) ownRegistrar() *registrar {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.registrar
}

// follow learns the fleet's namespaces, and from then on keeps in touch with the registrar if there are any.
func (s *Service) follow() {
	for s.learnNamespaces() != nil {
		if !pause(s.ctx, pollPause, s.wake) {
			return
		}
	}
	s.greet()
	if !s.inUse() { // When a large site starts, these links would double the registrar's memory.
		s.calls.dropIdle()
	}
	for pause(s.ctx, s.tick(pollPause), s.wake) {
		s.mu.Lock()
		forgotten := time.Since(s.polled) > unpolledTime
		s.mu.Unlock()
		if _, own, _ := s.findRegistrar(); own != nil {
			signal(own.wake)
		} else if forgotten && s.inUse() {
			_, _ = s.refresh(s.ctx, wire.NameSync{Reach: wire.ReachSite}, 0) // The next tick tries again.
		}
	}
}

// learnNamespaces makes a node's first exchange. Pulls from the hub wait for it, so one node that knows the namespaces
// is enough, and the whole fleet is asked only when a site starts. If nobody knows them yet, only a site that has
// formed can settle them: a seed with an empty disk that asks itself learns nothing.
func (s *Service) learnNamespaces() (err error) {
	s.mu.Lock()
	// A site may have shrunk since it first reached BootstrapExpect. A coordinator knows that, and is isolated until then.
	formed := !s.site.Isolated &&
		(s.site.Majority || s.site.Coordinator == s.cfg.Self || len(s.line) >= s.cfg.BootstrapExpect)
	s.mu.Unlock()
	if _, own, _ := s.findRegistrar(); own == nil {
		_, err = s.refresh(s.ctx, wire.NameSync{Reach: wire.ReachNode}, 0)
	}
	if err == nil && !s.informed() {
		_, err = s.refresh(s.ctx, wire.NameSync{Reach: wire.ReachFleet}, 0)
	}
	if !formed && !s.informed() {
		return errNoRegistrar
	}
	return err
}

// tick returns d, or a long time in a fleet without namespaces, so that an idle node is not woken for nothing.
func (s *Service) tick(d time.Duration) time.Duration {
	if s.inUse() {
		return d
	}
	return namespaceLife
}
