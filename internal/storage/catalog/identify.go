package catalog

import (
	"iter"
	"path"
	"slices"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
)

// identify returns the release or file within the record that has the identifier.
func (r record) identify(want manifest.Hash) (source.Listing, bool) {
	for id, l := range r.identified() {
		if id == want {
			return l, true
		}
	}
	return source.Listing{}, false
}

// identified yields everything within the record that has an identifier.
func (r record) identified() iter.Seq2[manifest.Hash, source.Listing] {
	return func(yield func(manifest.Hash, source.Listing) bool) {
		for _, release := range r.releases() {
			if id, ok := releaseID(release.Files); ok && !yield(id, release) {
				return
			}
		}
		for _, file := range r.Listing.Files {
			if id, ok := r.fileID(file); ok && !yield(id, r.single(file)) {
				return
			}
		}
	}
}

// releases returns the whole listing and each selection from it.
func (r record) releases() []source.Listing {
	out := []source.Listing{r.Listing}
	for _, selection := range r.Selections {
		part := r.Listing
		part.Files = nil
		for _, path := range selection {
			if i, ok := r.find(path); ok {
				part.Files = append(part.Files, r.Listing.Files[i])
			}
		}
		out = append(out, part)
	}
	return out
}

// single returns a listing of one file under its base name.
func (r record) single(file source.Entry) source.Listing {
	l := r.Listing
	if name := path.Base(file.Path); name != file.Path {
		// At the hub, the base name would mean another file, or none.
		l.Requires = l.Commits()
		file.Path, l.Repo, l.Commit = name, "", ""
	}
	l.Files = []source.Entry{file}
	return l
}

func (r record) fileID(file source.Entry) (manifest.Hash, bool) {
	if file.Key.Kind == source.SHA256 && rooted(file) {
		return manifest.FileID(file.Key.Size, file.Key.Digest, file.Root), true
	}
	id, ok := r.IDs[file.Path]
	return id, ok
}

func releaseID(files []source.Entry) (manifest.Hash, bool) {
	if !allRooted(files) {
		return manifest.Hash{}, false
	}
	entries := make([]manifest.ReleaseEntry, len(files))
	for i, file := range files {
		entries[i] = manifest.ReleaseEntry{Path: file.Path, Size: file.Key.Size, Root: file.Root}
	}
	id, err := manifest.ReleaseID(entries)
	return id, err == nil
}

// rooted reports whether a file's root is known. An empty file needs none.
func rooted(file source.Entry) bool { return file.Key.Size == 0 || !file.Root.IsZero() }

func allRooted(files []source.Entry) bool {
	return !slices.ContainsFunc(files, func(file source.Entry) bool { return !rooted(file) })
}

// Complete returns the identifiers that start with a prefix, among the items that accept chooses. It reads every record.
func (c *Catalog) Complete(prefix string, accept func(Item) bool) (ids []manifest.Hash) {
	for _, found := range c.everything() {
		c.mu.Lock()
		r, readable := c.read(found.at)
		c.mu.Unlock()
		if readable && accept(r.item()) {
			ids = r.complete(prefix, ids)
		}
	}
	for _, r := range c.keptRecords() {
		if accept(r.item()) {
			ids = r.complete(prefix, ids)
		}
	}
	return ids
}
