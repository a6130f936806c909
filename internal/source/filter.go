package source

import (
	"slices"
	"strings"
)

// Filter chooses files by path, as huggingface_hub's allow_patterns and
// ignore_patterns do. The zero Filter chooses everything.
type Filter struct {
	Include, Exclude []string
	// Folder, if set, leaves out every file that is not under it. It is never sent to other nodes.
	Folder string `cbor:"-" json:"-"`
	// Paths, if set, leaves out every file that is not one of them or under one of them. It is never sent either.
	Paths []string `cbor:"-" json:"-"`
}

// Match reports whether the path is chosen.
func (f Filter) Match(path string) bool {
	if f.Folder != "" && !strings.HasPrefix(path, f.Folder+"/") {
		return false
	}
	if slices.Contains(f.Paths, path) { // A file that is named outranks the patterns, as in the hub's client.
		return true
	}
	names := func(p string) bool { return path == p || strings.HasPrefix(path, strings.TrimSuffix(p, "/")+"/") }
	if len(f.Paths) > 0 && !slices.ContainsFunc(f.Paths, names) {
		return false
	}
	matches := func(pattern string) bool {
		if strings.HasSuffix(pattern, "/") {
			pattern += "*"
		}
		return fnmatch([]rune(pattern), []rune(path))
	}
	return (len(f.Include) == 0 || slices.ContainsFunc(f.Include, matches)) && !slices.ContainsFunc(f.Exclude, matches)
}

// Choose returns the files whose paths match, in their order.
func (f Filter) Choose(files []Entry) (chosen []Entry) {
	if len(files) > 0 && f.Folder == "" && len(f.Include)+len(f.Exclude)+len(f.Paths) == 0 {
		return slices.Clone(files)
	}
	for _, e := range files {
		if f.Match(e.Path) {
			chosen = append(chosen, e)
		}
	}
	return chosen
}

// fnmatch is Python's fnmatchcase. Unlike in path.Match, wildcards match
// slashes, a backslash is an ordinary character, and no pattern is malformed.
func fnmatch(pattern, name []rune) bool {
	// Only the latest star ever needs to take more of the name.
	afterStar, starTook := -1, 0
	p, n := 0, 0
	for n < len(name) {
		if p < len(pattern) && pattern[p] == '*' {
			p++
			afterStar, starTook = p, n
		} else if width, ok := matchOne(pattern[p:], name[n]); ok {
			p, n = p+width, n+1
		} else if afterStar >= 0 {
			starTook++
			p, n = afterStar, starTook
		} else {
			return false
		}
	}
	return strings.Trim(string(pattern[p:]), "*") == ""
}

// matchOne matches r against the pattern's first element, and returns its width.
func matchOne(pattern []rune, r rune) (width int, ok bool) {
	switch {
	case len(pattern) == 0:
		return 0, false
	case pattern[0] == '?':
		return 1, true
	case pattern[0] == '[' && len(pattern) > 2:
		start := 1
		negated := pattern[1] == '!'
		if negated {
			start++
		}
		// A set is never empty, so a bracket in first place is a member.
		if i := slices.Index(pattern[start+1:], ']'); i >= 0 {
			end := start + 1 + i
			return end + 1, inSet(pattern[start:end], r) != negated
		}
	}
	return 1, pattern[0] == r
}

func inSet(set []rune, r rune) bool {
	for len(set) > 0 {
		low, high, width := set[0], set[0], 1
		if len(set) >= 3 && set[1] == '-' {
			high, width = set[2], 3
		}
		if low <= r && r <= high {
			return true
		}
		set = set[width:]
	}
	return false
}
