package lookup

import (
	"slices"
	"strings"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// A refusal that a machine gets for whatever it asks says nothing of one repository. Either that machine is blocked, or the hub has
// been closed altogether. The members that the hub last served tell which, since they are the first to be asked.

// blockedAlone takes a member's blanket refusal, and reports whether the hub has served another that has had none.
func (b *Broker) blockedAlone(member wire.Addr) bool {
	b.servedTo = without(b.servedTo, member)
	return slices.ContainsFunc(b.servedTo, func(other wire.Addr) bool { return !b.silent[other] })
}

// blockedByProxy reports whether an asker's own refusal is a blanket one, by way of a proxy that most of the site does not use.
func (b *Broker) blockedByProxy(q *query, agent wire.Addr, why *errcode.Error) bool {
	return why.Blanket && b.blockedAlone(agent) && strings.Contains(q.hub, " ") && q.hub != b.hubs.usual() && !b.hubs.foreign(agent)
}

// judgeBlanket returns what an answer counts as. A blanket refusal of a lookup for others is either its member's failure,
// or is announced.
func (b *Broker) judgeBlanket(now time.Time, from wire.Addr, answer *wire.Answer) *wire.Answer {
	if answer.Problem == nil || !answer.Problem.Blanket {
		return answer
	}
	for _, q := range b.queries {
		if order := q.errand(answer.Stamp); q.Question != answer.Question || order == nil || !order.anonymous {
			continue
		}
		if b.blockedAlone(from) && !b.hubs.foreign(from) {
			answer = new(*answer)
			answer.Problem = errcode.New(errcode.Unavailable, "%s is refused whatever it asks of the hub; check its proxy", from)
		} else {
			b.announceRefusal(now, q)
		}
		break
	}
	return answer
}
