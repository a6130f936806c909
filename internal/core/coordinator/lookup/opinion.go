package lookup

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/uplink"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// A proxy that has lost its way to the hub answers 503, just as a failing hub does. So while a lookup fails, a few other
// members put the same question with no token, and memory waits for what they find.

const (
	// maxOpinions is how many members are asked, of whom maxServed are those that the hub has last answered.
	maxOpinions = 4
	maxServed   = 2
	// opinionPatience is how long they have.
	opinionPatience = uplink.LostAfter - hedgeAfter
	// opinionLife is how soon they are asked again.
	opinionLife = 2 * uplink.LostAfter
)

// opinions are what other members have found when they put a failing question.
type opinions struct {
	asked   time.Time
	stamp   int64
	pending []wire.Addr
	evidence
	// answered is set if the hub has answered one of them.
	answered bool
	// agent is the member whose failure at a store is in question, and routed is set if the store has answered its probe.
	agent  wire.Addr
	routed bool
	// failing is set if the store has answered some probe with a failure of its own.
	failing bool
	// probed are the members that have been asked for a probe, and everyone is set once that is all of them.
	probed   map[wire.Addr]bool
	everyone bool
}

func (o *opinions) awaited(now time.Time) bool {
	return len(o.pending) > 0 && now.Sub(o.asked) < opinionPatience
}

// noteServed records that the hub has given a member a listing or a refusal.
func (b *Broker) noteServed(now time.Time, member wire.Addr) {
	if b.hub.Reached(now, member); b.hubs.foreign(member) {
		return
	}
	b.served = now
	b.servedTo = append(without(b.servedTo, member), member)
	b.servedTo = b.servedTo[max(len(b.servedTo)-maxServed, 0):]
}

// seekOpinions has other members put a question that is failing, unless they have lately.
func (b *Broker) seekOpinions(now time.Time, q *query) {
	if q.OfMemory() || q.route == "" || !q.troubled(now) || now.Sub(q.opinions.asked) < opinionLife {
		return
	}
	if q.opinions = (opinions{}); b.hub.Lost(now) {
		return
	}
	q.opinions.asked = now
	consider := func(member wire.Addr) {
		if b.hubs.uses(member, q.Hub) && !b.hub.CutOff(member) && !b.silent[member] && !q.sent(member) &&
			!q.waits(member) && !slices.Contains(q.opinions.pending, member) {
			q.opinions.pending = append(q.opinions.pending, member)
		}
	}
	for _, member := range b.servedTo {
		consider(member)
	}
	for i := 0; i < len(b.hubs.members) && len(q.opinions.pending) < maxOpinions; i++ {
		b.turn++
		consider(b.hubs.members[b.turn%len(b.hubs.members)])
	}
	if len(q.opinions.pending) == 0 && q.Credential != [16]byte{} && b.hub.Reaches(q.waiting[0]) {
		q.opinions.pending = []wire.Addr{q.waiting[0]} // It may be only this token that the hub fails.
	}
	if len(q.opinions.pending) > 0 {
		q.opinions.stamp = b.newErrand(now, q, true)
	}
	for _, member := range q.opinions.pending {
		b.site.Send(member, &wire.Lookup{Question: q.Question, ForOthers: true, Stamp: q.opinions.stamp})
	}
}

// takeOpinion reports whether an answer is an opinion, and if so takes it. A public listing is an answer for everyone
// who reaches the hub in the same way, as a helper's is.
func (b *Broker) takeOpinion(now time.Time, q *query, from wire.Addr, answer *wire.Answer) bool {
	o := &q.opinions
	if answer.Stamp != o.stamp || !slices.Contains(o.pending, from) {
		return false
	}
	if o.pending = without(o.pending, from); q.ofHub() {
		o.add(answer)
	}
	if why := answer.Problem; why != nil && why.Passing() {
		o.failing = o.failing || why.Kind == errcode.Throttled
		return true
	}
	if !q.ofHub() {
		o.storeAnswered(from)
		return true
	}
	b.noteServed(now, from)
	o.answered = true
	l, u := answer.Listing, b.hubs.of[from]
	if answer = q.dated(answer); l != nil && !l.Private && u.helps && u.route == q.route && l.Answers(q.Target) &&
		answer != nil && !q.overtaken(answer) {
		b.accept(now, q, from, answer)
	}
	return true
}
