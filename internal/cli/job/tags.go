package job

import (
	"cmp"
	"encoding/json"
	"os"
	"slices"

	"github.com/kettle-swarm/kettle/internal/cli/pull"
	"github.com/kettle-swarm/kettle/internal/source"
)

const tagsVariable = "KETTLE_JOB_TAGS"

// Tags has the tag that each published target of a job meant when it was held. Within the job a name is looked up by its commit,
// and tags with the same files have the same commit.
type Tags []heldTag

type heldTag struct{ Repo, Revision, Commit, Tag string }

// InheritedTags returns the tags of the job that this process is part of, if any.
func InheritedTags() (tags Tags) {
	_ = json.Unmarshal([]byte(os.Getenv(tagsVariable)), &tags) // Outside a job there are none.
	return tags
}

// Add records the tag of a hold. If the names of a surrounding job have chosen its commit, it first gives the hold that job's tag.
func (t *Tags) Add(held pull.Held, names Names) {
	published, commit := held.Listing.Published, held.Listing.Commit
	if published == nil {
		return
	}
	if names.Commit(held.Target) != "" {
		published.Tag = cmp.Or(t.Of(held.Target, commit), published.Tag)
	}
	*t = append(*t, heldTag{held.Target.Repo, held.Target.Revision, commit, published.Tag})
}

// Of returns the tag by which the job holds a target's commit, or nothing.
func (t Tags) Of(target source.Target, commit string) (tag string) {
	for _, held := range slices.Backward(t) {
		if !source.SameRepo(held.Repo, target.Repo) || held.Commit != commit {
			continue
		}
		if tag = held.Tag; source.MeansCommit(target.Revision, "", []string{held.Revision, held.Tag}) {
			break
		}
	}
	return tag
}

// Variable returns the variable by which a job's commands inherit the tags.
func (t Tags) Variable() string {
	text, _ := json.Marshal(t) // Text always can be.
	return tagsVariable + "=" + string(text)
}
