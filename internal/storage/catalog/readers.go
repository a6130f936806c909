package catalog

import (
	"cmp"
	"slices"
	"strings"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
)

// restriction is what the catalog knows about who may read one file.
type restriction struct {
	public, private bool
	// commits and credentials are from the private listings under which the file has been delivered.
	commits     []source.Target
	credentials []Credential
}

// Readers reports whether a set of files has one that this node knows only from private repositories. If so, it returns
// who has been shown to have access to all such files, and the commits on which that access depends.
//
// Anyone can list any digest, so a listing gives access only to files that were delivered under it. Those have a root.
//
// Additions have SHA256 keys, so the small files that the hub keeps in git do not count. Unrelated repositories share
// those by chance, as they do a licence.
//
// The files in secret are private for some other reason, unless they have been delivered under a public listing. For
// them a delivery under any key counts.
func (c *Catalog) Readers(files []source.Entry, secret ...source.Key,
) (credentials []Credential, commits []source.Target, restricted bool) {
	known := map[source.Key]*restriction{}
	for _, e := range files {
		known[e.Key] = &restriction{public: e.Key.Size == 0}
	}
	byRoot := map[manifest.Hash]*restriction{}
	for _, key := range secret {
		known[key].private = true
	}
	for _, e := range files {
		if known[e.Key].private && !e.Root.IsZero() {
			byRoot[e.Root] = known[e.Key]
		}
	}
	for item := range c.All() {
		for _, e := range item.Files {
			if r := cmp.Or(known[e.Key], byRoot[e.Root]); r != nil && (len(item.Commits()) > 0 || !item.Private) {
				r.add(item, !e.Root.IsZero())
			}
		}
	}
	for _, r := range known {
		if r.public || !r.private {
			continue
		}
		if !restricted {
			credentials = slices.Clone(r.credentials)
			restricted = true
		}
		credentials = slices.DeleteFunc(credentials, func(who Credential) bool { return !slices.Contains(r.credentials, who) })
		commits = append(commits, r.commits...)
	}
	slices.SortFunc(commits, func(a, b source.Target) int { return strings.Compare(a.String(), b.String()) })
	return credentials, slices.Compact(commits), restricted
}

func (r *restriction) add(item Item, delivered bool) {
	r.private = r.private || item.Private
	r.public = r.public || (delivered && !item.Private)
	if delivered && item.Private {
		r.credentials = append(r.credentials, item.Credentials()...)
		if r.commits == nil { // The newest listing comes first.
			r.commits = item.Commits()
		}
	}
}

// PublicFiles returns the files that have been delivered under a public listing, and that no private one lists.
func (c *Catalog) PublicFiles() map[source.Key]bool {
	public := map[source.Key]bool{}
	for item := range c.All() {
		for _, e := range item.Files {
			if _, known := public[e.Key]; item.Private || !known && !e.Root.IsZero() {
				public[e.Key] = !item.Private
			}
		}
	}
	return public
}
