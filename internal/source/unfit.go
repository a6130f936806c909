package source

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
)

// Unfit is something that an origin lists, and that cannot be offered as a file. Its name may be no safe path, as with
// .git/config, or it may be an archive, or still being written. It refuses only the pulls that choose it.
type Unfit struct {
	// Path is valid UTF-8. It is only for matching, and never safe to open.
	Path string `json:"path"`
	// Rule is the one that it breaks. It is empty for an object that changed between the last two lists, or is being uploaded.
	Rule string `json:"rule,omitempty"`
	// Key and GitOID are as in Entry. They are set for a file of which only the path is at fault.
	Key    Key    `json:"key,omitzero"`
	GitOID string `json:"git_oid,omitempty"`
}

// NewUnfit returns an Unfit that peers accept, whatever its path.
func NewUnfit(path, rule string) Unfit {
	return Unfit{Path: strings.ToValidUTF8(path[:min(len(path), maxKeyLength)], "?"), Rule: rule}
}

// Fit sorts files by path, and takes out those that cannot be written to one folder with the rest.
func Fit(listed []Entry) (files []Entry, unfit []Unfit) {
	slices.SortFunc(listed, func(a, b Entry) int { return manifest.ComparePaths(a.Path, b.Path) })
	for i, e := range listed {
		// In that order, a path is beside its twins, and just before its first child.
		err := manifest.CheckPath(e.Path)
		for _, other := range []int{i - 1, i + 1} {
			if err == nil && other >= 0 && other < len(listed) && strings.HasPrefix(listed[other].Path+"/", e.Path+"/") {
				err = CheckPaths([]Entry{e, listed[other]})
			}
		}
		if bad, isBad := errors.AsType[*manifest.PathError](err); isBad {
			odd := NewUnfit(e.Path, bad.Rule)
			if odd.Path == e.Path {
				odd.Key, odd.GitOID = e.Key, e.GitOID
			}
			unfit = append(unfit, odd)
		} else {
			files = append(files, e)
		}
	}
	return files, unfit
}

// ErrUnsettled means that a later listing may do.
var ErrUnsettled = errors.New("objects are being written to the prefix")

// These are the Unfit.Rule of an object whose name is sound, but which its store does not serve as Kettle needs.
const (
	Archived    = "the object is archived, so restore it first"
	Unsized     = "the store gives no size for the object, as for one that it unpacks, so upload it without Content-Encoding"
	Unversioned = "the store gives no strong ETag, and a change could not be noticed, so upload the object through the S3 API"
	DatedNow    = "the store dates the object anew every second under one ETag, and has no checksum, so a change could not be noticed; pull again if the object was being written, or else upload it with a checksum"
	TooLarge    = "the object is over 4 TiB, so split it"
	NoTensors   = "the object is empty, and so is no safetensors file; upload it again"
	WebPage     = "the answer is a web page with no checksum, and may be a proxy's, so check AWS_ENDPOINT_URL and any proxy"
)

// OfContent reports whether the object is at fault, and not its name.
func (u Unfit) OfContent() bool {
	return slices.Contains([]string{Archived, Unsized, Unversioned, DatedNow, TooLarge, NoTensors, WebPage}, u.Rule)
}

// Refuse returns an error if a filter chooses something unfit. Leaving that out would pass a part off as the whole.
func (l Listing) Refuse(f Filter) error {
	for _, u := range l.Unfit {
		switch {
		case !f.Match(u.Path):
		case u.Rule == "":
			return errcode.New(errcode.Unavailable, "%s: %w, such as %.200q; wait for that to end, or leave them out with --exclude"+
				" (an upload in parts that was abandoned counts for an hour, unless it is aborted)",
				l.URL, ErrUnsettled, u.Path)
		case u.OfContent():
			return errcode.New(errcode.Invalid, "%s: %.200q: %s, or leave it out with --exclude", l.URL, u.Path, u.Rule)
		default:
			return errcode.New(errcode.Invalid, "%s: its paths cannot all be names of files: %.200q: %s; leave that out with --exclude",
				cmp.Or(l.Repo, l.URL), u.Path, u.Rule)
		}
	}
	return nil
}
