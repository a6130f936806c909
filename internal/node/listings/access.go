package listings

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/access"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/node/loop"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/catalog"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// This file asks the origin on behalf of one caller: a caller gets a file only if the origin has recently let that caller
// read the commit that lists the file. Every interface of the node gets its listing from Resolve and its bytes from Fetch,
// and both apply the rule. What nodes remember about an identifier only says which commit to ask the hub about.
//
// Lookups go through the site's coordinator, so the hub is asked once for each token and not once for each node. While
// the hub is failing, nodes answer with the listings that they remember.

const (
	// AccessLife is how long whatever keeps a result of Resolve may use it, while [Service.Allows] agrees.
	AccessLife = access.RenewAfter

	// PinSearchTime is how long the fleet has to find a pin after a refusal.
	PinSearchTime = 2500 * time.Millisecond
	// anonymousTime bounds the anonymous lookup that is tried when the hub has rate-limited a caller's token. A
	// remembered listing is used only after that.
	anonymousTime = PinSearchTime + 500*time.Millisecond
	// spareRepeats is how often a search for an identifier may name a repository that has refused already, beyond once
	// for each of them.
	spareRepeats = 3
)

// Resolve returns the listing of a target's files, if the token may read them. It sets remembered if the origin could
// not answer and an earlier listing was used instead. It retries temporary failures, and calls waiting with the reason.
func (s *Service) Resolve(ctx context.Context, target source.Target, token string, waiting func(reason string),
) (_ source.Listing, remembered bool, err error) {
	for began := time.Now(); ; {
		var r resolution
		switch kind := target.Origin(); {
		case kind == source.NoOrigin:
			r, err = s.resolveID(ctx, target, token, waiting)
		case kind.HasRevisions():
			r, err = s.resolveRepo(ctx, target, token, waiting)
		default:
			r, err = s.resolveURL(ctx, target, token, freshness{since: time.Now()}, waiting)
		}
		away, doubted := errors.AsType[pinAwayError](err)
		if !doubted || awaitedPin(err, began) {
			return r.Listing, r.Remembered, err
		}
		waiting(away.Error())
		if err := loop.Sleep(ctx, pinRetry); err != nil {
			return source.Listing{}, false, err
		}
	}
}

// resolveURL resolves a target that has no revisions. Callers with different credentials do not share
// lookups, so the origin checks each credential itself, even if the site has the files already.
func (s *Service) resolveURL(ctx context.Context, target source.Target, token string, need freshness, waiting func(reason string),
) (resolution, error) {
	if err := s.checkURL(ctx, target.URL, waiting); err != nil {
		return resolution{}, err
	}
	q := s.question(target, token)
	r, err := s.lookUpWithin(ctx, q, token, need, waiting)
	var extent wire.Extent
	switch {
	case err == nil:
		s.gate.answered(q, r)
		return r, nil
	case errcode.Is(err, errcode.FileNotFound), target.Origin().HasPrefixes() && errcode.Is(err, errcode.RepoNotFound):
		extent = wire.RevisionRefused
	case target.Origin().HasAccessRules() && access.ExtentOf(err, token) == wire.TokenInvalid:
		extent = wire.TokenInvalid
	case errcode.Is(err, errcode.Denied) && (q.Credential != Credential{} || !target.Confined):
		// A confined caller may have been refused by this node, which says nothing about other callers without a token.
		extent = wire.TokenRefused
	case !unusable(q, err):
		return resolution{}, err
	}
	pin, pinned, away := s.refusedBy(ctx, q, extent, err)
	if pinned {
		waiting("the server no longer gives the file, but an operator has pinned it")
		return pin, nil
	}
	return resolution{}, cmp.Or(away, err)
}

// unusable reports whether the origin's answer was of no use, and said nothing about access. A pin may stand in for it.
func unusable(q wire.Question, err error) bool {
	why := errcode.From(err)
	return why != nil && (why.Kind == errcode.Invalid || why.Local || why.OverAllowance) && q.Valid()
}

// resolveRepo asks the hub about a repository, unless the name is in one of the fleet's own namespaces. If the hub
// refuses, it succeeds only for a release that an operator has pinned.
func (s *Service) resolveRepo(ctx context.Context, target source.Target, token string, waiting func(reason string)) (resolution, error) {
	return s.resolveRevision(ctx, target, token, waiting, func() {})
}

