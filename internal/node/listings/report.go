package listings

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	ledger "github.com/kettle-swarm/kettle/internal/storage/access"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// This file reads the ledger, for the [access.History] behind a decision.

// report returns what this node knows of the origin's word on a question.
func (g *gate) report(q wire.Question) wire.Access {
	now := time.Now()
	word := func(caller ledger.Subject) *wire.Word {
		s := g.ledger.Standing(caller)
		if s.At.IsZero() && caller != ledger.Revision(q.Target, q.Realm) {
			s.Refused, s.At = true, g.ledger.Horizon()
		}
		if s.Refused && !s.At.IsZero() && now.Sub(s.At) > -clockDoubt {
			return &wire.Word{Refused: true, Age: max(now.Sub(s.At), 0)}
		} else if age, known := ageOf(earliest(s), now); known {
			return &wire.Word{Refused: s.Refused, Age: age}
		}
		return nil
	}
	caller := ledger.Caller(q.Target, q.Credential)
	known := wire.Access{Anyone: word(ledger.Everyone(q.Target)), Caller: word(caller), Revision: word(ledger.Revision(q.Target, q.Realm))}
	known.Suspensions = g.suspensions(q, now)
	standing := g.standing(caller)
	if q.Credential != (Credential{}) && !standing.At.IsZero() && !standing.Elsewhere {
		known.Named = known.Caller
	}
	for _, grant := range standing.Grants {
		if age, current := ageOf(grant.At, now); current {
			known.Grants = append(known.Grants, wire.Grant{Scope: grant.Scope, Age: age})
		}
	}
	known.Grants = known.Grants[max(len(known.Grants)-wire.MaxGrants, 0):]
	return known
}

// clockDoubt is by how much a machine's clock may have been set back.
const clockDoubt = 24 * time.Hour

// refusalSpread is how far apart the nodes may hear one refusal.
const refusalSpread = 5 * time.Second

// earliest returns the date with which a yes is held against other nodes' refusals. One from before the clock was set must not pass for later
// than a refusal that this node has missed. It does come after the one that it took back, which the others heard at about the same time.
func earliest(yes ledger.Standing) time.Time {
	if yes.SameClock() || yes.At.IsZero() {
		return yes.At
	}
	return yes.At.Add(-min(max(yes.At.Sub(yes.Overruled.Add(refusalSpread)), 0), clockDoubt))
}

// ageOf returns the age of a time in the ledger. It is not known if the clock has since been set back by much, or that word
// would outlast every later one.
func ageOf(at, now time.Time) (_ time.Duration, known bool) {
	const slack = time.Minute
	age := source.Elapsed(at, now)
	return max(age, 0), !at.IsZero() && age > -slack
}

// hasHad reports whether this node knows a caller to have been let into a listing, whenever that was.
func (g *gate) hasHad(l source.Listing, credential Credential) bool {
	if !l.Private {
		return true
	}
	standing := func(target source.Target) ledger.Standing { return g.standing(ledger.Caller(target, credential)) }
	if l.Restricted() {
		return !slices.ContainsFunc(l.Requires, func(commit source.Target) bool {
			_, ever := standing(commit).Granted(source.Listing{Repo: commit.Repo, Commit: commit.Revision, Private: true}.Scope())
			return !ever && (l.Realm == source.RestrictedRealm(nil) || len(standing(commit).Grants) == 0)
		})
	}
	target := l.Target()
	if l.Nested() {
		target = l.Requires[0]
	}
	_, ever := standing(target).Granted(l.Scope())
	return ever
}

// standing returns the origin's last word on a caller, with all its grants. Those for showcases come first.
func (g *gate) standing(caller ledger.Subject) ledger.Standing {
	s := g.ledger.Standing(caller)
	s.Grants = slices.Concat(g.ledger.Standing(ledger.Showcases(caller)).Grants, s.Grants)
	return s
}
