package inventory

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/kettle-swarm/kettle/internal/core/evict"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
)

// Names for what has none that may be shown.
const (
	unlistedName = "(unlisted)"
	privateName  = "(private)"
)

// The names of what Kettle keeps because it cannot tell which releases the files belong to.
const (
	// LostPins is the pin that stands for pins and additions whose records were damaged.
	LostPins = "lost-pins"
	// PrivateAdditions is the addition that stands for the private ones of a data folder that had no records of them.
	PrivateAdditions = "private-additions"
)

// Addition is one user's addition of a release.
type Addition struct {
	UID int
	// ID is the identifier that `kettle add` printed. A file and a folder of only that file are one release with two identifiers,
	// and it is zero if the record does not say which was added.
	ID manifest.Hash
}

// Release is a named set of files.
type Release struct {
	Title
	// ID is the release's identifier, if it is known.
	ID    manifest.Hash         `json:"id,omitzero"`
	Paths map[source.Key]string `json:"paths"`
	// Repeats is set if some key has more paths than the one in Paths.
	Repeats bool `json:"repeats,omitempty"`
	// Twins are further keys under which its files are stored, and that no release lists.
	Twins []source.Key `json:"twins,omitempty"`
	// Pinned, Published and Ordered are as in Summary.
	Pinned    bool       `json:"-"`
	Published bool       `json:"-"`
	Ordered   bool       `json:"-"`
	Additions []Addition `json:"-"`
	// Promised is set once the node's copy of a published or ordered release has been whole, so that others may count on it.
	Promised bool `json:"-"`
	// Copy tells apart the node's published or ordered copies. Several may be of one version, each with other files.
	Copy uint64 `json:"-"`
	// ByIdentifier is set if it is ordered by its identifier. Such a copy outlasts the addition, tag or origin
	// that it came from, as a pin does.
	ByIdentifier bool `json:"-"`
	// OrderedAs is that identifier. For a lone file it is not ID.
	OrderedAs manifest.Hash `json:"-"`
	// Realm is the hub's identifier of the repository, if that is known. It outlasts a rename, and no fork has it.
	Realm string `json:"-"`
	// Entire is set if Paths is known to have every file of the version.
	Entire bool `json:"-"`
	// Identified counts the files that ID covers, if that is known. A part that was pulled by its identifier goes by that.
	Identified int `json:"-"`
	// Parts are the identifiers of the choices of its files that were pulled alone.
	Parts []manifest.Hash `json:"-"`
	// Asked are the files that have been asked for on this node, if that is known.
	Asked []source.Key `json:"-"`

	// complete is set if all its wanted files are here. Remnant is described at [Snapshot.FindRemnants].
	complete, remnant bool
}

// Kept reports whether a release is kept for as long as nobody says otherwise. A hold ends by itself.
func (r Release) Kept() bool { return r.Pinned || r.Published || r.Ordered || len(r.Additions) > 0 }

// Wanted returns the files that were asked for, or else all.
func (r Release) Wanted() []source.Key {
	if len(r.Asked) > 0 {
		return r.Asked
	}
	return slices.Collect(maps.Keys(r.Paths))
}

// NewRelease names a listing, given its identifier or zero.
func NewRelease(l source.Listing, revisions []string, id manifest.Hash) Release {
	r := Release{Title: Title{Name: l.Repo, Version: l.Commit, Revisions: revisions, Private: l.Secret()}, ID: id, Paths: map[source.Key]string{}}
	for _, e := range l.Files {
		r.Paths[e.Key] = e.Path
	}
	r.Repeats = len(r.Paths) < len(l.Files)
	if !l.Origin().HasRevisions() && len(l.Files) > 0 {
		address := source.WithoutDigest(l.URL) // A digest that the URL states is its version.
		r.Name, r.Version, r.Revisions = cmp.Or(address, l.Files[0].Path), id.String(), nil
		if l.URL != "" {
			r.Version = cmp.Or(l.Commit, l.Files[0].Key.Digest.String())
		} else if others := len(l.Files) - 1; others > 0 {
			r.Name += fmt.Sprintf(" and %d more", others)
		}
	}
	return r
}

