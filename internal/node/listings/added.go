package listings

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	ledger "github.com/kettle-swarm/kettle/internal/storage/access"
	"github.com/kettle-swarm/kettle/internal/storage/catalog"
)

// Whoever adds a file has its bytes, and could pass them on in many ways. This file only keeps that from happening by
// accident, as when a folder is added that has a shard of a private base. Such an addition is restricted to the readers of
// that repository; see restricted.go. New files are closed until their command has settled that; see imports.go.

const (
	// minSecret is the size from which a file that is private in any way keeps an addition from being public. Unrelated
	// releases share smaller ones by chance.
	minSecret = 1 << 20
	// maxWays bounds the different sets of repositories whose readers may each have one addition.
	maxWays = 4
)

// PrivateAddition follows one call of `kettle add --private`.
type PrivateAddition struct {
	service *Service
	owners  []ledger.Owner
}

// AddPrivately begins an addition that is to have no identifier. If a repository is named, the files belong to that too:
// whoever has the bytes may say whose they are.
func (s *Service) AddPrivately(ctx context.Context, repo source.Target, token string) (*PrivateAddition, error) {
	if repo == (source.Target{}) {
		return &PrivateAddition{s, []ledger.Owner{ledger.Added}}, nil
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
	return &PrivateAddition{s, []ledger.Owner{ledger.Added, l.Owner()}}, nil
}

// Importing returns the context for the import of the files, which are private from their first byte.
func (a *PrivateAddition) Importing(ctx context.Context) context.Context {
	return a.service.gate.importing(ctx, a.owners...)
}

// Close makes private those of the files that were here already. It fails if they have been offered to everyone, since other
// machines may have them by now. What a public origin has delivered is no secret, and stays as it is.
func (a *PrivateAddition) Close(files []source.Entry) error {
	g := a.service.gate
	g.settling.Lock()
	defer g.settling.Unlock()
	if err := a.service.AwaitSaves(); err != nil {
		return err
	}
	known := g.publicContent()
	nothingNew := !slices.ContainsFunc(files, func(e source.Entry) bool { return e.Key.Size > 0 && !known.has(e.Root) })
	for _, e := range files {
		if id, offered := known.offered[e.Root]; offered && !known.served[e.Root] && (e.Key.Size >= minSecret || nothingNew) {
			return errcode.New(errcode.Invalid, "%s is public already: it was added or published as part of %s, which every user can "+
				"pull; leave it out, or end that with `kettle rm` or `kettle unpublish` and add it again. Other machines may have "+
				"pulled it, and only an operator's `kettle rm --all` removes their copies", e.Path, id)
		}
	}
	return g.closeContent(source.Keys(files), known, a.owners...)
}

// OfferAddition saves the listing of some files that have been imported, so that they can be pulled by identifier. It fails
// if some of them are private, and no repository can say who may read them.
func (s *Service) OfferAddition(listing source.Listing, ids map[string]manifest.Hash) error {
	g := s.gate
	g.settling.Lock()
	defer g.settling.Unlock()
	if err := s.AwaitSaves(); err != nil { // A pull that has just ended may not have saved its listing yet.
		return err
	}
	failures := g.catalog.Failures()
	secrets := g.secrets(listing.Files)
	if g.catalog.Failures() != failures {
		return errcode.New(errcode.Disk, "cannot read the listings that say whether these files are private; check the disk that holds %s", s.cfg.Data)
	}
	ways := []source.Listing{{}}
	if len(secrets) > 0 {
		if ways = waysToRead(secrets); len(ways) == 0 {
			return errcode.New(errcode.Denied, "some of these files are known as private, so they get no identifier that anyone "+
				"could pull; use `kettle add --private` to offer them to the pulls that their origin allows, or `kettle publish` to open them to all")
		}
		if err := g.restrict(listing.Files, secrets); err != nil {
			return err
		}
	}
	for _, way := range ways {
		listing.Private, listing.Requires, listing.Realm = way.Private, way.Requires, way.Realm
		if err := g.catalog.SaveAdded(listing, ids); err != nil {
			return fmt.Errorf("cannot save the list of files, without which nobody could pull them: %w", err)
		}
	}
	if len(secrets) == 0 {
		s.OpenImported(source.Keys(listing.Files))
	}
	return nil
}

// restrict gives each of an addition's secrets that had been evicted back to its source, and closes its other files.
func (g *gate) restrict(files []source.Entry, secrets map[source.Key][]source.Listing) error {
	for key, sources := range secrets {
		if owner := cmp.Or(sources[0].Owner(), ledger.Unknown); g.unsettled(key) {
			keys := g.store.Twins(key)
			if err := g.exposing(errors.Join(g.ledger.MarkPrivate(keys, owner), g.ledger.Belong(keys, owner))); err != nil {
				return err
			}
			g.warn(g.ledger.Settle(keys))
		}
	}
	return g.closeContent(source.Keys(files), g.publicContent(), ledger.Beside)
}

// secrets returns the private ones among some files. Each has the hub's listings under which it has been delivered here,
// newest first, without their files. Anyone can list a digest, so a listing by itself counts for nothing.
func (g *gate) secrets(files []source.Entry) map[source.Key][]source.Listing {
	secrets, byRoot := map[source.Key][]source.Listing{}, map[manifest.Hash]source.Key{}
	for _, e := range files {
		if len(g.ledger.Owners(e.Key)) == 0 {
			continue
		}
		byRoot[e.Root] = e.Key
		if e.Key.Size >= minSecret && !g.openable(e.Key) {
			secrets[e.Key] = nil
		}
	}
	var public []source.Key
	for item := range g.privateThenPublic(func() bool { return len(secrets) > 0 }) {
		from := item.Listing
		from.Files, from.Info = nil, nil
		// A pull by identifier brings no other credential than the hub's.
		askable := len(from.Commits()) > 0 && from.Commits()[0].Origin().TakesHubToken()
		for _, e := range item.Files {
			key, added := byRoot[e.Root]
			if !added {
				continue
			}
			switch own := from.Owner() == (ledger.Owner{}) || g.mayBelong(e.Key, from.Owner()); {
			case !from.Private && own:
				public = append(public, key)
			case !from.Private, from.Restricted() && slices.Contains(g.ledger.Owners(key), ledger.Beside):
			case key.Size < minSecret && (e.Key != key || from.Restricted()): // The hub keeps small files in git, under other keys.
			case own && askable:
				secrets[key] = append(secrets[key], from)
			case key.Size >= minSecret && secrets[key] == nil:
				secrets[key] = []source.Listing{}
			}
		}
	}
	for _, key := range public {
		delete(secrets, key)
	}
	return secrets
}

// privateThenPublic yields the private listings, and then the public ones if those are still needed.
func (g *gate) privateThenPublic(needed func() bool) iter.Seq[catalog.Item] {
	return func(yield func(catalog.Item) bool) {
		for item := range g.catalog.AllOf(true) {
			if !yield(item) {
				return
			}
		}
		if needed() {
			g.catalog.AllOf(false)(yield)
		}
	}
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
