package source

import (
	"cmp"
	"path"
	"strings"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
)

// Organisation is those repositories of one owner whose names match a pattern.
type Organisation struct {
	// Kind is as SplitRepo returns it.
	Kind, Owner string

	prefix  string // what goes before ORG/NAME in a target
	pattern string // in lower case
}

// DormantAfter is how long a repository can have been unchanged, and still count as a release when it first appears in an
// organisation. Without it, a token that gains access to an archive would have the fleet fetch all of it.
const DormantAfter = 30 * 24 * time.Hour

// IsOrganisation reports whether an argument is ORG/ or a pattern such as ORG/NAME-*, and not one target.
func IsOrganisation(text string) bool {
	name, _, _ := strings.Cut(text, "@")
	return !strings.Contains(name, "://") && (strings.HasSuffix(name, "/") || strings.ContainsAny(name, "*?["))
}

// ParseOrganisation reads such an argument.
func ParseOrganisation(text string) (Organisation, error) {
	kind, rest := SplitRepo(text)
	owner, pattern, _ := strings.Cut(rest, "/")
	o := Organisation{Kind: kind, Owner: owner, prefix: strings.TrimSuffix(text, rest), pattern: strings.ToLower(cmp.Or(pattern, "*"))}
	if _, err := path.Match(o.pattern, ""); err != nil || !validName(owner) || strings.ContainsAny(pattern, "@/") {
		return Organisation{}, errcode.New(errcode.Invalid,
			"give an organisation as [datasets/]ORG/, or some of its repositories as 'ORG/NAME-*', not %q", text)
	}
	return o, nil
}

// String returns the organisation as ParseOrganisation reads it.
func (o Organisation) String() string { return o.prefix + o.Owner + "/" + o.pattern }

// Has reports whether a repository, named as in a target, is one of the organisation's.
func (o Organisation) Has(repo string) bool {
	matches, _ := path.Match(strings.ToLower(o.String()), strings.ToLower(repo))
	return matches && validRepo(repo)
}

// Member returns the default branch of a repository that the hub lists as ORG/NAME, if that is one of the organisation's.
func (o Organisation) Member(name string) (_ Target, ok bool) {
	return Target{Repo: o.prefix + name, Revision: DefaultRevision}, o.Has(o.prefix + name)
}
