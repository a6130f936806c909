package listings

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/access"
)

// Whoever adds a file has its bytes, and could pass them on in many ways. This file only keeps that from happening by
// accident, as when a folder is added that has a shard of a private base. Such an addition is restricted to the readers of
// that repository; see restricted.go.

const (
	// minSecret is the size from which a file that is private in any way keeps an addition from being public. Unrelated
	// releases share smaller ones by chance.
	minSecret = 1 << 20
	// maxWays bounds the different sets of repositories whose readers may each have one addition.
	maxWays = 4
)

// AddingPrivately returns the context for an import of files that are private from their first byte. If a repository is
// named, they belong to that too: whoever has the bytes may say whose they are.
func (s *Service) AddingPrivately(ctx context.Context, repo source.Target, token string) (context.Context, error) {
	if repo == (source.Target{}) {
		return s.gate.importing(ctx, access.Added), nil
	}
	repo, err := source.ParseTarget(repo.String())
	if err != nil || repo.Origin() != source.HubOrigin {
		return nil, errcode.New(errcode.Invalid, "only a repository of the hub can be named as the source of an addition")
	}
	l, _, err := s.Resolve(ctx, repo, token, func(string) {})
	if err != nil {
		return nil, err
	} else if !l.Private {
		return nil, errcode.New(errcode.Invalid, "%s is public, so add its files without --private and --repo", repo.Repo)
	}
	s.saves.files(ctx, s.question(repo, token), l, nil) // With no identifier, its later commits borrow from this one.
	return s.gate.importing(ctx, access.Added, l.Owner()), nil
}

// Addition follows one call of `kettle add` that is to give an identifier.
type Addition struct {
	service *Service
	// had has the roots of the files that were whole on this node before.
	had map[manifest.Hash]bool
}

// BeginAddition must be called before any of the files is stored.
func (s *Service) BeginAddition() *Addition {
	a := &Addition{service: s, had: map[manifest.Hash]bool{}}
	for _, r := range s.cfg.Store.SealedFiles(0) {
		a.had[r.Root] = true
	}
	return a
}

// Stored notes that a file has been stored. If it is new here, it does not bind the next attempt at an addition that fails.
func (a *Addition) Stored(r source.Entry) {
	if g := a.service.gate; !a.had[r.Root] {
		g.warn(g.ledger.Belong([]source.Key{r.Key}, access.Brought))
	}
}

// Save saves the listing of the files, so that they can be pulled by identifier. It fails if some of them are private, and
// no repository can say who may read them.
func (a *Addition) Save(listing source.Listing, ids map[string]manifest.Hash) error {
	s, g := a.service, a.service.gate
	if err := s.AwaitSaves(); err != nil { // A pull that has just ended may not have saved its listing yet.
		return err
	}
	secrets := a.secrets(listing.Files)
	ways := []source.Listing{{}}
	if len(secrets) == 0 {
		// The files are anyone's from now on, whoever has listed their digests.
		brought := slices.DeleteFunc(source.Keys(listing.Files), func(key source.Key) bool {
			return !slices.Contains(g.ledger.Belongs(key), access.Brought)
		})
		g.warn(g.ledger.Belong(brought, access.Anyone))
	} else if ways = waysToRead(secrets); len(ways) == 0 {
		return errcode.New(errcode.Denied, "some of these files are known as private, so they get no identifier that anyone "+
			"could pull; use `kettle add --private` to offer them to the pulls that their origin allows")
	}
	for key, sources := range secrets {
		if len(g.ledger.Owners(key)) == 0 { // It had been evicted, and its mark with it.
			if err := g.exposing(g.ledger.MarkPrivate([]source.Key{key}, sources[0].Owner())); err != nil {
				return err
			}
		}
	}
	for _, way := range ways {
		listing.Private, listing.Requires, listing.Realm = way.Private, way.Requires, way.Realm
		if err := g.catalog.SaveAdded(listing, ids); err != nil {
			return fmt.Errorf("cannot save the list of files, without which nobody could pull them: %w", err)
		}
	}
	return nil
}

// secrets returns the private ones among some files. Each has the listings under which it has been delivered here,
// newest first, without their files. Anyone can list a digest, so a listing by itself counts for nothing.
func (a *Addition) secrets(files []source.Entry) map[source.Key][]source.Listing {
	g := a.service.gate
	secrets, byRoot := map[source.Key][]source.Listing{}, map[manifest.Hash]source.Key{}
	for _, e := range files {
		marked, belongs := len(g.ledger.Owners(e.Key)) > 0, g.ledger.Belongs(e.Key)
		if e.Key.Size == 0 || !marked && a.had[e.Root] {
			continue
		}
		byRoot[e.Root] = e.Key
		whole := a.had[e.Root] && !slices.Contains(belongs, access.Brought) || slices.Contains(belongs, access.Added)
		if marked && whole && e.Key.Size >= minSecret {
			secrets[e.Key] = nil
		}
	}
	var public []source.Key
	for item := range g.catalog.All() {
		from := item.Listing
		from.Files, from.Info = nil, nil
		for _, e := range item.Files {
			key, added := byRoot[e.Root]
			_, large := secrets[key]
			switch {
			case !added, from.Owner() != access.Owner{} && g.ledger.PrivateElsewhere(e.Key, from.Owner()):
			case !from.Private:
				public = append(public, key)
			case len(from.Commits()) == 0 || !from.Commits()[0].Origin().TakesHubToken(): // A pull by identifier brings no other.
			case e.Key == key || large: // The hub keeps small files in git, under other keys.
				secrets[key] = append(secrets[key], from)
			}
		}
	}
	for _, key := range public {
		delete(secrets, key)
	}
	return secrets
}

// waysToRead returns the Requires and the Realm of each of the addition's listings. There are none if some file has no source.
func waysToRead(secrets map[source.Key][]source.Listing) (ways []source.Listing) {
	var firsts []source.Listing
	for _, sources := range secrets {
		if len(sources) == 0 {
			return nil
		}
		firsts = append(firsts, sources...)
	}
	slices.SortStableFunc(firsts, func(a, b source.Listing) int { return b.Taken.Compare(a.Taken) })
	for _, first := range firsts {
		chosen := []source.Listing{first}
		for _, sources := range secrets {
			if !slices.ContainsFunc(sources, func(l source.Listing) bool { return slices.ContainsFunc(chosen, sameSource(l)) }) {
				chosen = append(chosen, sources[0])
			}
		}
		if way, ok := requiring(chosen); ok && len(ways) < maxWays && !slices.ContainsFunc(ways, sameSource(way)) {
			ways = append(ways, way)
		}
	}
	return ways
}

func sameSource(a source.Listing) func(source.Listing) bool {
	return func(b source.Listing) bool { return a.Realm == b.Realm && slices.Equal(a.Commits(), b.Commits()) }
}

// requiring returns the terms of an addition that is for those who may read all of some listings.
func requiring(sources []source.Listing) (way source.Listing, ok bool) {
	way.Private = true
	if len(sources) == 1 && sources[0].Restricted() {
		way.Requires, way.Realm = sources[0].Requires, sources[0].Realm
		return way, true
	}
	slices.SortFunc(sources, func(a, b source.Listing) int {
		return strings.Compare(a.Commits()[0].String(), b.Commits()[0].String())
	})
	for _, l := range sources {
		way.Requires = append(way.Requires, l.Commits()...)
	}
	way.Realm = source.RestrictedRealm(sources)
	return way, !slices.ContainsFunc(sources, source.Listing.Restricted) // Two of their realms cannot be joined.
}
