package names

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/fxamacker/cbor/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// group is this run's part in an epoch's Raft group. Invariant: a run has one group for each epoch at most, and keeps it
// even while it is no voter, so it never forgets a vote or an entry that it has acknowledged.
type group struct {
	node *raft.RawNode
	log  *raft.MemoryStorage
	// applied is the last committed entry that the node has handed over.
	applied wire.Position
	// withheld are the applied entries that are not known to be durable. They are on their way to the disk, and not in the table.
	withheld []entry
	// addrs has the address of each run that has been a voter, or has sent a message.
	addrs map[uint64]wire.Addr

	// The library draws its election timeouts from crypto/rand, which no test could replay. So only a leader is ticked, and
	// the others forget a leader that has been silent for electionTime, and campaign after campaignAt.
	silence, campaignAt ticks
	lead                *lead // nil unless this run leads
}

type entry struct {
	position wire.Position
	records  [][]byte
}

// votes reports whether this run is a voter, as far as it knows.
func (r *Replica) votes() bool {
	return listed(r.committed(), r.self.Run) && r.promised.Compare(r.position.Epoch) <= 0
}

func (r *Replica) leads() bool { return r.group != nil && r.group.lead != nil }

// leader returns the leader that this run's Raft node knows of.
func (r *Replica) leader() wire.Addr {
	if r.group == nil {
		return wire.Addr{}
	}
	return r.group.addrs[r.group.node.BasicStatus().Lead]
}

// join starts a Raft node from the table's position, unless there is one, or this run has promised a later epoch.
func (r *Replica) join() {
	if r.group != nil || r.position.Index == 0 || r.promised.Compare(r.position.Epoch) > 0 {
		return
	}
	g := &group{log: raft.NewMemoryStorage(), addrs: map[uint64]wire.Addr{}}
	g.setApplied(r.position)
	check(g.log.ApplySnapshot(snapshotAt(r.position)))
	check(g.log.SetHardState(&raftpb.HardState{Term: new(r.position.Term), Commit: new(r.position.Index)}))
	var err error
	g.node, err = raft.NewRawNode(&raft.Config{
		ID: r.self.Run, Storage: g.log, Applied: r.position.Index, Logger: silentLogger{},
		ElectionTick: int(electionTime), HeartbeatTick: 1, MaxSizePerMsg: batchSize, MaxInflightMsgs: 16,
		MaxCommittedSizePerReady: math.MaxInt32,
		CheckQuorum:              true, PreVote: true, DisableProposalForwarding: true, StepDownOnRemoval: true,
	})
	check(err)
	g.resetElection(r.random)
	if r.position.Index == 1 {
		g.suspectLeader(r.random) // There is none yet.
	}
	r.group, r.restored = g, false
}

// leaveGroup ends this run's part in its epoch. The entries that it has withheld are committed, and the next epoch may
// depend on this copy of them.
func (r *Replica) leaveGroup() {
	if r.group != nil {
		r.release(math.MaxUint64)
		r.group = nil
	}
}

// release moves the withheld entries up to an index into the table.
func (r *Replica) release(index uint64) {
	g := r.group
	for len(g.withheld) > 0 && g.withheld[0].position.Index <= index {
		e := g.withheld[0]
		g.withheld = g.withheld[1:]
		for _, record := range e.records {
			r.enter(record)
		}
		if e.position.After(r.position) {
			r.position = e.position
		}
	}
}

func (g *group) setApplied(position wire.Position) {
	g.applied = position
	for _, v := range slices.Concat(position.Voters, position.Outgoing) {
		g.addrs[v.Run] = v.Addr
	}
}

func (g *group) resetElection(random *rand.Rand) {
	g.silence, g.campaignAt = 0, electionTime+1+ticks(random.Int64N(int64(electionTime/2)))
}

// suspectLeader brings the election forward. If the leader is well, the other voters refuse.
func (g *group) suspectLeader(random *rand.Rand) {
	g.silence, g.campaignAt = electionTime-1, electionTime+ticks(random.Int64N(int64(pingTime)))
}

