package source

import (
	"slices"
	"strings"
)

// Excludes reports whether a pattern of Exclude matches a path.
func (f Filter) Excludes(path string) bool { return !Filter{Exclude: f.Exclude}.Match(path) }

// Prunes reports whether the patterns are sure to choose nothing below a folder, whose path ends in a slash.
func (f Filter) Prunes(folder string) bool {
	covers := func(pattern string) bool {
		open := strings.HasSuffix(pattern, "*") || strings.HasSuffix(pattern, "/")
		return open && Filter{Include: []string{pattern}}.Match(folder)
	}
	mayEnter := func(pattern string) bool {
		if i := strings.IndexAny(pattern, "*?["); i >= 0 {
			return strings.HasPrefix(folder, pattern[:i]) || strings.HasPrefix(pattern[:i], folder)
		}
		return strings.HasPrefix(pattern, folder) || covers(pattern)
	}
	return slices.ContainsFunc(f.Exclude, covers) || len(f.Include) > 0 && !slices.ContainsFunc(f.Include, mayEnter)
}
