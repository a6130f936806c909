package names

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kettle-swarm/kettle/internal/wire"
)

func majority(voters int) int { return voters/2 + 1 }

// listed reports whether a run is among a position's voters.
func listed(p wire.Position, run uint64) bool {
	is := func(v wire.Incarnation) bool { return v.Run == run }
	return slices.ContainsFunc(p.Voters, is) || slices.ContainsFunc(p.Outgoing, is)
}

func runs(voters []wire.Incarnation) (runs []uint64) {
	for _, v := range voters {
		runs = append(runs, v.Run)
	}
	return runs
}

func addrs(lists ...[]wire.Incarnation) (addrs []wire.Addr) {
	for _, v := range slices.Concat(lists...) {
		addrs = append(addrs, v.Addr)
	}
	return distinct(addrs)
}

// distinct sorts addresses in place, and drops those that are repeated or unset.
func distinct(addrs []wire.Addr) []wire.Addr {
	slices.SortFunc(addrs, wire.Addr.Compare)
	return slices.DeleteFunc(slices.Compact(addrs), func(a wire.Addr) bool { return !a.IsValid() })
}

func fit(s wire.Standing) bool { return !s.Retiring && !s.Failing }

// rank returns the best few of some machines to be voters, the best first. Spot machines count only if the site has no others.
//
// One that cannot save fills a seat that would stay empty, since it still elects, and saves again once it has room. It starts no epoch.
func (r *Replica) rank(machines []wire.Standing, count int, sitting []wire.Incarnation) (best []wire.Incarnation) {
	seeds := r.site.Seeds
	machines = slices.DeleteFunc(slices.Clone(machines), func(s wire.Standing) bool { return s.Retiring })
	if r.register.hasLasting() || slices.ContainsFunc(machines, func(s wire.Standing) bool { return !s.Spot && fit(s) }) {
		machines = slices.DeleteFunc(machines, func(s wire.Standing) bool { return s.Spot })
	}
	if len(sitting) == 0 || tally(machines, fit) < fewestVoters {
		machines = slices.DeleteFunc(machines, func(s wire.Standing) bool { return s.Failing })
	}
	count = min(count, seatsLedBy(machines, fit), seatsLedBy(machines, roomy))
	inRack := map[string]int{}
	for len(best) < count && len(machines) > 0 {
		next := slices.MinFunc(machines, func(a, b wire.Standing) int {
			return cmp.Or(
				trueFirst(!a.Failing, !b.Failing),
				trueFirst(!a.Full, !b.Full),
				trueFirst(slices.Contains(seeds, a.Self.Addr), slices.Contains(seeds, b.Self.Addr)),
				cmp.Compare(inRack[a.Rack], inRack[b.Rack]),
				trueFirst(slices.Contains(sitting, a.Self), slices.Contains(sitting, b.Self)),
				a.Self.Addr.Compare(b.Self.Addr))
		})
		best = append(best, next.Self)
		inRack[next.Rack]++
		machines = slices.DeleteFunc(machines, func(s wire.Standing) bool { return s.Self == next.Self })
	}
	return best
}

// seatsLedBy returns the most voters among which the sound machines are a majority. Too few of those set no limit.
func seatsLedBy(machines []wire.Standing, sound func(wire.Standing) bool) int {
	if count := tally(machines, sound); count >= fewestVoters {
		return 2*count - 1
	}
	return len(machines)
}

func tally(machines []wire.Standing, match func(wire.Standing) bool) (count int) {
	for _, s := range machines {
		if match(s) {
			count++
		}
	}
	return count
}

func trueFirst(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return -1
	}
	return 1
}

// seats returns how many of some machines vote. Four would outlast no more failures than three.
func seats(machines int) int {
	if machines == 4 {
		return 3
	}
	return min(machines, maxVoters)
}

