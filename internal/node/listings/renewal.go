package listings

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/access"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node/loop"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// A fetch can outlast its permission, so it asks the origin again in the background. Only the origin's yes renews a
// permission, or a remembered listing that stands in for it. An error renews nothing.

const (
	// renewalRetry is the pause after a renewal that has ended with an error.
	renewalRetry = 3 * time.Second
	// publicPatience is how long the delivery of a public file waits for an overdue renewal.
	publicPatience = 10 * time.Second
)

// keepAccess returns a context that is cancelled, with the refusal as its cause, if the origin revokes the token's
// access to a listing. It checks in the background, so a hub that is slow or failing does not hold up a fetch that is
// under way. The caller must call stop.
func (s *Service) keepAccess(ctx context.Context, listing source.Listing, token string, waiting func(reason string),
) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	if err := s.awaitRenewal(ctx, listing, token, waiting); err != nil {
		cancel(err)
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		for pause := time.Second; loop.Sleep(ctx, pause) == nil; {
			pause = time.Second
			if err := s.renew(ctx, listing, token, AccessLife, func(string) {}); access.Revokes(err, token) {
				cancel(err)
			} else if err != nil {
				pause = renewalRetry
			}
		}
	}()
	return ctx, func() {
		cancel(nil)
		<-done
	}
}

// forRenewal explains the reasons that it passes on.
func forRenewal(waiting func(reason string)) func(reason string) {
	return func(reason string) { waiting("the origin has to confirm this caller's access again: " + reason) }
}

// awaitRenewal returns nil once none of a listing's permissions is too old to be used. It retries temporary failures.
func (s *Service) awaitRenewal(ctx context.Context, listing source.Listing, token string, waiting func(reason string)) error {
	for first := time.Now(); ; {
		began := time.Now()
		err := s.renew(ctx, listing, token, access.MaxAge, waiting)
		if err == nil && age(began) < AccessLife {
			return nil
		} else if err == nil {
			continue // The answer may have waited for this node to wake.
		}
		why := errcode.From(err)
		if ctx.Err() != nil || !why.Passing() || awaitedPin(err, first) {
			return err
		}
		waiting(why.Message)
		if err := loop.Sleep(ctx, renewalRetry); err != nil {
			return err
		}
	}
}

// renew asks the origin again for each of a listing's permissions that is older than maxAge.
func (s *Service) renew(ctx context.Context, listing source.Listing, token string, maxAge time.Duration, waiting func(string),
) error {
	for _, commit := range listing.Permissions() {
		key := permitted(commit, listing, s.question(commit, token).Credential)
		evidence := access.Evidence{Release: access.Release{Private: listing.Private}, Allowed: s.gate.permissions.last(key), Within: maxAge}
		if access.Decide(evidence, time.Now()).Verdict == access.Allow {
			continue
		}
		began := time.Now()
		current, err := s.resolveAgain(ctx, listing, commit, token, waiting)
		err = finalFor(listing, token, err)
		gone, other := access.ExtentOf(err, token) == wire.RevisionRefused, false
		if gone && commit.Origin().HasRevisions() {
			// A forced push takes no access away. But a gated repository tells anyone that it has no such commit, and so
			// does one that has only inherited the name.
			current, err = s.resolveInstead(ctx, commit, token, waiting)
			err = finalFor(listing, token, err)
			gone = access.ExtentOf(err, token) == wire.RevisionRefused
			other = err == nil && listing.Private && !current.Private && (listing.Realm == "" || listing.Partial)
		}
		switch {
		case err == nil && commit.Repo == listing.Repo && (other || otherRealms(listing, current.Listing)):
			return errOtherRepository(commit.Repo)
		case err == nil && listing.Private && current.Commit != commit.Revision && !current.SpeaksFor(listing):
			return errcode.New(errcode.Denied, "%s no longer has this commit, nor any file that would confirm access to it; pull another revision", commit.Repo)
		case err == nil:
			s.gate.permissions.addAt(key, current.Allowed)
		case gone && listing.Private && commit.Origin().HasRevisions():
			return errcode.New(errcode.Denied, "%s has neither this commit nor a revision %s, so its origin cannot confirm "+
				"access to it; pull another revision", commit.Repo, s.gate.branchOf(commit).Revision)
		case gone:
			s.gate.permissions.addAt(key, began)
		default:
			return err
		}
	}
	return nil
}

