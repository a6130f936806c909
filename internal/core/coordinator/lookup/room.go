package lookup

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// When there are too many questions, those of the token that has most give way. So a token that is over its quota holds
// up only its own. A question that gets no room is not refused: its member asks it again. Anyone can make up
// tokens, or bring none, so beyond that the questions take turns: none keeps its place for good without getting further.

// stuckAfter is how long a question may get no further while others wait for its place.
const stuckAfter = 10 * time.Second

// makeRoom reports whether a member may open another question. If need be it forgets one that nobody waits on, or turns
// away one of a token that has more.
func (b *Broker) makeRoom(now time.Time, from wire.Addr, m *wire.Lookup) bool {
	idle := slices.IndexFunc(b.queries, func(q *query) bool { return len(q.waiting) == 0 })
	if len(b.queries) == maxQuestions && idle >= 0 {
		b.queries = slices.Delete(b.queries, idle, idle+1)
	}
	rivals := slices.DeleteFunc(slices.Clone(b.queries), func(q *query) bool {
		return len(q.waiting) == 0 || q.waiting[0] != from
	})
	if len(rivals) < maxEach {
		if len(b.queries) < maxQuestions {
			return true
		}
		rivals = b.queries
	}
	counts := map[[16]byte]int{}
	victim := rivals[0]
	for _, q := range rivals {
		if counts[q.Credential]++; counts[q.Credential] >= counts[victim.Credential] {
			victim = q
		}
	}
	if counts[victim.Credential] <= counts[m.Question.Credential]+1 {
		i := slices.IndexFunc(rivals, func(q *query) bool { return q.yieldsTo(now, m) })
		if i < 0 {
			return false
		}
		victim = rivals[i]
	}
	for _, member := range victim.waiting {
		b.turnAway(member, victim.Question)
	}
	victim.waiting = nil
	b.queries = slices.DeleteFunc(b.queries, func(q *query) bool { return q == victim })
	return true
}

// yieldsTo reports whether a question gives its place to another, although their tokens have equal shares. One that must
// wait for the origin anyway does so at once, if the other is new.
func (q *query) yieldsTo(now time.Time, m *wire.Lookup) bool {
	switch {
	case q.throttled() && !m.Again:
		return true
	case q.throttled() && q.Credential == m.Question.Credential:
		return false // The other would only be put off too.
	}
	return now.Sub(q.moved) >= stuckAfter && q.downloader == wire.Addr{}
}

func (b *Broker) turnAway(member wire.Addr, question wire.Question) {
	b.site.Send(member, &wire.Answer{Question: question, Dropped: true, Problem: errcode.New(errcode.Unavailable,
		"the site has too many different lookups under way, so this one waits its turn")})
}
