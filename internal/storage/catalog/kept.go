package catalog

import (
	"encoding/json"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
)

// Copy is all that the catalog knows about one listing. Whoever cannot afford to lose the listing saves a copy as JSON,
// and gives it to [Catalog.Keep].
type Copy struct {
	record
	// summary is worked out once, since each change to what is kept gives all the copies to Keep again.
	summary func() summary
}

func newCopy(r record) Copy { return Copy{r, sync.OnceValue(func() summary { return summarise(r) })} }

// Copy returns a copy of an item that All yielded.
func (i Item) Copy() Copy { return newCopy(i.record) }

// Chosen returns the files that a pull on this node has asked for, whether or not it got them from the node.
func (c Copy) Chosen() []source.Entry {
	noted := len(c.record.IDs)+len(c.record.Awaited) > 0 // Roots are the weaker sign, since some listings come with them all.
	return slices.DeleteFunc(slices.Clone(c.record.Listing.Files), func(e source.Entry) bool {
		_, awaited := slices.BinarySearch(c.record.Awaited, e.Path)
		return !awaited && (e.Root.IsZero() || noted && c.record.IDs[e.Path].IsZero())
	})
}

// UnmarshalJSON implements json.Unmarshaler.
func (c *Copy) UnmarshalJSON(text []byte) error {
	var r record
	if err := json.Unmarshal(text, &r); err != nil {
		return err
	}
	*c = newCopy(r)
	return r.check()
}

type keptRecord struct {
	record
	summary summary
}

// Keep has searches find the given listings, and no longer those of an earlier call, whatever becomes of the catalog's
// own records and whichever hub the node uses. All does not yield them.
func (c *Catalog) Keep(copies []Copy) {
	kept := make([]keptRecord, len(copies))
	for i, one := range copies {
		kept[i] = keptRecord{one.record, one.summary()}
	}
	c.kept.Store(&kept)
}

func (c *Catalog) keptRecords() []keptRecord {
	if kept := c.kept.Load(); kept != nil {
		return *kept
	}
	return nil
}

// Search returns the newest listing of a target among the items that accept chooses. They have no Revisions or ID, and
// accept must not call the catalog.
//
// For an identifier it returns just the release or the file so named. A single file takes its base name as its path, and
// loses its origin if that moves it.
func (c *Catalog) Search(target source.Target, accept func(Item) bool) (source.Listing, bool) {
	best, found := c.searchStored(target, accept)
	for _, r := range c.keptRecords() {
		l, answers := r.answer(target)
		// A stored record of the same commit is preferred, since it has all that was learnt after the copy was made.
		newer := target.Origin() != source.NoOrigin && l.Taken.After(best.Taken) && l.Commit != best.Commit
		if answers && (!found || newer) && accept(r.item()) {
			best, found = l, true
		}
	}
	if found && target.Origin().HasRevisions() {
		best.Files = c.withRootsByIdentifier(best)
	}
	return best, found
}

// KeptOf returns the newest kept listing of a URL that accept chooses, even one that came by its identifier, or
// that states another digest.
func (c *Catalog) KeptOf(url string, accept func(Item) bool) (best source.Listing, found bool) {
	for _, r := range c.keptRecords() {
		if source.WithoutDigest(r.Listing.URL) == source.WithoutDigest(url) && (!found || r.Listing.Taken.After(best.Taken)) && accept(r.item()) {
			best, found = r.Listing, true
		}
	}
	return best, found
}

// withRootsByIdentifier returns a commit's files, with the roots of those that were pulled from it by identifier. Such a pull
// has a record of its own, but a root is as much the sign of a delivery there.
func (c *Catalog) withRootsByIdentifier(l source.Listing) []source.Entry {
	files := slices.Clone(l.Files)
	take := func(r record) {
		if from := r.Listing; from.Repo != l.Repo || from.Commit != l.Commit || from.Realm != l.Realm || from.Private && !l.Private {
			return
		}
		for i, e := range files {
			if at, ok := r.find(e.Path); ok && e.Root.IsZero() && r.Listing.Files[at].Key == e.Key {
				files[i].Root = r.Listing.Files[at].Root
			}
		}
	}
	for _, r := range c.keptRecords() {
		take(r.record)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, found := range rank(c.group(unnamedGroup), func(s summary) (time.Time, bool) { return s.taken, s.commit == l.Commit }) {
		if r, ok := c.read(found.at); ok {
			take(r)
		}
	}
	return files
}

func (r keptRecord) answer(target source.Target) (l source.Listing, ok bool) {
	if target.Origin() == source.NoOrigin {
		if !r.summary.mayHold(target.ID) {
			return l, false
		}
		return r.identify(target.ID)
	}
	var taken time.Time
	taken, ok = r.summary.names(revisionOf(target))
	l = r.Listing
	l.Taken = taken
	return l, ok && r.isNamed(target)
}

// isNamed reports whether the record can be recalled by a target's repository or URL.
func (r record) isNamed(target source.Target) bool {
	return len(r.Revisions) > 0 && r.Listing.Repo == target.Repo && r.Listing.URL == target.URL
}

// complete adds to ids those within the record that start with a prefix.
func (r record) complete(prefix string, ids []manifest.Hash) []manifest.Hash {
	for id := range r.identified() {
		if strings.HasPrefix(id.String(), prefix) && !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	return ids
}
