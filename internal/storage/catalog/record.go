package catalog

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
)

// maxSelections bounds those of a record. Beyond it the earliest are forgotten.
const maxSelections = 64

// record is all that is known about one commit, one version of a URL, or one set
// of files that was added or asked for by identifier.
type record struct {
	Format int `json:"format"`
	// Listing has its files in manifest.ComparePaths order.
	Listing source.Listing `json:"listing"`
	// Hub is the address of the hub that the node used when it saved a repository's listing. Other listings have none.
	Hub string `json:"hub,omitempty"`
	// Revisions says when each revision last named the listing. A URL has one,
	// the empty string. A record without any is recalled by identifier only.
	Revisions map[string]time.Time `json:"revisions,omitempty"`
	// IDs has the identifiers of sealed files, by path.
	IDs map[string]manifest.Hash `json:"ids,omitempty"`
	// Selections are the paths of each part of the listing that was pulled alone.
	Selections [][]string `json:"selections,omitempty"`
	// Awaited are the sorted paths of the files that a pull has chosen, and that have no entry in IDs yet.
	Awaited []string `json:"awaited,omitempty"`
	// Added is set if somebody has added these files by hand on this machine.
	Added bool `json:"added,omitempty"`
}

// revisionOf returns the key of a repository or URL target in record.Revisions.
func revisionOf(target source.Target) string {
	if !target.Origin().HasRevisions() {
		return ""
	}
	return cmp.Or(target.Revision, "main")
}

// newRecord returns what one call of Save says.
func newRecord(target source.Target, l source.Listing, ids map[string]manifest.Hash) (record, error) {
	l.Taken, l.Named = l.Taken.UTC(), nil
	if !slices.IsSortedFunc(l.Files, byPath) {
		l.Files = slices.SortedFunc(slices.Values(l.Files), byPath)
	}
	r := record{Format: format, Listing: l, IDs: map[string]manifest.Hash{}}
	if target.Origin() != source.NoOrigin {
		if target.Repo != l.Repo || target.URL != l.URL {
			return r, errcode.New(errcode.Invalid, "cannot remember a listing under another's name")
		}
		r.Revisions = map[string]time.Time{revisionOf(target): l.Taken}
	}

	var sealed, delivered []string
	for _, file := range l.Files {
		id, given := ids[file.Path]
		if given && (!rooted(file) || id.IsZero()) {
			r.Awaited = append(r.Awaited, file.Path)
		}
		if !rooted(file) || (file.Key.Size == 0 && ids != nil && !given) {
			continue
		}
		sealed = append(sealed, file.Path)
		if !id.IsZero() {
			r.IDs[file.Path] = id
		}
		if given && (!id.IsZero() || file.Key.Size == 0) {
			delivered = append(delivered, file.Path)
		}
	}
	slices.Sort(r.Awaited)
	for _, part := range [][]string{sealed, delivered} { // Roots alone do not show a part, since some listings come with them all.
		if len(part) > 0 && len(part) < len(l.Files) {
			r.Selections = union(r.Selections, [][]string{part}, maxSelections, slices.Equal)
		}
	}
	if err := r.check(); err != nil {
		return r, errcode.New(errcode.Invalid, "cannot remember a malformed listing: %v", err)
	}
	return r, nil
}

func byPath(a, b source.Entry) int { return manifest.ComparePaths(a.Path, b.Path) }

// find returns the index of a path among the record's files.
func (r record) find(path string) (int, bool) {
	return slices.BinarySearchFunc(r.Listing.Files, source.Entry{Path: path}, byPath)
}

func (r record) item() Item { return Item{Listing: r.Listing} }

// merge returns r with news of the same address added. It changes neither.
func (r record) merge(news record) record {
	out := r
	out.Hub, out.Added = news.Hub, r.Added || news.Added
	out.Listing.Files = slices.Clone(r.Listing.Files)
	out.IDs, out.Revisions = map[string]manifest.Hash{}, map[string]time.Time{}
	maps.Copy(out.IDs, r.IDs)
	if !out.mergeFiles(news) {
		return news
	}
	maps.Copy(out.IDs, news.IDs)

	// A report that the repository was public must not override a newer one that it is private.
	if news.Listing.Private || news.Listing.Taken.After(r.Listing.Taken) {
		out.Listing.Private = news.Listing.Private
	}
	out.Listing.OpenQuery = r.Listing.OpenQuery || news.Listing.OpenQuery
	// The first description is kept, since its download count alone would have every lookup rewrite the record.
	if len(out.Listing.Info) == 0 {
		out.Listing.Info = news.Listing.Info
	}
	out.Listing.Taken = later(r.Listing.Taken, news.Listing.Taken)
	maps.Copy(out.Revisions, r.Revisions)
	for revision, taken := range news.Revisions {
		out.Revisions[revision] = later(out.Revisions[revision], taken)
	}
	out.Awaited = slices.Compact(slices.Sorted(slices.Values(slices.Concat(r.Awaited, news.Awaited))))
	out.Awaited = slices.DeleteFunc(out.Awaited, func(path string) bool {
		_, listed := out.find(path)
		return !listed || !out.IDs[path].IsZero()
	})
	out.Selections = union(r.Selections, out.selectionsOf(news), maxSelections, slices.Equal)
	return out
}

// mergeFiles adds the files and roots of news. It reports false if the two
// disagree about the commit's content, so that only one can be kept.
func (r *record) mergeFiles(news record) bool {
	var added []source.Entry
	for _, file := range news.Listing.Files {
		i, ok := r.find(file.Path)
		if !ok {
			added = append(added, file)
			continue
		}
		old := r.Listing.Files[i]
		if old.Key != file.Key {
			return false
		}
		if file.Root = cmp.Or(file.Root, old.Root); file.Root != old.Root {
			delete(r.IDs, file.Path)
		}
		r.Listing.Files[i] = file
	}
	r.Listing.Files = append(r.Listing.Files, added...)
	slices.SortFunc(r.Listing.Files, byPath)
	return r.check() == nil
}

// selectionsOf returns the selections of news, as parts of r's longer listing.
func (r record) selectionsOf(news record) [][]string {
	if files := news.Listing.Files; len(files) < len(r.Listing.Files) && allRooted(files) {
		return [][]string{paths(files)}
	}
	return news.Selections
}

// timeless returns a copy of r without its timestamps.
func (r record) timeless() record {
	r.Listing.Taken = time.Time{}
	r.Revisions = maps.Clone(r.Revisions)
	for revision := range r.Revisions {
		r.Revisions[revision] = time.Time{}
	}
	return r
}

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}

// union returns old and then what it lacks of news, cut to the last limit.
func union[T any](old, news []T, limit int, equal func(a, b T) bool) []T {
	out := slices.Clone(old)
	for _, v := range news {
		if !slices.ContainsFunc(out, func(have T) bool { return equal(have, v) }) {
			out = append(out, v)
		}
	}
	return out[max(len(out)-limit, 0):]
}

func paths(files []source.Entry) []string {
	out := make([]string, len(files))
	for i, file := range files {
		out[i] = file.Path
	}
	return out
}
