package listings

import (
	"fmt"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/access"
	"github.com/kettle-swarm/kettle/internal/storage/catalog"
)

// minSecret is the size from which a file that is private anywhere keeps an addition from being public. Unrelated
// releases share smaller ones by chance.
const minSecret = 1 << 20

// ReadersOf is [catalog.Catalog.Readers] for an addition. It fails if some of the files are private, with no readers. Had has
// the roots of those that were whole on this node before.
func (s *Service) ReadersOf(files []source.Entry, had map[manifest.Hash]bool, owners func(source.Key) []access.Owner,
) (readers map[catalog.Credential][]source.Target, private bool, _ error) {
	var secret []source.Key
	claims := s.bareClaims(files)
	bound := slices.DeleteFunc(slices.Clone(files), func(e source.Entry) bool {
		unexplained := func(owner access.Owner) bool { return !slices.Contains(claims[e.Key], owner) }
		return !had[e.Root] && len(claims[e.Key]) > 0 && !slices.ContainsFunc(owners(e.Key), unexplained)
	})
	for _, e := range bound {
		if e.Key.Size >= minSecret && len(owners(e.Key)) > 0 {
			secret = append(secret, e.Key)
		}
	}
	if readers, private = s.resolver.catalog.Readers(bound, secret...); private && len(readers) == 0 {
		return nil, true, errcode.New(errcode.Denied, "some of these files are known as private, so they get no identifier that anyone "+
			"could pull; use `kettle add --private` to offer them to the pulls that their origin allows")
	}
	return readers, private, nil
}

// SaveAdded saves the listing of added files, so that they can be pulled by identifier. If some of them belong to a
// private repository, only the credentials that may read that repository can use the listing. It fails as ReadersOf does.
func (s *Service) SaveAdded(listing source.Listing, ids map[string]manifest.Hash, had map[manifest.Hash]bool) error {
	// A pull that has just ended may not have saved its listing yet.
	if err := s.AwaitSaves(); err != nil {
		return err
	}
	readers, private, err := s.ReadersOf(listing.Files, had, s.gate.ledger.Owners)
	if err != nil {
		return err
	}
	if listing.Private = private; !private {
		readers = map[catalog.Credential][]source.Target{{}: nil}
	}
	for credential, commits := range readers {
		if listing.Requires = commits; private {
			listing.Realm = s.gate.realmOfAddition(commits)
		}
		if err := s.resolver.catalog.SaveAdded(credential, listing, ids); err != nil {
			return fmt.Errorf("cannot save the list of files, without which nobody could pull them: %w", err)
		}
	}
	s.loop.Post(s.core.Added)
	return nil
}

// bareClaims returns, for each file that has been delivered under no private listing, the owners that have only listed it.
// Anyone can list a digest, so that does not bind a user who has the bytes from elsewhere.
func (s *Service) bareClaims(files []source.Entry) map[source.Key][]access.Owner {
	claims, delivered := map[source.Key][]access.Owner{}, map[manifest.Hash]bool{}
	for _, e := range files {
		claims[e.Key] = nil
	}
	for item := range s.resolver.catalog.All() {
		if !item.Private {
			continue
		}
		keeper := s.keeperOf(item.Listing, "")
		for _, e := range item.Files {
			if owners, added := claims[e.Key]; !e.Root.IsZero() {
				delivered[e.Root] = true
			} else if added {
				claims[e.Key] = append(owners, keeper)
			}
		}
	}
	for _, e := range files {
		if delivered[e.Root] {
			delete(claims, e.Key)
		}
	}
	return claims
}

// addedMark returns the ledger's key for the fact that a file which is marked as private first came to this node by an
// addition. That one may have been interrupted, and its copy must not bind the next.
func addedMark(key source.Key) access.Caller {
	return access.Caller{Repo: access.OwnerOf("added\n" + key.String())}
}

// NoteAdded records that a file has first come to this node by an addition.
func (s *Service) NoteAdded(key source.Key) {
	g := s.gate
	if len(g.ledger.Owners(key)) > 0 {
		g.warn(g.ledger.Record(time.Now(), map[access.Caller]bool{addedMark(key): true}))
	}
}

// CameByAdd reports what NoteAdded has recorded.
func (s *Service) CameByAdd(key source.Key) bool {
	return s.gate.ledger.Verdict(addedMark(key)).Refused
}
