package inventory

import (
	"cmp"
	"path"
	"slices"
	"strings"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
)

// This file decides which stored releases a name means. It reads the name as a pull does, with [source.ParseAddress].
//
// Invariant: no text that a user can choose makes one release pass for another. So the paths by which `kettle ls` shows
// an addition name nothing.

// reference is a name that has been read.
type reference struct {
	text string
	// address is zero unless a pull would take the name.
	address source.Address
	// meanings are what else it stands for. Part is as in Meaning.
	meanings []reference
	part     bool
}

func parse(text string) reference {
	address, err := source.ParseAddress(text)
	if err != nil {
		return reference{text: text}
	}
	return reference{text: text, address: address}
}

func (s *Snapshot) read(name string) reference {
	ref := parse(name)
	for _, other := range s.Meanings[name].Names {
		ref.meanings = append(ref.meanings, parse(other))
	}
	ref.part = s.Meanings[name].Part
	return ref
}

// choose returns the releases that a name chooses among some: those that it names whole, or else those of which it names a
// part. It fails if there are none, or if the name is the start of two hashes.
func (s *Snapshot) choose(releases []Release, name string) ([]Release, error) {
	if strings.TrimSpace(name) == "" {
		return nil, errcode.New(errcode.Invalid, "a name cannot be empty")
	}
	ref := s.read(name)
	if err := s.checkUnique(releases, ref); err != nil {
		return nil, err
	}
	having := func(r Release) bool { return ref.startsAny(s.fileIDs(r)) }
	for _, matches := range []func(Release) bool{
		func(r Release) bool { return s.names(r, ref) },
		func(r Release) bool { return ref.means(r) || ref.startsAny(r.Parts) || ref.starts(r.ID) },
		func(r Release) bool { return r.Pinned && having(r) },
	} {
		if chosen := where(releases, matches); len(chosen) > 0 {
			return chosen, nil
		}
	}
	// Many releases can share one file. To keep it, one of them is enough.
	if all := where(releases, having); len(all) > 0 {
		return []Release{slices.MinFunc(all, func(a, b Release) int { return cmp.Compare(len(a.Paths), len(b.Paths)) })}, nil
	}
	if shown := s.Summarise(where(releases, func(r Release) bool { return r.Name == name })); len(shown) > 0 {
		return nil, errcode.New(errcode.FileNotFound, "this node has no repository %s; name an addition by its identifier, "+
			"such as %.12s, which `kettle ls` shows as its version", name, shown[0].Version)
	}
	return nil, errcode.New(errcode.FileNotFound, "this node has nothing of %s; `kettle ls` shows what it has", name)
}

func where[T any](all []T, test func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(all), func(one T) bool { return !test(one) })
}

// checkUnique fails if a reference has the start of a hash, and the releases have several that start so.
func (s *Snapshot) checkUnique(releases []Release, ref reference) error {
	var hashes, commits []string
	for _, r := range releases {
		if ref.addresses(r) {
			commits = append(commits, r.Version)
		}
		hashes = append(append(hashes, r.Version), s.started(r, ref)...)
	}
	_, ofHash := Complete(ref.text, hashes)
	_, ofCommit := Complete(ref.text[strings.LastIndex(ref.text, "@")+1:], commits)
	return cmp.Or(ofHash, ofCommit)
}

// started returns the identifiers of a release, its parts and its files that start with a reference.
func (s *Snapshot) started(r Release, ref reference) (ids []string) {
	for _, id := range where(slices.Concat([]manifest.Hash{r.ID}, r.Parts, s.fileIDs(r), s.identifiers(r)), ref.starts) {
		ids = append(ids, id.String())
	}
	return ids
}

// Meant returns the identifiers of which some names are only the start, among those releases that are public.
func (s *Snapshot) Meant(releases []Release, names []string) (ids []string) {
	for _, name := range names {
		for _, r := range releases {
			if !r.Private && source.IsShortID(strings.ToLower(name)) {
				ids = append(ids, s.started(r, parse(name))...)
			}
		}
	}
	return slices.Compact(ids)
}

// Complete returns the one of some hashes of which a text is the start, or else the text. It fails if there are several. A published
// release's commit is the start of its identifier, so those two count as one.
func Complete(text string, hashes []string) (string, error) {
	hashes = where(hashes, func(hash string) bool { return source.Abbreviates(text, hash) })
	if len(hashes) == 0 {
		return text, nil
	}
	first, last := slices.Min(hashes), slices.Max(hashes)
	if !strings.HasPrefix(last, first) {
		return "", errcode.New(errcode.Invalid, "%s is the start of both %s and %s; give more digits", text, first, last)
	}
	return first, nil
}