// anonymous reports whether a release has only an identifier. Its Name is then for show.
func (r Release) anonymous() bool { return r.Version == r.ID.String() }

// MayBeFile reports whether a release has one file, and may go by the identifier of that.
func (r Release) MayBeFile() bool {
	return len(r.Paths) == 1 && !r.Repeats && (!r.anonymous() || !strings.Contains(r.Name, "/"))
}

// Lost reports whether a title is that of [LostPins]. All that users name has a version.
func (t Title) Lost() bool { return t.Name == LostPins && t.Version == "" }

// isPrivateAdditions tells [PrivateAdditions] from the addition of a file of that name.
func (r Release) isPrivateAdditions() bool {
	return r.Name == PrivateAdditions && !slices.Contains(slices.Collect(maps.Values(r.Paths)), r.Name)
}

// Same reports whether two values are of one release.
func (r Release) Same(other Release) bool { return r.Name == other.Name && r.Version == other.Version }

// File is a stored file.
type File struct {
	evict.File
	Sealed bool
	// KeptFor says why the file is kept. It is empty for cache.
	KeptFor Reason
	// Traded is set if only neighbours have it in use.
	Traded bool
}

// Snapshot is a node's files and releases at one moment.
type Snapshot struct {
	Files      map[source.Key]File
	Releases   []Release
	Holds      []Held
	Deliveries []Delivery
	// Caller is the user to whom the snapshot is shown.
	Caller Caller
	// Meanings has what else some names may mean, as a pull would read them.
	Meanings map[string]Meaning

	// ofComplete has the files that some complete release lists, under any digest.
	ofComplete map[source.Key]bool
	// added has the index of each release that Add has taken in, by its name and version.
	added map[[2]string]int
}

// SetFiles replaces the files.
func (s *Snapshot) SetFiles(files []File) {
	s.Files = make(map[source.Key]File, len(files))
	for _, f := range files {
		s.Files[f.Key] = f
	}
}

// Meaning is what a name stands for, if it is the hub's URL of something, or a word that only the table of tags can resolve.
type Meaning struct {
	// Names each have the form NAME@REVISION.
	Names []string
	// Part is set if only a file or a folder of the release is meant.
	Part bool
}

// Add takes in a release, merging it with an earlier value of the same.
func (s *Snapshot) Add(r Release) {
	if s.added == nil {
		s.added = map[[2]string]int{}
	}
	i, merges := s.added[[2]string{r.Name, r.Version}]
	if !merges {
		i, s.Releases = len(s.Releases), append(s.Releases, Release{Title: r.Title, Paths: map[source.Key]string{}})
		s.added[[2]string{r.Name, r.Version}] = i
	}
	known := &s.Releases[i]
	known.ID, known.Pinned, known.Private = cmp.Or(known.ID, r.ID), known.Pinned || r.Pinned, known.Private || r.Private
	known.Published, known.Promised = known.Published || r.Published, known.Promised || r.Promised
	known.Ordered, known.Entire = known.Ordered || r.Ordered, known.Entire || r.Entire
	known.Identified, known.Realm = max(known.Identified, r.Identified), cmp.Or(known.Realm, r.Realm)
	known.Parts, known.Asked = append(known.Parts, r.Parts...), append(known.Asked, r.Asked...)
	known.Additions, known.Repeats = append(known.Additions, r.Additions...), known.Repeats || r.Repeats
	if r.ID != known.ID && !r.ID.IsZero() { // A part that was pulled by its identifier has a listing of its own.
		other := r.ID
		if len(r.Paths) > len(known.Paths) {
			known.ID, other = r.ID, known.ID
		}
		known.Parts = append(known.Parts, other)
	}
	if len(known.Revisions) == 0 && !r.Pinned { // A pin's branch may have moved since.
		known.Revisions = r.Revisions
	}
	for key, path := range r.Paths {
		known.Paths[key] = path
	}
}

