package s3

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/origin/httpclient"
	"github.com/kettle-swarm/kettle/internal/source"
)

// Invariant: the files of a listing were all under the prefix at one moment, and no others were but those that it calls unfit.
//
// S3 has no snapshots. A list comes in pages, and each object is asked about at yet another time, so together they might be a
// folder that never was. But one answer is of one moment, and gives the whole folder if all else was the same before and after it.
// So the prefix is listed until at most one page or one object is changing. If that never happens, the last changes are unfit:
// only a pull that chooses one of them waits.

// maxLists bounds how often one lookup lists a prefix.
const maxLists = 5

// objectList is what a list says of a prefix.
type objectList struct {
	// versions has each object's version, by its path.
	versions map[string]listedVersion
	// pageEnds has the last path of each page but the last. It means nothing if the paths came unsorted.
	pageEnds []string
	unsorted bool
	// ended is when its last page came.
	ended time.Time
}

// listedVersion is an object's version as a list gives it.
type listedVersion struct {
	etag    string // without its quotes
	written int64  // in Unix nanoseconds, or zero
	size    int64  // or zero
}

func newListedVersion(etag, lastModified, size string) listedVersion {
	v := listedVersion{etag: strings.Clone(strings.Trim(etag[:min(len(etag), maxListedETag)], `"`))}
	v.size, _ = strconv.ParseInt(size, 10, 64)
	if written, err := time.Parse(time.RFC3339, lastModified); err == nil {
		v.written = written.UnixNano()
	}
	return v
}

// describes reports whether a HEAD has shown the listed version. A HEAD's date has whole seconds.
func (v listedVersion) describes(o object) bool {
	if v.written == 0 || o.written.IsZero() {
		return strings.Trim(o.ETag, `"`) == v.etag && !source.IsPlaceholder(o.ETag)
	}
	return strings.Trim(o.ETag, `"`) == v.etag && time.Unix(0, v.written).Sub(o.written).Abs() < time.Second
}

// onOnePage reports whether some paths all belong on one page.
func (l objectList) onOnePage(paths []string) bool {
	first, _ := slices.BinarySearch(l.pageEnds, slices.Min(paths))
	last, _ := slices.BinarySearch(l.pageEnds, slices.Max(paths))
	return first == last && !l.unsorted
}

// changesSince returns the paths that have been added, removed or written.
func (l objectList) changesSince(earlier objectList) (paths []string) {
	for p, version := range l.versions {
		if old, had := earlier.versions[p]; !had || old != version {
			paths = append(paths, p)
		}
	}
	for p := range earlier.versions {
		if _, has := l.versions[p]; !has {
			paths = append(paths, p)
		}
	}
	return paths
}

// resizedSince returns those of some paths that both lists have, at different sizes.
func (l objectList) resizedSince(earlier objectList, paths []string) map[string]bool {
	resized := map[string]bool{}
	for _, p := range paths {
		old, had := earlier.versions[p]
		if now, has := l.versions[p]; had && has && old.size != now.size {
			resized[p] = true
		}
	}
	return resized
}

// object is what a HEAD says of one.
type object struct {
	source.Entry
	written time.Time // or zero
	// marker is set if it says itself that it stands for a folder. It then has no key.
	marker bool
	// unfit is set if it cannot be offered, and broken is then the rule that it breaks, if any.
	unfit  bool
	broken string
}

// folder describes the objects under a prefix.
func (b bucket) folder(ctx context.Context, prefix string) ([]source.Entry, []source.Unfit, error) {
	var objects map[string]object
	coming, err := b.withUploads(ctx, prefix, "", func() (err error) {
		objects, err = b.objectsUnder(ctx, prefix)
		return err
	})
	if err != nil {
		return nil, nil, err
	}
	files, unfit, err := b.filesAmong(prefix, objects)
	if errcode.Is(err, errcode.FileNotFound) && len(coming) > 0 {
		return nil, nil, b.awaitUpload(prefix)
	}
	return files, append(unfit, coming.unfit(objects)...), err
}

// objectsUnder returns the objects of one moment, by their paths.
func (b bucket) objectsUnder(ctx context.Context, prefix string) (map[string]object, error) {
	r := b.request(http.MethodGet, prefix)
	var last objectList
	objects := map[string]object{} // as they were after the last list
	var lastChanged []string
	var asListed bool // Every object has been seen as the last list has it.
	for lists := 1; ; lists++ {
		list, err := b.list(ctx, r, prefix)
		if err != nil {
			return nil, err
		}
		changed := list.changesSince(last)
		var resized map[string]bool
		if !b.replacesInOneStep() {
			resized = list.resizedSince(last, changed)
		}
		if len(changed) == 0 || lists > 2 && asListed && last.onOnePage(slices.Concat(lastChanged, changed)) ||
			lists == maxLists && len(changed) == 1 && slices.Equal(changed, lastChanged) {
			for p := range resized { // What was seen of it may be only its start.
				objects[p] = object{unfit: true, broken: objects[p].broken}
			}
			return objects, nil
		}
		if err := b.update(ctx, prefix, objects, list, changed, resized); err != nil {
			return nil, err
		}
		// One page is of one moment, so it needs no other if every object has been seen as it lists it. That lets a prefix grow.
		asListed = !slices.ContainsFunc(changed, func(p string) bool {
			return !objects[p].unfit && !list.versions[p].describes(objects[p])
		})
		if lists > 1 && len(list.pageEnds) == 0 && asListed {
			return objects, nil
		}
		if lists == maxLists {
			for _, p := range changed {
				objects[p] = object{unfit: true, broken: objects[p].broken}
			}
			return objects, nil
		}
		last, lastChanged = list, changed
	}
}

