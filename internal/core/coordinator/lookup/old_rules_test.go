package lookup

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/access"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// This file has the rules that package access replaces, as they were, and compares the two on generated histories.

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
type oldAccess struct {
	anyone, caller, named, revision word
	grants                          map[source.Owner]time.Time
	// suspended has the latest time of each suspension. The keys have no Age.
	suspended map[wire.Suspension]time.Time
}

// suspension returns the latest suspension of a listing's grants or, if closed is set, of its being public.
func (a *oldAccess) suspension(l *source.Listing, closed bool) word {
	own, all := a.suspended[wire.Suspension{Repository: l.Repository(), Closed: closed}], a.suspended[wire.Suspension{Closed: closed}]
	if all.After(own) {
		own = all
	}
	return word{refused: !own.IsZero(), at: own}
}

// add takes a reply that was written between two times. A yes is dated as early as it can be, and a refusal as late.
func (a *oldAccess) add(m wire.Access, asked, arrived time.Time) {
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
func (a *oldAccess) message(now time.Time) wire.Access {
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
func (a *oldAccess) granted(l *source.Listing, scope source.Owner) time.Time {
	if a.caller.refused || a.suspension(l, false).at.After(a.grants[scope]) {
		return time.Time{}
	}
	return a.grants[scope]
}

// best returns the best listing that no refusal rules out. It may be empty. A private one may lack a grant, but only if
// there is no other, since another site may have that.
func (o *offers) oldBest(a *oldAccess) memory {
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

// site is what the broker's predicates said.
type situation struct {
	outage, answers, needsToken, hidden bool
	grace                               time.Duration
}

// oldStandIn is the old recallFor and permit.
func oldStandIn(m memory, a *oldAccess, s situation, now time.Time) (allowed bool, granted time.Time, shared, pastGrace bool) {
	switch l := m.listing; {
	case l == nil:
		return
	case !l.Private:
		return m.pinned || !s.needsToken && !s.hidden, time.Time{}, false, false
	}
	granted = a.granted(m.listing, m.listing.Scope())
	switch age := source.Elapsed(granted, now); {
	case granted.IsZero():
		return false, time.Time{}, false, false
	case s.outage && age <= s.grace:
		return true, granted, false, false
	case !s.outage && age <= 40*time.Second && (age <= s.grace || s.needsToken || s.answers):
		return true, granted, true, false
	}
	return false, time.Time{}, false, s.outage
}

func pick[T any](r *rand.Rand, from ...T) T { return from[r.IntN(len(from))] }

func someAge(r *rand.Rand) time.Duration {
	edge := pick(r, 0, time.Second, 10*time.Second, 30*time.Second, 40*time.Second, 45*time.Second, 30*time.Minute, time.Hour, 24*time.Hour, 72*time.Hour)
	return max(edge+pick(r, -time.Second, -1, 0, 0, 1, time.Second), 0)
}

func TestOldAndNewRulesForMemoryAgree(t *testing.T) {
	now, reasons := time.Unix(1e9, 0), map[access.Reason]int{}
	for seed := range uint64(1_000_000) {
		r := rand.New(rand.NewPCG(seed, 1))
		coin := func(oneIn int) bool { return r.IntN(oneIn) == 0 }
		listing := func() *source.Listing {
			return &source.Listing{
				Repo: "org/model", Commit: pick(r, "a", "b", "c"), Realm: pick(r, "", "x", "y"), Private: coin(2), Taken: now.Add(-someAge(r)),
				Files: []source.Entry{{Path: pick(r, "model.bin", "model.bin", "README.md"), Key: source.Key{Size: 1}}},
			}
		}
		word := func(oneIn int) *wire.Word {
			if !coin(oneIn) {
				return nil
			}
			return &wire.Word{Refused: coin(2), Age: someAge(r)}
		}
		var o offers
		var seen []*source.Listing
		for range 1 + r.IntN(4) {
			m := memory{listing: listing(), remote: coin(3), pinned: coin(12)}
			m.listing.Private = m.listing.Private && !m.pinned
			if !coin(10) {
				m.taken = m.listing.Taken
			}
			o.add(m)
			seen = append(seen, m.listing)
		}
		old := oldAccess{grants: map[source.Owner]time.Time{}, suspended: map[wire.Suspension]time.Time{}}
		var history access.History
		asked := now.Add(-pick(r, 0, time.Second))
		for range r.IntN(5) {
			report := wire.Access{Anyone: word(3), Caller: word(3), Named: word(4), Revision: word(5)}
			for range r.IntN(3) {
				report.Grants = append(report.Grants, wire.Grant{Scope: pick(r, seen...).Scope(), Age: someAge(r)})
			}
			if coin(4) {
				report.Suspensions = []wire.Suspension{{Repository: pick(r, pick(r, seen...).Repository(), source.Owner{}), Closed: coin(2), Age: someAge(r)}}
			}
			old.add(report, asked, now)
			history.Add(report, asked, now)
		}
		was, is := old.message(now), history.Report(now)
		if len(was.Suspensions) != len(is.Suspensions) {
			t.Fatalf("seed %d: another site is told %+v, and was told %+v", seed, is, was)
		}
		if was.Suspensions, is.Suspensions = nil, nil; !reflect.DeepEqual(was, is) {
			t.Fatalf("seed %d: another site is told %+v, and was told %+v", seed, is, was)
		}
		best := o.best(history, now)
		if chosen := o.oldBest(&old); chosen != best {
			t.Fatalf("seed %d: chose %+v, and before %+v", seed, best.listing, chosen.listing)
		} else if best.listing == nil {
			reasons[access.Decide(access.Evidence{Release: cmp.Or(append([]memory{o.public}, o.private...)...).release(), Origin: access.Down, History: history}, now).Reason]++
			continue
		}
		s := situation{answers: coin(2), needsToken: coin(6), hidden: coin(8), grace: someAge(r)}
		s.outage = !s.answers && coin(2)
		e := access.Evidence{Release: best.release(), Origin: access.Unknown, History: history, Grace: s.grace, Hidden: s.needsToken || s.hidden}
		if s.outage {
			e.Origin = access.Down
		} else if s.needsToken || s.answers {
			e.Origin = access.AnswersOthers
		}
		d := access.Decide(e, now)
		reasons[d.Reason]++
		if got, want := fmt.Sprint(d.Verdict == access.Allow, d.Granted, d.Reason == access.SharedGrant, d.Reason == access.PastGrace),
			fmt.Sprint(oldStandIn(best, &old, s, now)); got != want {
			t.Fatalf("seed %d: decided %s (%s), and before %s", seed, got, d.Reason, want)
		}
	}
	t.Log(reasons)
}

// The old Permit.Confirm, excusable and renew, up to the point where they would ask the origin.
func TestOldAndNewRulesForAPermitAgree(t *testing.T) {
	now := time.Unix(1e9, 0)
	for seed := range uint64(200_000) {
		r := rand.New(rand.NewPCG(seed, 2))
		some := func() time.Time { return pick(r, time.Time{}, now.Add(-someAge(r)), now.Add(-someAge(r))) }
		has := func(at time.Time, within time.Duration) bool { return !at.IsZero() && now.Sub(at) < within }
		e := access.Evidence{Release: access.Release{Private: r.IntN(2) == 0}, Allowed: some(), Refused: some(), Unanswered: some()}
		excusable := !e.Release.Private && !has(e.Refused, 45*time.Second)
		passes := excusable && has(e.Unanswered, 30*time.Second) || has(e.Allowed, 45*time.Second)
		d := access.Decide(e, now)
		if passes != (d.Verdict == access.Allow) || !passes && excusable != (d.Reason == access.ExpiredPublic) {
			t.Fatalf("seed %d: %+v gives %+v", seed, e, d)
		}
	}
}

// oldAllowed is the old gate.allowed and gate.grant.
func oldAllowed(l source.Listing, remembered bool, prior access.Prior) (did access.Lesson) {
	grant := func() { did.Grant, did.Admit = true, l.Showcase() && l.Guarded }
	switch {
	case l.Partial:
	case l.Unproven():
		did.Reject, did.Close = true, !l.Unsure
	case l.MayBeOpen() && prior.CallerRefused:
		did.Close = !remembered && !l.Unsure
	case remembered && l.Private:
		grant()
	case remembered:
	case l.Private:
		grant()
		did.Close = l.Origin().HasRevisions() && !l.Unsure
	case l.Unsure && prior.EveryoneRefused:
	default:
		did.Open, did.Admit = true, prior.CallerRefused
	}
	return did
}

func TestOldAndNewRulesForRecordingAgree(t *testing.T) {
	for _, l := range []source.Listing{{Repo: "org/model"}, {Repo: "oci://host/model"}, {URL: "s3://bucket/p"}, {URL: "https://host/p"}} {
		for bits := range 1 << 9 {
			bit := func(n int) bool { return bits>>n&1 == 1 }
			l.Private, l.Unsure, l.Guarded, l.Partial = bit(0), bit(1), bit(2), bit(3)
			l.Realm = map[bool]string{true: source.UnprovenRealm("token")}[bit(4)]
			l.Files = []source.Entry{{Path: map[bool]string{true: "README.md", false: "model.bin"}[bit(5)], Key: source.Key{Size: 1}}}
			prior := access.Prior{CallerRefused: bit(6), EveryoneRefused: bit(7)}
			if got, want := access.Learn(l, bit(8), prior), oldAllowed(l, bit(8), prior); got != want {
				t.Errorf("%+v, %+v, remembered %v: learnt %+v, and before %+v", l, prior, bit(8), got, want)
			}
		}
	}
}
