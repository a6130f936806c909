package catalog

import (
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
)

// Item is one remembered listing, as All reports it.
type Item struct {
	source.Listing
	// Revisions are the branches and tags that last named this commit.
	Revisions []string
	// ID is the whole release's identifier, or zero until every file has a root.
	ID manifest.Hash

	at     address
	record record
}

// Added reports whether the listing is of files that somebody has added by hand, on this machine or on one that it pulled them from.
func (i Item) Added() bool { return i.record.Added }

// Entire reports whether the listing is known to have every file of its version. One that was got by identifier may be of a part.
func (i Item) Entire() bool { return len(i.record.Revisions) > 0 }

// MarkAdded makes an item count as added from now on.
func (c *Catalog) MarkAdded(item Item) error {
	item.record.Added = true
	return c.save(source.Target{}, item.record)
}

// Has reports whether an identifier is that of the listing, or of a part or a file of it.
func (i Item) Has(id manifest.Hash) bool {
	_, has := i.record.identify(id)
	return has
}

// Parts returns the identifiers of the selections from the listing that were pulled alone.
func (i Item) Parts() (ids []manifest.Hash) {
	for _, part := range i.record.releases()[1:] {
		if id, ok := releaseID(part.Files); ok {
			ids = append(ids, id)
		}
	}
	return ids
}

// All yields every listing, private ones included, newest first. It reads them
// one at a time, and the loop may call the catalog's other methods.
func (c *Catalog) All() iter.Seq[Item] { return c.items(func(summary) bool { return true }) }

// AllOf is All for either the private listings or the public ones.
func (c *Catalog) AllOf(private bool) iter.Seq[Item] {
	return c.items(func(s summary) bool { return s.private == private })
}

// Holding is All for the listings within which something may have an identifier.
func (c *Catalog) Holding(id manifest.Hash) iter.Seq[Item] {
	return c.items(func(s summary) bool { return s.mayHold(id) })
}

// WithAny is All for the listings that may have any of some files.
func (c *Catalog) WithAny(keys iter.Seq[source.Key]) iter.Seq[Item] {
	prefixes := map[uint32]bool{}
	for key := range keys {
		prefixes[prefix(key.Digest)] = true
	}
	return c.items(func(s summary) bool { return slices.ContainsFunc(s.keys, func(p uint32) bool { return prefixes[p] }) })
}

// items is All for the listings whose summaries accept chooses. It decodes no others.
func (c *Catalog) items(accept func(summary) bool) iter.Seq[Item] {
	return func(yield func(Item) bool) {
		for _, found := range c.matching(accept) {
			if item, ok := c.item(found.at); ok && !yield(item) {
				return
			}
		}
	}
}

// Named yields the listings that can be recalled by a target's repository or URL. It reads no others.
func (c *Catalog) Named(target source.Target) iter.Seq[Item] {
	return func(yield func(Item) bool) {
		c.mu.Lock()
		addresses := slices.Collect(maps.Keys(c.group(groupOf(target.Repo, target.URL))))
		c.mu.Unlock()
		for _, at := range addresses {
			if item, ok := c.item(at); ok && !yield(item) {
				return
			}
		}
		for _, r := range c.keptRecords() {
			if r.isNamed(target) && !slices.Contains(addresses, r.address()) && !yield(r.item()) {
				return
			}
		}
	}
}

// Names returns the commit that each branch and tag of a target's repository has last named. It decodes no listing twice.
func (c *Catalog) Names(target source.Target) map[string]string {
	c.mu.Lock()
	defer c.mu.Unlock()
	group, commits := c.group(groupOf(target.Repo, target.URL)), map[string]string{}
	for _, s := range group {
		for revision := range s.revisions {
			if _, seen := commits[revision]; !seen && revision != s.commit {
				commits[revision] = group[rank(group, func(s summary) (time.Time, bool) { return s.names(revision) })[0].at].commit
			}
		}
	}
	return commits
}

// LastNamed returns when each branch and tag last named a commit, even if it has named another since.
func (c *Catalog) LastNamed(commit source.Target) map[string]time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	named := map[string]time.Time{}
	for _, s := range c.group(groupOf(commit.Repo, commit.URL)) {
		for revision, taken := range s.revisions {
			if s.commit == commit.Revision && revision != s.commit {
				named[revision] = later(named[revision], taken)
			}
		}
	}
	return named
}

// Any reports whether the catalog has any listing.
func (c *Catalog) Any() bool { return len(c.everything()) > 0 }

// Public returns the public listings that can be recalled by a target's repository or URL. It reads no others.
func (c *Catalog) Public(target source.Target) []Item { return c.ofName(target, false) }

// Private returns the private ones.
func (c *Catalog) Private(target source.Target) []Item { return c.ofName(target, true) }

func (c *Catalog) ofName(target source.Target, private bool) (items []Item) {
	c.mu.Lock()
	found := rank(c.group(groupOf(target.Repo, target.URL)), func(s summary) (time.Time, bool) { return s.taken, s.private == private })
	c.mu.Unlock()
	for _, m := range found {
		if item, ok := c.item(m.at); ok {
			items = append(items, item)
		}
	}
	return items
}

// CommitOf returns the newest commit that lists a file, among those of the repository that an owner stands for.
func (c *Catalog) CommitOf(owner source.Owner, key source.Key) (source.Target, bool) {
	for _, found := range c.matching(func(s summary) bool { return s.owner == owner }) {
		item, ok := c.item(found.at)
		if ok && item.Origin().HasRevisions() && slices.ContainsFunc(item.Files, func(e source.Entry) bool { return e.Key == key }) {
			return item.Target(), true
		}
	}
	return source.Target{}, false
}

// Refile saves an item under another realm, and then forgets it under its own.
func (c *Catalog) Refile(item Item, realm string) error {
	moved := item.record
	moved.Listing.Realm = realm
	if err := c.save(source.Target{}, moved); err != nil {
		return err
	}
	return c.Forget(item)
}

func (c *Catalog) everything() []match { return c.matching(func(summary) bool { return true }) }

func (c *Catalog) matching(accept func(summary) bool) []match {
	c.readGroups()
	c.mu.Lock()
	defer c.mu.Unlock()
	chosen := map[address]summary{}
	for _, group := range c.groups {
		for at, s := range group {
			if accept(s) {
				chosen[at] = s
			}
		}
	}
	return rank(chosen, func(s summary) (time.Time, bool) { return s.taken, true })
}

func (c *Catalog) item(at address) (Item, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	r, ok := c.read(at)
	if !ok {
		return Item{}, false
	}
	item := Item{Listing: r.Listing, at: at, record: r}
	item.ID, _ = releaseID(r.Listing.Files)
	for _, revision := range slices.Sorted(maps.Keys(r.Revisions)) {
		named := rank(c.groups[at.group], func(s summary) (time.Time, bool) { return s.names(revision) })
		if revision != r.Listing.Commit && len(named) > 0 && named[0].at == at {
			item.Revisions = append(item.Revisions, revision)
		}
	}
	return item, true
}