// FindTwins gives the releases their twins, once they have all been added.
func (s *Snapshot) FindTwins() {
	listed, strays := Keys(s.Releases), map[manifest.Hash][]source.Key{}
	for key, f := range s.Files {
		if !listed[key] && !f.ID.IsZero() {
			strays[f.ID] = append(strays[f.ID], key)
		}
	}
	for i, r := range s.Releases {
		for key := range r.Paths {
			s.Releases[i].Twins = append(s.Releases[i].Twins, strays[s.Files[key].ID]...)
		}
	}
}

// FindRemnants marks the releases that count as gone, although some of their files are stored: most of what was asked for
// is missing, and the rest belongs to complete releases too. The steps of a training run share their configuration, for
// one, so each evicted step would otherwise seem to be here for as long as any later one is.
func (s *Snapshot) FindRemnants() {
	var complete []Release
	for i, r := range s.Releases {
		missing := func(key source.Key) bool { return key.Size > 0 && !s.Files[key].Sealed }
		if s.Releases[i].complete = !slices.ContainsFunc(r.Wanted(), missing); s.Releases[i].complete && !r.Lost() {
			complete = append(complete, r)
		}
	}
	s.ofComplete = Keys(complete)
	ids := map[manifest.Hash]bool{}
	for key := range s.ofComplete {
		ids[s.Files[key].ID] = true
	}
	for key, f := range s.Files {
		if !f.ID.IsZero() && ids[f.ID] {
			s.ofComplete[key] = true
		}
	}
	for i, r := range s.Releases {
		s.Releases[i].remnant = !r.complete && !r.Kept() && len(s.HeldOf([]Release{r})) == 0 && s.isMostlyGone(r)
	}
}

// isMostlyGone reports whether less than half of a release is stored, and no file for its sake alone.
func (s *Snapshot) isMostlyGone(r Release) bool {
	var stored, missing int64
	for key := range r.Paths {
		if _, has := s.Files[key]; has && !s.ofComplete[key] {
			return false
		}
	}
	for _, key := range r.Wanted() {
		if _, has := s.Files[key]; has {
			stored += key.Size
		} else {
			missing += key.Size
		}
	}
	return stored < missing
}

// HeldOf returns what is held of some releases.
func (s *Snapshot) HeldOf(releases []Release) (held []Release) {
	for _, h := range s.Holds {
		if slices.ContainsFunc(releases, h.Release.Same) {
			held = append(held, h.Release)
		}
	}
	return held
}

// Has reports whether any of a release's files is stored, unless it is a remnant.
func (s *Snapshot) Has(r Release) bool {
	if r.remnant {
		return false
	}
	for key := range r.Paths {
		if _, ok := s.Files[key]; ok {
			return true
		}
	}
	return false
}

// Select returns the releases that names choose. A name is one of
//
//	NAME            every version of a repository or URL
//	NAME@REVISION   a branch, a tag or the start of a commit
//	HASH            the start of a version or an identifier, or failing that of a part or a file
//
// No names choose everything, files that no release lists included. Unless
// private is set, private releases that the caller has neither held nor added have no name and show only as one sum.
func (s *Snapshot) Select(names []string, private bool) ([]Release, error) {
	hidden := Release{Title: Title{Name: privateName, Private: true}, Paths: map[source.Key]string{}}
	var visible []Release
	for _, r := range s.Releases {
		switch {
		case r.remnant:
		case r.Private && !private && !s.heldByCaller(r) && !s.addedByCaller(r):
			for key := range r.Paths {
				if _, stored := s.Files[key]; stored {
					hidden.Paths[key] = ""
				}
			}
		case r.Kept() || s.Has(r):
			visible = append(visible, r)
		}
	}
	if len(names) == 0 {
		return slices.DeleteFunc(append(visible, hidden, s.unlisted()), func(r Release) bool { return len(r.Paths) == 0 }), nil
	}
	var chosen []Release
	for _, name := range names {
		more, err := s.choose(visible, name)
		if err != nil {
			return nil, err
		}
		chosen = append(chosen, more...)
	}
	return where(visible, func(r Release) bool { return slices.ContainsFunc(chosen, r.Same) }), nil
}

