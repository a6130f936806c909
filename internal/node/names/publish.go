package names

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/node/call"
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
	// Aliases are those of a name that was listed, or that has lost a tag.
	Aliases []registry.Alias `json:"aliases,omitempty"`
	// Keepers are the machines that have promised to keep a published release: two, or two for each share.
	Keepers []wire.Addr `json:"keepers,omitempty"`
	// Unanswered are the sites that will hear of the change only when they are back.
	Unanswered []string `json:"unanswered,omitempty"`
	// Caveat is as in [source.Publication].
	Caveat string `json:"caveat,omitempty"`
	// Files are those of the whole release that was published.
	Files []source.Entry `json:"-"`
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
		waiting(call.ErrNoCoordinator.Message)
		if !pause(ctx, retryPatience, s.greeted) {
			return ctx.Err()
		}
	}
}

// Publish binds a tag to files that are in this node's store. It returns once two lasting machines have them and the
// binding on their disks, and the site's voters have committed the binding.
//
// Both copies are kept before the tag is bound. So a publish that fails for lack of them does not use the tag up, and no
// tag names files that only one machine has, or that may be evicted.
func (s *Service) Publish(ctx context.Context, target source.Target, id manifest.Hash, files []source.Entry,
	waiting func(reason string),
) (Outcome, error) {
	return s.PublishDraft(ctx, Draft{Target: target, ID: id, Files: files}, waiting)
}

// Draft is a release that its publisher may yet give up.
type Draft struct {
	Target source.Target
	ID     manifest.Hash
	Files  []source.Entry
	// Final, if set, reports whether the tag may be bound by now.
	Final func() bool
	// Begun, if set, returns the machines that are taking the files already.
	Begun func() []wire.Addr
	// marks are those of its parts, if it is in parts and they are known.
	inParts bool
	marks   []byte
	// division and holders are as in [wire.PartReply].
	division wire.Division
	holders  []wire.Keeper
	// onlyChecks is set if two other machines keep it already, so that this one need not.
	onlyChecks bool
}

// PublishDraft is Publish, and makes the second copy while it waits for a draft to be final.
func (s *Service) PublishDraft(ctx context.Context, draft Draft, waiting func(reason string)) (Outcome, error) {
	if err := s.awaitFounding(ctx, waiting); err != nil {
		return Outcome{}, err
	}
	target, id, files := draft.Target, draft.ID, draft.Files
	listing := source.Listing{Files: files}
	proposal := wire.Binding{Name: target.Repo, Tag: target.Revision, ID: id, Sum: listing.Sum()}
	if folder, err := listing.ReleaseID(); err == nil && folder != id {
		if proposal.Folder = folder; len(files[0].Path) <= wire.MaxFileName {
			proposal.File = files[0].Path
		}
	}
	proposal.Division = s.chooseDivision(proposal, draft.division)
	p := s.newPublication(s.identify(ctx, proposal), draft, waiting)
	p.mayBeBound = plan.Of(ctx).Generation > 0
	err := p.bind(ctx)
	if err == nil {
		return p.confirm(ctx)
	}
	if taken := errcode.Is(p.check(), errcode.Invalid); taken || !p.mayBeBound {
		p.release()
		return Outcome{}, err
	}
	return Outcome{}, p.unfinished(ctx, err)
}

// identify makes a proposal a publish that no unpublish has seen, unless its command has had one already.
func (s *Service) identify(ctx context.Context, proposal wire.Binding) wire.Binding {
	proposal.Tentative, proposal.Attempt = true, rand.Uint64()
	if earlier := plan.Of(ctx); earlier.Generation > 0 {
		proposal.Nonce, proposal.Generation, proposal.Division = earlier.Nonce, earlier.Generation, earlier.Division
		return proposal
	}
	proposal.Nonce = rand.Uint32()
	s.read(func(t *registry.Table) { proposal = t.Propose(proposal) })
	return proposal
}

