package catalog

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// UseHub sets the hub that the node uses. Different hubs may have different content under one name, so listings that
// were saved under another hub are no longer recalled by name. Call it before any other method.
func (c *Catalog) UseHub(address string) { c.hub = address }

// isFrom reports whether the record may be treated as coming from the given hub.
func (r record) isFrom(hub string) bool { return r.Hub == "" || r.Hub == hub }

// replaces reports whether nothing of a stored record at the same address may be kept beside r. If two lists of one
// commit differ then one is false, and their union would be false too. Only a part of what the same hub listed before
// can be merged.
func (r record) replaces(stored record) bool {
	if !r.Listing.Origin().HasRevisions() || len(r.Revisions) == 0 {
		return false
	}
	if stored.Hub != r.Hub {
		return stored.Listing.Sum() != r.Listing.Sum() || !stored.isFrom(r.Hub)
	}
	return slices.ContainsFunc(r.Listing.Files, func(file source.Entry) bool {
		_, listed := stored.find(file.Path)
		return !listed
	})
}

// Correct brings the catalog into line with what the hub said at the time taken: that target names commit, whose files
// have the given source.Listing.Sum. Another file list for that commit is forgotten. Every other commit that the
// revision has named now ranks below this one, whatever the clock that dated it said.
func (c *Catalog) Correct(target source.Target, commit string, sum manifest.Hash, taken time.Time) error {
	c.writing.Lock()
	defer c.writing.Unlock()
	revision, group := revisionOf(target), groupOf(target.Repo, "")
	doubtful := map[address]record{}
	c.mu.Lock()
	for at, s := range c.group(group) {
		named, ok := s.revisions[revision]
		if (s.commit == commit && s.sum != sum) || (s.commit != commit && ok && !named.Before(taken)) {
			if r, readable := c.read(at); readable {
				r.Revisions = maps.Clone(s.revisions) // The summary has the latest times.
				doubtful[at] = r
			}
		}
	}
	c.mu.Unlock()

	var err error
	for at, r := range doubtful {
		if r.Listing.Commit == commit {
			c.mu.Lock()
			err = errors.Join(err, c.remove(at))
			c.mu.Unlock()
			err = errors.Join(err, c.tidy(group))
			continue
		}
		r.Listing.Taken = taken.Add(-time.Nanosecond).UTC()
		r.Revisions[revision] = r.Listing.Taken
		err = errors.Join(err, c.write(at, r))
	}
	return vfs.Problem(err)
}
