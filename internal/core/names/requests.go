package names

import (
	"maps"
	"slices"
	"time"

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

// GiveUp has the voters that do not answer leave the register. Like any change, that needs a quorum, and is answered once confirmed.
func (r *Replica) GiveUp() (id uint64) { return r.ask(wire.TableRequest{GiveUp: true}) }

// Init is Read with the operator's word, given at some time, that the site is new. The site is founded if no member knows of a founding.
func (r *Replica) Init(at time.Time) (id uint64) {
	return r.ask(wire.TableRequest{Founding: foundingAt(at)})
}

// Recover is GiveUp with the operator's word that some disks will never return; see [wire.TableRequest.Lost]. If the site lacks a
// quorum, it is founded again on the machines that answer. An answer that is not empty says why that is refused.
func (r *Replica) Recover(at time.Time, lost []wire.Addr) (id uint64) {
	return r.ask(wire.TableRequest{GiveUp: true, Founding: foundingAt(at), Lost: lost})
}

// Cancel forgets a request. A command may take effect all the same.
func (r *Replica) Cancel(id uint64) { delete(r.requests, id) }

func (r *Replica) ask(m wire.TableRequest) uint64 {
	r.Use()
	r.serial++
	m.ID = r.serial
	r.requests[m.ID] = &request{message: &m}
	r.sendRequest(r.requests[m.ID])
	return m.ID
}

// repeatRequests sends the unanswered requests again that were last sent some time ago.
func (r *Replica) repeatRequests(age ticks) {
	for _, id := range slices.Sorted(maps.Keys(r.requests)) {
		if q := r.requests[id]; q.answer == nil && r.now-q.sentAt >= age {
			r.sendRequest(q)
		}
	}
}

func (r *Replica) sendRequest(q *request) {
	if q.sentAt = r.now; r.coordinator != nil {
		r.requested(r.cfg.Self.Addr, q.message)
	} else if r.site.Coordinator.IsValid() {
		r.send(r.peer(r.site.Coordinator), q.message)
	}
}

func (r *Replica) answered(m *wire.TableAnswer) {
	superseded := m.Position != wire.Position{} && m.Position.Founding < r.latest.Position.Founding
	if q := r.requests[m.ID]; q != nil && q.answer == nil && !superseded {
		q.answer = m
	}
}

// finishRequests ends the requests whose answers the table has caught up with.
func (r *Replica) finishRequests() {
	var done []uint64
	for id, q := range r.requests {
		if q.answer != nil && r.hasRecordsOf(q.answer.Position) {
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

// hasRecordsOf reports whether the table has every record up to a confirmed position. The first proposal of a later term may
// carry the last of those records again, and so shows nothing until it is confirmed.
func (r *Replica) hasRecordsOf(confirmed wire.Position) bool {
	latest := r.latest.Position
	return !confirmed.After(latest) && (!latest.Pending || latest.Term == confirmed.Term || confirmed == wire.Position{})
}
