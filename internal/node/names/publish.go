package names

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/node/plan"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Outcome is the result of a command.
type Outcome struct {
	// Bindings are those that were published, unpublished, listed or handed over.
	Bindings []wire.Binding `json:"bindings"`
	// Conflicts are those tags of a listed name that have several contents, and so cannot be pulled.
	Conflicts []string `json:"conflicts,omitempty"`
	// Keepers are the machines that have promised to keep a published release.
	Keepers []wire.Addr `json:"keepers,omitempty"`
	// Unanswered are the sites that will hear of the change only when they are back.
	Unanswered []string `json:"unanswered,omitempty"`
	// Caveat is as in [source.Publication].
	Caveat string `json:"caveat,omitempty"`
}

// Admit returns an error unless a name is in one of the fleet's namespaces.
func (s *Service) Admit(ctx context.Context, name string, waiting func(reason string)) error {
	if s.cfg.Self.IsValid() && s.Owns(name) { // Every later step asks the fleet anyway.
		return nil
	}
	for {
		informed := s.informed() // Until then, this node may simply not have heard of the namespace.
		if _, err := s.catchUp(ctx, waiting); err != nil || s.Owns(name) {
			return err
		}
		if informed {
			return errcode.New(errcode.Invalid, "%[1]s is not one of the fleet's namespaces; check the name, "+
				"or have the operator run `kettle serve` with --namespace %[1]s", source.Namespace(name))
		}
		waiting(errNoCoordinator.Message)
		if !pause(ctx, retryPatience, s.greeted) {
			return ctx.Err()
		}
	}
}

// Publish binds a tag to files that are in this node's store. It returns once two lasting machines have them and the
// binding on their disks, and the site's voters have committed the binding.
//
// The second copy is made before the tag is bound. So a publish that fails does not use the tag up, and the latest tag
// never names files that only one machine has.
func (s *Service) Publish(ctx context.Context, target source.Target, id manifest.Hash, files []source.Entry,
	waiting func(reason string),
) (Outcome, error) {
	return s.PublishDraft(ctx, Draft{Target: target, ID: id, Files: files, Final: func() bool { return true }}, waiting)
}

// Draft is a release that its publisher may yet give up.
type Draft struct {
	Target source.Target
	ID     manifest.Hash
	Files  []source.Entry
	// Final reports whether the tag may be bound by now.
	Final func() bool
}

// PublishDraft is Publish, and makes the second copy while it waits for a draft to be final.
func (s *Service) PublishDraft(ctx context.Context, draft Draft, waiting func(reason string)) (Outcome, error) {
	target, id, files := draft.Target, draft.ID, draft.Files
	listing := source.Listing{Files: files}
	proposal := wire.Binding{Name: target.Repo, Tag: target.Revision, ID: id, Sum: listing.Sum()}
	if folder, err := listing.ReleaseID(); err == nil && folder != id {
		if proposal.Folder = folder; len(files[0].Path) <= wire.MaxFileName {
			proposal.File = files[0].Path
		}
	}
	if err := s.copies.checkUndrained(); err != nil {
		return Outcome{}, err
	}
	p := &publication{recruiter: s.newRecruiter(proposal, files, waiting), final: draft.Final}
	if err := p.findRole(ctx); err != nil {
		return Outcome{}, err
	}
	defer s.copies.withdraw(registry.Key(proposal))
	if err := p.secure(ctx); err != nil {
		p.release()
		return Outcome{}, err
	}
	if err := p.bind(ctx); err != nil {
		return Outcome{}, err
	}
	d, err := p.confirm(ctx)
	if errcode.Is(err, errcode.Invalid) { // That code would say that nothing has happened.
		err = errcode.New(errcode.Unavailable, "%s is bound, but may lack a copy, so publish it again or unpublish it: %v", p.binding, err)
	}
	if err != nil {
		return Outcome{}, err
	}
	return Outcome{Bindings: []wire.Binding{p.binding}, Keepers: p.keepers(), Unanswered: s.otherSites(d.unanswered), Caveat: d.caveat}, nil
}

// saveElsewhere has a second machine save the table if the site has only one voter, unless it has no other member. The site
// would recover from the loss of that voter's disk with whatever the rest remember.
func (s *Service) saveElsewhere(ctx context.Context) error {
	voters := s.replica.Status().Voters
	others := slices.DeleteFunc(slices.Clone(s.observed().Members), func(a wire.Addr) bool { return slices.Contains(voters, a) })
	if len(voters) > 1 || len(others) == 0 {
		return nil
	}
	for _, addr := range others {
		brief, cancel := context.WithTimeout(ctx, memberTimeout)
		reply, err := s.exchange(brief, peer{addr: addr, site: s.cfg.Site}, wire.NameSync{Save: true}, 0)
		if cancel(); err == nil && len(reply.Unanswered) == 0 {
			return nil
		}
	}
	return errcode.New(errcode.Unavailable, "only one machine has saved the change, so the loss of its disk would undo it; "+
		"start another machine of site %s, or run `kettle give-up` if the others are lost for good", s.cfg.Site)
}

// publication is one call of Publish. Its binding is a proposal until bind has succeeded.
type publication struct {
	*recruiter
	final func() bool // as in Draft
	// lasting is set if this node's own copy counts. Otherwise it is only the source of two others.
	lasting bool
	// referred is set if the voters of another site have bound the tag.
	referred bool
}

