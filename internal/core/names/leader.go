package names

import (
	"bytes"
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// lead is the state of one term as leader. Invariant: the leader decides commands only when its whole log is durable and in
// its table. So a decision is committed right after the entries that it saw, or not at all.
type lead struct {
	term  uint64
	since ticks
	// durable is the last index that most voters have saved.
	durable uint64
	// roll, unless it is nil, has the machines that have spoken since the roll was called at rollAt.
	roll     map[wire.Addr]bool
	rollAt   ticks
	pingedAt ticks

	// commands wait to be decided, and reads for the next round in which the voters confirm the leader.
	commands, reads []*task
	// confirming are the reads of the round that is under way.
	confirming []*task
	round      uint64
	// decided wait until their indexes are durable.
	decided []*task
	// known has the requests in all of those lists.
	known map[taskID]bool
}

type taskID struct{ run, id uint64 }

type task struct {
	*wire.TableRequest
	via    wire.Addr
	index  uint64
	answer []byte
}

func newLead(term uint64, now ticks) *lead {
	return &lead{term: term, since: now, pingedAt: now - pingTime, known: map[taskID]bool{}}
}

func (l *lead) enqueue(via wire.Addr, m *wire.TableRequest) {
	id := taskID{m.From.Run, m.ID}
	if l.known[id] || len(l.known) >= maxQueued {
		return
	}
	l.known[id] = true
	if t := (&task{TableRequest: m, via: via}); len(m.Command) == 0 {
		l.reads = append(l.reads, t)
	} else {
		l.commands = append(l.commands, t)
	}
}

func (l *lead) roundID() []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, l.term), l.round)
}

func (l *lead) noteReads(states []raft.ReadState) {
	for _, state := range states {
		if bytes.Equal(state.RequestCtx, l.roundID()) {
			for _, t := range l.confirming {
				t.index = state.Index
			}
			l.decided, l.confirming = append(l.decided, l.confirming...), nil
		}
	}
}

// advanceLead answers what is durable, and starts the next read and the next entry.
func (r *Replica) advanceLead() {
	g, l := r.group, r.group.lead
	if g.applied.Term != l.term { // Earlier terms may have committed more than this node has applied.
		return
	}
	l.durable = max(l.durable, min(g.applied.Index, r.savedByMost(g.applied.Voters), r.savedByMost(g.applied.Outgoing)))
	r.release(l.durable)
	l.decided = slices.DeleteFunc(l.decided, func(t *task) bool {
		if t.index <= l.durable {
			r.reply(t)
		}
		return t.index <= l.durable
	})
	// The library ends a round only on another voter's answer, so one that outlasts all other voters must be begun again.
	alone := len(g.applied.Voters)+len(g.applied.Outgoing) == 1
	if len(l.reads) > 0 && len(l.confirming) == 0 || len(l.confirming) > 0 && alone {
		l.confirming, l.reads = append(l.confirming, l.reads...), nil
		l.round++
		g.node.ReadIndex(l.roundID())
	}
	last, _ := g.log.LastIndex()
	if last == g.applied.Index && g.node.BasicStatus().LeadTransferee == raft.None && !r.changeVoters() && last == l.durable {
		r.decide()
	}
}

// savedByMost returns the last index that most of some voters have saved.
func (r *Replica) savedByMost(voters []wire.Incarnation) uint64 {
	applied := r.group.applied
	if len(voters) == 0 {
		return applied.Index
	}
	saved := make([]uint64, len(voters))
	for i, v := range voters {
		if s, _ := r.fresh(v.Addr); s.Self == v && s.Position.Epoch == applied.Epoch {
			saved[i] = s.Saved
		}
	}
	slices.Sort(saved)
	return saved[len(saved)-majority(len(saved))]
}

// decide puts the outcomes of waiting commands into one entry. A refusal waits for that entry too, which shows that no later
// leader had decided otherwise.
func (r *Replica) decide() {
	g, l := r.group, r.group.lead
	if len(l.commands) == 0 {
		return
	}
	var batch [][]byte
	bytes, subjects := 0, map[string]bool{}
	l.commands = slices.DeleteFunc(l.commands, func(t *task) bool {
		if subjects[t.Subject] || bytes >= batchSize {
			return false
		}
		subjects[t.Subject] = true
		records := [][]byte{t.Command}
		if !isRegisterRecord(t.Command) {
			records, t.answer = r.table.Decide(t.Command)
		}
		batch, bytes = append(batch, records...), bytes+size(records)
		t.index = g.applied.Index + 1
		l.decided = append(l.decided, t)
		return true
	})
	check(g.node.Propose(encode(batch)))
}

func (r *Replica) reply(t *task) {
	delete(r.group.lead.known, taskID{t.From.Run, t.ID})
	m := &wire.TableAnswer{To: t.From, ID: t.ID, Epoch: r.position.Epoch, Index: t.index, Answer: t.answer}
	if t.via == r.cfg.Self {
		r.answered(m)
	} else {
		r.send(r.peer(t.via), m)
	}
}

// pingVoters keeps the leader in touch with the voters and the candidates, and tells those who follow it that it still leads.
func (r *Replica) pingVoters() {
	l := r.group.lead
	if r.now-l.pingedAt < pingTime {
		return
	}
	l.pingedAt = r.now
	others := r.acquaintances()
	if r.convener == nil {
		for _, p := range r.parked {
			others = append(others, p.addr)
		}
		others = append(others, r.site.Coordinator)
	}
	for _, addr := range distinct(others) {
		r.ping(addr, wire.TablePing{Ask: true})
	}
}
