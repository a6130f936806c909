package manifest

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"
)

// Limits on a path in a release.
const (
	maxComponentBytes = 255
	maxComponents     = 64
	// MaxPathBytes bounds the whole path.
	MaxPathBytes = 1024
)

// ErrNoFiles is the error for a release without files.
var ErrNoFiles = errors.New("a release needs at least one file")

// PathError says which rule a path breaks.
type PathError struct {
	Path string
	Rule string
}

// Error quotes the path, so that hostile bytes cannot reach a terminal.
func (e *PathError) Error() string { return fmt.Sprintf("path %q: %s", e.Path, e.Rule) }

// Excluded reports whether a name belongs to a tool's bookkeeping. Such names
// are skipped in a local folder and refused in a listing.
func Excluded(name string) bool { return name == ".git" || name == ".cache" }

// CheckPath reports whether one slash-separated path may be in a release.
func CheckPath(path string) error {
	if rule := brokenRule(path); rule != "" {
		return &PathError{Path: path, Rule: rule}
	}
	return nil
}

func brokenRule(path string) string {
	switch {
	case len(path) > MaxPathBytes:
		return "a path may have at most 1024 bytes"
	case !utf8.ValidString(path):
		return "a path must be valid UTF-8"
	case strings.ContainsFunc(path, func(r rune) bool { return r < 0x20 || r == 0x7f }):
		return "a path may not contain a control character"
	case strings.Contains(path, `\`):
		return "a path may not contain a backslash"
	case strings.Count(path, "/") >= maxComponents:
		return "a path may have at most 64 components"
	}
	for name := range strings.SplitSeq(path, "/") {
		switch {
		case name == "":
			return "a path must be relative, with no empty component"
		case name == "." || name == ".." || Excluded(name):
			return fmt.Sprintf("a component may not be %q", name)
		case len(name) > maxComponentBytes:
			return "a component may have at most 255 bytes"
		}
	}
	return ""
}

// CheckPaths reports whether the paths, in any order, can form a release.
func CheckPaths(paths []string) error {
	if len(paths) == 0 {
		return ErrNoFiles
	}
	// In tree order a path is followed at once by its twin or by its children.
	sorted := InOrder(paths, ComparePaths)
	for i, path := range sorted {
		if err := CheckPath(path); err != nil {
			return err
		}
		switch {
		case i == 0:
		case path == sorted[i-1]:
			return &PathError{Path: path, Rule: "a path may be listed only once"}
		case strings.HasPrefix(path, sorted[i-1]+"/"):
			return &PathError{Path: sorted[i-1], Rule: "a path may not be both a file and a folder"}
		}
	}
	return nil
}

// InOrder returns a list itself if it is sorted, and otherwise a sorted copy. Lists of files are long, and mostly sorted already.
func InOrder[E any](list []E, compare func(a, b E) int) []E {
	if !slices.IsSortedFunc(list, compare) {
		list = slices.Clone(list)
		slices.SortFunc(list, compare)
	}
	return list
}

// ComparePaths orders paths as the file tree does: by bytes, one component at
// a time. That is byte order with the slash below every other byte, so "a/b"
// comes before "a-b".
func ComparePaths(a, b string) int {
	for i := range min(len(a), len(b)) {
		switch {
		case a[i] == b[i]:
		case a[i] == '/':
			return -1
		case b[i] == '/':
			return 1
		default:
			return cmp.Compare(a[i], b[i])
		}
	}
	return cmp.Compare(len(a), len(b))
}