func (r *Replica) tickGroup() {
	g := r.group
	if g.lead != nil {
		g.node.Tick()
		r.pingVoters()
		return
	}
	if r.now%(2*electionTime) == 0 && r.servesNobody() {
		g.node.TransferLeader(r.self.Run)
	}
	if g.silence++; g.silence >= electionTime {
		_ = g.node.ForgetLeader() // It never fails.
	}
	if g.silence >= g.campaignAt && r.votes() {
		_ = g.node.Campaign() // Nor does this.
		g.campaignAt = g.silence + pingTime + ticks(r.random.Int64N(int64(electionTime)))
	}
}

// servesNobody reports whether this voter has a leader that its coordinator cannot reach, and so should take the lead.
func (r *Replica) servesNobody() bool {
	_, trouble := r.outlook()
	inTouch := r.convener != nil && r.site.Majority || r.convener == nil && r.upstream.answered
	return trouble != "" && inTouch && r.leader().IsValid() && r.votes() && fit(r.standing())
}

// step hands a message to the Raft node. A voter that has yet to hear of being one answers too, or an election might wait for it.
func (r *Replica) step(from *peer, envelope *wire.TableRaft) {
	m := &raftpb.Message{}
	if envelope.Epoch != r.position.Epoch || proto.Unmarshal(envelope.Message, m) != nil || m.GetTo() != r.self.Run {
		return
	}
	if r.join(); r.group == nil || m.GetType() == raftpb.MsgSnap && !r.admitSnapshot(m.GetSnapshot()) {
		return
	}
	g := r.group
	g.addrs[m.GetFrom()] = from.addr
	if m.GetType() == raftpb.MsgPreVote && m.GetFrom() == g.node.BasicStatus().Lead {
		_ = g.node.ForgetLeader() // It has stepped down, and a voter that has a leader refuses every candidate.
	}
	_ = g.node.Step(m) // It refuses answers from former voters.
	if status := g.node.BasicStatus(); m.GetFrom() == status.Lead || m.GetType() == raftpb.MsgVote && m.GetFrom() == status.GetVote() {
		g.resetElection(r.random)
	}
}

// admitSnapshot reports whether a snapshot may be restored. It has only a position, because the table comes in bounded
// messages from the coordinator. The library refuses a snapshot that is from before its receiver was added, so the receiver
// is written into it as a learner, which the entry that added it then promotes.
func (r *Replica) admitSnapshot(snapshot *raftpb.Snapshot) bool {
	var position wire.Position
	if cbor.Unmarshal(snapshot.GetData(), &position) != nil || !position.Valid() || position.After(r.position) {
		return false
	}
	if snapshot.Metadata = snapshotAt(position).Metadata; !listed(position, r.self.Run) {
		snapshot.Metadata.ConfState.Learners = []uint64{r.self.Run}
	}
	return true
}

func snapshotAt(p wire.Position) *raftpb.Snapshot {
	return &raftpb.Snapshot{Data: encode(p), Metadata: &raftpb.SnapshotMetadata{
		Index: new(p.Index), Term: new(p.Term), ConfState: &raftpb.ConfState{Voters: runs(p.Voters), VotersOutgoing: runs(p.Outgoing)},
	}}
}

// advanceGroup carries out all that the Raft node wants, and all that the leader can do then.
func (r *Replica) advanceGroup() {
	g := r.group
	for {
		for g.node.HasReady() {
			r.handle(g.node.Ready())
		}
		if g.lead != nil {
			r.advanceLead()
		}
		if !g.node.HasReady() {
			break
		}
	}
	if first, _ := g.log.FirstIndex(); r.position.Index > first+2*keptEntries && !r.position.After(g.applied) {
		snapshot := snapshotAt(r.position)
		_, err := g.log.CreateSnapshot(r.position.Index, snapshot.Metadata.ConfState, snapshot.Data)
		check(err)
		check(g.log.Compact(r.position.Index - keptEntries))
	}
}

