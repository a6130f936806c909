package hfproxy

import (
	"net/http"
	"slices"
	"strings"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
)

// ref is a branch or a tag, as the hub lists it.
type ref struct {
	Name   string `json:"name"`
	Ref    string `json:"ref"`
	Commit string `json:"targetCommit"`
}

// refs is the hub's answer for a repository whose only branch is the default one.
func refs(commit string, tags ...ref) map[string][]ref {
	branch := ref{source.DefaultRevision, "refs/heads/" + source.DefaultRevision, commit}
	return map[string][]ref{"branches": {branch}, "tags": append([]ref{}, tags...), "converts": {}}
}

// serveRefs lists a repository's branches and tags.
func (x *exchange) serveRefs(p place) error {
	own, err := x.node.OwnsName(x.r.Context(), p.repo, func(string) {})
	switch {
	case err != nil:
		return err
	case own:
		return x.serveTags(p.repo)
	case !x.isLlama():
		return x.relay(p)
	case x.tryRelay(p, hasRefs):
		return nil
	}
	// llama.cpp wants only the commit of the default branch, so the listing can stand in when the hub does not answer.
	listing, err := x.lookUp(p.repo, source.DefaultRevision)
	if err != nil {
		return err
	}
	x.set(incompleteHeader, "true")
	x.reply(http.StatusOK, refs(listing.Commit))
	return nil
}

// hasRefs fails for the answer of a mirror that lists no refs. The hub's own 404 has a code.
func hasRefs(resp *http.Response) error {
	if resp.StatusCode == http.StatusNotFound && resp.Header.Get("X-Error-Code") == "" {
		return errHubFailing
	}
	return nil
}

// serveTags lists the tags of a published name. Its default branch is the latest.
func (x *exchange) serveTags(name string) error {
	found, err := x.node.Tags(x.r.Context(), name, func(string) {})
	if err != nil {
		return err
	}
	var tags []ref
	for _, b := range found.Bindings {
		if !slices.Contains(found.Conflicts, b.Tag) {
			tags = append(tags, ref{b.Tag, "refs/tags/" + b.Tag, b.Commit()})
		}
	}
	latest := found.Bindings[len(found.Bindings)-1]
	if slices.Contains(found.Conflicts, latest.Tag) {
		return errcode.New(errcode.Corrupt, "%s was published with different contents while the fleet was split; publish a new tag", latest)
	}
	x.setDoubts(found.Unanswered, found.Caveat)
	x.reply(http.StatusOK, refs(latest.Commit(), tags...))
	return nil
}

// setDoubts says why an answer about a published name may be behind.
func (x *exchange) setDoubts(unanswered []string, caveat string) {
	if len(unanswered) > 0 {
		x.set(unansweredHeader, strings.Join(unanswered, ", "))
	}
	if caveat != "" {
		x.set(caveatHeader, caveat)
	}
}
