package names

import (
	"maps"
	"slices"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// request is one of this machine's own.
type request struct {
	message *wire.TableRequest
	sentAt  ticks
	answer  *wire.TableAnswer // nil until one has come
}

// Propose has the leader decide a command, which must not be empty. It is answered once this machine's table has the outcome.
// Commands with different subjects may be decided without seeing each other's outcome.
func (r *Replica) Propose(subject string, command []byte) (id uint64) {
	return r.ask(wire.TableRequest{Subject: subject, Command: command})
}

// Read is answered once this machine's table has everything that any machine of the site had been answered before the call.
func (r *Replica) Read() (id uint64) { return r.ask(wire.TableRequest{}) }

// GiveUp is Read with the operator's word that the machines which do not answer are lost. They leave the register, and if the
// site has no leader, it starts an epoch without them.
func (r *Replica) GiveUp() (id uint64) { return r.ask(wire.TableRequest{GiveUp: true}) }

// Init is Read with the operator's word that the site is new. Only a founded epoch answers it, and one is started if none is known.
func (r *Replica) Init() (id uint64) { return r.ask(wire.TableRequest{Init: true}) }

// Cancel forgets a request. A command may take effect all the same.
func (r *Replica) Cancel(id uint64) { delete(r.requests, id) }

func (r *Replica) ask(m wire.TableRequest) uint64 {
	r.Use()
	r.serial++
	m.From, m.ID, m.Epoch = r.self, r.serial, r.position.Epoch
	r.requests[m.ID] = &request{message: &m, sentAt: r.now}
	r.route(r.cfg.Self, &m)
	return m.ID
}

// repeatRequests sends the unanswered requests again that were last sent some time ago.
func (r *Replica) repeatRequests(age ticks) {
	for _, id := range slices.Sorted(maps.Keys(r.requests)) {
		if q := r.requests[id]; q.answer == nil && r.now-q.sentAt >= age {
			q.sentAt = r.now
			r.route(r.cfg.Self, q.message)
		}
	}
}

// route takes a request one step towards the leader, by way of the coordinator.
func (r *Replica) route(via wire.Addr, m *wire.TableRequest) {
	if m.GiveUp && r.convener != nil {
		r.convener.giveUpUntil = r.now + 2*retryTime
		r.strikeAbsent()
	}
	if m.Init && r.convener != nil {
		r.convener.initUntil = r.now + 2*retryTime
	}
	var next wire.Addr
	switch own := via == r.cfg.Self; {
	case own && r.convener == nil && (m.GiveUp || m.Init): // They are for the coordinator, even if this machine leads.
		next = r.site.Coordinator
	case r.leads() && (m.Epoch.Compare(r.position.Epoch) > 0 || m.Init && !r.position.Epoch.Founded()):
	case r.leads():
		r.group.lead.enqueue(via, m)
	case r.convener != nil && via == m.From.Addr:
		next = r.upstreamLeader()
	case own:
		next = r.site.Coordinator
	}
	if next.IsValid() && next != r.cfg.Self {
		r.send(r.peer(next), m)
	}
}

// answered takes an answer for this machine, or passes it on to the member that asked.
func (r *Replica) answered(m *wire.TableAnswer) {
	if q := r.requests[m.ID]; m.To == r.self && q != nil && q.answer == nil {
		q.answer = m
	}
	if p := r.peers[m.To.Addr]; m.To.Addr != r.cfg.Self && p != nil && p.link != nil {
		r.send(p, m)
	}
}

// finishRequests ends the requests whose answers the table has caught up with.
func (r *Replica) finishRequests() {
	var done []uint64
	for id, q := range r.requests {
		if q.answer != nil && !(wire.Position{Epoch: q.answer.Epoch, Index: q.answer.Index}).After(r.position) {
			done = append(done, id)
		}
	}
	slices.Sort(done)
	for _, id := range done {
		answer := r.requests[id].answer.Answer
		delete(r.requests, id)
		r.host.Answered(id, answer)
	}
}
