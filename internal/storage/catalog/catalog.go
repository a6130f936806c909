// Package catalog keeps on disk the listings that a node has seen, so that a
// dead hub does not stop a pull and an identifier can be turned back into files.
//
// A damaged record is removed and counts as never seen. A listing that must not be lost, such as that of a pinned
// release, is also saved elsewhere as a [Copy].
package catalog

import (
	"errors"
	"io/fs"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// Catalog is a folder of listings. It is safe for concurrent use, by one process.
type Catalog struct {
	fs  vfs.FS
	dir string
	hub string // see UseHub

	// writing serialises changes. It is taken before mu and, unlike mu, is held
	// across fsync, so that a busy disk does not hold up Recall.
	writing  sync.Mutex
	unsynced map[string]bool // see resync

	failures atomic.Uint64 // see Failures

	// whole is set once every group has been read.
	whole atomic.Bool
	kept  atomic.Pointer[[]keptRecord] // see Keep

	recent recent

	// mu guards groups, and which file each record's name refers to.
	mu sync.Mutex
	// groups summarises the records of each group that has been read so far.
	groups map[string]map[address]summary
	// unread has the groups with a record that the disk failed to read.
	unread map[string]bool
}

// Open returns the catalog in dir, creating that folder if need be. It reads
// nothing until it is asked.
func Open(filesystem vfs.FS, dir string) (*Catalog, error) {
	c := &Catalog{
		fs: filesystem, dir: dir, groups: map[string]map[address]summary{}, unread: map[string]bool{}, unsynced: map[string]bool{},
	}
	if err := c.makeDir(dir); err != nil {
		return nil, vfs.Problem(err)
	}
	return c, nil
}

// Save durably records that target resolved to l. It writes nothing if the catalog knew
// that already.
//
// With a repository or URL as target, l must be the origin's whole listing. With
// any other target, the zero one included, l is recalled by identifier only.
//
// Call Save again once files are sealed, with their Root set: roots accumulate,
// and the files sealed in one call can be recalled as a release of their own.
// ids gives those files' identifiers by path. It may be nil; then only files
// with SHA256 keys are recalled singly, and every empty file counts as sealed.
func (c *Catalog) Save(target source.Target, l source.Listing, ids map[string]manifest.Hash) error {
	news, err := newRecord(target, l, ids)
	if err != nil {
		return err
	}
	return c.save(target, news)
}

// SaveAdded is Save for files that were added by hand.
func (c *Catalog) SaveAdded(l source.Listing, ids map[string]manifest.Hash) error {
	return c.SavePulledAddition(source.Target{}, l, ids)
}

// SavePulledAddition is Save for files that were added by hand on any machine.
func (c *Catalog) SavePulledAddition(target source.Target, l source.Listing, ids map[string]manifest.Hash) error {
	news, err := newRecord(target, l, ids)
	if err != nil {
		return err
	}
	news.Added = true
	return c.save(target, news)
}

// SaveFiles is Save for files that were sealed one by one. They do not become a release of their own. A file that
// has a zero identifier in ids, and no root, is noted as chosen by a pull.
func (c *Catalog) SaveFiles(target source.Target, l source.Listing, ids map[string]manifest.Hash) error {
	news, err := newRecord(target, l, ids)
	if err != nil {
		return err
	}
	news.Selections = nil
	return c.save(target, news)
}

func (c *Catalog) save(target source.Target, news record) error {
	if target.Origin() == source.HubOrigin {
		news.Hub = c.hub
	}
	at := news.address()

	c.writing.Lock()
	defer c.writing.Unlock()
	merged, changed, err := c.merge(at, news)
	if changed {
		err = c.write(at, merged)
	}
	if err != nil {
		return vfs.Problem(err)
	}
	return vfs.Problem(c.resync(at.group))
}

// merge returns the stored record with news added, and whether it is worth writing.
func (c *Catalog) merge(at address, news record) (record, bool, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	group := c.group(at.group)
	stored, ok, err := c.load(at)
	if !ok || news.replaces(stored) {
		return news, err == nil, err // To write over a record that cannot be read would lose what it knows.
	}
	known := stored
	s, summarised := group[at]
	if summarised {
		known.Listing.Taken, known.Revisions = s.taken, s.revisions
	}
	merged := known.merge(news)
	if !summarised || !same(stored.timeless(), merged.timeless()) {
		return merged, true, nil
	}
	// Only the times moved, as they do with every lookup. They stay in memory
	// unless the disk would rank another commit first.
	for revision := range news.Revisions {
		for other, rival := range group {
			if taken, ok := rival.revisions[revision]; ok && other != at && !taken.Before(stored.Revisions[revision]) {
				return merged, !same(stored, merged), nil
			}
		}
	}
	s.taken, s.revisions = merged.Listing.Taken, merged.Revisions
	group[at] = s
	return merged, false, nil
}

// searchStored is Search among the catalog's own records.
func (c *Catalog) searchStored(target source.Target, accept func(Item) bool) (source.Listing, bool) {
	if target.Origin() == source.NoOrigin {
		return c.recallID(target.ID, accept)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	revision := revisionOf(target)
	group := c.group(groupOf(target.Repo, target.URL))
	for _, found := range rank(group, func(s summary) (time.Time, bool) { return s.names(revision) }) {
		if r, ok := c.read(found.at); ok && r.isFrom(c.hub) && accept(r.item()) {
			r.Listing.Taken = found.taken
			return r.Listing, true
		}
	}
	return source.Listing{}, false
}

func (c *Catalog) recallID(id manifest.Hash, accept func(Item) bool) (best source.Listing, ok bool) {
	c.readGroups()
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, group := range c.groups {
		for _, found := range rank(group, func(s summary) (time.Time, bool) { return s.taken, s.mayHold(id) }) {
			r, readable := c.read(found.at)
			if !readable || !accept(r.item()) {
				continue
			}
			if l, holds := r.identify(id); holds {
				if !ok || better(l, best) {
					best, ok = l, true
				}
				break
			}
		}
	}
	return best, ok
}

// better orders listings of the same content: a public one can be shared, and
// one with an origin survives the loss of every peer.
func better(a, b source.Listing) bool {
	if a.Private != b.Private {
		return b.Private
	}
	if sourced := a.Origin() != source.NoOrigin; sourced != (b.Origin() != source.NoOrigin) {
		return sourced
	}
	return a.Taken.After(b.Taken)
}

// Forget removes an item that All returned. Forgetting one twice is harmless.
func (c *Catalog) Forget(item Item) error {
	if item.at == (address{}) {
		return errcode.New(errcode.Invalid, "only an item from the catalog can be forgotten")
	}
	c.writing.Lock()
	defer c.writing.Unlock()
	c.mu.Lock()
	err := c.remove(item.at)
	c.mu.Unlock()
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return vfs.Problem(err)
	}
	return vfs.Problem(c.tidy(item.at.group))
}