// saveElsewhere has a second machine save the table if the site has only one voter, unless it has no other member. The site
// would recover from the loss of that voter's disk with whatever the rest remember.
func (s *Service) saveElsewhere(ctx context.Context) error {
	voters := s.replica.Status().Voters
	others := slices.DeleteFunc(slices.Clone(s.observed().Members), func(a wire.Addr) bool { return slices.Contains(voters, a) })
	if slices.Equal(voters, []wire.Addr{s.cfg.Self}) && len(others) == 0 && s.Drained() {
		return s.saveInAnotherSite(ctx)
	}
	if len(voters) > 1 || len(others) == 0 {
		return nil
	}
	for _, addr := range others {
		brief, cancel := call.WithPatience(ctx, memberTimeout)
		reply, err := s.exchange(brief, s.member(addr), wire.NameSync{Save: true})
		if cancel(); err == nil && len(reply.Unanswered) == 0 {
			return nil
		}
	}
	return errcode.New(errcode.Unavailable, "only one machine has saved the change, so the loss of its disk would undo it; "+
		"start another machine of site %s, or run `kettle give-up` if the others are lost for good", s.cfg.Site)
}

// publication is one call of Publish. Its binding is a proposal until bind has succeeded.
type publication struct {
	*Service
	binding wire.Binding
	draft   Draft
	waiting func(reason string)
	shares  recruiters
	// unasked are the keepers of the shares that are not among those, as the coordinator has named them.
	unasked []wire.Keeper
	// rejected is set from when the voters have refused an attempt, until the keepers have been asked again.
	rejected bool
	// mayBeBound is set once the voters may have been asked.
	mayBeBound bool
	// lasting is set if this node's own copy of the whole counts. Otherwise each share needs two from its recruiter.
	lasting bool
	// freeing has the abandoned publishes whose end not every site has saved yet.
	freeing []wire.Binding
	// referred is set if the voters of another site may have bound the tag.
	referred bool
}

func (s *Service) newPublication(proposal wire.Binding, draft Draft, waiting func(reason string)) *publication {
	p := &publication{Service: s, binding: proposal, draft: draft, waiting: waiting}
	p.shares = s.newRecruiters(registry.Shares(proposal), draft.Files, waiting)
	asSuggested := proposal.Division == draft.division && len(s.liveShares(proposal)) == 0
	for _, r := range p.shares {
		r.twoRacks, r.begun = true, draft.Begun
		if share := r.binding.Share; asSuggested && share > 0 && share <= len(draft.holders) {
			if holder := draft.holders[share-1]; holder.Site == s.cfg.Site && !holder.Spot {
				r.enlist(holder, true)
			}
		}
	}
	return p
}