// resolveRevision is resolveRepo, and calls gone if the hub no longer has the revision, before any node hears of that.
func (s *Service) resolveRevision(ctx context.Context, target source.Target, token string, waiting func(reason string), gone func(),
) (resolution, error) {
	if err := s.checkAllowed(target, token); err != nil { // It must not be recorded as the origin's refusal.
		return resolution{}, err
	}
	if host, name := source.SplitOCI(target.Repo); target.Origin() == source.RegistryOrigin { // The hub is a registry too.
		if err := s.checkURL(ctx, source.RegistryServer(host)+"/v2/"+name, waiting); err != nil {
			return resolution{}, err
		}
	}
	token = target.OwnToken(token)
	q := s.question(target, token)
	if own, err := s.ownsName(ctx, q, waiting); err != nil {
		return resolution{}, err
	} else if own {
		published, err := s.names.Resolve(ctx, target, waiting)
		return resolution{Listing: published}, err
	}
	r, err := s.lookUp(ctx, q, token, waiting)
	if s.names.Owns(target.Repo) { // The node learnt of the namespace while the hub was being asked.
		return s.resolveRepo(ctx, target, token, waiting)
	}
	if publicMemory := err == nil && r.Remembered && !r.Private; publicMemory && token != "" && s.Throttled(target.Repo, token) {
		// The remembered listing was public when it was saved. A caller could exhaust its token's quota on purpose to
		// keep getting it, so ask the hub anonymously whether the repository is still public.
		brief, cancel := context.WithTimeout(ctx, anonymousTime)
		defer cancel()
		public, why := s.resolveRepo(brief, target, "", func(string) {})
		if why == nil && !public.Remembered && public.Commit != r.Commit {
			s.gate.permissions.addAt(recentKey{target: public.Target(), credential: q.Credential}, public.Allowed)
			return public, nil
		}
		if access.ExtentOf(why, "") != 0 {
			r, err = s.lookUp(ctx, q, token, waiting) // The nodes no longer offer it.
		}
	}
	if target.Origin() == source.RegistryOrigin && target.NamesCommit() && errcode.Is(err, errcode.RevisionNotFound) {
		r, err = s.byItsTags(ctx, target, token, err, waiting)
	}
	if held, ok := s.heldInstead(ctx, q, token, err); ok {
		waiting("the hub no longer has this commit, but a job on this machine holds it")
		return held, nil
	}
	if errcode.Is(err, errcode.RevisionNotFound) {
		gone()
	}
	refused := err != nil
	if r, err = s.applyAnswer(ctx, q, token, r, err); refused && r.Remembered {
		waiting("the origin refuses " + target.Repo + ", but an operator has pinned it")
	}
	return r, err
}

// byItsTags returns a commit's listing if a tag that has named it here still does, and otherwise the refusal. Some registries
// find a manifest only by its tag.
func (s *Service) byItsTags(ctx context.Context, commit source.Target, token string, refusal error, waiting func(reason string),
) (resolution, error) {
	named := commit
	for _, named.Revision = range s.gate.namesOf(commit) {
		if r, err := s.lookUp(ctx, s.question(named, token), token, waiting); err == nil && r.Commit == commit.Revision && !r.Remembered {
			return r, nil
		}
	}
	return resolution{}, refusal
}

// heldInstead returns the listing of a commit that the hub has dropped, while a hold on this node has it and the hub still lets
// the caller into that repository. A job can then go on pulling what it began with.
func (s *Service) heldInstead(ctx context.Context, q wire.Question, token string, err error) (resolution, bool) {
	if !errcode.Is(err, errcode.RevisionNotFound) || !q.Target.NamesCommit() || !s.host.HoldsCommit(q.Target) {
		return resolution{}, false
	}
	current, err := s.resolveInstead(ctx, q.Target, token, func(string) {})
	held, found := s.gate.catalog.Search(q.Target, func(item catalog.Item) bool {
		sameRepository := item.Realm == current.Realm && item.Private == current.Private
		return sameRepository && current.SpeaksFor(item.Listing) && s.gate.hasHad(item.Listing, q.Credential)
	})
	if err != nil || !found {
		return resolution{}, false
	}
	s.gate.refused(q.Refusal(wire.RevisionRefused))
	s.gate.permissions.addAt(permitted(q.Target, held, q.Credential), current.Allowed)
	held.Asked, current.Remembered = current.Asked, true
	return resolution{held, current.Permission}, true
}

// applyAnswer records the hub's permission or refusal, and returns what the caller gets: the listing, a pinned release
// in its place, or the error.
func (s *Service) applyAnswer(ctx context.Context, q wire.Question, token string, r resolution, err error) (resolution, error) {
	if err == nil {
		s.gate.answered(q, r)
		return r, nil
	}
	extent := s.extentOf(ctx, q.Target, token, err)
	if extent == 0 && !unusable(q, err) {
		return resolution{}, err
	}
	r, pinned, away := s.refusedBy(ctx, q, extent, err)
	switch {
	case !pinned && (away != nil || extent == 0):
		return resolution{}, cmp.Or(away, err)
	case !pinned:
		return resolution{}, withPinAdvice(err, q.Target)
	case token != "" && extent != wire.RevisionRefused:
		// It may be only the token that the hub refuses. A pin stands in for nothing that the hub still shows to everyone.
		if r, err = s.resolveRepo(ctx, q.Target, "", func(string) {}); err != nil {
			return resolution{}, err
		}
	}
	key := recentKey{target: r.Target(), credential: q.Credential}
	s.gate.pinsUsed.add(key)
	s.gate.permissions.addAt(key, r.Allowed) // The ledger learns nothing, since the origin has not said yes to this caller.
	return r, nil
}

