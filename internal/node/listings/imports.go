package listings

import (
	"context"
	"errors"
	"slices"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	ledger "github.com/kettle-swarm/kettle/internal/storage/access"
)

// Invariant: content that a user brings is closed from before its first byte is stored, and only OpenImported opens it. So a
// command that fails, or forgets a file, gives nothing away.

// Importing returns the context for an import of a user's files. Content that is whole here already stays as it is.
func (s *Service) Importing(ctx context.Context) context.Context {
	g := s.gate
	return storage.BeforeImport(ctx, func(keys []source.Key) error {
		if len(g.store.Twins(keys[0])) > 0 {
			return nil
		}
		// The log has these as somebody's who may only have listed them, and a lost mark must not leave them to that owner.
		listed := slices.DeleteFunc(slices.Clone(keys), func(key source.Key) bool { return len(g.ledger.Owners(key)) == 0 })
		return g.exposing(errors.Join(g.ledger.MarkPrivate(keys, ledger.Unsettled), g.ledger.MarkPrivate(listed, ledger.Unknown)))
	})
}

// ExpectImported closes files that another node has imported and not opened. Their pieces would too, at a sync for each file.
func (s *Service) ExpectImported(files []source.Key) {
	s.gate.warn(s.gate.ledger.MarkPrivate(slices.DeleteFunc(files, func(key source.Key) bool {
		return s.gate.store.Has(key) || len(s.gate.store.Twins(key)) > 0
	}), ledger.Unsettled))
}

// OpenImported makes files anyone's that imports have brought, whoever has listed their digests. Those that were private stay so.
func (s *Service) OpenImported(files []source.Key) {
	g := s.gate
	var keys []source.Key
	for _, file := range files {
		keys = append(keys, slices.DeleteFunc(g.store.Twins(file), func(key source.Key) bool { return !g.openable(key) })...)
	}
	// Without one of these, any other owner has come with the bytes, as when a keeper copies a private file.
	listed := slices.DeleteFunc(slices.Clone(keys), func(key source.Key) bool {
		return !slices.Contains(g.ledger.Owners(key), ledger.Unknown) && !slices.Contains(g.ledger.Owners(key), ledger.Beside)
	})
	g.warn(errors.Join(g.ledger.Settle(keys), g.ledger.Belong(listed, ledger.Anyone)))
}

// NotePublished saves the listing of a published release, whose files have their roots, as a pull of some of those would.
func (s *Service) NotePublished(ctx context.Context, listing source.Listing, files []source.Entry) {
	notes := make(map[string]Delivered, len(files))
	for _, e := range files {
		notes[e.Path] = Delivered{Root: e.Root, ID: manifest.FileID(e.Key.Size, e.Key.Digest, e.Root)}
	}
	s.saves.release(ctx, s.question(source.Target{}, ""), listing, notes)
}

// Openable reports whether OpenImported would change a file.
func (s *Service) Openable(key source.Key) bool { return s.gate.openable(key) }

// openable reports whether a file is closed only because the user who brought it has not offered it to all.
func (g *gate) openable(key source.Key) bool {
	owners := g.ledger.Owners(key)
	return (slices.Contains(owners, ledger.Unsettled) || slices.Contains(owners, ledger.Beside)) && !slices.Contains(owners, ledger.Added)
}

// Unsettled reports whether a file has come with an addition or a publish that has not succeeded, as far as this node knows.
func (s *Service) Unsettled(key source.Key) bool { return s.gate.unsettled(key) }

func (g *gate) unsettled(key source.Key) bool {
	return slices.Contains(g.ledger.Owners(key), ledger.Unsettled)
}

// mayBelong is the opposite of [ledger.Ledger.PrivateElsewhere], but leaves out the owners that Importing has added.
func (g *gate) mayBelong(key source.Key, owner ledger.Owner) bool {
	return !g.ledger.PrivateElsewhere(key, owner) || g.unsettled(key) && !slices.ContainsFunc(g.ledger.Owners(key),
		func(other ledger.Owner) bool {
			return other != owner && other != ledger.Unsettled && other != ledger.Unknown
		})
}

// publicContent has the roots of the files that anyone can ask this node for.
type publicContent struct {
	// served are those that an origin has delivered here.
	served map[manifest.Hash]bool
	// offered are those that were added or published, each with the identifier of such a release.
	offered map[manifest.Hash]manifest.Hash
}

func (p publicContent) has(root manifest.Hash) bool {
	_, offered := p.offered[root]
	return offered || p.served[root]
}

func (g *gate) publicContent() publicContent {
	p := publicContent{map[manifest.Hash]bool{}, map[manifest.Hash]manifest.Hash{}}
	for item := range g.catalog.All() {
		if g.closed(item) {
			continue
		}
		brought := item.Owner() == ledger.Owner{}
		for _, e := range item.Files {
			switch {
			case e.Root.IsZero():
			case brought:
				p.offered[e.Root] = item.ID
			default:
				p.served[e.Root] = true
			}
		}
	}
	return p
}

// closeContent makes private, under all their keys, those of some whole files that are neither private nor in a public release.
func (g *gate) closeContent(files []source.Key, public publicContent, owners ...ledger.Owner) error {
	var keys []source.Key
	for _, key := range files {
		if record, _ := g.store.Record(key); record.Sealed && !public.has(record.Root) {
			keys = append(keys, slices.DeleteFunc(g.store.Twins(key), func(twin source.Key) bool {
				return len(g.ledger.Owners(twin)) > 0 && !g.openable(twin)
			})...)
		}
	}
	return g.exposing(errors.Join(g.ledger.Close(keys, owners[0]), g.ledger.Belong(keys, owners...), g.ledger.Settle(keys)))
}

// closeAdditions closes the files of private and restricted additions that are open, as release 0.2.0 could leave them.
func (g *gate) closeAdditions(kept Kept) {
	ownerOf := map[source.Key]ledger.Owner{}
	additions, _ := kept.Additions() // A table that cannot be read is reported, and the next start tries again.
	for _, r := range additions {
		for key := range r.Paths {
			if r.Private {
				ownerOf[key] = ledger.Added
			}
		}
	}
	for item := range g.catalog.Restricted() {
		for _, e := range item.Files {
			ownerOf[e.Key] = ledger.Beside
		}
	}
	open := map[ledger.Owner][]source.Key{}
	for key, owner := range ownerOf {
		if g.isWhole(key) && len(g.ledger.Owners(key)) == 0 {
			open[owner] = append(open[owner], key)
		}
	}
	for owner, files := range open {
		g.warn(g.closeContent(files, g.publicContent(), owner))
	}
}
