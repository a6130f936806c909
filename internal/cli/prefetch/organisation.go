package prefetch

import (
	"cmp"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/origin/hf"
	"github.com/kettle-swarm/kettle/internal/source"
)

// Organisation decides which repositories of an organisation to prefetch, from successive lists of them. It chooses
// those that appear after the first list, and then each new commit of theirs. It leaves the older ones alone even when
// they change, since an edit to an old model's README is no reason to put its weights on every machine.
type Organisation struct {
	source.Organisation

	since  time.Duration
	listed bool
	// repos has every repository that has been listed, and nil for those that are left alone.
	repos map[string]*followed
}

type followed struct{ handled string }

// Change is a repository with a version that has not been handled.
type Change struct {
	Target source.Target

	listed hf.Repository
	repo   *followed
}

// Handled records that the machines have been given a commit. If that is not the one that the hub lists next time, the
// repository is a change again.
func (c Change) Handled(commit string) {
	if c.listed.Commit != "" {
		c.listed.Commit = commit
	}
	c.repo.handled = versionOf(c.listed)
}

func versionOf(r hf.Repository) string { return cmp.Or(r.Commit, r.Modified.String()) }

// NewOrganisation parses an organisation. Repositories that were created within since also count as new.
func NewOrganisation(argument string, since time.Duration) (*Organisation, error) {
	org, err := source.ParseOrganisation(argument)
	return &Organisation{Organisation: org, since: since, repos: map[string]*followed{}}, err
}

// Changes takes the hub's list, and returns what to prefetch, the earliest change first.
func (o *Organisation) Changes(now time.Time, list []hf.Repository) (changes []Change) {
	earliestFirst := func(a, b hf.Repository) int { return a.Modified.Compare(b.Modified) }
	for _, r := range slices.SortedStableFunc(slices.Values(list), earliestFirst) {
		target, member := o.Member(r.Name)
		if !member {
			continue
		}
		repo, known := o.repos[r.Name]
		if !known && o.isNew(now, r) {
			repo = &followed{}
		}
		o.repos[r.Name] = repo
		if repo != nil && repo.handled != versionOf(r) {
			changes = append(changes, Change{Target: target, listed: r, repo: repo})
		}
	}
	o.listed = true
	return changes
}

func (o *Organisation) isNew(now time.Time, r hf.Repository) bool {
	if !o.listed {
		return o.since > 0 && now.Sub(r.Created) <= o.since
	}
	return r.Modified.IsZero() || now.Sub(r.Modified) <= source.DormantAfter
}
