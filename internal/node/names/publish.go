package names

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Outcome is the result of Publish, Unpublish or Drain.
type Outcome struct {
	Bindings []wire.Binding
	// Keepers are the machines that have promised to keep a published release.
	Keepers []wire.Addr
	// Unanswered are the sites that will hear of the change only when they are back.
	Unanswered []string
	// Caveat is as in [source.Publication].
	Caveat string
}

// Admit returns an error unless a name is in one of the fleet's namespaces.
func (s *Service) Admit(ctx context.Context, name string, waiting func(reason string)) error {
	if s.cfg.Self.IsValid() && s.Owns(name) { // Every later step asks the fleet anyway.
		return nil
	}
	for {
		informed := s.informed() // Until then, this node may simply not have heard of the namespace.
		if _, err := s.catchUp(ctx, wire.NameSync{Reach: wire.ReachFleet}, waiting); err != nil || s.Owns(name) {
			return err
		}
		if informed {
			return errcode.New(errcode.Invalid, "%[1]s is not one of the fleet's namespaces; check the name, "+
				"or have the operator run `kettle serve` with --namespace %[1]s", source.Namespace(name))
		}
		waiting(errNoRegistrar.Message)
		if !pause(ctx, retryPatience, s.greeted) {
			return ctx.Err()
		}
	}
}

// CheckTag fails as Publish would, if a tag is bound to other files than those with a [source.Listing.Sum]. It asks for that only
// if the tag is bound.
func (s *Service) CheckTag(target source.Target, sum func() (manifest.Hash, error)) error {
	var tagged []wire.Binding
	s.read(func(t *registry.Table) { tagged = t.Tagged(target.Repo, target.Revision) })
	if len(tagged) == 0 {
		return nil
	}
	ours, err := sum()
	if err == nil && !slices.ContainsFunc(tagged, func(b wire.Binding) bool { return b.Sum == ours }) {
		s.read(func(t *registry.Table) {
			_, err = t.Bind(wire.Binding{Name: target.Repo, Tag: target.Revision, Sum: ours})
		})
	}
	return err
}

// Publish binds a tag to files that are in this node's store. It returns once two machines have them and the binding
// on their disks, and a majority of the site has the binding.
//
// The second copy is made before the tag is bound. So a publish that fails does not use the tag up, and the latest tag
// never names files that only one machine has.
func (s *Service) Publish(ctx context.Context, target source.Target, id manifest.Hash, files []source.Entry,
	waiting func(reason string),
) (Outcome, error) {
	listing := source.Listing{Files: files}
	proposal := wire.Binding{Name: target.Repo, Tag: target.Revision, ID: id, Sum: listing.Sum()}
	if folder, err := listing.ReleaseID(); err == nil && folder != id {
		if proposal.Folder = folder; len(files[0].Path) <= wire.MaxFileName {
			proposal.File = files[0].Path
		}
	}
	p := &publication{s.newRecruiter(proposal, files, waiting)}
	defer s.copies.withdraw(registry.Key(proposal))
	if err := p.secure(ctx); err != nil {
		p.release()
		return Outcome{}, err
	}
	if err := p.bind(ctx); err != nil {
		return Outcome{}, err
	}
	heard, err := p.confirm(ctx)
	if err != nil {
		return Outcome{}, p.explainFailure(err)
	}
	d := s.doubtAfter(heard)
	return Outcome{[]wire.Binding{p.binding}, []wire.Addr{s.cfg.Self, p.chosen[0].Addr}, d.unanswered, d.caveat}, nil
}

// Unpublish ends the bindings of a tag. Their keepers then remove the files. It returns once a majority of the site has
// that on their disks, so every majority that answers a later lookup knows of it, even after all have restarted.
func (s *Service) Unpublish(ctx context.Context, target source.Target, waiting func(reason string)) (Outcome, error) {
	heard, err := s.catchUp(ctx, wire.NameSync{Reach: wire.ReachFleet}, waiting)
	if err != nil {
		return Outcome{}, err
	}
	var tagged []wire.Binding
	s.read(func(t *registry.Table) { tagged = t.Tagged(target.Repo, target.Revision) })
	if len(tagged) == 0 {
		return Outcome{}, s.doubtAfter(heard).notFound(errcode.New(errcode.RevisionNotFound,
			"%s was never published; check the name and the tag", target))
	}
	// The first round does not wait for a majority, which may need the room that it frees. Whenever a site answers for
	// the first time, another round ends what that knows besides.
	for unheard, behind := heard.Unanswered, true; behind && err == nil; {
		var ended []wire.Binding
		s.read(func(t *registry.Table) { ended = t.Unpublish(target.Repo, target.Revision) })
		s.learn(ended...)
		heard, err = s.withMajority(ctx, wire.NameSync{Reach: wire.ReachFleet, Spread: true}, waiting)
		still := slices.DeleteFunc(slices.Clone(unheard), func(site string) bool { return !slices.Contains(heard.Unanswered, site) })
		unheard, behind = still, len(still) < len(unheard)
	}
	s.copies.review(ctx)                                             // On a full disk, this makes the room for the save.
	s.saveOrWarn()                                                   // The majority counted this node only if it could save.
	if err == nil && len(heard.Unanswered) >= len(s.cfg.Remotes()) { // No other site has saved it.
		err = s.awaitSecondDisk(ctx, waiting)
	}
	d := s.doubtAfter(heard)
	return Outcome{Bindings: tagged, Unanswered: d.unanswered, Caveat: d.caveat}, err
}