// choose returns the voters for some machines. If those would be too few, sitting ones stay although they are stopping or cannot
// save, and the site waits for them. It returns none if even that is not enough.
func (r *Replica) choose(machines []wire.Standing, sitting []wire.Incarnation) []wire.Incarnation {
	voters := r.rank(machines, maxVoters, sitting)
	if len(voters) == 0 || len(sitting) == 0 || len(voters) >= fewestVoters ||
		!slices.ContainsFunc(r.register.disks, func(e registration) bool { return e.place != placeOf(voters[0]) }) {
		return voters[:seats(len(voters))]
	}
	for _, failing := range []bool{false, true} {
		for _, s := range machines {
			if s.Failing == failing && s.Self != voters[0] && slices.Contains(sitting, s.Self) && r.register.has(s.Self) {
				return append(voters, s.Self)
			}
		}
	}
	return nil
}

// acquaintances returns the machines from which the leader chooses voters.
func (r *Replica) acquaintances() []wire.Addr {
	g := r.group
	return distinct(slices.Concat(addrs(g.applied.Voters, g.applied.Outgoing), r.candidates))
}

// choice is what the leader makes of some machines' standings.
type choice struct {
	// wanted is empty unless the voters should change.
	wanted []wire.Incarnation
	// awaited is set if a machine that has just spoken is not among those standings.
	awaited bool
}

// weigh chooses voters among the acquaintances that count, and have caught up with the log. A voter that has only just fallen
// silent is waited for, unless another must go: the group might not outlast the loss of both.
func (r *Replica) weigh(counts func(wire.Addr) bool) (c choice) {
	g := r.group
	first, _ := g.log.FirstIndex()
	var machines []wire.Standing
	for _, addr := range r.acquaintances() {
		switch s, ok := r.fresh(addr); {
		case ok && addr != r.cfg.Self && !counts(addr):
			c.awaited = true
		case ok && s.Position.Epoch == g.applied.Epoch && s.Promised.Compare(g.applied.Epoch) <= 0 &&
			(s.Position.Index+1 >= first || slices.Contains(g.applied.Voters, s.Self)):
			machines = append(machines, s)
		}
	}
	var answering, undecided, going int
	for _, v := range g.applied.Voters {
		i := slices.IndexFunc(machines, func(s wire.Standing) bool { return s.Self == v })
		s, ok := r.fresh(v.Addr)
		switch p := r.peer(v.Addr); {
		case i >= 0:
			if answering++; s.Retiring {
				going++
			}
		case ok && (s.Self != v || s.Promised.Compare(g.applied.Epoch) > 0), p.cause == wire.Refused:
			going++
		case r.now-max(g.lead.since, p.heardAt) < lostTime:
			undecided++
		}
	}
	wanted := r.choose(machines, g.applied.Voters)
	same := len(wanted) == len(g.applied.Voters) && len(changesFor(raftpb.ConfChangeAddNode, wanted, g.applied.Voters)) == 0
	if !same && answering >= majority(len(g.applied.Voters)) && (undecided == 0 || going > 0) {
		c.wanted = wanted
	}
	return c
}

// nextVoters returns the voters to change to, if it is time. It first calls the roll, because a machine that spoke a second ago
// may be gone, and a change that needs it would never end.
func (r *Replica) nextVoters() []wire.Incarnation {
	l := r.group.lead
	if l.roll == nil {
		if len(r.weigh(func(wire.Addr) bool { return true }).wanted) == 0 {
			return nil
		}
		l.roll, l.rollAt = map[wire.Addr]bool{}, r.now
		for _, addr := range r.acquaintances() {
			r.ping(addr, wire.TablePing{Ask: true})
		}
	}
	c := r.weigh(func(addr wire.Addr) bool { return l.roll[addr] })
	if c.awaited && r.now-l.rollAt < rollTime || r.now-l.since < pingTime && r.hasUnheardVoter() {
		return nil
	}
	if l.roll = nil; r.now-l.rollAt > 2*rollTime { // It had no majority meanwhile.
		return nil
	}
	return c.wanted
}

func (r *Replica) hasUnheardVoter() bool {
	return slices.ContainsFunc(r.group.applied.Voters, func(v wire.Incarnation) bool {
		_, ok := r.fresh(v.Addr)
		return !ok
	})
}

