package lookup

import (
	"cmp"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// A node that was down when the origin refused a caller would still offer that caller its saved listing, and the node with
// the grant need not be the one with the listing. So every node also replies with what it knows of the caller's access,
// and the latest word of all counts.

// word is a yes or a refusal, dated by the coordinator's clock.
type word struct {
	refused bool
	at      time.Time
}

// refusedSince reports whether the word is a refusal that may be later than a listing's date, which is by the origin's clock.
func (w word) refusedSince(taken time.Time) bool {
	const skew = 30 * time.Minute
	return w.refused && w.at.After(taken.Add(-skew))
}

// access joins the replies of one recall; see [wire.Access].
type access struct {
	anyone, caller, named, revision word
	grants                          map[source.Owner]time.Time
	// suspended has the latest time of each suspension. The keys have no Age.
	suspended map[wire.Suspension]time.Time
}

// suspension returns the latest suspension of a listing's grants or, if closed is set, of its being public.
func (a *access) suspension(l *source.Listing, closed bool) word {
	own, all := a.suspended[wire.Suspension{Repository: l.Repository(), Closed: closed}], a.suspended[wire.Suspension{Closed: closed}]
	if all.After(own) {
		own = all
	}
	return word{refused: !own.IsZero(), at: own}
}

// add takes a reply that was written between two times. A yes is dated as early as it can be, and a refusal as late.
func (a *access) add(m wire.Access, asked, arrived time.Time) {
	keepLater := func(known *word, news *wire.Word) {
		if news == nil {
			return
		}
		at := asked
		if news.Refused {
			at = arrived
		}
		if at = at.Add(-news.Age); at.After(known.at) {
			*known = word{news.Refused, at}
		}
	}
	keepLater(&a.anyone, m.Anyone)
	keepLater(&a.caller, m.Caller)
	keepLater(&a.named, m.Named)
	keepLater(&a.revision, m.Revision)
	for _, s := range m.Suspensions {
		at := arrived.Add(-s.Age)
		if s.Age = 0; at.After(a.suspended[s]) {
			a.suspended[s] = at
		}
	}
	for _, g := range m.Grants {
		if at := asked.Add(-g.Age); at.After(a.grants[g.Scope]) {
			a.grants[g.Scope] = at
		}
	}
}

// message returns what to tell another site.
func (a *access) message(now time.Time) wire.Access {
	aged := func(w word) *wire.Word {
		if w.at.IsZero() {
			return nil
		}
		return &wire.Word{Refused: w.refused, Age: now.Sub(w.at)}
	}
	m := wire.Access{Anyone: aged(a.anyone), Caller: aged(a.caller), Named: aged(a.named), Revision: aged(a.revision)}
	for s, at := range a.suspended {
		s.Age = now.Sub(at)
		m.Suspensions = append(m.Suspensions, s)
	}
	m.Suspensions = wire.LatestSuspensions(m.Suspensions)
	for scope, at := range a.grants {
		m.Grants = append(m.Grants, wire.Grant{Scope: scope, Age: now.Sub(at)})
	}
	slices.SortFunc(m.Grants, func(x, y wire.Grant) int {
		return cmp.Or(cmp.Compare(x.Age, y.Age), slices.Compare(x.Scope[:], y.Scope[:]))
	})
	m.Grants = m.Grants[:min(len(m.Grants), wire.MaxGrants)]
	return m
}

// granted returns when the caller was last let into a private listing, or zero if it has not been, or was refused since.
func (a *access) granted(l *source.Listing, scope source.Owner) time.Time {
	if a.caller.refused || a.suspension(l, false).at.After(a.grants[scope]) {
		return time.Time{}
	}
	return a.grants[scope]
}

// offers are the best listings that a recall has found. One of each kind is kept, because different refusals rule out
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

// best returns the best listing that no refusal rules out. It may be empty. A private one may lack a grant, but only if
// there is no other, since another site may have that.
func (o *offers) best(a *access) memory {
	var best, ungranted memory
	consider := func(kept *memory, m memory) {
		if m.listing != nil && m.outranks(*kept) {
			*kept = m
		}
	}
	consider(&best, o.pinned)
	shutOut := a.named.refusedSince(o.public.taken) && a.named.at.After(a.anyone.at)
	if o.public.listing != nil {
		closed := a.suspension(o.public.listing, true)
		shutOut = shutOut || closed.refusedSince(o.public.taken) && closed.at.After(a.anyone.at)
	}
	if !shutOut && !a.anyone.refusedSince(o.public.taken) && !a.revision.refusedSince(o.public.taken) {
		consider(&best, o.public)
	}
	for _, m := range o.private {
		switch {
		case a.revision.refusedSince(m.taken):
		case a.granted(m.listing, m.scope).IsZero():
			consider(&ungranted, m)
		default:
			consider(&best, m)
		}
	}
	return cmp.Or(best, ungranted)
}

// explainRefusal tells the askers if it is a refusal that keeps a public listing from them.
func (b *Broker) explainRefusal(q *query, r *recall) {
	public := r.offers.public
	if public.listing == nil || q.throttled() || r.access.revision.refusedSince(public.taken) {
		return
	}
	failure, whom := "the origin does not answer", "this token; if that has expired, unset it"
	if q.problem != nil {
		failure = q.problem.Message
	}
	if r.access.anyone.refusedSince(public.taken) {
		whom = "a machine of this fleet; if that was only its proxy, run `kettle pin` on a node that has the files"
	}
	why := errcode.New(errcode.Unavailable, "%s; and no remembered listing is used, since this name was last refused to %s", failure, whom)
	for _, addr := range q.waiting {
		b.site.Send(addr, &wire.Answer{Question: q.Question, Problem: why})
	}
}
