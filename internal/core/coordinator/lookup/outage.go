package lookup

import (
	"cmp"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/uplink"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// A failed request may be the fault of the hub, or of the machine that made it. This file tells the two apart, since
// memory stands in only for a hub that is failing.
//
// The fault is the hub's if a machine that has failed gets an answer to its probe, and so has a route, and others fare no
// better (opinion.go, turn.go); or if no machine of the site has a route. Short of that, memory is offered only to
// members that have failed themselves or are cut off.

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
		if why.Answered && !q.attempts[agent].failed {
			q.stated++
		}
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

// forgetYesTo ends the reuse of every yes to a question's token, if a problem says that it is invalid.
func (b *Broker) forgetYesTo(q *query, why *errcode.Error) {
	if why == nil || !why.BadToken {
		return
	}
	for _, other := range b.queries {
		if other.Hub == q.Hub && other.Credential == q.Credential {
			other.fresh = 0
		}
	}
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
	if !q.ofHub() {
		return q.attempts[member].failed || q.throttled() || b.silent[member] || q.stated >= enoughTurns
	}
	if q.attempts[member].over(now) || b.hub.CutOff(member) || q.throttled() || b.hub.Lost(now) {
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
	if !q.ofHub() && now.Sub(q.failingSince) > turnsPatience { // Newcomers must not keep those who have failed waiting for ever.
		return slices.ContainsFunc(q.waiting, func(member wire.Addr) bool { return !mayFare(member) })
	}
	return !slices.ContainsFunc(q.waiting, mayFare) && !slices.ContainsFunc(q.agents, mayFare)
}

// inOutage reports whether the origin fails a question for its own sake, and not for that of one machine or one caller.
// Members that are cut off from their site may not say so: they would not hear it if the origin refused the caller there.
func (b *Broker) inOutage(now time.Time, q *query) bool {
	if quorum, _ := b.site.Attendance(); !quorum {
		return false
	}
	return !b.answers(now, q) && (!q.ofHub() || b.hubAtFault(now, q))
}

// answers reports whether the origin of a failing question is known to answer somebody in the site.
func (b *Broker) answers(now time.Time, q *query) bool {
	if !q.ofHub() {
		return !storeAtFault(q)
	}
	return q.opinions.answered || q.throttled() || now.Sub(b.served) < uplink.LostAfter
}

// carryFailure spares a member a second wait for a failing server. A URL is asked for with no grace, so that all share its download,
// and again with the member's own after [wire.PastGrace]. What has just failed for the first question has failed for the second.
func (b *Broker) carryFailure(now time.Time, q *query, member wire.Addr) {
	if !q.ofURL() || q.Grace == 0 {
		return
	}
	shared := q.Question
	shared.Grace = 0
	first := b.find(member, shared)
	if first == nil || first.problem == nil || now.Sub(first.pastGrace) > recallAfter {
		return
	}
	if q.answer != nil && !q.answer.Remembered && q.answered.After(first.failingSince) {
		return // The server has answered since.
	}
	if a := first.attempts[member]; a.failed {
		q.attempts[member] = a
	}
	if len(q.waiting) == 0 {
		q.problem, q.failingSince, q.retryAt, q.stated = first.problem, first.failingSince, first.retryAt, first.stated
	}
}
