package listings

import (
	"context"
	"errors"
	"slices"

	"github.com/jellydator/ttlcache/v3"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	ledger "github.com/kettle-swarm/kettle/internal/storage/access"
	"github.com/kettle-swarm/kettle/internal/storage/catalog"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Invariant: a file is marked with a private source before any byte from that source is stored. The marks travel with each
// piece, so a node that has any of the bytes knows, in whichever site it is, and without asking anyone.

// exposing returns an error of the ledger's only if a restart could make a private file public.
func (g *gate) exposing(err error) error {
	if errors.Is(err, ledger.ErrExposed) {
		return err
	}
	g.warn(err)
	return nil
}

func (g *gate) isWhole(key source.Key) bool { return g.store.IsSealed(key) }

// markFetching marks the files that are about to be fetched from a private source. Anyone can list any digest, so a listing
// says nothing about a file that is here already.
func (g *gate) markFetching(l source.Listing) error {
	return g.exposing(g.ledger.MarkPrivate(slices.DeleteFunc(source.Keys(l.Files), g.isWhole), l.Owner()))
}

// markTwin makes content that is private under one key so under any other key that names the same bytes.
func (g *gate) markTwin(key, twin source.Key) error {
	owners, keys := g.ledger.Owners(twin), []source.Key{key}
	if len(owners) == 0 {
		return nil
	}
	return g.exposing(errors.Join(g.ledger.MarkPrivate(keys, owners...), g.ledger.Belong(keys, g.ledger.Belongs(twin)...)))
}

// markPacked passes a pack's owners on to the files that it brings. From then on those files' marks speak for the pack.
func (g *gate) markPacked(pack source.Key, all, fresh []source.Key) error {
	if owners := g.ledger.Owners(pack); len(owners) > 0 {
		if err := g.exposing(g.ledger.MarkPrivate(fresh, owners...)); err != nil {
			return err
		}
	}
	g.ledger.MarkPacked(pack, all)
	return nil
}

// importing returns the context for an import of whole files, which belong to a private source from their first byte.
func (g *gate) importing(ctx context.Context, owners ...ledger.Owner) context.Context {
	return storage.BeforeImport(ctx, func(keys []source.Key) error {
		keys = slices.DeleteFunc(slices.Clone(keys), func(key source.Key) bool { return g.isWhole(key) && len(g.ledger.Owners(key)) == 0 })
		return g.exposing(errors.Join(g.ledger.MarkPrivate(keys, owners[0]), g.ledger.Belong(keys, owners...)))
	})
}

// owns reports whether this node knows that the readers of a source may have a file.
func (g *gate) owns(owner ledger.Owner, key source.Key) bool {
	belongs := g.ledger.Belongs(key)
	return slices.Contains(belongs, owner) || slices.Contains(belongs, ledger.Anyone) ||
		g.isWhole(key) && !g.ledger.PrivateElsewhere(key, owner)
}

// recoverMarks finds again, for files whose marks were lost, that a public source has delivered them here. That shows that
// they belong to it, since only a private one can borrow.
func (g *gate) recoverMarks(q wire.Question) {
	for _, item := range g.catalog.Public(q.Target) {
		lost := slices.DeleteFunc(slices.Clone(item.Files), func(e source.Entry) bool {
			return e.Root.IsZero() || !slices.Equal(g.ledger.Owners(e.Key), []ledger.Owner{ledger.Unknown})
		})
		g.warn(g.ledger.Belong(source.Keys(lost), item.Owner()))
	}
}

// ownership answers wire.FindOwners.
func (g *gate) ownership(q wire.Question) *wire.Ownership {
	g.ledger.Vigil.Wait()
	found := &wire.Ownership{}
	if slices.Contains(g.ledger.Owners(q.Key), ledger.Unknown) {
		g.recoverMarks(q)
	}
	if g.served(q.Owner, q.Key) || g.owns(q.Owner, q.Key) { // The ledger hears of the first only when the file is delivered.
		found.Owned = []source.Key{q.Key}
		listing, _ := g.catalog.Search(q.Target, func(item catalog.Item) bool { return item.Owner() == q.Owner })
		for _, e := range listing.Files { // The pull's other files need no search of their own.
			if e.Key != q.Key && g.owns(q.Owner, e.Key) {
				found.Owned = append(found.Owned, e.Key)
			}
		}
		return found
	}
	owners := slices.Concat(g.ledger.Owners(q.Key), g.ledger.Belongs(q.Key))
	slices.Reverse(owners) // The latest are the likeliest to be there still.
	for _, owner := range owners {
		named := slices.ContainsFunc(found.Sources, func(s wire.FileSource) bool { return s.Owner == owner })
		if named || len(found.Sources) == wire.MaxOwners {
			continue
		}
		if commit, known := g.commitOf(owner, q); known {
			found.Sources = append(found.Sources, wire.FileSource{Owner: owner, Commit: commit, Whole: g.owns(owner, q.Key)})
		}
	}
	return found
}

// maxCommits bounds the commits that a node remembers without their listings.
const maxCommits = 1 << 12

// noteCommit remembers a commit that the site has looked up. A mark is only a hash, and those who pull the commit may be away when it has to be named.
func (g *gate) noteCommit(repo, commit string) {
	l := source.Listing{Repo: repo, Commit: commit}
	g.commits.Set(l.PrivateOwner(), l.Target(), ttlcache.NoTTL)
	g.ledger.Commits.Note([]ledger.Owner{l.PrivateOwner()}, []string{commit})
}

// commitOf returns a commit by which the origin can be asked whether a caller may read an owner's file.
func (g *gate) commitOf(owner ledger.Owner, q wire.Question) (source.Target, bool) {
	if noted := g.commits.Get(owner); noted != nil {
		return noted.Value(), true
	}
	for _, commit := range g.ledger.Commits.Of(owner) {
		if l := (source.Listing{Repo: q.Target.Repo, Commit: commit}); l.PrivateOwner() == owner {
			return l.Target(), true
		}
	}
	return g.catalog.CommitOf(owner, q.Key)
}
