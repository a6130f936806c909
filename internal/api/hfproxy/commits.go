package hfproxy

import (
	"net/http"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
)

// commit is an item of the hub's history of a revision.
type commit struct {
	lastCommit
	Message string     `json:"message"`
	Authors []struct{} `json:"authors"`
}

// serveIfPublished answers auth-check and commits for a published name, about which the hub is never asked.
func (x *exchange) serveIfPublished(p place) error {
	if own, err := x.node.OwnsName(x.r.Context(), p.repo, func(string) {}); err != nil {
		return err
	} else if !own {
		return x.relay(p)
	}
	if p.verb == "commits" {
		return x.serveCommits(p)
	}
	_, err := x.node.Tags(x.r.Context(), p.repo, func(string) {})
	if err == nil {
		x.reply(http.StatusOK, "OK")
	}
	return err
}

// serveCommits lists a published revision, and then the tags that were published before it, newest first.
func (x *exchange) serveCommits(p place) error {
	revision, _ := p.revision()
	listing, err := x.lookUp(p.repo, revision)
	if err != nil {
		return err
	}
	found, err := x.node.Tags(x.r.Context(), p.repo, func(string) {})
	if err != nil {
		return err
	}
	var commits []commit
	for _, b := range slices.Backward(found.Bindings) {
		if (commits != nil || b.Commit() == listing.Commit && b.Tag == listing.Published.Tag) && !slices.Contains(found.Conflicts, b.Tag) {
			date := time.UnixMilli(int64(b.Sequence)).UTC().Format("2006-01-02T15:04:05.000Z")
			commits = append(commits, commit{lastCommit: lastCommit{ID: b.Commit(), Title: b.Tag, Date: date}, Authors: []struct{}{}})
		}
	}
	if commits == nil {
		return errcode.New(errcode.Unavailable, "the tags of %s have just changed; ask again in five seconds", p.repo)
	}
	x.setDoubts(found.Unanswered, found.Caveat)
	x.reply(http.StatusOK, commits)
	return nil
}
