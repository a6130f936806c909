package lookup

import (
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// One machine's failure is no more an object store's than the hub's. Credentials never leave their machine, so nobody else
// can put the question. Instead the agent that failed, and a few others, see whether the store answers a request with no
// signature. If it answers others and not the agent, private memory needs the store's recent yes to that credential.

// maxStores bounds those whose users are remembered.
const maxStores = 256

// noteStore takes the end of an agent's lookup at an origin other than the hub.
func (b *Broker) noteStore(q *query, agent wire.Addr, answer *wire.Answer) {
	if answer.Store != nil {
		q.store, q.failedAtStore = *answer.Store, agent
	} else if answer.Listing != nil && answer.Listing.Private {
		realm := answer.Listing.Realm
		if len(b.storeUsers) == maxStores && b.storeUsers[realm] == nil {
			clear(b.storeUsers)
		}
		users := append(without(b.storeUsers[realm], agent), agent)
		b.storeUsers[realm] = users[max(len(users)-maxServed, 0):]
	}
}

// probeStore is seekOpinions for a store. If it gives the first few no answer at all, the rest are asked too, since any one
// may be the only machine with a route.
func (b *Broker) probeStore(now time.Time, q *query) {
	if q.store == "" || q.problem == nil || q.problem.Exhausted {
		return
	}
	o := &q.opinions
	consider := func(member wire.Addr) {
		if _, known := b.hubs.of[member]; known && !b.silent[member] && !o.probed[member] {
			o.probed[member], o.pending, o.asked = true, append(o.pending, member), now
			b.site.Send(member, &wire.Lookup{Question: q.Question, ForOthers: true, Store: new(q.store), Stamp: o.stamp})
		}
	}
	if now.Sub(o.asked) < opinionLife {
		if !o.answered && !o.failing && !o.everyone && !o.awaited(now) {
			o.everyone = true
			for _, member := range b.hubs.members {
				consider(member)
			}
		}
		return
	}
	*o = opinions{asked: now, stamp: b.newErrand(now, q, true), agent: q.failedAtStore, probed: map[wire.Addr]bool{}}
	consider(o.agent)
	for _, member := range b.storeUsers[q.Realm] {
		consider(member)
	}
	for i := 0; i < len(b.hubs.members) && len(o.pending) <= maxOpinions; i++ {
		b.turn++
		consider(b.hubs.members[b.turn%len(b.hubs.members)])
	}
}

// storeAnswered takes the news that the store has answered a member's probe.
func (o *opinions) storeAnswered(member wire.Addr) {
	if o.answered = true; member == o.agent {
		o.routed, o.pending = true, nil
	}
}

// storeAtFault reports whether a question fails for the store's own sake, and not for that of one machine or one caller.
func storeAtFault(q *query) bool {
	if q.store != "" && q.problem != nil && q.problem.MayBeLocal {
		return false
	}
	return !q.opinions.answered || q.opinions.routed && !q.throttled()
}