// changeVoters takes the next step towards the wanted voters, and reports whether it has taken one.
//
// A change ends only once its start is durable among the former voters too, apart from disks that fail, and is on one of
// their disks at least. So after a power cut, the disks of any list of voters lead to the next.
func (r *Replica) changeVoters() bool {
	g := r.group
	if len(g.applied.Outgoing) > 0 {
		if !slices.Contains(g.applied.Voters, r.self) {
			return r.handOver(g.applied.Voters)
		}
		if g.lead.durable < g.applied.Index && !r.savedByAllThatCan() {
			return false
		}
		check(g.node.ProposeConfChange(&raftpb.ConfChangeV2{}))
		return true
	}
	wanted := r.nextVoters()
	if len(wanted) == 0 {
		return false
	}
	if !slices.Contains(wanted, r.self) && r.handOver(wanted) {
		return true
	}
	changes := slices.Concat(
		changesFor(raftpb.ConfChangeAddNode, wanted, g.applied.Voters),
		changesFor(raftpb.ConfChangeRemoveNode, g.applied.Voters, wanted))
	check(g.node.ProposeConfChange(&raftpb.ConfChangeV2{
		Transition: raftpb.ConfChangeTransitionJointExplicit.Enum(), Changes: changes, Context: encode(wanted),
	}))
	return true
}

// savedByAllThatCan reports whether only disks that fail keep the start of a change from being durable. The change must
// then end, so that the next one can drop them.
func (r *Replica) savedByAllThatCan() bool {
	applied := r.group.applied
	enough := func(voters []wire.Incarnation) bool {
		saved, failing := 0, 0
		for _, v := range voters {
			switch s, _ := r.fresh(v.Addr); {
			case s.Self != v || s.Position.Epoch != applied.Epoch:
			case s.Saved >= applied.Index:
				saved++
			case s.Failing:
				failing++
			}
		}
		return saved > 0 && saved+failing >= majority(len(voters))
	}
	return enough(applied.Voters) && enough(applied.Outgoing)
}

func changesFor(kind raftpb.ConfChangeType, voters, except []wire.Incarnation) (changes []*raftpb.ConfChangeSingle) {
	for _, v := range voters {
		if !slices.Contains(except, v) {
			changes = append(changes, &raftpb.ConfChangeSingle{Type: kind.Enum(), NodeId: new(v.Run)})
		}
	}
	return changes
}

// handOver passes the lead to one of some machines that is a voter and answers. It reports false if none is.
func (r *Replica) handOver(heirs []wire.Incarnation) bool {
	for _, v := range heirs {
		if s, _ := r.fresh(v.Addr); s.Self == v && slices.Contains(r.group.applied.Voters, v) {
			r.group.node.TransferLeader(v.Run)
			return true
		}
	}
	return false
}

func (r *Replica) isRejoining(addr wire.Addr) bool {
	s, ok := r.fresh(addr)
	return ok && !s.Led
}

// courted reports whether a leader may be thinking of this machine as a voter.
func (r *Replica) courted() bool { return r.now-r.courtedAt < freshTime }

// Needed reports whether a machine that is retiring should not stop yet, because the voters have yet to be changed.
func (r *Replica) Needed() bool {
	justRetired := r.now-r.retiredAt <= pingTime
	switch {
	case !r.active:
		return false
	case r.nominatedAt > r.retiredAt && len(r.candidates) == 0:
		return false // The whole site is stopping.
	case r.knewLeader && slices.ContainsFunc(addrs(r.position.Voters), r.isRejoining):
		return true // That one may need this daemon's word that no later voters were chosen.
	case r.nominatedAt > r.retiredAt && len(r.candidates) < fewestVoters && r.votes() &&
		len(r.committed().Voters)+len(r.committed().Outgoing) == fewestVoters && slices.Contains(addrs(r.position.Voters), r.candidates[0]):
		return false // It keeps its vote, since only the other voter stays.
	case r.group != nil && (listed(r.position, r.self.Run) || r.votes()):
		return r.leads() || r.group.silence < troubleTime
	case r.convener != nil && r.now-r.convener.ledAt < troubleTime: // Voters that are stopping too need its candidates.
		return justRetired || slices.ContainsFunc(addrs(r.position.Voters, r.position.Outgoing), func(addr wire.Addr) bool {
			s, ok := r.fresh(addr)
			return ok && s.Retiring
		})
	}
	return r.courted() && justRetired // The leader may have chosen it a moment ago.
}
