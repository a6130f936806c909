package registry

import (
	"strings"

	"github.com/kettle-swarm/kettle/internal/source"
)

// Looked returns a test of whether the table says what an order asks of a site for a repository. It does not until the site has
// looked at the origin, so until then nothing follows from a version that [Table.Wanted] lacks.
func (t *Table) Looked(site string, o Order) func(name string) bool {
	target := o.Single()
	org, many := o.Organisation()
	all := !target.ID.IsZero() || t.namespaces[source.Namespace(target.Repo)] || many && t.namespaces[strings.ToLower(org.Owner)]
	seen := map[string]bool{}
	for _, h := range t.heads[o.Key()] {
		if h.Site == site {
			all, seen[strings.ToLower(h.Target.Repo)] = all || !many && h.Began == o.Began, true
		}
	}
	return func(name string) bool { return all || seen[strings.ToLower(name)] }
}
