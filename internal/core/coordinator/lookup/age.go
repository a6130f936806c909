package lookup

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// An answer is as old as the request that the origin answered, however long it then lay in a socket or a paused process.
// No two clocks are compared. Each Lookup carries a stamp, and its Answer repeats the stamp and gives its age at the
// moment when the Lookup arrived. The sender counts that age back from when it sent the Lookup, which errs on the old
// side. The broker does so for its agents, and each member for the broker. All these times are by Site.WallTime.

// maxErrands is how many of a question's latest orders to agents are remembered.
const maxErrands = 4 * maxLate

// asking is a member's latest Lookup of a question.
type asking struct {
	stamp   int64
	arrived time.Time
}

// errand is an order to put a question to the origin. No two of a question's are sent at the same time.
type errand struct {
	sent      time.Time
	anonymous bool // it is put without the askers' token
}

// sendAgent tells a member to put a question to the origin.
func (b *Broker) sendAgent(now time.Time, q *query, agent wire.Addr, m *wire.Lookup) {
	if _, known := q.attempts[agent]; !known {
		q.attempts[agent] = attempt{began: now}
	}
	m.Stamp = b.newErrand(now, q, m.ForOthers)
	b.site.Send(agent, m)
}

// newErrand returns the stamp for an order that is sent now.
func (b *Broker) newErrand(now time.Time, q *query, anonymous bool) int64 {
	sent := b.site.WallTime(now)
	for q.errand(sent.UnixNano()) != nil {
		sent = sent.Add(-1)
	}
	q.errands = append(q.errands[max(len(q.errands)+1-maxErrands, 0):], errand{sent, anonymous})
	return sent.UnixNano()
}

// errand returns the order that has a stamp, or nil.
func (q *query) errand(stamp int64) *errand {
	if i := slices.IndexFunc(q.errands, func(e errand) bool { return e.sent.UnixNano() == stamp }); i >= 0 {
		return &q.errands[i]
	}
	return nil
}

// dated returns a copy of an agent's answer with Asked set. It returns nil for an answer to another coordinator's order,
// whose age cannot be known.
func (q *query) dated(answer *wire.Answer) *wire.Answer {
	order := q.errand(answer.Stamp)
	if order == nil {
		return nil
	}
	dated := *answer
	dated.Asked = order.sent.Add(-answer.Age)
	return &dated
}

// overtaken reports whether the origin has given a later answer than this one. Requests of about the same moment cannot
// be put in order, and either will do.
func (q *query) overtaken(answer *wire.Answer) bool {
	return q.answer != nil && !q.answer.Remembered && q.answer.Asked.Sub(answer.Asked) > wire.MaxAnswerAge
}

// reusable reports whether the last answer can be given to a member. It cannot if the member has had it already, since
// a member that asks again wants to know whether the branch has moved. An answer from a saved listing is reused only
// until the origin may be tried again, and only for a member that would fare no better.
func (b *Broker) reusable(now time.Time, q *query, member wire.Addr) bool {
	if q.answer == nil || q.told[member] || now.Sub(q.answered) >= q.fresh ||
		source.Elapsed(q.answer.Asked, b.site.WallTime(now)) >= wire.MaxAnswerAge {
		return false
	}
	return !q.answer.Remembered || (now.Before(q.retryAt) || now.Sub(q.answered) < minFresh) && b.failsFor(now, q, member)
}

// tell sends a member the last answer.
func (b *Broker) tell(now time.Time, q *query, member wire.Addr) {
	answer := *q.answer
	answer.NoRoute = answer.Remembered && !b.seenToFail(now, q, member)
	if q.told[member] = true; len(q.told) > 1 {
		b.shared = now
	}
	delete(q.owed, member)
	b.send(q, member, answer)
	delete(q.askings, member)
}

// Shared returns when an answer last went to a second member, which may be about to want the same files as the first.
func (b *Broker) Shared() time.Time { return b.shared }

// send gives a member its final answer.
func (b *Broker) send(q *query, member wire.Addr, answer wire.Answer) {
	asked := q.askings[member]
	answer.Stamp, answer.Age = asked.stamp, source.Elapsed(answer.Asked, asked.arrived)
	answer.Asked = time.Time{}
	b.site.Send(member, &answer)
}