// SelectAdditions is Select among the caller's own additions.
func (s *Snapshot) SelectAdditions(names []string) ([]Release, error) {
	own := *s
	own.Releases = where(s.Releases, s.addedByCaller)
	for i, r := range own.Releases {
		own.Releases[i].Additions = where(r.Additions, s.isCallers)
	}
	chosen, err := own.Select(names, false)
	if errcode.Is(err, errcode.FileNotFound) {
		err = errcode.New(errcode.Denied, "you may remove only what you have added on this machine, which `kettle ls` marks; "+
			"for anything else, try sudo")
	}
	return chosen, err
}

func (s *Snapshot) addedByCaller(r Release) bool {
	return slices.ContainsFunc(r.Additions, s.isCallers)
}

func (s *Snapshot) isCallers(a Addition) bool { return a.UID == s.Caller.UID }

func (s *Snapshot) unlisted() Release {
	r, listed := Release{Title: Title{Name: unlistedName}, Paths: map[source.Key]string{}}, Keys(s.Releases)
	for key := range s.Files {
		if !listed[key] {
			r.Paths[key] = key.String()
		}
	}
	return r
}

// Others returns the keys that releases besides the chosen ones list.
func (s *Snapshot) Others(chosen []Release) map[source.Key]bool {
	return Keys(slices.DeleteFunc(slices.Clone(s.Releases), func(r Release) bool { return r.remnant || slices.ContainsFunc(chosen, r.Same) }))
}

// Keys returns the keys that any of the releases lists.
func Keys(releases []Release) map[source.Key]bool {
	keys := map[source.Key]bool{}
	for _, r := range releases {
		for key := range r.Paths {
			keys[key] = true
		}
		for _, key := range r.Twins {
			keys[key] = true
		}
	}
	return keys
}

// Summarise describes releases, the most recently used first. One that was added under two identifiers is shown under each.
func (s *Snapshot) Summarise(releases []Release) []Summary {
	summaries := make([]Summary, 0, len(releases))
	for _, r := range releases {
		summary, adders := s.summarise(r), map[string][]int{}
		for _, a := range r.Additions {
			version := summary.Version
			if !a.ID.IsZero() {
				version = a.ID.String()
			}
			adders[version] = append(adders[version], a.UID)
		}
		if len(adders) == 0 {
			summaries = append(summaries, summary)
		}
		for _, version := range slices.Sorted(maps.Keys(adders)) {
			summary.Version, summary.Adders = version, slices.Compact(slices.Sorted(slices.Values(adders[version])))
			summaries = append(summaries, summary)
		}
	}
	slices.SortStableFunc(summaries, func(a, b Summary) int { return b.Used.Compare(a.Used) })
	return summaries
}

func (s *Snapshot) summarise(r Release) Summary {
	summary := Summary{Title: r.Title, Pinned: r.Pinned, Published: r.Published, Ordered: r.Ordered}
	for key := range r.Paths {
		summary.Listed = summary.Listed.Plus(key.Size)
		if f, ok := s.Files[key]; ok {
			summary.add(f)
			if r.MayBeFile() && r.anonymous() && !f.ID.IsZero() {
				summary.Version = f.ID.String() // as `kettle add` prints it
			}
		}
	}
	for _, key := range r.Twins {
		summary.Frees += s.Files[key].Frees
	}
	s.describeUse(r, &summary)
	return summary
}

func (s *Summary) add(f File) {
	if f.Sealed {
		s.Sealed = s.Sealed.Plus(f.Key.Size)
	} else {
		s.Unfinished++
	}
	if f.Used.After(s.Used) {
		s.Used = f.Used
	}
	if s.Pinned && f.KeptFor != Pinned && f.KeptFor != Published {
		s.Unpinned++
	}
	s.Frees += f.Frees
}
