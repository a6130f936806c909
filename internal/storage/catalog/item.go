package catalog

import (
	"iter"
	"maps"
	"slices"
	"strings"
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

	at          address
	credentials []Credential
	record      record
}

// Allows reports whether the holder of credential may see the item.
func (i Item) Allows(credential Credential) bool {
	return !i.Private || slices.Contains(i.credentials, credential)
}

// Credentials returns who may see the item, if it is private.
func (i Item) Credentials() []Credential { return i.credentials }

// Added reports whether the listing is of files that somebody has added by hand, on this machine or on one that it pulled them from.
func (i Item) Added() bool { return i.record.Added }

// MarkAdded makes an item count as added from now on.
func (c *Catalog) MarkAdded(item Item) error {
	item.record.Added = true
	return c.save(source.Target{}, item.record)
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
func (c *Catalog) All() iter.Seq[Item] {
	return func(yield func(Item) bool) {
		for _, found := range c.everything() {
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

// LastPrivate returns the newest private listing of a repository, however its name was spelt.
func (c *Catalog) LastPrivate(repo string) (Item, bool) {
	for _, found := range c.matching(func(s summary) bool { return s.private != "" && strings.EqualFold(s.private, repo) }) {
		if item, ok := c.item(found.at); ok {
			return item, true
		}
	}
	return Item{}, false
}

// NamesOf returns the names under which a repository has been listed, given its realm.
func (c *Catalog) NamesOf(realm string) (names []string) {
	c.matching(func(s summary) bool {
		if s.realm == realm && s.repo != "" && !slices.Contains(names, s.repo) {
			names = append(names, s.repo)
		}
		return false
	})
	return names
}

// URLs returns the addresses that have a listing, and that accept picks.
func (c *Catalog) URLs(accept func(url string) bool) (urls []string) {
	c.matching(func(s summary) bool {
		if s.url != "" && accept(s.url) && !slices.Contains(urls, s.url) {
			urls = append(urls, s.url)
		}
		return false
	})
	return urls
}

func (c *Catalog) everything() []match { return c.matching(func(summary) bool { return true }) }

func (c *Catalog) matching(accept func(summary) bool) []match {
	c.readGroups()
	c.mu.Lock()
	defer c.mu.Unlock()
	all := map[address]summary{}
	for _, group := range c.groups {
		maps.Copy(all, group)
	}
	return rank(all, func(s summary) (time.Time, bool) { return s.taken, accept(s) })
}

func (c *Catalog) item(at address) (Item, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	r, ok := c.read(at)
	if !ok {
		return Item{}, false
	}
	item := Item{Listing: r.Listing, at: at, credentials: r.Credentials, record: r}
	item.ID, _ = releaseID(r.Listing.Files)
	for _, revision := range slices.Sorted(maps.Keys(r.Revisions)) {
		named := rank(c.groups[at.group], func(s summary) (time.Time, bool) { return s.names(revision) })
		if revision != r.Listing.Commit && len(named) > 0 && named[0].at == at {
			item.Revisions = append(item.Revisions, revision)
		}
	}
	return item, true
}
