package lookup

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// A refusal of a caller with no token closes a repository to the whole fleet. But one that lacks the hub's own error code may
// be a proxy's. So other members ask too, and it counts unless one of them is served.

// evidence is what members have found when they put one question with no token.
type evidence struct {
	// refused is set if one has had such a refusal.
	refused bool
	// open and closed are set if the hub itself has said that the repository is public, or is not.
	open, closed bool
}

func (e *evidence) add(answer *wire.Answer) {
	switch why := answer.Problem; {
	case why == nil && !answer.Listing.Private:
		e.open = true
	case why == nil || !why.Passing() && !why.MayBeLocal:
		e.closed = true
	case why.Kind == errcode.Invalid || why.OverAllowance:
	case !why.Passing():
		e.refused = true
	}
}

// believed reports whether the hub must be taken to have refused. Silence and temporary failures say nothing against that.
func (e *evidence) believed() bool { return e.closed || e.refused && !e.open }

// doubt is an asker's refusal, which it is given once some other members have put its question.
type doubt struct {
	evidence
	agent   wire.Addr
	answer  wire.Answer
	asked   time.Time
	stamp   int64
	pending []wire.Addr
}

// doubt has an agent's refusal given to it. If that would close a repository, others are asked first.
func (b *Broker) doubt(now time.Time, q *query, agent wire.Addr, answer *wire.Answer) {
	const others = 2
	d := &doubt{evidence: evidence{refused: true}, agent: agent, answer: *answer, asked: now}
	q.doubts = append(q.doubts, d)
	if q.route == "" || q.Credential != [16]byte{} || answer.Problem.Kind == errcode.Invalid {
		return
	}
	d.stamp, d.refused = b.newErrand(now, q, true), !b.blockedByProxy(q, agent, answer.Problem)
	for _, sameWay := range []bool{false, true} {
		for _, member := range slices.Concat(b.servedTo, b.hubs.members) {
			fits := b.hubs.uses(member, q.Hub) && sameWay == (b.hubs.of[member].route == q.route)
			free := member != agent && !b.silent[member] && !slices.Contains(d.pending, member)
			if fits && free && len(d.pending) < others {
				d.pending = append(d.pending, member)
				b.site.Send(member, &wire.Lookup{Question: q.Question, ForOthers: true, Stamp: d.stamp})
			}
		}
	}
}

// takeEvidence reports whether an answer was asked for because of a doubt, and if so takes it.
func (b *Broker) takeEvidence(now time.Time, q *query, from wire.Addr, answer *wire.Answer) bool {
	for _, d := range q.doubts {
		if answer.Stamp == d.stamp && slices.Contains(d.pending, from) {
			d.pending = without(d.pending, from)
			d.add(answer)
			b.pursue(now, q)
			return true
		}
	}
	return false
}

// settleDoubts gives out the refusals that have waited enough. One that is not believed is marked as its machine's own.
func (b *Broker) settleDoubts(now time.Time, q *query) {
	q.doubts = slices.DeleteFunc(q.doubts, func(d *doubt) bool {
		if len(d.pending) > 0 && now.Sub(d.asked) < opinionPatience {
			return false
		}
		believed := d.believed()
		if !believed {
			d.answer.Problem = new(*d.answer.Problem)
			d.answer.Problem.Local = true
		}
		if q.waits(d.agent) {
			b.send(q, d.agent, d.answer)
			q.drop(d.agent)
		} else if believed {
			b.announceClosed(now, q)
		}
		q.moved = now
		return true
	})
}

// hidden reports whether other members have found that a failing question's repository is public no longer.
func (b *Broker) hidden(now time.Time, q *query) bool {
	believed := q.opinions.believed()
	if believed && !q.opinions.closed {
		q.opinions.closed = true
		b.announceClosed(now, q)
	}
	return believed
}
