package lookup

import (
	"slices"
	"strings"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// A refusal of a caller with no token closes a repository to the whole fleet. But one that lacks the hub's own error code may
// be a proxy's. So it is held against what other members find, and counts unless they speak against it.

// evidence is what members have found when they put one question with no token.
type evidence struct {
	// refused have had such a refusal, and failed a temporary failure though they have had a route to the hub.
	refused, failed []wire.Addr
	// open and closed are set if the hub itself has said that the repository is public, or is not.
	open, closed bool
}

func (b *Broker) addEvidence(e *evidence, from wire.Addr, answer *wire.Answer) {
	switch why := answer.Problem; {
	case why == nil && !answer.Listing.Private:
		e.open = true
	case why == nil || !why.Passing() && !why.MayBeLocal:
		e.closed = true
	case why.Kind == errcode.Invalid || why.OverAllowance:
	case !why.Passing():
		e.refused = append(e.refused, from)
	case why.Kind == errcode.Unavailable && !why.Exhausted && (why.Answered || b.hub.EverAnswered(from)):
		e.failed = append(e.failed, from)
	}
}

// believes reports whether the hub must be taken to have refused. It is not if the refusals all came through proxies that some
// member who fared otherwise does not use, or if most who ask in the same way fared otherwise.
func (b *Broker) believes(e evidence) bool {
	if e.closed || e.open || len(e.refused) == 0 {
		return e.closed
	}
	proxied := func(member wire.Addr) bool { return strings.Contains(b.hubs.of[member].address, " ") }
	allProxied := !slices.ContainsFunc(e.refused, func(member wire.Addr) bool { return !proxied(member) })
	against := 0
	for _, member := range e.failed {
		sameWay := slices.ContainsFunc(e.refused, func(other wire.Addr) bool { return b.hubs.of[other].address == b.hubs.of[member].address })
		if allProxied && !sameWay {
			return false
		} else if sameWay && !b.hub.CutOff(member) {
			against++
		}
	}
	return against <= len(e.refused)
}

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
	d := &doubt{evidence: evidence{refused: []wire.Addr{agent}}, agent: agent, answer: *answer, asked: now}
	q.doubts = append(q.doubts, d)
	if q.hub == "" || q.Credential != [16]byte{} || answer.Problem.Kind == errcode.Invalid {
		return
	}
	d.stamp = b.newErrand(now, q, true)
	for _, sameWay := range []bool{false, true} {
		for _, member := range slices.Concat(b.servedTo, b.hubs.members) {
			address := b.hubs.of[member].address
			if len(d.pending) < others && sameHub(address, q.hub) && sameWay == (address == q.hub) && member != agent &&
				!b.silent[member] && !slices.Contains(d.pending, member) {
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
			b.addEvidence(&d.evidence, from, answer)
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
		d.failed = append(d.failed, slices.DeleteFunc(d.pending, func(m wire.Addr) bool { return !b.hub.EverAnswered(m) })...)
		believed := b.believes(d.evidence)
		if !believed {
			d.answer.Problem = new(*d.answer.Problem)
			d.answer.Problem.Local = true
		}
		if q.waits(d.agent) {
			b.send(q, d.agent, d.answer)
			q.drop(d.agent)
		} else if believed {
			b.announceRefusal(now, q)
		}
		q.moved = now
		return true
	})
}

// hidden reports whether other members have found that a failing question's repository is public no longer.
func (b *Broker) hidden(now time.Time, q *query) bool {
	e := q.opinions.evidence
	e.failed = slices.Clone(e.failed)
	for _, member := range slices.Concat(q.waiting, q.opinions.pending) {
		tried := q.attempts[member].over(now) || !q.waits(member)
		if tried && b.hub.EverAnswered(member) && !slices.Contains(e.failed, member) && !slices.Contains(e.refused, member) {
			e.failed = append(e.failed, member)
		}
	}
	believed := b.believes(e)
	if believed && !e.closed {
		q.opinions.closed = true
		b.announceRefusal(now, q)
	}
	return believed
}

// announceRefusal tells every node of a refusal that no member will report.
func (b *Broker) announceRefusal(now time.Time, q *query) {
	refusal := wire.Question{Target: q.Target, Kind: wire.FindPin, Refusal: wire.RepoRefused}
	b.recall(now, refusal, q.hub, true, func(time.Time, *recall, *wire.Memory, bool) {})
}
