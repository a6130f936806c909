package inventory

import (
	"cmp"
	"path"
	"slices"
	"strings"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
)

// This file decides which stored releases a name means. It reads the name as a pull does, with [source.ParseAddress].

// matcher returns a test for the releases that a name chooses among some: those that it names whole, or else those of which
// it names a part.
func (s *Snapshot) matcher(releases []Release, name string) func(Release) bool {
	whole := func(r Release) bool { return s.Names(r, name) }
	if slices.ContainsFunc(releases, whole) {
		return whole
	}
	part := func(r Release) bool { return s.means(r, name) || abbreviatesAny(name, r.Parts) }
	if slices.ContainsFunc(releases, part) {
		return part
	}
	// Many releases can share one file. To keep it, one of them is enough: those that are pinned, or else the one of fewest files.
	having := slices.DeleteFunc(slices.Clone(releases), func(r Release) bool { return !abbreviatesAny(name, s.fileIDs(r)) })
	switch {
	case len(having) == 0:
		return whole
	case slices.ContainsFunc(having, func(r Release) bool { return r.Pinned }):
		return func(r Release) bool { return r.Pinned && slices.ContainsFunc(having, r.Same) }
	}
	return slices.MinFunc(having, func(a, b Release) int { return cmp.Compare(len(a.Paths), len(b.Paths)) }).Same
}

// Names reports whether a name means the whole of a release.
func (s *Snapshot) Names(r Release, name string) bool {
	return s.spells(r, name) || !s.Meanings[name].Part && s.means(r, name)
}

func (s *Snapshot) means(r Release, name string) bool {
	return slices.ContainsFunc(s.Meanings[name].Names, func(other string) bool { return s.spells(r, other) })
}

func (s *Snapshot) spells(r Release, name string) bool {
	if name == r.Name || source.Abbreviates(name, r.Version) || abbreviatesAny(name, []manifest.Hash{r.ID}) {
		return true
	}
	if r.isOneFile() && abbreviatesAny(name, s.fileIDs(r)) {
		return true
	}
	if revision, ok := strings.CutPrefix(name, r.Name+"@"); ok {
		return source.MeansCommit(revision, r.Version, r.Revisions)
	}
	address, err := source.ParseAddress(name)
	switch {
	case err != nil || address.Path != "":
		return false
	case address.URL != "":
		return strings.TrimSuffix(address.URL, "/") == strings.TrimSuffix(r.Name, "/") && r.mayHave(address.SHA256)
	case !source.IsCommit(r.Version) || !source.SameRepo(address.Repo, r.Name):
		return false
	}
	hasRevision := strings.Contains(name, "@") || strings.Contains(path.Base(name), ":")
	return !hasRevision || source.MeansCommit(address.Revision, r.Version, r.Revisions)
}

// mayHave reports false if a URL's file is known to have another SHA-256 than one that was stated.
func (r Release) mayHave(stated manifest.Hash) bool {
	for key := range r.Paths {
		if !stated.IsZero() && key.Kind == source.SHA256 && key.Digest != stated {
			return false
		}
	}
	return true
}

func (s *Snapshot) fileIDs(r Release) (ids []manifest.Hash) {
	for key := range r.Paths {
		ids = append(ids, s.Files[key].ID)
	}
	return ids
}

func abbreviatesAny(name string, ids []manifest.Hash) bool {
	return slices.ContainsFunc(ids, func(id manifest.Hash) bool { return !id.IsZero() && source.Abbreviates(name, id.String()) })
}
