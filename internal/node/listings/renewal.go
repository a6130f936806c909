package listings

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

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
			if err := s.renew(ctx, listing, token, AccessLife, func(string) {}); revokes(err, token) {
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

// revokes reports whether an error is the origin's word that the token may no longer read a repository.
func revokes(err error, token string) bool {
	return !slices.Contains([]wire.Refusal{0, wire.RevisionRefused}, refusalIn(err, token))
}

// awaitRenewal returns nil once none of a listing's permissions is too old to be used. It retries temporary failures.
func (s *Service) awaitRenewal(ctx context.Context, listing source.Listing, token string, waiting func(reason string)) error {
	for first := time.Now(); ; {
		began := time.Now()
		err := s.renew(ctx, listing, token, accessLimit, waiting)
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
		if s.gate.permissions.has(key, maxAge) {
			continue
		}
		began := time.Now()
		current, err := s.resolveAgain(ctx, listing, commit, token, waiting)
		err = finalFor(listing, token, err)
		gone, other := refusalIn(err, token) == wire.RevisionRefused, false
		if gone && commit.Origin().HasRevisions() {
			// A forced push takes no access away. But a gated repository tells anyone that it has no such commit, and so
			// does one that has only inherited the name.
			current, _, err = s.resolveInstead(ctx, commit, token, waiting)
			err = finalFor(listing, token, err)
			gone = refusalIn(err, token) == wire.RevisionRefused
			other = err == nil && listing.Private && !current.Private && (listing.Realm == "" || listing.Partial)
		}
		switch {
		case err == nil && commit.Repo == listing.Repo && (other || otherRealms(listing, current)):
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
) (_ source.Listing, remembered bool, _ error) {
	const mostBranches = 4
	branch := s.gate.branchOf(gone)
	current, remembered, err := s.resolveRepo(ctx, branch, token, waiting)
	if err != nil || !current.MayBeOpen() {
		return current, remembered, err
	}
	names := slices.DeleteFunc(slices.Concat(s.gate.namesOf(gone), slices.Sorted(maps.Keys(s.gate.catalog.Names(gone)))), func(name string) bool {
		return name == branch.Revision || source.IsCommit(name)
	})
	for _, name := range names[:min(len(names), mostBranches)] {
		other, fromMemory, err := s.resolveRepo(ctx, source.Target{Repo: gone.Repo, Revision: name}, token, waiting)
		if !errcode.Is(err, errcode.RevisionNotFound) && (err != nil || !other.MayBeOpen()) {
			return other, fromMemory, err
		}
	}
	return current, remembered, nil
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
) (current source.Listing, err error) {
	began := time.Now()
	switch {
	case listing.Partial:
		current, _, err = s.ResolveFile(ctx, commit, listing.Files[0].Path, token)
	case commit.Origin().HasRevisions():
		current, _, err = s.resolveRepo(ctx, commit, token, waiting)
	default:
		current, _, err = s.resolveURL(ctx, commit, token, freshness{since: began, renewal: true}, waiting)
	}
	if err == nil && current.Allowed.IsZero() { // The name has turned out to be one of the fleet's own.
		current.Allowed = began
	}
	return current, err
}

// Confirm returns nil if the pull's permissions are recent enough to deliver a file. They are, unless the
// renewals in the background have failed or this node has been paused. Files that were public are held up only briefly,
// unless the origin has refused them.
func (p *Permit) Confirm(ctx context.Context, waiting func(reason string)) error {
	if p.excusable() {
		if age(p.excused) < AccessLife {
			return nil
		}
		patient, cancel := context.WithTimeout(ctx, publicPatience)
		defer cancel()
		err := p.service.awaitRenewal(patient, p.listing, p.token, forRenewal(waiting))
		if !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil {
			return err
		} else if p.excusable() {
			p.excused = time.Now()
			return nil
		}
	}
	return p.service.awaitRenewal(ctx, p.listing, p.token, forRenewal(waiting))
}

// excusable reports whether the pull's files were public, and have not lately been refused to its caller.
func (p *Permit) excusable() bool {
	return !p.listing.Private && !slices.ContainsFunc(p.listing.Permissions(), func(commit source.Target) bool {
		return p.service.gate.refusals.has(p.key(commit), accessLimit)
	})
}

// NoteRefusal reports it if the origin has refused the pull's own token a private file, just as if it had refused a lookup.
func (p *Permit) NoteRefusal(ctx context.Context, own *errcode.Error) {
	if !p.listing.Private || !p.listing.Origin().HasAccessRules() || own == nil || own.Local || !revokes(own, p.token) {
		return
	}
	q := p.service.question(p.listing.Target(), p.token)
	if q.Refusal = refusalIn(own, p.token); q.Refusal == wire.RepoRefused && p.listing.Unsure {
		q.Refusal = wire.TokenRefused
	}
	_, _, _ = p.service.reportRefusal(ctx, q, own)
}