func (r *Replica) handle(ready raft.Ready) {
	g := r.group
	if !raft.IsEmptySnap(ready.Snapshot) {
		var position wire.Position
		check(cbor.Unmarshal(ready.Snapshot.GetData(), &position))
		check(g.log.ApplySnapshot(snapshotAt(position)))
		g.setApplied(position)
	}
	check(g.log.Append(ready.Entries))
	for _, e := range ready.CommittedEntries {
		r.apply(e)
	}
	r.noteRole()
	if g.lead != nil {
		g.lead.noteReads(ready.ReadStates)
	}
	g.node.Advance(ready)
	for _, m := range ready.Messages {
		message, err := proto.Marshal(m)
		check(err)
		if addr := g.addrs[m.GetTo()]; addr.IsValid() && addr != r.cfg.Self {
			r.send(r.peer(addr), &wire.TableRaft{Epoch: g.applied.Epoch, Message: message})
		}
		if m.GetType() == raftpb.MsgSnap { // It is sent again until the voter has taken it.
			g.node.ReportSnapshot(m.GetTo(), raft.SnapshotFailure)
		}
	}
}

// apply takes a committed entry: a batch of records, the start of a change of voters, or its end.
func (r *Replica) apply(e *raftpb.Entry) {
	g := r.group
	next := entry{position: g.applied}
	next.position.Index, next.position.Term = e.GetIndex(), e.GetTerm()
	if e.GetType() == raftpb.EntryConfChangeV2 {
		change := &raftpb.ConfChangeV2{}
		check(proto.Unmarshal(e.GetData(), change))
		g.node.ApplyConfChange(change)
		next.position.Outgoing = nil
		if !change.LeaveJoint() {
			next.position.Voters, next.position.Outgoing = nil, g.applied.Voters
			check(cbor.Unmarshal(change.GetContext(), &next.position.Voters))
		}
	} else if len(e.GetData()) > 0 {
		check(cbor.Unmarshal(e.GetData(), &next.records))
	}
	if len(next.records) > 0 {
		next.position.Content = newContent(next.position)
	}
	g.setApplied(next.position)
	if next.position.After(r.position) {
		g.withheld = append(g.withheld, next)
		r.unsaved, r.owed = append(r.unsaved, next.records...), append(r.owed, next.records...)
	}
}

// noteRole starts or ends this run's lead. Those who asked an earlier leader ask again.
func (r *Replica) noteRole() {
	g := r.group
	status := g.node.BasicStatus()
	switch leading := status.RaftState == raft.StateLeader; {
	case leading && (g.lead == nil || g.lead.term != status.GetTerm()):
		g.lead = newLead(status.GetTerm(), r.now)
		r.pingVoters()
		r.repeatRequests(0)
	case !leading && g.lead != nil:
		if g.resetElection(r.random); g.lead.term == status.GetTerm() { // Nobody has taken its place.
			g.suspectLeader(r.random)
		}
		g.lead = nil
	}
}

func encode(plain any) []byte {
	data, err := cbor.Marshal(plain)
	check(err)
	return data
}

// check is for calls that fail only if this package has broken one of the library's invariants, or its own.
func check(err error) {
	if err != nil {
		panic(fmt.Errorf("names: %w", err))
	}
}

// silentLogger drops the library's log. The library relies on the last four methods not to return.
type silentLogger struct{}

func (silentLogger) Debug(...any)                   {}
func (silentLogger) Debugf(string, ...any)          {}
func (silentLogger) Info(...any)                    {}
func (silentLogger) Infof(string, ...any)           {}
func (silentLogger) Warning(...any)                 {}
func (silentLogger) Warningf(string, ...any)        {}
func (silentLogger) Error(...any)                   {}
func (silentLogger) Errorf(string, ...any)          {}
func (silentLogger) Fatal(v ...any)                 { panic(fmt.Sprint(v...)) }
func (silentLogger) Fatalf(format string, v ...any) { panic(fmt.Sprintf(format, v...)) }
func (silentLogger) Panic(v ...any)                 { panic(fmt.Sprint(v...)) }
func (silentLogger) Panicf(format string, v ...any) { panic(fmt.Sprintf(format, v...)) }