// update asks about the objects that have changed, because a list has no digests, and because the right to list objects is
// not the right to read them.
func (b bucket) update(ctx context.Context, prefix string, objects map[string]object, list objectList, changed []string,
	resized map[string]bool,
) error {
	var paths []string
	for _, p := range changed {
		delete(objects, p)
		if _, listed := list.versions[p]; !listed {
			continue
		}
		if bad, ok := errors.AsType[*manifest.PathError](manifest.CheckPath(p)); ok { // ../a would ask about another object.
			objects[p] = object{unfit: true, broken: bad.Rule}
		} else {
			paths = append(paths, p)
		}
	}
	slices.Sort(paths)
	described := make([]object, len(paths))
	err := b.describeAll(ctx, prefix, paths, list, resized, func(i int, o object, err error) error {
		if errcode.Is(err, errcode.FileNotFound) || errors.Is(err, source.ErrUnsettled) {
			o, err = object{unfit: true}, nil
		} else if rule, unfit := errors.AsType[unfitError](err); unfit {
			o, err = object{unfit: true, broken: string(rule)}, nil
		}
		described[i] = o
		return err
	})
	for i, p := range paths {
		objects[p] = described[i]
	}
	return err
}

// filesAmong leaves out the objects that stand for folders: the markers, and any empty one that has others under its name.
func (b bucket) filesAmong(prefix string, objects map[string]object) (files []source.Entry, unfit []source.Unfit, _ error) {
	folders := map[string]bool{}
	for p := range objects {
		for end := strings.LastIndexByte(p, '/'); end > 0 && !folders[p[:end]]; end = strings.LastIndexByte(p[:end], '/') {
			folders[p[:end]] = true
		}
	}
	for _, p := range slices.SortedFunc(maps.Keys(objects), manifest.ComparePaths) {
		switch o := objects[p]; {
		case o.unfit:
			unfit = append(unfit, source.Unfit{Path: strings.ToValidUTF8(p, "?"), Rule: o.broken})
		case o.marker, folders[p] && o.Key.Size == 0:
		case folders[p]:
			unfit = append(unfit, source.Unfit{Path: p, Rule: "a path may not be both a file and a folder"})
		default:
			files = append(files, o.Entry)
		}
	}
	switch r := b.request(http.MethodGet, prefix); {
	case len(files) > 0:
		return files, unfit, nil
	case slices.ContainsFunc(unfit, func(u source.Unfit) bool { return u.Rule == "" }):
		return nil, nil, httpclient.Unsettled(r.Fail(errcode.Unavailable, "%w; waiting for that to end", source.ErrUnsettled))
	case len(unfit) > 0 && unfit[0].OfContent():
		return nil, nil, r.Fail(errcode.Invalid, "%.200q: %s", unfit[0].Path, unfit[0].Rule)
	case len(unfit) > 0:
		return nil, nil, r.Fail(errcode.Invalid, "the keys cannot all be names of files: %.200q: %s; rename that object, or pull a longer prefix",
			unfit[0].Path, unfit[0].Rule)
	default:
		return nil, nil, r.Fail(errcode.FileNotFound, "the bucket has no such object, and none under that prefix; check the name")
	}
}

// isMarker reports whether the answer to a HEAD is about an object by which some tool has marked a folder.
func isMarker(key string, head *http.Response) bool {
	const s3syncETag = `"d66759af42f282e1ba19144df2d405d0"` // the MD5 of the one text that s3sync puts in them all
	kind, _, _ := strings.Cut(head.Header.Get("Content-Type"), ";")
	switch {
	case head.ContentLength != 0:
		return head.Header.Get("ETag") == s3syncETag
	case strings.HasSuffix(key, "_$folder$"): // Hadoop and EMR
		return true
	case kind == "application/x-directory", kind == "httpd/unix-directory", kind == "application/directory": // s3fs, Nextcloud, Swift
		return true
	}
	return strings.EqualFold(head.Header.Get("X-Amz-Meta-Hdi_isfolder"), "true") // copies from Azure
}
