package node

import (
	"slices"

	"github.com/kettle-swarm/kettle/internal/catalog"
	"github.com/kettle-swarm/kettle/internal/source"
)

// confine takes the URL out of a listing that was found by its identifier, unless
// the caller could have named that URL itself. Its files then come from peers only.
func (n *Node) confine(target source.Target, l source.Listing) source.Listing {
	if target.Confined && target.URL == "" && (l.Signed() || !n.cfg.Origins.Allows(l.URL)) {
		l.URL = ""
	}
	return l
}

// readers reports whether a set of files has one that this node knows only from
// private repositories. If so, it returns who has been shown to have access to all
// such files.
//
// Additions have SHA256 keys, so the small files that the hub keeps in git do not
// count. Unrelated repositories share those by chance, as they do a licence.
func readers(c *catalog.Catalog, files []source.Entry) (credentials []catalog.Credential, restricted bool) {
	secret, public := map[source.Key][]catalog.Credential{}, map[source.Key]bool{}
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
		credentials = slices.DeleteFunc(slices.Clone(credentials), func(c catalog.Credential) bool { return !slices.Contains(allowed, c) })
	}
	return credentials, restricted
}
