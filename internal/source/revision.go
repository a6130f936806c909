package source

import (
	"crypto/sha1"
	"crypto/sha256"
	"slices"
	"strings"
)

// This file is the one place that knows how else a revision or a URL can be spelled. A target keeps the spelling that
// its user typed, since only the hub can choose between a branch and a tag of one name. So compare with these functions.

// IsCommit reports whether a revision is a whole commit, and not a branch or a tag. Git names its objects by SHA-1 or SHA-256.
func IsCommit(revision string) bool {
	return (len(revision) == 2*sha1.Size || len(revision) == 2*sha256.Size) && consistsOf(revision, hexDigits)
}

// NamesCommit reports whether the target's revision is a commit.
func (t Target) NamesCommit() bool { return IsCommit(t.Revision) }

// ShortRevision returns the usual name of a branch or tag: main for HEAD and refs/heads/main, and v1 for refs/tags/v1.
func ShortRevision(revision string) string {
	_, short := splitRevision(revision)
	return short
}

// splitRevision also returns the prefix that says whether it is a branch or a tag, if there is one.
func splitRevision(revision string) (prefix, short string) {
	if revision == "HEAD" {
		return "refs/heads/", DefaultRevision
	}
	for _, prefix := range []string{"refs/heads/", "refs/tags/"} {
		if short, ok := strings.CutPrefix(revision, prefix); ok {
			return prefix, short
		}
	}
	return "", revision
}

// SameRevision reports whether two spellings name one branch, tag or commit.
func SameRevision(a, b string) bool {
	prefixA, shortA := splitRevision(a)
	prefixB, shortB := splitRevision(b)
	if prefixA != "" && prefixB != "" {
		return prefixA == prefixB && shortA == shortB
	}
	return shortA == shortB
}

// Abbreviates reports whether text is a commit or an identifier, or enough of its start to stand for it.
func Abbreviates(text, hash string) bool {
	return len(text) >= MinShortID && strings.HasPrefix(hash, strings.ToLower(text))
}

// MeansCommit reports whether a revision means a commit, given the branches and tags that point to that.
func MeansCommit(revision, commit string, names []string) bool {
	return Abbreviates(revision, commit) || slices.ContainsFunc(names, func(name string) bool { return SameRevision(revision, name) })
}

// SameRepo reports whether two names are of one repository. The hub ignores case.
func SameRepo(a, b string) bool { return strings.EqualFold(a, b) }

// WithoutDigest returns a URL without the digest that [Target.Stating] adds.
func WithoutDigest(url string) string {
	if originOf("", url) == HTTPOrigin { // In an object's key, # is an ordinary character.
		url, _, _ = strings.Cut(url, "#")
	}
	return url
}
