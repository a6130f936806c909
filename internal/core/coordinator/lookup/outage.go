package lookup

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/uplink"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// A failed request may be the fault of the hub, or of the machine that made it. This file tells the two apart, since
// memory stands in only for a hub that is failing.
//
// The fault is the hub's if a machine that has failed gets an answer to its probe, and so has a route, and others fare no
// better (opinion.go, turn.go); or if no machine of the site has a route. Short of that, a public listing is given only to
// members that have failed themselves or are cut off, and a private one only for a token that the hub has just let in on
// another machine.

// grantLife is how long the hub's yes to a token serves the machines that cannot ask with that token themselves. It is
// less than the age at which they stop using a permission.
const grantLife = 40 * time.Second

// attempt is how an agent has fared since the askers began to wait.
type attempt struct {
	began  time.Time // or when it last got further
	failed bool
}

// over reports whether the attempt has failed or stalled.
func (a attempt) over(now time.Time) bool {
	return a.failed || !a.began.IsZero() && now.Sub(a.began) >= uplink.LostAfter
}

// noteAttempt takes the end of an agent's lookup, and what it shows of the hub.
func (b *Broker) noteAttempt(now time.Time, q *query, agent wire.Addr, why *errcode.Error) {
	if why != nil && why.Passing() && !why.Exhausted {
		q.attempts[agent] = attempt{began: cmp.Or(q.attempts[agent].began, now), failed: true}
	} else {
		delete(q.attempts, agent)
	}
	switch {
	case !q.ofHub():
	case why == nil || !why.Passing():
		b.noteServed(now, agent)
	case why.Exhausted:
		b.hub.Heard() // No request is left unanswered, for none was sent.
	case why.Kind != errcode.Unavailable:
		b.hub.Reached(now, agent)
	}
}

// grant names one token's access to one repository or URL.
type grant struct {
	hub, repo  string
	credential [16]byte
}

func (q *query) grant() grant {
	return grant{q.hub, strings.ToLower(q.Target.Repo) + q.Target.URL, q.Credential}
}

// noteAccess takes an answer of the origin that is not a temporary failure.
func (b *Broker) noteAccess(q *query, answer *wire.Answer) {
	switch {
	case answer.Listing == nil && answer.Problem.BadToken: // No earlier yes to this token is passed on any more.
		maps.DeleteFunc(b.grants, func(g grant, _ time.Time) bool { return g.hub == q.hub && g.credential == q.Credential })
		for _, other := range b.queries {
			if other.hub == q.hub && other.Credential == q.Credential {
				other.fresh = 0
			}
		}
	case answer.Listing == nil:
		delete(b.grants, q.grant())
	case !q.ofHub() && len(b.grants) >= maxQuestions/2: // Each presigned URL has a credential of its own.
	case answer.Listing.Private && len(b.grants) < maxQuestions:
		b.grants[q.grant()] = answer.Asked.Add(answer.Lasted)
	}
}

func (b *Broker) expireGrants(now time.Time) {
	maps.DeleteFunc(b.grants, func(_ grant, at time.Time) bool { return source.Elapsed(at, b.site.WallTime(now)) > grantLife })
}

// tried reports whether the attempt of some agent that matches is over.
func (q *query) tried(now time.Time, match func(agent wire.Addr, a attempt) bool) bool {
	for agent, a := range q.attempts {
		if a.over(now) && match(agent, a) {
			return true
		}
	}
	return false
}

// failedWithRoute reports whether an attempt has failed although the hub answers the agent's probes.
func (b *Broker) failedWithRoute(now time.Time, q *query) bool {
	return q.tried(now, func(agent wire.Addr, a attempt) bool { return b.hub.AnsweredSince(agent, a.began) })
}

// siteHasNoRoute reports whether the hub answers no machine of the site. Those who are present cannot say so if they are
// a minority, or if they depend on a gateway that may only be out of touch with them.
func (b *Broker) siteHasNoRoute() bool {
	if !b.hub.NobodyReaches() {
		return false
	}
	quorum, all := b.site.Attendance()
	return quorum && (all || !b.hub.NobodyReached())
}

// hubAtFault reports whether an attempt has failed, and the agent's own route to the hub is not to blame.
func (b *Broker) hubAtFault(now time.Time, q *query) bool {
	return b.failedWithRoute(now, q) || b.siteHasNoRoute() && q.tried(now, func(wire.Addr, attempt) bool { return true })
}

func (q *query) throttled() bool { return q.problem != nil && q.problem.Kind == errcode.Throttled }

// failsFor reports whether a member would get no answer from the origin if it asked now.
func (b *Broker) failsFor(now time.Time, q *query, member wire.Addr) bool {
	if !q.ofHub() || q.attempts[member].over(now) || b.hub.CutOff(member) || q.throttled() || b.hub.Lost(now) {
		return true
	}
	return b.hubAtFault(now, q) && (b.siteHasNoRoute() || !b.able(member) || b.spokenFor(now, q, member))
}

// seenToFail reports whether there is more than silence to show that a member would get no answer from the origin.
func (b *Broker) seenToFail(now time.Time, q *query, member wire.Addr) bool {
	return !q.ofHub() || q.attempts[member].failed || q.throttled() || b.spokenFor(now, q, member)
}

// failsForAll reports whether nobody who waits, and no helper who is asking for them, can expect an answer.
func (b *Broker) failsForAll(now time.Time, q *query) bool {
	if q.problem != nil && q.problem.Exhausted {
		return false // The request never left the agent's machine, or was answered.
	}
	if q.opinions.awaited(now) && (!q.ofHub() || !b.hub.NobodyReaches()) {
		return false
	}
	mayFare := func(member wire.Addr) bool { return !b.failsFor(now, q, member) }
	return !slices.ContainsFunc(q.waiting, mayFare) && !slices.ContainsFunc(q.agents, mayFare)
}

// permit reports whether an answer from memory may give the askers a private listing. If that rests on the hub's yes to
// another machine, it dates their permission by that yes.
func (b *Broker) permit(now time.Time, q *query, answer *wire.Answer) bool {
	if !q.ofHub() && b.storeAtFault(q) {
		return true
	}
	serves := q.opinions.answered || now.Sub(b.served) < uplink.LostAfter
	if q.ofHub() && !serves && !q.throttled() && b.hubAtFault(now, q) {
		return true
	}
	if at, ok := b.grants[q.grant()]; ok && source.Elapsed(at, b.site.WallTime(now)) <= grantLife {
		answer.Lasted = at.Sub(answer.Asked)
		return true
	}
	if q.ofHub() && q.problem == nil && q.needsToken == nil {
		why := errcode.New(errcode.Unavailable, "the hub has not answered this machine, and has not lately confirmed "+
			"that this token may read %s; check this machine's route to the hub", q.Target.Repo)
		for _, addr := range q.waiting {
			b.site.Send(addr, &wire.Answer{Question: q.Question, Problem: why})
		}
	}
	return false
}
