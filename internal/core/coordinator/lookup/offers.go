package lookup

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/access"
	"github.com/kettle-swarm/kettle/internal/source"
)

// offers are the best listings that a recall by name has found. One of each kind is kept, because different refusals rule out
// each kind, and one for each scope, because each needs a grant of its own.
type offers struct {
	pinned, public memory
	private        []memory
}

func (o *offers) add(m memory) {
	best := &o.public
	if m.pinned {
		best = &o.pinned
	} else if m.listing.Private {
		m.scope = m.listing.Scope()
		i := slices.IndexFunc(o.private, func(other memory) bool { return other.scope == m.scope })
		if i < 0 {
			i, o.private = len(o.private), append(o.private, memory{})
		}
		best = &o.private[i]
	}
	if m.outranks(*best) {
		*best, m = m, *best
	}
	if m.listing != nil {
		best.listing = withRoots(best.listing, m.listing)
	}
}

// withRoots returns a listing with the roots that another of the same commit has, since the node with the newest listing
// may have asked for only one file.
func withRoots(l, other *source.Listing) *source.Listing {
	if l.Commit != other.Commit || l.Realm != other.Realm || len(l.Files) != len(other.Files) {
		return l
	}
	merged := l
	for i, e := range other.Files {
		if ours := l.Files[i]; ours.Root.IsZero() && !e.Root.IsZero() && ours.Key == e.Key && ours.Path == e.Path {
			if merged == l {
				merged = new(*l)
				merged.Files = slices.Clone(l.Files)
			}
			merged.Files[i].Root = e.Root
		}
	}
	return merged
}

// best returns the best listing that the history does not rule out, which may be empty. A grant's age plays no part, or an older
// commit would stand in for a newer one whose grant has run out. A private listing that the token may not have is returned if
// there is no other, since another site may know of a later yes.
func (o *offers) best(history access.History, now time.Time) memory {
	var allowed, doubtful memory
	for _, m := range slices.Concat([]memory{o.pinned, o.public}, o.private) {
		if m.listing == nil {
			continue
		}
		d := access.Decide(access.Evidence{Release: m.release(), Origin: access.Down, History: history, Grace: math.MaxInt64}, now)
		mayYetBeAllowed := d.Verdict != access.Allow && m.listing.Private && d.Reason != access.Gone
		if d.Verdict == access.Allow && m.outranks(allowed) {
			allowed = m
		} else if mayYetBeAllowed && m.outranks(doubtful) {
			doubtful = m
		}
	}
	return cmp.Or(allowed, doubtful)
}

func (m memory) release() access.Release {
	r := access.ReleaseOf(*m.listing)
	r.Pinned, r.Listed = m.pinned, m.taken
	return r
}
