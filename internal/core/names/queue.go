package names

import (
	"slices"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// queue has the requests that wait at a leader in office. They are forgotten with its term, and their senders repeat them.
type queue struct {
	// commands wait to be decided, decided for their proposal to be confirmed, and reads for a round that began after they came.
	commands, decided, reads []*task
	// known has the requests in all of those lists.
	known map[taskID]*task
}

type taskID struct {
	from wire.Addr
	id   uint64
}

type task struct {
	*wire.TableRequest
	from wire.Addr
	// round was under way when it came, and it was last repeated at heardAt.
	round   uint64
	heardAt ticks
	answer  []byte
}

// requested takes a request, which may be this machine's own.
func (r *Replica) requested(from wire.Addr, m *wire.TableRequest) {
	if r.coordinator == nil {
		return
	}
	if m.Founding != 0 {
		if refusal := r.considerFounding(m); refusal != "" {
			r.answer(from, &wire.TableAnswer{ID: m.ID, Answer: []byte(refusal)})
			return
		}
	}
	l, id := r.leader, taskID{from, m.ID}
	if t := l.known[id]; t != nil {
		t.heardAt = r.now
		return
	}
	if !l.inOffice() {
		return
	}
	if len(l.known) >= maxQueued {
		r.dropStale(&l.commands)
		r.dropStale(&l.reads)
		return
	}
	t := &task{TableRequest: m, from: from, round: l.round, heardAt: r.now}
	if l.known[id], l.due = t, true; m.GiveUp {
		r.coordinator.givenUpAt, l.reviewDue = r.now, true
	}
	if m.GiveUp || len(m.Command) > 0 { // A change of the register goes ahead of the commands.
		l.commands = append(l.commands, t)
	} else {
		l.reads = append(l.reads, t)
	}
}

// dropStale forgets the tasks of a list whose senders have stopped repeating them.
func (r *Replica) dropStale(tasks *[]*task) {
	*tasks = slices.DeleteFunc(*tasks, func(t *task) bool {
		stale := r.now-t.heardAt > requestLife
		if stale {
			delete(r.leader.known, taskID{t.from, t.ID})
		}
		return stale
	})
}

// decide moves commands to decided, and returns their records. Nothing may be pending, so the table has every earlier decision.
// A refusal waits for the proposal too, which shows that no later leader had decided otherwise.
func (r *Replica) decide() (batch [][]byte) {
	l := r.leader
	r.dropStale(&l.commands)
	bytes, subjects := 0, map[string]bool{}
	l.commands = slices.DeleteFunc(l.commands, func(t *task) bool {
		if subjects[t.Subject] || bytes >= batchSize {
			return false
		}
		if len(t.Command) > 0 {
			var records [][]byte
			records, t.answer = r.table.Decide(t.Command)
			batch, bytes, subjects[t.Subject] = append(batch, records...), bytes+size(records), true
		}
		l.decided = append(l.decided, t)
		return true
	})
	return batch
}

func (r *Replica) finishCommands() {
	for _, t := range r.leader.decided {
		r.finish(t)
	}
	r.leader.decided = nil
}

// finishReads answers those that came before the complete round began.
func (r *Replica) finishReads() {
	l := r.leader
	for len(l.reads) > 0 && l.reads[0].round < l.complete {
		r.finish(l.reads[0])
		l.reads = l.reads[1:]
	}
}

func (r *Replica) finish(t *task) {
	delete(r.leader.known, taskID{t.from, t.ID})
	r.answer(t.from, &wire.TableAnswer{ID: t.ID, Position: r.leader.confirmed.Position, Answer: t.answer})
}

func (r *Replica) answer(to wire.Addr, m *wire.TableAnswer) {
	if to == r.cfg.Self.Addr {
		r.answered(m)
	} else {
		r.send(r.peer(to), m)
	}
}