// awaitSecondDisk returns once two machines have saved the table, or no other is left to bring back an older one. One can be a
// majority, and a site recovers from the loss of its disk with whatever the rest remember.
func (s *Service) awaitSecondDisk(ctx context.Context, waiting func(reason string)) error {
	if registry.Serving(s.electorate()) > 2 {
		return nil
	}
	for {
		s.mu.Lock()
		site := s.site
		s.mu.Unlock()
		others := slices.DeleteFunc(slices.Clone(site.Roster), func(a wire.Addr) bool { return a == s.cfg.Self })
		if len(others)+site.Voteless+len(s.mayKnowMore(true)) == 0 {
			return nil
		}
		disks := 0
		if s.save() == nil {
			disks++
		}
		for _, addr := range others {
			brief, cancel := context.WithTimeout(ctx, memberTimeout)
			reply, err := s.exchange(brief, peer{addr: addr, site: s.cfg.Site}, wire.NameSync{Spread: true}, 0)
			if cancel(); err == nil && len(reply.Unanswered) == 0 {
				disks++
			}
			if disks >= 2 {
				return nil
			}
		}
		waiting(fmt.Sprintf("only one machine has saved the change, so the loss of its disk would undo it; start another machine "+
			"of site %s, or run `%s` if the others are lost for good", s.cfg.Site, giveUpCommand))
		if !pause(ctx, retryPatience, nil) {
			return ctx.Err()
		}
	}
}

// withMajority is catchUp for a change. It waits until this node's own site is among those that answer.
func (s *Service) withMajority(ctx context.Context, ask wire.NameSync, waiting func(reason string)) (wire.NameReply, error) {
	for {
		heard, err := s.catchUp(ctx, ask, waiting)
		if err != nil || !slices.Contains(heard.Unanswered, s.cfg.Site) {
			return heard, err
		}
		waiting(noMajority(s.cfg.Site).Error())
		if !pause(ctx, retryPatience, nil) {
			return heard, ctx.Err()
		}
	}
}

func noMajority(site string) error {
	return errcode.New(errcode.Unavailable, "a change of names needs a majority of site %s, on machines that have caught up "+
		"and can save it; see `kettle status`, and run `%s` if the others are lost for good", site, giveUpCommand)
}

// publication is one call of Publish. Its binding is a proposal until bind has succeeded.
type publication struct{ *recruiter }

// check returns an error if the table rules the publication out.
func (p *publication) check() (err error) {
	var now wire.Binding
	p.read(func(t *registry.Table) { now, err = t.Bind(p.binding) })
	if err == nil && p.binding.Sequence > 0 && !now.Live() {
		return errcode.New(errcode.RevisionNotFound, "%s has been unpublished meanwhile", now)
	}
	return err
}

// secure returns once this node and another both say that their copies are whole.
func (p *publication) secure(ctx context.Context) error {
	return p.recruit(ctx, registry.Copies-1, func() (bool, error) {
		if err := p.check(); err != nil {
			return false, err
		}
		request := relyOn(p.binding, p.began)
		request.Files = p.files
		own, err := p.copies.keep(*request)
		return own == wire.CopyWhole, err
	})
}

// release frees the room that other nodes hold for a proposal. If they do not hear of it, that takes proposalLife.
func (p *publication) release() {
	request := wire.NameRequest{Keep: &wire.KeepCopy{Binding: p.binding, Withdrawn: true}}
	for _, node := range p.asked {
		p.spawn(func() { _, _ = p.ask(p.ctx, peerOf(node), request, memberTimeout) })
	}
}

// confirm makes a binding safe. A registrar that was paused or cut off may have bound the tag as well, and nobody may have
// heard of that yet. So the binding is tentative until a majority has saved it and shown no rival, and then a majority saves
// that too. A rival that turns up later loses.
func (p *publication) confirm(ctx context.Context) (heard wire.NameReply, err error) {
	if err := p.secure(ctx); err != nil {
		return heard, err
	}
	for {
		tentative := p.binding.Tentative
		if heard, err = p.withMajority(ctx, wire.NameSync{Reach: wire.ReachFleet, Spread: true}, p.waiting); err == nil {
			err = p.check() // A site that was cut off a moment ago may have bound the tag as well, or unpublished it.
		}
		if err != nil || !tentative {
			return heard, err
		}
		p.binding.Tentative = !p.Service.confirm(p.binding)
	}
}