// noteUnheard records a permission or a refusal that no caller waits for any more. A hub that is slower than memory gives
// no others.
func (s *Service) noteUnheard(answer *wire.Answer, token string) {
	q, ctx := answer.Question, s.loop.Context()
	if answer.Problem == nil {
		s.gate.allowed(fromOrigin(*answer.Listing, answer.Asked.Add(answer.Lasted)), q.Credential)
	} else if extent := s.extentOf(ctx, q.Target, token, answer.Problem); extent != 0 {
		brief, cancel := context.WithTimeout(ctx, PinSearchTime)
		defer cancel()
		s.announce(brief, q.Refusal(extent))
	}
}

// searchID finds an identifier's files in the nodes' catalogs, and has the hub confirm the caller's access to them. The same content may
// be in several repositories. After a refusal, nodes briefly skip the repository that refused, so asking again finds
// the next one, however many there are.
func (s *Service) searchID(ctx context.Context, target source.Target, token string, waiting func(reason string)) (r resolution, err error) {
	var refusal error
	refused := map[string]bool{}
	for tries := 0; tries <= 2*len(refused)+spareRepeats; tries++ {
		var listing source.Listing
		var stranger bool
		if listing, stranger, err = s.findID(ctx, target, token, waiting); err != nil {
			break
		}
		if err = s.checkAllowedCommits(listing, target.Confined); err == nil {
			r, err = s.confirm(ctx, target.ID, listing, stranger, token, waiting)
		}
		if access.ExtentOf(err, token) == 0 {
			return r, err
		}
		refusal = err
		refused[fmt.Sprint(listing.Commits(), listing.Realm)] = true
	}
	return resolution{}, cmp.Or(refusal, err)
}

// confirm asks the hub whether the token may still read a listing that a node remembers for an identifier. Each of the
// listing's commits gets a permission of its own, so the result has no date.
func (s *Service) confirm(ctx context.Context, id manifest.Hash, listing source.Listing, stranger bool, token string, waiting func(reason string),
) (r resolution, err error) {
	commits := listing.Commits()
	if listing.Private && len(commits) == 0 {
		return r, errcode.New(errcode.Denied, "the files are private, and their listing does not say from where; pull them by name")
	}
	if r.Listing = listing; listing.Restricted() {
		if r.Remembered, err = s.confirmRestricted(ctx, listing, stranger, token, waiting); err != nil {
			return resolution{}, err
		}
		return r, nil
	}
	for _, commit := range commits {
		var moved resolution
		current, err := s.resolveRevision(ctx, commit, token, waiting, func() {
			if !r.Private && len(r.Requires) == 0 {
				moved = s.onBranch(ctx, id, r.Listing, token, waiting)
			}
		})
		if errcode.Is(err, errcode.RevisionNotFound) && moved.Files != nil {
			return moved, nil
		} else if err != nil {
			return resolution{}, cmp.Or(ctx.Err(), err)
		}
		if (r.Private || current.Unproven()) && otherRealms(r.Listing, current.Listing) {
			return resolution{}, errOtherRepository(commit.Repo)
		}
		r.Remembered, r.Private = r.Remembered || current.Remembered, r.Private || current.Private
		if commit.Repo == r.Repo {
			// This node can then answer the same question during an outage, even if it is the last to have the files.
			s.saves.files(ctx, s.question(commit, token), current.Listing, nil)
		}
	}
	return r, nil
}

// onBranch returns the files of a public commit that is gone as those of its repository's branch, if that still has them all, as after
// a squash. Otherwise it returns none. It saves their identifier under the branch's commit, since searches are about to pass over the other.
func (s *Service) onBranch(ctx context.Context, id manifest.Hash, gone source.Listing, token string, waiting func(reason string),
) resolution {
	current, err := s.resolveRepo(ctx, s.gate.branchOf(gone.Target()), token, waiting)
	keys := make(map[string]source.Key, len(current.Files))
	for _, e := range current.Files {
		keys[e.Path] = e.Key
	}
	if err != nil || current.Remembered || current.Private || slices.ContainsFunc(gone.Files, func(e source.Entry) bool { return keys[e.Path] != e.Key }) {
		return resolution{}
	}
	if release, err := gone.ReleaseID(); err == nil && release == id {
		id = manifest.Hash{} // It is not that of a file.
	}
	known := make(map[string]Delivered, len(gone.Files))
	for _, e := range gone.Files {
		known[e.Path] = Delivered{Root: e.Root, ID: id}
	}
	s.saves.release(ctx, s.question(current.Target(), token), current.Listing, known)
	_ = s.AwaitSaves() // It fails only if the node is stopping.
	current.Files, current.Unfit, current.Info = gone.Files, gone.Unfit, nil
	return current
}
