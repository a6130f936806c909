package listings

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/node/loop"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/catalog"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// This file enforces the rule about who may have a file: a caller gets it only if the hub has recently let that caller
// read the commit that lists it. Every interface of the node gets its listing from Resolve and its bytes from Fetch,
// and both apply the rule. What nodes remember about an identifier only says which commit to ask the hub about.
//
// Lookups go through the site's coordinator, so the hub is asked once for each token and not once for each node. While
// the hub is failing, nodes answer with the listings that they remember.

const (
	// AccessLife is how long the hub's permission is relied on before it is asked again. Whatever keeps the result of
	// Resolve must not use it for longer than that after the listing's Allowed.
	AccessLife = 30 * time.Second
	// accessLimit is the age at which a permission is too old to deliver a file with, so the fetch waits for a new one.
	// The age runs from when the hub was asked, so revoked access ends within a minute.
	accessLimit = 45 * time.Second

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
) (listing source.Listing, remembered bool, err error) {
	for began := time.Now(); ; {
		switch kind := target.Origin(); {
		case kind == source.NoOrigin:
			listing, remembered, err = s.resolveID(ctx, target, token, waiting)
		case kind.HasRevisions():
			listing, remembered, err = s.resolveRepo(ctx, target, token, waiting)
		default:
			listing, remembered, err = s.resolveURL(ctx, target, token, freshness{since: time.Now()}, waiting)
		}
		away, doubted := errors.AsType[pinAwayError](err)
		if !doubted || awaitedPin(err, began) {
			return listing, remembered, err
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
) (listing source.Listing, remembered bool, err error) {
	if err := s.checkURL(ctx, target.URL, waiting); err != nil {
		return listing, false, err
	}
	q := s.question(target, token)
	listing, remembered, err = s.lookUpWithin(ctx, q, token, need, waiting)
	switch {
	case err == nil:
		if s.gate.allowed(listing, q.Credential, remembered); !remembered {
			s.gate.listed(q, listing)
		}
		return listing, remembered, nil
	case errcode.Is(err, errcode.FileNotFound), target.Origin().HasPrefixes() && errcode.Is(err, errcode.RepoNotFound):
		q.Refusal = wire.RevisionRefused
	case target.Origin().HasAccessRules() && refusalIn(err, token) == wire.TokenInvalid:
		q.Refusal = wire.TokenInvalid
	case errcode.Is(err, errcode.Denied) && (q.Credential != Credential{} || !target.Confined):
		// A confined caller may have been refused by this node, which says nothing about other callers without a token.
		q.Refusal = wire.TokenRefused
	case !unusable(q, err):
		return listing, false, err
	}
	pin, pinned, away := s.reportRefusal(ctx, q, err)
	if pinned {
		waiting("the server no longer gives the file, but an operator has pinned it")
		return pin, true, nil
	}
	return listing, false, cmp.Or(away, err)
}

// unusable reports whether the origin's answer was of no use, and said nothing about access. A pin may stand in for it.
func unusable(q wire.Question, err error) bool {
	why := errcode.From(err)
	return why != nil && (why.Kind == errcode.Invalid || why.Local || why.OverAllowance) && q.Valid()
}

// resolveRepo asks the hub about a repository, unless the name is in one of the fleet's own namespaces. If the hub
// refuses, it succeeds only for a release that an operator has pinned.
func (s *Service) resolveRepo(ctx context.Context, target source.Target, token string, waiting func(reason string),
) (listing source.Listing, remembered bool, err error) {
	return s.resolveRevision(ctx, target, token, waiting, func() {})
}

// resolveRevision is resolveRepo, and calls gone if the hub no longer has the revision, before any node hears of that.
func (s *Service) resolveRevision(ctx context.Context, target source.Target, token string, waiting func(reason string), gone func(),
) (listing source.Listing, remembered bool, err error) {
	if err := s.checkAllowed(target, token); err != nil { // It must not be recorded as the origin's refusal.
		return listing, false, err
	}
	if host, name := source.SplitOCI(target.Repo); target.Origin() == source.RegistryOrigin { // The hub is a registry too.
		if err := s.checkURL(ctx, source.RegistryServer(host)+"/v2/"+name, waiting); err != nil {
			return listing, false, err
		}
	}
	token = target.OwnToken(token)
	q := s.question(target, token)
	if own, err := s.ownsName(ctx, q, waiting); err != nil {
		return listing, false, err
	} else if own {
		listing, err = s.names.Resolve(ctx, target, waiting)
		return listing, false, err
	}
	listing, remembered, err = s.lookUp(ctx, q, token, waiting)
	if s.names.Owns(target.Repo) { // The node learnt of the namespace while the hub was being asked.
		return s.resolveRepo(ctx, target, token, waiting)
	}
	if err == nil && remembered && token != "" && !listing.Private && s.Throttled(target.Repo, token) {
		// The remembered listing was public when it was saved. A caller could exhaust its token's quota on purpose to
		// keep getting it, so ask the hub anonymously whether the repository is still public.
		brief, cancel := context.WithTimeout(ctx, anonymousTime)
		defer cancel()
		public, fromMemory, why := s.resolveRepo(brief, target, "", func(string) {})
		if why == nil && !fromMemory && public.Commit != listing.Commit {
			s.gate.permissions.addAt(recentKey{target: public.Target(), credential: q.Credential}, public.Allowed)
			return public, false, nil
		}
		if refusalIn(why, "") != 0 {
			listing, remembered, err = s.lookUp(ctx, q, token, waiting) // The nodes no longer offer it.
		}
	}
	if target.Origin() == source.RegistryOrigin && target.NamesCommit() && errcode.Is(err, errcode.RevisionNotFound) {
		listing, err = s.byItsTags(ctx, target, token, err, waiting)
	}
	if held, ok := s.heldInstead(ctx, q, token, err); ok {
		waiting("the hub no longer has this commit, but a job on this machine holds it")
		return held, true, nil
	}
	if errcode.Is(err, errcode.RevisionNotFound) {
		gone()
	}
	refusal := err
	if listing, remembered, err = s.applyAnswer(ctx, q, token, listing, remembered, err); err == nil && refusal != nil && remembered {
		waiting("the origin refuses " + target.Repo + ", but an operator has pinned it")
	}
	return listing, remembered, err
}

// byItsTags returns a commit's listing if a tag that has named it here still does, and otherwise the refusal. Some registries
// find a manifest only by its tag.
func (s *Service) byItsTags(ctx context.Context, commit source.Target, token string, refusal error, waiting func(reason string),
) (source.Listing, error) {
	named := commit
	for _, named.Revision = range s.gate.namesOf(commit) {
		if l, remembered, err := s.lookUp(ctx, s.question(named, token), token, waiting); err == nil && l.Commit == commit.Revision && !remembered {
			return l, nil
		}
	}
	return source.Listing{}, refusal
}

// heldInstead returns the listing of a commit that the hub has dropped, while a hold on this node has it and the hub still lets
// the caller into that repository. A job can then go on pulling what it began with.
func (s *Service) heldInstead(ctx context.Context, q wire.Question, token string, err error) (source.Listing, bool) {
	if !errcode.Is(err, errcode.RevisionNotFound) || !q.Target.NamesCommit() || !s.host.HoldsCommit(q.Target) {
		return source.Listing{}, false
	}
	current, _, err := s.resolveInstead(ctx, q.Target, token, func(string) {})
	held, found := s.gate.catalog.Search(q.Target, func(item catalog.Item) bool {
		return item.Realm == current.Realm && item.Private == current.Private && current.SpeaksFor(item.Listing) &&
			s.gate.hasHad(item.Listing, q.Credential)
	})
	if err != nil || !found {
		return source.Listing{}, false
	}
	q.Refusal = wire.RevisionRefused
	s.gate.refused(q)
	held.Asked, held.Allowed = current.Asked, current.Allowed
	s.gate.permissions.addAt(permitted(q.Target, held, q.Credential), held.Allowed)
	return held, true
}

// applyAnswer records the hub's permission or refusal, and returns what the caller gets: the listing, a pinned release
// in its place, or the error.
func (s *Service) applyAnswer(ctx context.Context, q wire.Question, token string, listing source.Listing, remembered bool, err error,
) (source.Listing, bool, error) {
	if q.Refusal = s.extentOf(ctx, q.Target, token, err); q.Refusal != 0 || unusable(q, err) {
		var pinned bool
		var away error
		listing, pinned, away = s.reportRefusal(ctx, q, err)
		if !pinned && (away != nil || q.Refusal == 0) {
			return source.Listing{}, false, cmp.Or(away, err)
		} else if !pinned {
			return source.Listing{}, false, withPinAdvice(err, q.Target)
		}
		if remembered = true; token != "" && q.Refusal != wire.RevisionRefused {
			// It may be only the token that the hub refuses. A pin stands in for nothing that it still shows to everyone.
			if listing, remembered, err = s.resolveRepo(ctx, q.Target, "", func(string) {}); err != nil {
				return source.Listing{}, false, err
			}
		}
		s.gate.pinsUsed.add(recentKey{target: listing.Target(), credential: q.Credential})
		s.gate.allowed(listing, q.Credential, true)
		return listing, remembered, nil
	} else if err != nil {
		return listing, false, err
	}
	if s.gate.allowed(listing, q.Credential, remembered); !remembered {
		s.gate.listed(q, listing)
	}
	return listing, remembered, nil
}

// noteUnheard records a permission or a refusal that no caller waits for any more. A hub that is slower than memory gives
// no others.
func (s *Service) noteUnheard(answer *wire.Answer, token string) {
	q := answer.Question
	if answer.Problem == nil {
		listing := *answer.Listing
		listing.Allowed = answer.Asked.Add(answer.Lasted)
		s.gate.allowed(listing, q.Credential, false)
	} else if refusalIn(answer.Problem, token) != 0 && !answer.Problem.Local {
		q.Refusal = s.extentOf(s.loop.Context(), q.Target, token, answer.Problem)
		_, _, _ = s.reportRefusal(s.loop.Context(), q, answer.Problem)
	}
}

// extentOf returns what the nodes must be told of a lookup's error, or zero. A repository that is hidden from one token is closed to
// all, unless the origin then shows it to a caller with none. One that is denied to a token is closed to all only if the hub calls it
// gated, or the origin refuses a caller with none too.
func (s *Service) extentOf(ctx context.Context, target source.Target, token string, err error) wire.Refusal {
	refusal, why := refusalIn(err, token), errcode.From(err)
	switch {
	case refusal == 0 || why.Local || why.OverAllowance && token == "":
		return 0
	case refusal != wire.RepoRefused, token == "", why.Gated && target.Origin() == source.HubOrigin,
		s.isClosedNow(ctx, target, why.Kind == errcode.RepoNotFound):
		return refusal
	}
	return wire.TokenRefused
}

// isClosedNow reports whether the origin, asked after this call began, keeps a target from callers with no token. If the origin
// does not say, the answer is presumed.
func (s *Service) isClosedNow(ctx context.Context, target source.Target, presumed bool) bool {
	began := time.Now()
	ctx, cancel := context.WithTimeout(ctx, anonymousTime) // A later refusal is taken up by noteUnheard.
	defer cancel()
	for {
		listing, remembered, err := s.lookUp(ctx, s.question(target, ""), "", func(string) {})
		switch {
		case refusalIn(err, "") != 0 && errcode.From(err).Local: // Another member has been served.
			return false
		case err != nil:
			return presumed || s.extentOf(ctx, target, "", err) != 0
		case !remembered && (listing.Private || !listing.Allowed.Before(began)):
			return listing.Private
		case remembered && loop.Sleep(ctx, progressPause) != nil: // Memory may be standing in for a failure that is over.
			return presumed
		}
	}
}

// refusalIn returns how much access an error from the hub takes away, or zero.
func refusalIn(err error, token string) wire.Refusal {
	why, ok := errors.AsType[*errcode.Error](err)
	switch {
	case !ok:
		return 0
	case why.Kind == errcode.RevisionNotFound, why.Kind == errcode.FileNotFound:
		return wire.RevisionRefused
	case why.BadToken && token != "":
		return wire.TokenInvalid
	case why.Kind == errcode.RepoNotFound, why.Kind == errcode.Denied && (why.Gated || token == ""):
		return wire.RepoRefused
	case why.Kind == errcode.Denied:
		return wire.TokenRefused
	default:
		return 0
	}
}

// reportRefusal tells every node of every site that the hub has refused a question, so that none lets this caller back
// in from memory during a later outage. It returns the release if some node has it pinned, or an error if one that is away may.
func (s *Service) reportRefusal(ctx context.Context, q wire.Question, refusal error) (_ source.Listing, pinned bool, away error) {
	began := time.Now()
	if ctx.Err() != nil { // The caller has left since the refusal, which the others must hear of all the same.
		ctx = s.loop.Context()
	}
	q.Kind = wire.FindPin
	listing, err := s.searchPins(ctx, q)
	if err == nil {
		s.gate.notePin(q.Target)
		return listing, true, nil
	}
	// The lookup may have failed because no coordinator passed the report on, even to this node.
	s.gate.refused(q)
	if listing, pinned = s.gate.pinned(q.Target); !pinned {
		away = s.pinAway(q.Target, refusal, err)
		if aliases := aliasesIn(err); len(aliases) > 0 && !q.Target.NamesCommit() {
			q.Target.Revision, q.Refusal = aliases[0].Commit, 0 // The hub has said nothing of the commit.
			listing, pinned, awayToo := s.reportRefusal(ctx, q, refusal)
			if pinned {
				return listing, true, nil
			}
			away = cmp.Or(away, awayToo)
		}
		return source.Listing{}, false, away
	}
	listing.Asked, listing.Allowed = began, began
	return listing, true, nil
}

func withPinAdvice(err error, target source.Target) error {
	why := errcode.From(err)
	why.Message += "; if it used to be public, an operator can keep it available with `kettle pin " + target.Repo +
		"` on a node that has it"
	return why
}

// searchID finds an identifier's files in the nodes' catalogs, and has the hub confirm the caller's access to them. The same content may
// be in several repositories. After a refusal, nodes briefly skip the repository that refused, so asking again finds
// the next one, however many there are.
func (s *Service) searchID(ctx context.Context, target source.Target, token string, waiting func(reason string),
) (listing source.Listing, remembered bool, err error) {
	var refusal error
	refused := map[string]bool{}
	for tries := 0; tries <= 2*len(refused)+spareRepeats; tries++ {
		var stranger bool
		if listing, stranger, err = s.findID(ctx, target, token, waiting); err != nil {
			break
		}
		commits := fmt.Sprint(listing.Commits(), listing.Realm)
		if err = s.checkAllowedCommits(listing, target.Confined); err == nil {
			listing, remembered, err = s.confirm(ctx, target.ID, listing, stranger, token, waiting)
		}
		if refusalIn(err, token) == 0 {
			return listing, remembered, err
		}
		refusal = err
		refused[commits] = true
	}
	if refusal != nil {
		err = refusal
	}
	return source.Listing{}, false, err
}

// confirm asks the hub whether the token may still read a listing that a node remembers for an identifier.
func (s *Service) confirm(ctx context.Context, id manifest.Hash, listing source.Listing, stranger bool, token string, waiting func(reason string),
) (_ source.Listing, remembered bool, _ error) {
	commits := listing.Commits()
	if listing.Private && len(commits) == 0 {
		return source.Listing{}, false, errcode.New(errcode.Denied,
			"the files are private, and their listing does not say from where; pull them by name")
	}
	if listing.Restricted() {
		return s.confirmRestricted(ctx, listing, stranger, token, waiting)
	}
	for _, commit := range commits {
		var moved source.Listing
		current, fromMemory, err := s.resolveRevision(ctx, commit, token, waiting, func() {
			if !listing.Private && len(listing.Requires) == 0 {
				moved = s.onBranch(ctx, id, listing, token, waiting)
			}
		})
		if errcode.Is(err, errcode.RevisionNotFound) && moved.Files != nil {
			return moved, false, nil
		} else if err != nil {
			return source.Listing{}, false, cmp.Or(ctx.Err(), err)
		}
		if (listing.Private || current.Unproven()) && otherRealms(listing, current) {
			return source.Listing{}, false, errOtherRepository(commit.Repo)
		}
		remembered = remembered || fromMemory
		if current.Allowed.Before(listing.Allowed) {
			listing.Allowed = current.Allowed
		}
		listing.Private = listing.Private || current.Private
		if commit.Repo == listing.Repo {
			// This node can then answer the same question during an outage, even if it is the last to have the files.
			s.saves.files(ctx, s.question(commit, token), current, nil)
		}
	}
	return listing, remembered, nil
}

// onBranch returns the files of a public commit that is gone as those of its repository's branch, if that still has them all, as after
// a squash. Otherwise it returns none. It saves their identifier under the branch's commit, since searches are about to pass over the other.
func (s *Service) onBranch(ctx context.Context, id manifest.Hash, gone source.Listing, token string, waiting func(reason string),
) source.Listing {
	current, remembered, err := s.resolveRepo(ctx, s.gate.branchOf(gone.Target()), token, waiting)
	keys := make(map[string]source.Key, len(current.Files))
	for _, e := range current.Files {
		keys[e.Path] = e.Key
	}
	if err != nil || remembered || current.Private || slices.ContainsFunc(gone.Files, func(e source.Entry) bool { return keys[e.Path] != e.Key }) {
		return source.Listing{}
	}
	if release, err := gone.ReleaseID(); err == nil && release == id {
		id = manifest.Hash{} // It is not that of a file.
	}
	known := make(map[string]Delivered, len(gone.Files))
	for _, e := range gone.Files {
		known[e.Path] = Delivered{Root: e.Root, ID: id}
	}
	s.saves.release(ctx, s.question(current.Target(), token), current, known)
	_ = s.AwaitSaves() // It fails only if the node is stopping.
	current.Files, current.Unfit, current.Info = gone.Files, gone.Unfit, nil
	return current
}
