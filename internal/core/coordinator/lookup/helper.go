package lookup

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// When none of the members that ask a question can reach the hub, a helper asks for them: a member that reaches the
// same hub and has no interest in the answer. The askers' token stays on their machines, so the helper asks without
// one. A public listing is a valid answer for every token. A refusal is an answer only for askers that have no token
// either.

// Helps says that a member is ready to put questions for others. It holds until the member's next UsesHub.
func (b *Broker) Helps(member wire.Addr) {
	if u, known := b.hubs.of[member]; known {
		u.helps = true
		b.hubs.of[member] = u
	}
}

// HelperFor returns another member that reaches a member's hub, and is ready to ask it for others. They take turns.
func (b *Broker) HelperFor(member wire.Addr) (helper wire.Addr, found bool) {
	able := b.helpersAt(b.hubs.of[member].name, []wire.Addr{member})
	if len(able) == 0 {
		return helper, false
	}
	b.turn++
	return able[b.turn%len(able)], true
}

func (b *Broker) helpersAt(hub string, except []wire.Addr) []wire.Addr {
	return slices.DeleteFunc(b.hub.Reaching(), func(member wire.Addr) bool {
		u := b.hubs.of[member]
		return !u.helps || u.name != hub || slices.Contains(except, member)
	})
}

// awaitsHelper reports whether the askers' failures say nothing about the hub: it answers others, and no helper has yet
// put the question.
func (b *Broker) awaitsHelper(q *query) bool {
	return q.ofHub() && !q.helped && !slices.ContainsFunc(q.waiting, func(m wire.Addr) bool { return !b.hub.Ignored(m) })
}

// askHelper has a helper put a question if no asker can, and reports whether one is doing so.
func (b *Broker) askHelper(now time.Time, q *query) bool {
	if !q.ofHub() || q.needsToken != nil || !b.hub.Divided() || slices.ContainsFunc(q.waiting, b.hub.Reaches) {
		return false
	}
	asking := slices.ContainsFunc(q.agents, func(agent wire.Addr) bool { return slices.Contains(q.helpers, agent) })
	if (q.helped && now.Before(q.retryAt)) || (asking && now.Before(q.hedgeAt)) {
		return asking
	}
	able := b.helpersAt(q.Hub, q.agents)
	if len(able) == 0 {
		return asking
	}
	q.turn++
	helper := able[q.turn%len(able)]
	q.agents = append(q.agents, helper)
	q.helpers = append(without(q.helpers, helper), helper)
	q.hedgeAt = now.Add(hedgeAfter)
	b.sendAgent(now, q, helper, &wire.Lookup{Question: q.Question, ForOthers: true})
	b.hub.Doubt(now, helper)
	return true
}

// hiddenFromHelper reports whether the hub has refused a helper what the askers' token may be shown. They are then told
// that their token cannot reach the hub, and try once more. The hub has answered, so this is no reason to use a saved
// listing: their token may have been revoked.
func (b *Broker) hiddenFromHelper(q *query, helper wire.Addr, answer *wire.Answer) bool {
	why := answer.Problem
	hidden := (why != nil && !why.Passing()) || (why == nil && answer.Listing.Private)
	if !hidden || q.Credential == [16]byte{} || (why != nil && why.Kind == errcode.RevisionNotFound) {
		return false
	}
	q.needsToken = errcode.New(errcode.Unavailable,
		"this machine cannot reach the hub, and others cannot ask for it: the hub shows %s only to a token, "+
			"if at all, and a token never leaves its machine; pull it once with the same token on a machine "+
			"that reaches the hub, such as %s, while this pull waits, or give this daemon a way there with HTTPS_PROXY",
		q.Target.Repo, helper)
	q.problem = nil
	for _, addr := range q.waiting {
		b.site.Send(addr, &wire.Answer{Question: q.Question, Problem: q.needsToken})
	}
	return true
}
