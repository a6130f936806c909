package listings

import (
	"time"

	"github.com/kettle-swarm/kettle/internal/core/access"
	ledger "github.com/kettle-swarm/kettle/internal/storage/access"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// This file writes the origin's answers to the ledger.

// allowed records that a caller has been given a listing.
func (g *gate) allowed(r resolution, credential Credential) {
	name := r.Target()
	g.permissions.addAt(permitted(name, r.Listing, credential), r.Allowed)
	caller, everyone := ledger.Caller(name, credential), ledger.Everyone(name)
	prior := access.Prior{CallerRefused: g.ledger.Standing(caller).Refused, EveryoneRefused: g.ledger.Standing(everyone).Refused}
	lesson := access.Learn(r.Listing, r.Remembered, prior)
	if lesson.Reject {
		g.refuse(caller, r.Allowed)
	}
	if lesson.Open { // A public listing's own date is by the origin's clock, and cannot be held against a refusal's age.
		g.warn(g.ledger.Allow(everyone, r.Allowed))
	}
	if lesson.Admit {
		g.warn(g.ledger.Allow(caller, r.Granted))
	}
	if lesson.Grant {
		holder := caller
		if r.Showcase() {
			holder = ledger.Showcases(caller)
		}
		g.warn(g.ledger.Grant(holder, ledger.Grant{Scope: r.Scope(), At: r.Granted}))
	}
	if lesson.Close {
		g.closeToAll(name, r.Allowed)
	}
}

// answered records the listing that a question has been given. Unless it is remembered, it also shows that the origin has the
// question's revision, and the commit which that names.
func (g *gate) answered(q wire.Question, r resolution) {
	if g.allowed(r, q.Credential); r.Remembered {
		return
	}
	g.warn(g.ledger.Allow(ledger.Revision(q.Target, q.Realm), r.Allowed))
	if commit := ledger.Revision(r.Target(), q.Realm); g.ledger.Standing(commit).Refused {
		g.warn(g.ledger.Allow(commit, r.Asked))
		g.refusals.forget(r.Target())
	}
}

// refused records that the origin has refused a lookup by some node. It is saved even if this node has no such listing,
// because a node that has one may be down now, and offer it later.
func (g *gate) refused(r wire.Refusal) {
	if !g.uses(r.Hub) {
		return
	}
	now, anonymous := time.Now(), r.Credential == Credential{}
	g.refusals.add(recentKey{target: r.Target, credential: r.Credential})
	if r.Extent == wire.RevisionRefused {
		g.warn(g.ledger.Refuse(ledger.Revision(r.Target, r.Realm), now, false))
		return
	}
	if r.Extent == wire.TokenInvalid {
		g.warn(g.ledger.Refuse(ledger.Token(r.Credential), now, false))
	}
	if !anonymous {
		g.refuse(ledger.Caller(r.Target, r.Credential), now)
		g.suspend(r, now)
	}
	if r.Extent == wire.RepoRefused || anonymous {
		g.closeToAll(r.Target, now)
	}
}

// uses reports whether the hub name of a question or a refusal is this node's, or is empty. Another hub may have other files,
// and other readers, under the same repository's name.
func (g *gate) uses(hub string) bool { return hub == "" || hub == g.hub }

// refuse records the origin's refusal of a caller under one name, which ends all its grants there.
func (g *gate) refuse(caller ledger.Subject, at time.Time) {
	g.warn(g.ledger.Refuse(caller, at, false))
	if shown := ledger.Showcases(caller); len(g.ledger.Standing(shown).Grants) > 0 {
		g.warn(g.ledger.Refuse(shown, at, false))
	}
}
