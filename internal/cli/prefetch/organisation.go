package prefetch

import (
	"cmp"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/origin/hf"
	"github.com/kettle-swarm/kettle/internal/source"
)

// dormantAfter is how long a repository can have been unchanged, and still count as a release when it first appears.
// Without it, a token that gains access to an organisation's archive would have the fleet fetch all of it.
const dormantAfter = 30 * 24 * time.Hour

// Organisation decides which repositories of an organisation to prefetch, from successive lists of them. It chooses
// those that appear after the first list, and then each new commit of theirs. It leaves the older ones alone even when
// they change, since an edit to an old model's README is no reason to put its weights on every machine.
type Organisation struct {
	// Kind and Owner say what to list.
	Kind, Owner string

	prefix  string // what goes before ORG/NAME in a target
	pattern string
	since   time.Duration
	listed  bool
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

// IsOrganisation reports whether an argument is ORG/ or a pattern such as ORG/NAME-*, and not one target.
func IsOrganisation(argument string) bool {
	name, _, _ := strings.Cut(argument, "@")
	return !strings.Contains(name, "://") && (strings.HasSuffix(name, "/") || strings.ContainsAny(name, "*?["))
}

// NewOrganisation parses such an argument. Repositories that were created within since also count as new.
func NewOrganisation(argument string, since time.Duration) (*Organisation, error) {
	kind, rest := source.SplitRepo(argument)
	owner, pattern, _ := strings.Cut(rest, "/")
	o := &Organisation{
		Kind: kind, Owner: owner, prefix: strings.TrimSuffix(argument, rest),
		pattern: strings.ToLower(cmp.Or(pattern, "*")), since: since, repos: map[string]*followed{},
	}
	_, badOwner := source.ParseTarget(o.prefix + owner + "/name")
	_, badPattern := path.Match(o.pattern, "")
	if badOwner != nil || badPattern != nil || strings.ContainsAny(pattern, "@/") {
		return nil, errcode.New(errcode.Invalid,
			"give an organisation as [datasets/]ORG/, or some of its repositories as 'ORG/NAME-*', not %q", argument)
	}
	return o, nil
}

// Changes takes the hub's list, and returns what to prefetch, the earliest change first.
func (o *Organisation) Changes(now time.Time, list []hf.Repository) (changes []Change) {
	earliestFirst := func(a, b hf.Repository) int { return a.Modified.Compare(b.Modified) }
	for _, r := range slices.SortedStableFunc(slices.Values(list), earliestFirst) {
		owner, name, _ := strings.Cut(r.Name, "/")
		target, err := source.ParseTarget(o.prefix + r.Name)
		matches, _ := path.Match(o.pattern, strings.ToLower(name))
		if !matches || err != nil || !strings.EqualFold(owner, o.Owner) {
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
	return r.Modified.IsZero() || now.Sub(r.Modified) <= dormantAfter
}