// findRole sets lasting. A machine that is marked as spot counts as lasting only if the coordinator says that all are marked.
func (p *publication) findRole(ctx context.Context) error {
	if p.lasting = !p.cfg.Spot; p.lasting {
		return nil
	}
	placed, err := p.place(ctx, wire.PlaceCopy{Beside: p.asKeeper()}, p.waiting)
	p.lasting = placed.Lasting
	return err
}

func (p *publication) keepers() (addrs []wire.Addr) {
	if p.lasting {
		addrs = append(addrs, p.cfg.Self)
	}
	for _, node := range p.chosen {
		addrs = append(addrs, node.Addr)
	}
	return addrs
}

// check returns an error if the table rules the publication out.
func (p *publication) check() (err error) {
	var now wire.Binding
	p.read(func(t *registry.Table) { now, err = t.Bind(p.binding) })
	if err == nil && p.binding.Sequence > 0 && !now.Live() {
		return errcode.New(errcode.RevisionNotFound, "%s has been unpublished meanwhile", now)
	}
	return err
}

// secure returns once two lasting machines say that their copies are whole.
func (p *publication) secure(ctx context.Context) error {
	others := registry.Copies
	if p.lasting {
		others--
	}
	return p.recruit(ctx, others, func() (bool, error) {
		if err := p.check(); err != nil {
			return false, err
		}
		final := p.final()
		if !p.lasting {
			return final, nil
		}
		request := relyOn(p.binding, p.began)
		request.Files = p.files
		own, err := p.copies.keep(*request)
		return final && own == wire.CopyWhole, err
	})
}

// release frees the room that other nodes hold for a proposal. If they do not hear of it, that takes proposalLife.
func (p *publication) release() {
	request := wire.NameRequest{Keep: &wire.KeepCopy{Binding: p.binding, Withdrawn: true}}
	for _, node := range p.asked {
		p.spawn(func() { _, _ = p.ask(p.ctx, peerOf(node), request, memberTimeout) })
	}
}

// confirm has the keepers save the binding, and tells every site that answers.
func (p *publication) confirm(ctx context.Context) (d doubt, err error) {
	if err := p.secure(ctx); err != nil {
		return d, err
	}
	if p.referred {
		if err := p.commit(ctx, p.waiting, registry.Change{Commit: []wire.Binding{p.binding}}); err != nil {
			return d, err
		}
	}
	if d, err = p.catchUp(ctx, p.waiting); err != nil {
		return d, err
	}
	return d, p.check() // A site that was cut off a moment ago may have bound the tag as well, or unpublished it.
}

// bind has the tag bound. While it waits it renews the copies, so the tag is not bound to files that have been given up.
func (p *publication) bind(ctx context.Context) error {
	if err := p.identify(ctx); err != nil {
		return err
	}
	return retry(ctx, p.waiting, func() error {
		if time.Since(p.round) > beatPause {
			if err := p.secure(ctx); err != nil {
				return err
			}
		}
		proposal := p.binding
		proposal.Secured = p.round.UnixMilli()
		bound, referred, err := p.Service.bind(ctx, p.waiting, proposal)
		if err == nil && bound.Sequence == 0 { // The leader's clock may differ from this one.
			proposal.Secured += bound.Secured - time.Now().UnixMilli()
			bound, referred, err = p.Service.bind(ctx, p.waiting, proposal)
		}
		switch {
		case err != nil:
			return err
		case bound.Sequence == 0:
			return errcode.New(errcode.Unavailable, "the request to bind %s took too long to reach the voters", p.binding)
		case !bound.Live(): // An earlier attempt was bound, and an unpublish has ended it.
			return errcode.New(errcode.RevisionNotFound, "%s has been unpublished meanwhile", p.binding)
		}
		p.binding, p.referred = bound, referred
		return nil
	})
}

// identify makes the proposal a publish that no unpublish has seen, unless its command has had one already.
func (p *publication) identify(ctx context.Context) error {
	if earlier := plan.Of(ctx); earlier.Generation > 0 {
		p.binding.Nonce, p.binding.Generation = earlier.Nonce, earlier.Generation
		return nil
	}
	p.binding.Nonce = rand.Uint32()
	p.read(func(t *registry.Table) { p.binding = t.Propose(p.binding) })
	return plan.Settle(ctx, func(own *plan.Plan) { own.Nonce, own.Generation = p.binding.Nonce, p.binding.Generation })
}

// bind has a proposal decided by the voters of the first site, in order of name, that answers. Publishers anywhere in the
// fleet thus meet in one log, which lets only one of them have a tag. It needs this site's voters either way.
// The result is a [registry.Verdict]'s Bound.
func (s *Service) bind(ctx context.Context, waiting func(reason string), proposal wire.Binding,
) (bound wire.Binding, referred bool, _ error) {
	d, err := s.refresh(ctx)
	switch {
	case slices.Contains(d.unanswered, s.cfg.Site):
		return bound, false, s.errNoMajority()
	case err != nil:
		return bound, false, err
	}
	reply, err := s.askCoordinator(ctx, wire.NameRequest{Refer: &proposal})
	switch {
	case err != nil:
		return bound, false, err
	case reply.Bound == nil:
	case registry.Key(*reply.Bound) != registry.Key(proposal):
		return bound, false, errcode.New(errcode.Corrupt, "another site bound something else than %s; look for a faulty node", proposal)
	case reply.Bound.Sequence == 0:
		return *reply.Bound, true, nil
	default:
		s.learn(*reply.Bound)
		return *reply.Bound, true, nil
	}
	bound, err = s.propose(ctx, waiting, registry.Change{Bind: &proposal})
	return bound, false, err
}
