package lookup

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// A refusal that a machine gets for whatever it asks says nothing of one repository. But some hubs refuse their front page to
// everyone. So it is set aside only for one machine, which the hub has never served. Those that it has are the first to be asked.

// blockedAlone takes a member's blanket refusal, and reports whether it is that machine's own.
func (b *Broker) blockedAlone(q *query, member wire.Addr) bool {
	q.blocked = cmp.Or(q.blocked, member)
	return q.blocked == member && !b.hubs.of[member].listed && !b.hubs.foreign(member) &&
		slices.ContainsFunc(b.servedTo, func(other wire.Addr) bool { return b.hubs.of[other].listed && !b.silent[other] })
}

// blockedByProxy reports whether an asker's own refusal is a blanket one, by way of a proxy that most of the site does not use.
func (b *Broker) blockedByProxy(q *query, agent wire.Addr, why *errcode.Error) bool {
	return why.Blanket && b.blockedAlone(q, agent) && strings.Contains(q.route, " ") && !b.hubs.isUsualRoute(q.route)
}

// judgeBlanket returns what an answer counts as. A blanket refusal of a lookup for others is either its member's failure,
// or is announced.
func (b *Broker) judgeBlanket(now time.Time, from wire.Addr, answer *wire.Answer) *wire.Answer {
	if u, known := b.hubs.of[from]; known && answer.Listing != nil && answer.Question.Target.Origin() == source.HubOrigin {
		u.listed = true
		b.hubs.of[from] = u
	}
	if answer.Problem == nil || !answer.Problem.Blanket {
		return answer
	}
	for _, q := range b.queries {
		if order := q.errand(answer.Stamp); q.Question != answer.Question || order == nil || !order.anonymous {
			continue
		}
		if b.blockedAlone(q, from) {
			answer = new(*answer)
			answer.Problem = errcode.New(errcode.Unavailable, "%s is refused whatever it asks of the hub; check its proxy", from)
		} else {
			b.announceClosed(now, q)
		}
		break
	}
	return answer
}
