package catalog

import (
	"slices"

	"github.com/kettle-swarm/kettle/internal/source"
)

// Readers reports whether a set of files has one that this node knows only from
// private repositories. If so, it returns who has been shown to have access to all
// such files.
//
// Additions have SHA256 keys, so the small files that the hub keeps in git do not
// count. Unrelated repositories share those by chance, as they do a licence.
func (c *Catalog) Readers(files []source.Entry) (credentials []Credential, restricted bool) {
	secret, public := map[source.Key][]Credential{}, map[source.Key]bool{}
	for _, e := range files {
		public[e.Key] = e.Key.Size == 0
	}
	for item := range c.All() {
		for _, e := range item.Files {
			if _, ours := public[e.Key]; !ours || item.Repo == "" {
				continue
			}
			if item.Private {
				secret[e.Key] = append(secret[e.Key], item.Credentials()...)
			} else {
				public[e.Key] = true
			}
		}
	}
	for key, allowed := range secret {
		if public[key] {
			continue
		}
		if !restricted {
			credentials, restricted = allowed, true
		}
		credentials = slices.DeleteFunc(slices.Clone(credentials), func(who Credential) bool { return !slices.Contains(allowed, who) })
	}
	return credentials, restricted
}