// confirm is [registry.Table.Confirm], and merges the result.
func (s *Service) confirm(b wire.Binding) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	confirmed, ok := s.table.Confirm(b)
	if ok {
		s.learnLocked(confirmed)
	}
	return ok
}

// explainFailure returns the error for a publish that has failed after its tag was bound.
func (p *publication) explainFailure(err error) error {
	var beaten bool
	p.read(func(t *registry.Table) { beaten = t.Beaten(p.binding) })
	switch {
	case beaten:
		p.learn(registry.Unpublished(p.binding)) // Its keepers are free again.
		return cmp.Or(p.check(), err)
	case errcode.Is(err, errcode.Invalid): // That code would say that nothing has happened.
		return errcode.New(errcode.Unavailable,
			"%s is bound, but may lack a copy, so publish it again or unpublish it: %v", p.binding, err)
	}
	return err
}

// bind has the tag bound by the registrar of the first site, in order of name, that answers. Publishers anywhere in the
// fleet thus meet at one node, which lets only one of them have a tag and counts the tags of a name.
func (p *publication) bind(ctx context.Context) error {
	p.propose()
	for {
		err := p.tryBind(ctx)
		if err == nil || !errcode.From(err).Passing() {
			return err
		}
		p.waiting(err.Error())
		if !pause(ctx, retryPause, nil) {
			return ctx.Err()
		}
	}
}

// propose makes the proposal a publish that no unpublish has seen.
func (p *publication) propose() {
	p.binding.Nonce = rand.Uint32()
	p.read(func(t *registry.Table) { p.binding = t.Propose(p.binding) })
}

func (p *publication) tryBind(ctx context.Context) error {
	reply, err := p.bindInSite(ctx, p.binding, 0)
	if err != nil {
		return err
	}
	if reply.Bound == nil || registry.Key(*reply.Bound) != registry.Key(p.binding) || reply.Bound.Sequence == 0 {
		return errcode.New(errcode.Corrupt, "the registrar bound something else than %s; look for a faulty node", p.binding)
	}
	p.learn(*reply.Bound)
	if !reply.Bound.Live() { // An earlier attempt was bound, and an unpublish has ended it.
		p.propose()
		return errcode.New(errcode.Unavailable, "%s had been unpublished, and is being published again", p.binding)
	}
	p.binding = *reply.Bound
	return nil
}

// bindInSite has this site's registrar deal with a proposal.
func (s *Service) bindInSite(ctx context.Context, proposal wire.Binding, hops int) (reply wire.NameReply, err error) {
	var refusal error
	err = s.viaRegistrar(ctx, hops,
		func(r *registrar) { reply, refusal = r.bind(ctx, proposal) },
		func(ctx context.Context, registrar peer) error {
			// The registrar may be new, and have heard of neither this node nor what it knows.
			if _, err := s.exchange(ctx, registrar, wire.NameSync{}, 0); err != nil {
				return err
			}
			got, err := s.calls.call(ctx, registrar, wire.NameRequest{Bind: &proposal, Hops: hops + 1})
			if err == nil {
				reply = *got
			}
			return err
		})
	if err == nil {
		err = refusal
	}
	return reply, err
}

// bind passes a proposal to the first site that answers, or binds it if that is this one. It needs this site's
// majority either way.
func (r *registrar) bind(ctx context.Context, proposal wire.Binding) (wire.NameReply, error) {
	began := time.Now() // A pause from here on must not put the tag after those that are published meanwhile.
	unanswered := r.refresh(ctx, wire.NameSync{Reach: wire.ReachFleet}).Unanswered
	if slices.Contains(unanswered, r.cfg.Site) {
		return wire.NameReply{}, noMajority(r.cfg.Site)
	}
	r.pollers.Lock()
	sites := maps.Clone(r.sites)
	r.pollers.Unlock()
	for _, site := range slices.Sorted(maps.Keys(sites)) {
		if site > r.cfg.Site || slices.Contains(unanswered, site) {
			continue
		}
		reply, err := r.callSite(ctx, sites[site], func(ctx context.Context, to peer) (*wire.NameReply, error) {
			return r.calls.call(ctx, to, wire.NameRequest{Bind: &proposal})
		})
		if errors.Is(err, errSilent) { // It may have bound the tag. The next attempt either hears so, or finds the site silent.
			err = errcode.New(errcode.Unavailable, "site %s has stopped answering", site)
		}
		if err != nil {
			return wire.NameReply{}, err
		}
		return wire.NameReply{Bound: reply.Bound}, nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.ctx.Err() != nil || ctx.Err() != nil { // The refresh was cut short, so the table may be old.
		return wire.NameReply{}, errNoRegistrar
	}
	bound, err := r.table.Offer(proposal, began)
	if err != nil {
		return wire.NameReply{}, err
	}
	r.learnLocked(bound)
	return wire.NameReply{Bound: &bound}, nil
}
