package listings

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/access"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	ledger "github.com/kettle-swarm/kettle/internal/storage/access"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// This file has the two lookups that a node sends to the hub directly, because the site's shared lookup cannot answer
// them. Each makes one attempt, and applies the same rule of access as Resolve. After a temporary failure, callers fall
// back on Resolve.

// ResolveAfresh is Resolve for a repository that has just been changed through this node. The site's answer may be a few
// seconds old, and so from before the change.
func (s *Service) ResolveAfresh(ctx context.Context, target source.Target, token string,
) (_ source.Listing, remembered bool, _ error) {
	r, err := s.resolveDirectly(ctx, target, token, func() (source.Listing, error) { return s.lookUpAtOrigin(ctx, target, token, nil) })
	return r.Listing, r.Remembered, err
}

// ResolveFile returns a listing that says whether a revision has a file, without using the hub's API. The listing is
// partial, unless the hub has refused and a pinned release stands in.
func (s *Service) ResolveFile(ctx context.Context, target source.Target, path, token string,
) (_ source.Listing, remembered bool, _ error) {
	r, err := s.resolveFile(ctx, target, path, token)
	return r.Listing, r.Remembered, err
}

func (s *Service) resolveFile(ctx context.Context, target source.Target, path, token string) (resolution, error) {
	return s.resolveDirectly(ctx, target, token, func() (source.Listing, error) {
		l, err := s.cfg.Origin.Hub.LookupFile(ctx, target, path, token)
		if l.Private {
			// The resolver does not say which repository has the name now. So its files are this credential's alone, or the heir
			// of a name would be given those of the repository that had it before.
			l.Realm = resolverRealm(s.question(target, token).Credential)
		}
		return l, err
	})
}

func (s *Service) resolveDirectly(ctx context.Context, target source.Target, token string, lookUp func() (source.Listing, error),
) (resolution, error) {
	if own, err := s.host.OwnsName(ctx, target.Repo, func(string) {}); own || err != nil {
		return s.resolveRepo(ctx, target, token, func(string) {})
	}
	began := time.Now()
	l, err := lookUp()
	l.Asked = cmp.Or(l.Asked, began)
	return s.applyAnswer(ctx, s.question(target, token), token, fromOrigin(l, l.Asked), s.doubt(ctx, target, token, err))
}

// doubt marks an anonymous refusal that a proxy could have given as this machine's own, if the site's lookup is served.
func (s *Service) doubt(ctx context.Context, target source.Target, token string, err error) error {
	if why := errcode.From(err); token == "" && access.ExtentOf(err, token) == wire.RepoRefused && why.MayBeLocal && !s.isClosedNow(ctx, target, true) {
		why.Local = true
		return why
	}
	return err
}

func resolverRealm(credential Credential) string {
	return source.RealmOf(fmt.Sprintf("credential %x", credential))
}

// ErrOwnName is the answer to a request that would ask the hub about one of the fleet's own namespaces.
var ErrOwnName = errcode.New(errcode.Invalid, "this name is in one of the fleet's own namespaces, "+
	"which the hub is never asked about; download it as NAMESPACE/NAME, and change it with `kettle publish`")

// CheckURL returns ErrOwnName for a URL that would ask the hub about one of the fleet's own namespaces. Every request
// whose URL a caller chooses must pass it, whatever its form. Names of repositories go through [Host.OwnsName].
func (s *Service) CheckURL(ctx context.Context, address string) error {
	return s.checkURL(ctx, address, func(string) {})
}

// checkURL is CheckURL for a caller who is told why it waits.
func (s *Service) checkURL(ctx context.Context, address string, waiting func(reason string)) error {
	for _, owner := range source.HubOwners(address, s.cfg.Hub) {
		if own, err := s.host.OwnsName(ctx, owner+"/name", waiting); own || err != nil {
			return cmp.Or[error](err, ErrOwnName)
		}
	}
	return nil
}

// Throttled reports whether the hub has rate-limited a token's lookup of a repository: lately, or with a pause that is not over.
func (s *Service) Throttled(repo, token string) bool {
	name := source.Target{Repo: repo}
	return s.gate.throttles.Has(recentKey{target: name, credential: s.question(name, token).Credential})
}

// Begun returns the listing of a URL without an ETag whose download gave the key. A pull that has lost its daemon goes on
// with that version, as it would with a commit, since looking the URL up again would cost the origin another copy.
func (s *Service) Begun(target source.Target, key source.Key) (source.Listing, bool) {
	if target.Origin() != source.HTTPOrigin || target.Confined && !s.cfg.Origins.Allows(target.URL) {
		return source.Listing{}, false
	}
	q := s.question(target, "")
	l := s.gate.recall(q).Listing
	if l == nil || l.Private || s.gate.ledger.Standing(ledger.Revision(q.Target, q.Realm)).Refused || len(l.Files) != 1 || l.Files[0].Key != key ||
		l.Locate(l.Files[0]).HasOrigin() {
		return source.Listing{}, false
	}
	return *l, true
}

// PlaceAtHub returns the listing of the commit that a single file came from, and its entry there, unless this node
// can deliver it without.
func (s *Service) PlaceAtHub(ctx context.Context, l source.Listing, token string) (commit source.Listing, _ source.Entry, found bool) {
	if !l.Nested() || len(l.Files) != 1 || s.gate.owns(l.Owner(), l.Files[0].Key) && !s.gate.lacksSome(l.Files) {
		return commit, source.Entry{}, false
	}
	r, err := s.resolveRepo(ctx, l.Requires[0], token, func(string) {})
	commit = r.Listing
	i := slices.IndexFunc(commit.Files, func(e source.Entry) bool { return e.Key == l.Files[0].Key })
	if err != nil || i < 0 {
		return commit, source.Entry{}, false
	}
	return commit, commit.Files[i], true
}
