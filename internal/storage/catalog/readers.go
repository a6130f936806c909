package catalog

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
)

// restriction is what the catalog knows about who may read one file.
type restriction struct {
	public, private bool
	// readers has, for each credential, the commits of its newest private listing under which the file has been delivered.
	readers map[Credential][]source.Target
}

// Readers reports whether a set of files has one that this node knows only from private repositories. If so, it returns
// who has been shown to have access to all such files, each with the commits on which its access depends.
//
// Anyone can list any digest, so a listing gives access only to files that were delivered under it. Those have a root.
//
// Additions have SHA256 keys, so the small files that the hub keeps in git do not count. Unrelated repositories share
// those by chance, as they do a licence.
//
// The files in secret are private for some other reason, unless they have been delivered under a public listing. For
// them a delivery under any key counts.
func (c *Catalog) Readers(files []source.Entry, secret ...source.Key,
) (readers map[Credential][]source.Target, restricted bool) {
	known := map[source.Key]*restriction{}
	for _, e := range files {
		known[e.Key] = &restriction{public: e.Key.Size == 0, readers: map[Credential][]source.Target{}}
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
			readers, restricted = maps.Clone(r.readers), true
		}
		for who, commits := range readers {
			if more, reads := r.readers[who]; reads {
				commits = slices.Concat(commits, more)
				slices.SortFunc(commits, func(a, b source.Target) int { return strings.Compare(a.String(), b.String()) })
				readers[who] = slices.Compact(commits)
			} else {
				delete(readers, who)
			}
		}
	}
	return readers, restricted
}

func (r *restriction) add(item Item, delivered bool) {
	r.private = r.private || item.Private
	r.public = r.public || (delivered && !item.Private)
	if delivered && item.Private {
		for _, who := range item.Credentials() {
			if _, known := r.readers[who]; !known { // The newest listing comes first.
				r.readers[who] = item.Commits()
			}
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
