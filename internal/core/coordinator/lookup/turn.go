package lookup

import (
	"maps"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/uplink"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// One machine's failed lookup says little about the next machine's, even if the hub answers its probe: its route may have
// come back only since. So memory answers an asker only after its own turn. In a crowd that would send a failing hub a
// request from each, so there a few who have failed with a route speak for the rest.

const (
	// enoughTurns is how many those are.
	enoughTurns = 8
	// turnsPatience is how long a member that another origin than the hub has failed waits for the turns of others.
	turnsPatience = 2 * uplink.LostAfter
)

// flagging reports whether the attempt has failed, or has stalled for as long as an opinion is waited for.
func (a attempt) flagging(now time.Time) bool {
	return a.failed || !a.began.IsZero() && now.Sub(a.began) >= opinionPatience
}

// failedItself reports whether a member's own attempt is flagging, although the hub answers its probes.
func (b *Broker) failedItself(now time.Time, q *query, member wire.Addr) bool {
	a := q.attempts[member]
	return a.flagging(now) && b.hub.AnsweredSince(member, a.began)
}

// failures counts the members that have failed themselves, up to enoughTurns.
func (b *Broker) failures(now time.Time, q *query) (failed int) {
	for agent := range q.attempts {
		if b.failedItself(now, q, agent) {
			failed++
		}
		if failed == enoughTurns {
			break
		}
	}
	return failed
}

// spokenFor reports whether a member has failed with a route, or enough others have.
func (b *Broker) spokenFor(now time.Time, q *query, member wire.Addr) bool {
	return b.failedItself(now, q, member) || b.failures(now, q) >= enoughTurns
}

// able reports whether a member can be expected to hear an order, and to reach the hub with it.
func (b *Broker) able(member wire.Addr) bool {
	return !b.silent[member] && !b.hub.CutOff(member) && b.hub.Reaches(member)
}

// hurryTurns sends more askers to the hub once one has failed with a route, until enough who are able have had a turn.
func (b *Broker) hurryTurns(now time.Time, q *query) {
	if !q.ofHub() {
		b.hurryElsewhere(now, q)
		return
	}
	if !q.troubled(now) || b.failures(now, q) == 0 {
		return
	}
	turns := 0
	for agent := range q.attempts {
		if b.able(agent) && (q.attempts[agent].failed || q.sent(agent)) {
			turns++
		}
	}
	for _, member := range q.waiting {
		if turns >= enoughTurns {
			return
		}
		if _, tried := q.attempts[member]; !tried && b.able(member) && !slices.Contains(q.agents, member) {
			turns++
			b.giveTurn(now, q, member)
		}
	}
}

// hurryElsewhere is hurryTurns for another origin. No probes show who has a route there, so silence speaks for nobody else.
func (b *Broker) hurryElsewhere(now time.Time, q *query) {
	if q.problem == nil || q.problem.Exhausted || q.ofURL() && (b.regrouping || q.downloader.IsValid()) {
		return
	}
	for _, member := range q.waiting {
		if q.stated > 0 && q.stated+len(q.agents) >= enoughTurns {
			return
		}
		if !b.failsFor(now, q, member) && !slices.Contains(q.agents, member) {
			b.giveTurn(now, q, member)
		}
	}
}

// troubled reports whether the origin has failed a question's lookup, or is slow with it. A rate limit is neither.
func (q *query) troubled(now time.Time) bool {
	return !q.throttled() && (q.problem != nil && !q.problem.Exhausted || now.Sub(q.moved) > hedgeAfter)
}

// giveTurn makes an agent of an asker.
func (b *Broker) giveTurn(now time.Time, q *query, agent wire.Addr) {
	q.agents = append(q.agents, agent)
	q.helpers = without(q.helpers, agent)
	q.hedgeAt = now.Add(hedgeAfter << min(len(q.agents)-1, 5))
	b.sendAgent(now, q, agent, &wire.Lookup{Question: q.Question, Confirmed: b.handed(now, q)})
	if q.ofHub() {
		b.hub.Expect(now)
		b.hub.Doubt(now, agent)
	}
}

// nextAgent returns the asker whose turn it is to put a question. It passes over those that are silent, and those that
// cannot reach the hub unless that is all of the rest.
func (b *Broker) nextAgent(q *query) (agent wire.Addr, found bool) {
	q.turn++
	for i := range q.waiting {
		switch next := q.waiting[(q.turn+i)%len(q.waiting)]; {
		case b.silent[next]:
		case !q.ofHub() || b.hub.Reaches(next):
			return next, true
		case !found:
			agent, found = next, true
		}
	}
	return agent, found
}

// refuseAlone gives a refusal that may be for one machine to its agent alone, and reports whether it has. It does so until
// enough others have lately been refused too.
func (b *Broker) refuseAlone(now time.Time, q *query, agent wire.Addr, answer *wire.Answer) bool {
	if answer.Problem == nil || !answer.Problem.MayBeLocal || q.errand(answer.Stamp).anonymous {
		q.refused = nil
		return false
	}
	if q.refused == nil {
		q.refused = map[wire.Addr]time.Time{}
	}
	maps.DeleteFunc(q.refused, func(_ wire.Addr, at time.Time) bool { return now.Sub(at) > opinionLife })
	if q.refused[agent] = now; len(q.refused) >= enoughTurns {
		return false
	}
	b.forgetYesTo(q, answer.Problem)
	q.answer = nil // An earlier yes is not passed on any more.
	if q.waits(agent) {
		b.doubt(now, q, agent, answer)
	}
	q.moved = now
	b.pursue(now, q)
	return true
}
