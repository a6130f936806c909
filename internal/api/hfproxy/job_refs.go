package hfproxy

import (
	"encoding/json"
	"net/http"
	"slices"
	"strings"
)

// asksRefs reports whether a request is for a repository's branches and tags.
func (p place) asksRefs() bool { return p.api && p.verb == "refs" && len(p.rest) == 0 }

// isLlama reports whether the client is llama.cpp, which asks for the refs only to learn the default branch's commit.
func (x *exchange) isLlama() bool { return strings.HasPrefix(x.r.UserAgent(), "llama-cpp") }

// serveHeldRefs lists the branches and tags of a repository that a job holds, with the held commits for the names that
// the job holds. A client that starts from this list would otherwise go on to the hub's newest commit.
func (x *exchange) serveHeldRefs(p place, releases []Release) error {
	pin := func(resp *http.Response) error { // Whoever the hub answers may know the repository's commits.
		if resp.StatusCode != http.StatusOK {
			return nil
		}
		resp.Header.Del("ETag")
		return editBody(resp, func(body []byte) ([]byte, error) {
			var lists map[string][]map[string]any
			if err := json.Unmarshal(body, &lists); err != nil {
				return nil, err
			}
			return json.Marshal(withHeldRefs(lists, releases))
		})
	}
	x.r.Header.Del("If-None-Match")
	if slices.ContainsFunc(releases, func(held Release) bool { return !held.opensTo(x.token()) }) {
		return x.relay(p, pin)
	}
	succeeded := func(resp *http.Response) error {
		if resp.StatusCode != http.StatusOK {
			return errHubFailing
		}
		return nil
	}
	if releases[0].Listing.Published != nil || x.isLlama() || !x.tryRelay(p, succeeded, pin) {
		x.set(incompleteHeader, "true")
		x.reply(http.StatusOK, withHeldRefs(map[string][]map[string]any{"tags": {}, "converts": {}}, releases))
	}
	return nil
}

// withHeldRefs points the held names in the hub's lists at their commits. One that the lists lack becomes a branch.
func withHeldRefs(lists map[string][]map[string]any, releases []Release) map[string][]map[string]any {
	if lists == nil {
		lists = map[string][]map[string]any{}
	}
	for _, held := range releases {
		for _, name := range held.Revisions {
			listed := name == "" || name == "HEAD" || name == held.Listing.Commit
			for _, list := range lists {
				for _, ref := range list {
					if ref["name"] == name || ref["ref"] == name {
						ref["targetCommit"], listed = held.Listing.Commit, true
					}
				}
			}
			if !listed {
				branch := map[string]any{"name": name, "ref": "refs/heads/" + name, "targetCommit": held.Listing.Commit}
				lists["branches"] = append(lists["branches"], branch)
			}
		}
	}
	return lists
}