// Names reports whether a name means the whole of a release.
func (s *Snapshot) Names(r Release, name string) bool { return s.names(r, s.read(name)) }

func (s *Snapshot) names(r Release, ref reference) bool {
	return ref.addresses(r) || !ref.part && ref.means(r) || ref.startsAny(s.identifiers(r)) ||
		!r.anonymous() && source.Abbreviates(ref.text, r.Version) || r.hasAlias(ref.text)
}

// identifiers returns those by which the whole of a release goes.
func (s *Snapshot) identifiers(r Release) (ids []manifest.Hash) {
	for _, a := range r.Additions {
		ids = append(ids, a.ID)
	}
	switch {
	case len(ids) > 0 && !slices.Contains(ids, manifest.Hash{}):
		return ids
	case r.MayBeFile():
		return append(append(ids, r.ID), s.fileIDs(r)...)
	}
	return append(ids, r.ID)
}

// AdditionsNamed returns the chosen releases that a name means whole, each with just the additions that it means. An addition
// whose identifier is not known counts only if nothing else can be meant.
func (s *Snapshot) AdditionsNamed(chosen []Release, name string) ([]Release, error) {
	ref := s.read(name)
	var sure, doubtful []Release
	for _, r := range where(chosen, func(r Release) bool { return s.names(r, ref) }) {
		all := r.Additions
		if r.Additions = where(all, func(a Addition) bool { return ref.starts(a.ID) || ref.addresses(r) }); len(r.Additions) > 0 {
			sure = append(sure, r)
		} else if r.Additions = where(all, func(a Addition) bool { return a.ID.IsZero() }); len(r.Additions) > 0 {
			doubtful = append(doubtful, r)
		}
	}
	switch {
	case len(sure) > 0:
		return sure, nil
	case len(doubtful) > 1:
		return nil, errcode.New(errcode.Invalid, "several additions have only the file %s; name %s as %.12s, or %s as %.12s",
			name, doubtful[0].Name, doubtful[0].ID, doubtful[1].Name, doubtful[1].ID)
	}
	return doubtful, nil
}

// CheckDoubts fails if one of some releases has an addition whose identifier is not known, and some names give only one of the two
// that it may have. A file and a folder of only that file shared such a record, so it may stand for both.
func (s *Snapshot) CheckDoubts(releases []Release, names []string) error {
	given := func(id manifest.Hash) bool {
		return id.IsZero() || slices.ContainsFunc(names, func(name string) bool { return s.read(name).starts(id) })
	}
	for _, r := range releases {
		if !r.anonymous() || r.isPrivateAdditions() || !slices.ContainsFunc(r.Additions, func(a Addition) bool { return a.ID.IsZero() }) {
			continue
		}
		for _, file := range s.fileIDs(r) {
			if !given(file) || !given(r.ID) {
				return errcode.New(errcode.Invalid, "an earlier release of Kettle did not record whether %s was added, or a folder of only that file, "+
					"or both; if you need neither, name both: `kettle rm %.12s %.12s`", r.Name, file, r.ID)
			}
		}
	}
	return nil
}

func (ref reference) means(r Release) bool {
	return slices.ContainsFunc(ref.meanings, func(other reference) bool { return other.addresses(r) })
}

// addresses reports whether a reference has a release's repository or URL, and no revision but the release's.
func (ref reference) addresses(r Release) bool {
	if r.anonymous() {
		return ref.text == r.Name && r.isPrivateAdditions()
	}
	if revision, ok := strings.CutPrefix(ref.text, r.Name+"@"); ok {
		return source.MeansCommit(revision, r.Version, r.Revisions)
	}
	switch address := ref.address; {
	case ref.text == r.Name:
		return true
	case address.Path != "":
		return false
	case address.URL != "":
		return strings.TrimSuffix(address.URL, "/") == strings.TrimSuffix(r.Name, "/") && r.mayHave(address.SHA256)
	case address.Repo == "" || !source.IsCommit(r.Version) || !source.SameRepo(address.Repo, r.Name):
		return false
	}
	hasRevision := strings.Contains(ref.text, "@") || strings.Contains(path.Base(ref.text), ":")
	return !hasRevision || source.MeansCommit(ref.address.Revision, r.Version, r.Revisions)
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

func (ref reference) starts(id manifest.Hash) bool {
	return !id.IsZero() && source.Abbreviates(ref.text, id.String())
}

func (ref reference) startsAny(ids []manifest.Hash) bool { return slices.ContainsFunc(ids, ref.starts) }
