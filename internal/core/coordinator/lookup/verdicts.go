package lookup

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// A node that was down when the hub refused a caller would still offer that caller its saved listing. So every node
// also replies with what it knows of the caller's access, and a saved listing is used only if no refusal is newer than
// the hub's last permission.

// offers are the best listings that a recall has found. One of each kind is kept, because different refusals rule out
// each kind.
type offers struct{ pinned, public, private memory }

func (o *offers) add(m memory) {
	best := &o.public
	if m.pinned {
		best = &o.pinned
	} else if m.listing.Private {
		best = &o.private
	}
	if m.outranks(*best) {
		*best, m = m, *best
	}
	if m.listing != nil && m.trusted == best.trusted {
		best.listing = withRoots(best.listing, m.listing)
	}
}

// withRoots returns a listing with the roots that another of the same commit has. They show which files have been
// delivered under it, and the node with the newest listing may have asked for only one.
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

// best returns the best listing that the verdicts do not rule out. It may be empty.
func (o *offers) best(v wire.Verdicts) memory {
	allowed := []memory{o.pinned}
	if !refusedSince(v.Anyone, o.public.taken) && !refusedSince(v.Revision, o.public.taken) {
		allowed = append(allowed, o.public)
	}
	// The time of a private listing is that of any caller's last lookup, so it says nothing about this caller.
	if !v.Caller.Refused && !refusedSince(v.Revision, o.private.taken) {
		allowed = append(allowed, o.private)
	}
	var best memory
	for _, m := range allowed {
		if m.listing != nil && m.outranks(best) {
			best = m
		}
	}
	return best
}

func refusedSince(v wire.Verdict, since time.Time) bool { return v.Refused && v.At.After(since) }

// weigh adds a reply's verdicts to those of a recall. Only the askers' own hub and the site's usual one can take access
// away, and a verdict from the future is ignored, since it would outlast every later one.
func (b *Broker) weigh(now time.Time, r *recall, from wire.Addr, m *wire.Memory, remote bool) {
	if hub := b.hubs.of[from].address; !remote && hub != r.hub && hub != b.hubs.usual() {
		return
	}
	limit := b.site.WallTime(now).Add(clockSlack)
	keepLater := func(known *wire.Verdict, news wire.Verdict) {
		if news.At.After(known.At) && news.At.Before(limit) {
			*known = news
		}
	}
	keepLater(&r.verdicts.Anyone, m.Verdicts.Anyone)
	keepLater(&r.verdicts.Caller, m.Verdicts.Caller)
	keepLater(&r.verdicts.Revision, m.Verdicts.Revision)
	keepLater(&r.verdicts.Latest, m.Verdicts.Latest)
}