// findRole sets lasting. A machine that is marked as spot counts as lasting only if the coordinator says that all are marked.
func (p *publication) findRole(ctx context.Context) error {
	othersKeep := p.draft.onlyChecks || p.binding.Division != ""
	if p.lasting = !p.cfg.Spot && !othersKeep; p.lasting || othersKeep {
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
	for _, node := range withNodes(p.shares.chosen(), p.unasked...) {
		addrs = append(addrs, node.Addr)
	}
	return addrs
}

// check returns an error if the table rules the publication out.
func (p *publication) check() (err error) {
	var now wire.Binding
	p.read(func(t *registry.Table) { now, err = t.Bind(p.binding) })
	if errcode.Is(err, errcode.Unavailable) { // An abandoned publish holds the tag, which askVoters frees.
		return nil
	}
	if err == nil && !now.Live() {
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
	p.rejected = false
	return p.shares.recruit(ctx, p.binding, others, func() (bool, error) {
		if err := p.check(); err != nil {
			return false, err
		}
		final := p.draft.Final == nil || p.draft.Final()
		if !p.lasting {
			return final, nil
		}
		request := p.shares[0].request()
		request.Files = p.draft.Files
		own, err := p.copies.keep(*request)
		return final && own == wire.CopyWhole, err
	})
}

// release frees the room that is held for a proposal that cannot be bound. If a node does not hear of it, the proposal lapses there.
func (p *publication) release() {
	var own wire.Binding
	if p.read(func(t *registry.Table) { own, _ = t.Publish(registry.IDOf(p.binding)) }); own.Tentative {
		p.learn(registry.Unpublished(own)) // It has lost its tag.
	}
	for _, r := range p.shares {
		request := r.request()
		request.Withdrawn = true
		_, _ = p.serveKeep(p.ctx, nil, request)
		for _, node := range r.asked {
			p.spawn(func() { _, _ = ask(p.ctx, p.Service, peerOf(node), request, memberTimeout) })
		}
	}
}

// unfinished is the error for a tag that may have been bound. A refusal's code would say that nothing has happened.
func (p *publication) unfinished(ctx context.Context, err error) error {
	if ctx.Err() != nil || errcode.Is(err, errcode.RevisionNotFound) || errcode.Is(err, errcode.Corrupt) {
		return err
	}
	return errcode.New(errcode.Unavailable, "%s may be bound and lack a copy, so publish it again or unpublish it: %v", p.binding, err)
}

// confirm has the keepers save the binding, and tells every site that answers. It makes the outcome of every publish.
func (p *publication) confirm(ctx context.Context) (Outcome, error) {
	var d doubt
	files := p.draft.Files
	if files == nil { // Another part has published the whole, whose list this one has just found.
		files = p.localFiles(p.binding.Sum)
	}
	err := p.secure(ctx)
	if err == nil && p.referred {
		err = p.commit(ctx, p.waiting, registry.Change{Commit: []wire.Binding{p.binding}})
	}
	if err == nil {
		d, err = p.catchUp(ctx, p.waiting)
	}
	if err == nil {
		err = p.check() // A site that was cut off a moment ago may have bound the tag as well, or unpublished it.
	}
	if err != nil {
		return Outcome{}, p.unfinished(ctx, err)
	}
	return Outcome{
		Bindings: []wire.Binding{p.binding}, Keepers: p.keepers(), Unanswered: p.otherSites(d.unanswered), Caveat: d.caveat, Files: files,
	}, nil
}

// bind has two machines keep the files, and then has the tag bound and confirmed.
func (p *publication) bind(ctx context.Context) error {
	if err := p.copies.checkUndrained(); err != nil {
		return err
	}
	p.copies.awaitProbe(ctx)
	if err := p.findRole(ctx); err != nil {
		return err
	}
	if err := p.secure(ctx); err != nil {
		return err
	}
	if err := plan.Settle(ctx, func(own *plan.Plan) {
		own.Nonce, own.Generation, own.Division = p.binding.Nonce, p.binding.Generation, p.binding.Division
	}); err != nil {
		return err
	}
	p.mayBeBound = true
	for p.binding.Sequence == 0 {
		if err := retry(ctx, p.waiting, func() error { return p.askVoters(ctx) }); err != nil {
			return err
		}
	}
	return nil
}

// askVoters has the proposal decided once. After a wait it first makes sure of the keepers again.
func (p *publication) askVoters(ctx context.Context) error {
	if p.rejected || time.Since(p.shares.round()) > beatPause {
		if err := p.secure(ctx); err != nil {
			return err
		}
	}
	if err := p.freeTag(ctx); err != nil {
		return err
	}
	switch bound, referred, err := p.Service.bind(ctx, p.waiting, p.binding); {
	case err != nil:
		p.mayBeBound = !errcode.Is(err, errcode.Invalid) // The tag has other content.
		return err
	case bound.Sequence == 0:
		p.binding.Attempt, p.rejected = rand.Uint64(), true
		return errcode.New(errcode.Unavailable, "a keeper of %s had stopped waiting for the voters, and is asked again", p.binding)
	case !bound.Live(): // An earlier request was bound, and an unpublish has ended it.
		return errcode.New(errcode.RevisionNotFound, "%s has been unpublished meanwhile", p.binding)
	case !bound.Tentative:
		p.binding, p.referred = bound, referred
	}
	if !p.draft.inParts || p.draft.marks != nil { // Otherwise the record would say that it was published whole.
		p.replica.Learn(registry.Home{Key: registry.Key(p.binding), Site: p.cfg.Site, Parts: p.draft.marks}.Record())
	}
	return nil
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
	if bound = s.outcomeOf(proposal); bound.Sequence > 0 { // An answer was lost, or a slow site has given none in time.
		return bound, true, nil
	}
	s.noteUnheard(proposal, d.unanswered)
	reply, err := call.Coordinator(ctx, s.calls, &wire.ReferTag{Proposal: proposal})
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
