package catalog

import (
	"slices"
	"strings"

	"github.com/kettle-swarm/kettle/internal/source"
)

// Readers finds the files of a set that this node knows only from private repositories. It returns a commit for each of
// them, and who has been shown to have access to them all. If there are no commits, anyone may read the set.
//
// Additions have SHA256 keys, so the small files that the hub keeps in git do not
// count. Unrelated repositories share those by chance, as they do a licence.
func (c *Catalog) Readers(files []source.Entry) (credentials []Credential, commits []source.Target) {
	sources := map[source.Key][]source.Target{}
	secret, public := map[source.Key][]Credential{}, map[source.Key]bool{}
	for _, e := range files {
		public[e.Key] = e.Key.Size == 0
	}
	for item := range c.All() {
		for _, e := range item.Files {
			if _, ours := public[e.Key]; !ours || len(item.Commits()) == 0 {
				continue
			}
			if item.Private {
				secret[e.Key] = append(secret[e.Key], item.Credentials()...)
				sources[e.Key] = item.Commits()
			} else {
				public[e.Key] = true
			}
		}
	}
	for key, allowed := range secret {
		if public[key] {
			continue
		}
		if commits == nil {
			credentials = allowed
		}
		commits = append(commits, sources[key]...)
		credentials = slices.DeleteFunc(slices.Clone(credentials), func(who Credential) bool { return !slices.Contains(allowed, who) })
	}
	slices.SortFunc(commits, func(a, b source.Target) int { return strings.Compare(a.String(), b.String()) })
	return credentials, slices.Compact(commits)
}
