package lookup

import (
	"cmp"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/access"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// mayStandIn reports whether the best listing that a recall by name has found may answer for the failing origin. If so, it
// dates the answer's permission. If not, it tells the askers why.
func (b *Broker) mayStandIn(now time.Time, q *query, r *recall, answer *wire.Answer) bool {
	offer := cmp.Or(r.best, r.offers.public) // If every listing is ruled out, the askers are told about the public one.
	if offer.listing == nil {
		return false
	}
	evidence := access.Evidence{Release: offer.release(), Origin: b.originState(now, q), History: r.history, Grace: q.Grace}
	if public := !offer.listing.Private && !offer.pinned; public && r.best.listing != nil {
		evidence.Hidden = q.needsToken != nil || b.hidden(now, q)
	}
	d := access.Decide(evidence, b.site.WallTime(now))
	if d.Verdict != access.Allow {
		b.explain(now, q, d.Reason, offer.listing.Private)
		return false
	}
	if !d.Granted.IsZero() {
		answer.GrantAge = answer.Asked.Sub(d.Granted)
	}
	if d.Reason == access.SharedGrant {
		answer.Lasted = -answer.GrantAge
	}
	return true
}

// originState sums up what the site knows of the origin of a failing question.
func (b *Broker) originState(now time.Time, q *query) access.Origin {
	switch {
	case b.inOutage(now, q):
		return access.Down
	case q.needsToken != nil || b.answers(now, q):
		return access.AnswersOthers
	default:
		return access.Unknown
	}
}

// explain tells the askers why no remembered listing is used, unless the origin's own problem says enough. It says nothing of
// a private listing to a token that has no grant.
func (b *Broker) explain(now time.Time, q *query, reason access.Reason, private bool) {
	var why *errcode.Error
	failure := "the origin does not answer"
	if q.problem != nil {
		failure = q.problem.Message
	}
	refused := func(detail string) *errcode.Error {
		return errcode.New(errcode.Unavailable, "%s; and no remembered listing is used, since %s", failure, detail)
	}
	untold := q.ofHub() && q.problem == nil && q.needsToken == nil
	switch {
	case reason == access.PastGrace:
		if q.ofURL() && q.Grace == 0 {
			q.pastGrace = now
		}
		why = errcode.New(errcode.Unavailable, wire.PastGrace+"this daemon's --access-grace of %v", q.Grace)
	case reason == access.Unconfirmed && untold:
		why = errcode.New(errcode.Unavailable, "the hub has not answered this machine, and has not lately confirmed "+
			"that this token may read %s; check this machine's routes to the hub and to its site", q.Target.Repo)
	case q.throttled():
		return
	case reason == access.Suspended:
		why = refused(string(reason))
	case reason == access.Closed:
		why = refused("this name was last refused to a machine of this fleet; if that was only its proxy, run `kettle pin` on a node that has the files")
	case reason == access.TokenRefused && !private:
		why = refused("this name was last refused to this token; if that has expired, unset it")
	default:
		return
	}
	for _, addr := range q.waiting {
		hasTurn := private && q.ofURL() && !b.failsFor(now, q, addr) // It would give up a lookup that is under way.
		if !hasTurn {
			b.site.Send(addr, &wire.Answer{Question: q.Question, Problem: why})
		}
	}
}
