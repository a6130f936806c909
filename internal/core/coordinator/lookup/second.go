package lookup

import (
	"slices"
	"strings"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Without a certificate, nothing shows that the hub's name leads to the same server on every machine. So an answer over plain HTTP
// is its agent's alone, until a second member has had the same.

// gist is what two members' answers must have in common.
type gist struct {
	commit, realm string
	sum           manifest.Hash
	private       bool
	problem       errcode.Kind
}

// sighting is an answer that one member has had.
type sighting struct {
	gist
	by wire.Addr
	at time.Time // by the wall clock
}

// lacksSecond notes an agent's answer, and reports whether it may not be given to others.
func (b *Broker) lacksSecond(now time.Time, q *query, agent wire.Addr, answer *wire.Answer) bool {
	order := q.errand(answer.Stamp)
	if !strings.HasPrefix(q.route, "http://") || order.anonymous { // A helper asks for members that cannot.
		return false
	}
	var said gist
	if l := answer.Listing; l != nil {
		said = gist{commit: l.Commit, realm: l.Realm, sum: l.Sum(), private: l.Private}
	} else {
		said.problem = answer.Problem.Kind
	}
	first := q.sighting
	q.sighting = sighting{said, agent, b.site.WallTime(now)}
	return first.gist != said || first.by == agent || order.sent.Sub(first.at) > wire.MaxAnswerAge
}

// mayHave reports whether the last answer may be given to a member, who must otherwise ask the origin itself.
func (b *Broker) mayHave(now time.Time, q *query, member wire.Addr) bool {
	if q.answer.Remembered {
		return q.ofHub() || b.failsFor(now, q, member)
	}
	return !q.unseconded || member == q.sighting.by || !b.hub.Reaches(member) || q.attempts[member].flagging(now)
}

// spare gives the last answer to the askers that were to second it, and have turned out to have no way to the hub.
func (b *Broker) spare(now time.Time, q *query) {
	if !q.unseconded || q.answer == nil || q.answer.Remembered {
		return
	}
	for _, member := range slices.Clone(q.waiting) {
		recent := q.askings[member].arrived.Sub(q.answer.Asked) < wire.MaxAnswerAge
		if recent && q.owed[member] && b.mayHave(now, q, member) {
			q.waiting = without(q.waiting, member)
			b.tell(now, q, member)
			q.drop(member)
		}
	}
}
