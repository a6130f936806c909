package hfproxy

import (
	"net/http"
	"slices"
	"strings"

	"github.com/kettle-swarm/kettle/internal/source"
)

// repoVerbs are the words that can follow a repository's name in a path, as far as the mirror has to tell them from
// the second part of a name. The oldest repositories have no organisation.
var repoVerbs = []string{
	"resolve", "raw", "revision", "tree", "paths-info", "xet-read-token", "xet-write-token", "commit", "preupload",
	"branch", "tag",
}

// place is a path on the hub, read as [api/]REPO[/VERB[/REST]].
type place struct {
	// api is set for the paths below /api.
	api bool
	// repo is spelled as in a source.Target. It is empty if the path is not about a repository.
	repo string
	verb string
	rest []string
}

// parsePlace reads the segments of a path. Outside /api it takes any two segments for a repository's name, which does
// no harm, since only a known verb makes the mirror answer by itself.
func parsePlace(parts []string) place {
	var p place
	if parts[0] == "api" {
		p.api = true
		parts = parts[1:]
	}
	if p.api && len(parts) > 1 && parts[0] == "resolve-cache" {
		// The hub serves small files at api/resolve-cache/KIND/REPO/COMMIT/PATH.
		return place{api: true, repo: parsePlace(parts[1:]).repo, verb: parts[0]}
	}
	var prefix string
	switch {
	case len(parts) > 1 && parts[0] == "models":
		parts = parts[1:]
	case len(parts) > 1 && isRepoKind(parts[0]):
		prefix = parts[0] + "/"
		parts = parts[1:]
	case p.api || parts[0] == "buckets":
		return p
	}
	length := min(2, len(parts))
	isVerb := func(i int) bool { return len(parts) > i+1 && slices.Contains(repoVerbs, parts[i]) }
	asksHistory := p.api && (len(parts) == 3 && (parts[2] == "refs" || parts[2] == "auth-check") || len(parts) > 3 && parts[2] == "commits")
	if isVerb(1) && !isVerb(2) && !asksHistory {
		length = 1
	}
	p.repo = prefix + strings.Join(parts[:length], "/")
	if len(parts) > length {
		p.verb = parts[length]
		p.rest = parts[length+1:]
	}
	return p
}

func reads(method string) bool { return method == http.MethodGet || method == http.MethodHead }

// asksListing reports whether a request is one of the three API calls that a listing answers.
func (p place) asksListing(method string) bool {
	if p.verb == "paths-info" {
		return p.api && method == http.MethodPost
	}
	return p.api && p.repo != "" && reads(method) &&
		(p.verb == "" || len(p.rest) > 0 && (p.verb == "revision" || p.verb == "tree"))
}

// asksFile reports whether a request is for a file. HEAD of raw is for asking whether one exists. The body of its GET
// would be the LFS pointer.
func (p place) asksFile(method string) bool {
	return !p.api && len(p.rest) > 1 &&
		(p.verb == "resolve" && reads(method) || p.verb == "raw" && method == http.MethodHead)
}

// revision returns the revision that a request for a listing or a file names, and the path that follows it. Some
// clients leave the slashes of refs/pr/1 as they are.
func (p place) revision() (revision string, path []string) {
	length := 1
	switch {
	case p.verb == "":
		return source.DefaultRevision, nil
	case p.api && p.verb != "tree":
		length = len(p.rest)
	case p.rest[0] == "refs" && (len(p.rest) > 3 || p.api && len(p.rest) == 3):
		length = 3
	}
	return strings.Join(p.rest[:length], "/"), p.rest[length:]
}

// isRepoKind reports whether a word is "datasets" or another kind that starts a repository's name.
func isRepoKind(word string) bool {
	kind, _ := source.SplitRepo(word + "/")
	return kind == word
}

// apiPath returns the segments with which the API's paths for a repository start.
func apiPath(repo string) []string {
	kind, name := source.SplitRepo(repo)
	return append([]string{"api", kind}, strings.Split(name, "/")...)
}

// filePath returns the path at which the mirror serves a file of a listing.
func filePath(listing source.Listing, path string) string {
	return escape(strings.Split(listing.Repo, "/"), []string{"resolve", listing.Commit}, strings.Split(path, "/"))
}