// resolveInstead asks about access to a repository, once one of its commits is gone. Some have only a card on their default
// branch, and the weights on others.
func (s *Service) resolveInstead(ctx context.Context, gone source.Target, token string, waiting func(string),
) (resolution, error) {
	const mostBranches = 4
	branch := s.gate.branchOf(gone)
	current, err := s.resolveRepo(ctx, branch, token, waiting)
	if err != nil || !current.MayBeOpen() {
		return current, err
	}
	names := slices.DeleteFunc(slices.Concat(s.gate.namesOf(gone), slices.Sorted(maps.Keys(s.gate.catalog.Names(gone)))), func(name string) bool {
		return name == branch.Revision || source.IsCommit(name)
	})
	for _, name := range names[:min(len(names), mostBranches)] {
		other, err := s.resolveRepo(ctx, source.Target{Repo: gone.Repo, Revision: name}, token, waiting)
		if !errcode.Is(err, errcode.RevisionNotFound) && (err != nil || !other.MayBeOpen()) {
			return other, err
		}
	}
	return current, nil
}

func errOtherRepository(name string) error {
	return errcode.New(errcode.Denied, "%s is now the name of another repository; pull it again", name)
}

func otherRealms(a, b source.Listing) bool {
	return a.Realm != b.Realm && (a.Realm != "" && b.Realm != "" || b.Unproven())
}

// resolveAgain asks for one of a listing's permissions in the way that the listing was got.
func (s *Service) resolveAgain(ctx context.Context, listing source.Listing, commit source.Target, token string,
	waiting func(string),
) (current resolution, err error) {
	began := time.Now()
	switch {
	case listing.Partial:
		current, err = s.resolveFile(ctx, commit, listing.Files[0].Path, token)
	case commit.Origin().HasRevisions():
		current, err = s.resolveRepo(ctx, commit, token, waiting)
	default:
		current, err = s.resolveURL(ctx, commit, token, freshness{since: began, renewal: true}, waiting)
	}
	if err == nil && current.Allowed.IsZero() { // The name has turned out to be one of the fleet's own.
		current.Allowed = began
	}
	return current, err
}

// evidence returns what this node knows of a token's permission for a listing. The listing's oldest permission counts.
func (s *Service) evidence(l source.Listing, token string) access.Evidence {
	commits := l.Permissions()
	// Scope is left out. Only memory needs it, and for a prefix it is a hash of every file.
	e := access.Evidence{Release: access.Release{Unrestricted: len(commits) == 0, Private: l.Private}}
	for i, commit := range commits {
		credential := s.question(commit, token).Credential
		if allowed := s.gate.permissions.last(permitted(commit, l, credential)); i == 0 || allowed.Before(e.Allowed) {
			e.Allowed = allowed
		}
		if refused := s.gate.refusals.last(recentKey{target: commit, credential: credential}); refused.After(e.Refused) {
			e.Refused = refused
		}
	}
	return e
}

// Allows reports whether a listing that Resolve has given a token may still be shown to that token, with no new lookup. The
// files' bytes need a [Permit].
func (s *Service) Allows(l source.Listing, token string) bool {
	e := s.evidence(l, token)
	e.Within = AccessLife
	return access.Decide(e, time.Now()).Verdict == access.Allow
}

func (p *Permit) decide() access.Decision {
	e := p.service.evidence(p.listing, p.token)
	e.Unanswered = p.unanswered
	return access.Decide(e, time.Now())
}

// Confirm returns nil once the caller may be given the listing's files. That is at once, unless the renewals in the
// background have failed or this node has been paused.
func (p *Permit) Confirm(ctx context.Context, waiting func(reason string)) error {
	decision := p.decide()
	if decision.Reason == access.ExpiredPublic {
		patient, cancel := context.WithTimeout(ctx, publicPatience)
		defer cancel()
		err := p.service.awaitRenewal(patient, p.listing, p.token, forRenewal(waiting))
		if !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil {
			return err
		}
		p.unanswered = time.Now()
		decision = p.decide()
	}
	if decision.Verdict == access.Allow {
		return nil
	}
	return p.service.awaitRenewal(ctx, p.listing, p.token, forRenewal(waiting))
}

// NoteRefusal reports it if the origin has refused the pull's own token a private file, just as if it had refused a lookup.
func (p *Permit) NoteRefusal(ctx context.Context, own *errcode.Error) {
	if !p.listing.Private || !p.listing.Origin().HasAccessRules() || own == nil || own.Local || !access.Revokes(own, p.token) {
		return
	}
	extent := access.ExtentOf(own, p.token)
	if extent == wire.RepoRefused && p.listing.Unsure {
		extent = wire.TokenRefused
	}
	_, _, _ = p.service.refusedBy(ctx, p.service.question(p.listing.Target(), p.token), extent, own)
}
