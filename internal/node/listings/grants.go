package listings

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/access"
)

// A hub may give a [source.Listing.Showcase] to callers whom it has not let in. So the ledger has the grants for those under a name of
// their own, where they neither pass for the hub's last word on the caller nor take the room of its other grants.

// showcasesOf returns whom the ledger has a caller's grants for showcases under. No name of a source has two line breaks.
func showcasesOf(caller access.Caller) access.Caller {
	caller.Name = source.OwnerOf("\n\n" + string(caller.Name[:]))
	return caller
}

// grant records the origin's yes to a caller for a private listing.
func (g *gate) grant(caller access.Caller, l source.Listing, at time.Time) {
	if l.Showcase() {
		if l.Guarded {
			g.warn(g.ledger.Allow(caller, at))
		}
		caller = showcasesOf(caller)
	}
	g.warn(g.ledger.Grant(caller, access.Grant{Scope: l.Scope(), At: at}))
}

// refuse records the origin's refusal of a caller under one name, which ends all its grants there.
func (g *gate) refuse(caller access.Caller, at time.Time) {
	g.warn(g.ledger.Refuse(caller, at, false))
	if shown := showcasesOf(caller); len(g.ledger.Standing(shown).Grants) > 0 {
		g.warn(g.ledger.Refuse(shown, at, false))
	}
}

// standing returns the origin's last word on a caller, with all its grants. Those for showcases come first.
func (g *gate) standing(caller access.Caller) access.Standing {
	s := g.ledger.Standing(caller)
	s.Grants = slices.Concat(g.ledger.Standing(showcasesOf(caller)).Grants, s.Grants)
	return s
}
