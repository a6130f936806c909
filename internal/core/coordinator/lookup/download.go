package lookup

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// The lookup of a URL that has no ETag is a download of the whole file, so a second agent costs a second copy. An agent
// asks before it begins, since it may have been replaced while it was silent. One that has begun keeps the question until it
// answers, leaves or is dead, through its own silence and through a change of coordinator.

// sessionPatience is how long a downloading agent whose session has ended has to say that it is still at work.
const sessionPatience = time.Second

// SetRegrouping says whether members may still be on their way from an earlier coordinator. Meanwhile no agent is sent
// for a URL, since one of them may be downloading it.
func (b *Broker) SetRegrouping(regrouping bool) { b.regrouping = regrouping }

func (q *query) ofURL() bool { return q.Target.Origin() == source.HTTPOrigin }

// PutOffDownload takes the place of WouldDownload while the site may not use the origin. The member is asked again shortly.
func (b *Broker) PutOffDownload(now time.Time, from wire.Addr, question wire.Question, why string) {
	q := b.find(from, question)
	if q == nil || !slices.Contains(q.agents, from) {
		return
	}
	q.dismiss(from)
	q.retryAt = now.Add(sessionPatience)
	for _, addr := range q.waiting {
		b.site.Send(addr, &wire.Answer{Question: question, Problem: errcode.New(errcode.Unavailable, "%s", why)})
	}
}

// Consult has the member that last downloaded a file answer in place of an agent that would do so again, if it has finished while
// the agent waited. It reports whether it has asked. That is done once, and only after a wait that may have spanned a takeover.
func (b *Broker) Consult(now time.Time, agent wire.Addr, question wire.Question, last wire.Addr, waited time.Duration) bool {
	q := b.find(agent, question)
	if q == nil || q.consulted || waited < sessionPatience || !slices.Equal(q.agents, []wire.Addr{agent}) {
		return false
	}
	q.dismiss(agent)
	q.agents, q.consulted = append(q.agents, last), true
	b.sendAgent(now, q, last, &wire.Lookup{Question: question, Within: waited})
	return true
}

// WouldDownload takes a member's request to download a question's file. It is granted to one agent at a time.
func (b *Broker) WouldDownload(now time.Time, from wire.Addr, question wire.Question) {
	q := b.find(from, question)
	switch {
	case q == nil || !q.ofURL() || !slices.Contains(q.agents, from):
	case q.downloader.IsValid() && q.downloader != from:
		q.dismiss(from)
	default:
		b.Progressed(now, from, question)
		b.sendAgent(now, q, from, &wire.Lookup{Question: question, Download: true})
	}
}

// adopt makes an agent of a member that began to download a URL's file in an earlier session.
func (b *Broker) adopt(now time.Time, q *query, member wire.Addr) {
	if !q.ofURL() || q.OfMemory() || slices.Contains(q.agents, member) {
		return
	}
	q.agents = append(q.agents, member)
	q.downloader = member
	b.sendAgent(now, q, member, &wire.Lookup{Question: q.Question})
}

// awaitsDownload reports whether some member is, or may be, downloading the question's file.
func (b *Broker) awaitsDownload(q *query) bool {
	return q.ofURL() && (len(q.agents) > 0 || b.regrouping)
}
