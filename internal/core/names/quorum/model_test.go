package quorum

import (
	"flag"
	"fmt"
	"math/bits"
	"slices"
	"strings"
	"testing"
)

// This file is a model of the protocol in docs/reference/voters.md. It visits every state that a small site can reach.
//
// The first leader is in office at the start, and makes its changes. A second leader may take over at any moment, and then makes one.
// A leader acts on the last answer that it has from each machine, however old, and any step may be delayed for ever. That covers
// pauses, cuts and lost messages. A third leader is not played: every state is checked for what any takeover would find in it.

var moreFaults = flag.Int("more-faults", 0, "how many faults to add to each scenario of the model")

const maxMachines = 5

// set is a set of machines, or of changes.
type set uint8

func (s set) has(i int) bool        { return s&(1<<i) != 0 }
func (s set) covers(other set) bool { return other&^s == 0 }

func (s *set) put(i int, member bool) {
	if *s &^= 1 << i; member {
		*s |= 1 << i
	}
}

// position orders proposals. Proposal p is pending at 2p, and confirmed at 2p+1. Zero is the position of an empty disk.
type position uint8

const (
	founding      position = 1
	secondLeaders position = 6 // The first leader has room for two proposals before it.
)

func (p position) pending() bool { return p%2 == 0 }

// proposal has the register, the former one if it changes that, and every change that a disk has once it has saved the proposal.
type proposal struct{ register, former, changes set }

type machine struct {
	promised           uint8
	at                 position
	enrolled, caughtUp bool
}

type leader struct {
	serving bool
	at      position
	// owed has the changes that were confirmed when the round began.
	owed set
	// These describe each machine's present run. A run is known once it has promised, and early if that was before this round.
	// It is vouched for once a round in which it was early is complete.
	known, early, vouched set
	// These outlast the run that gave the answer.
	answered, saved, caughtUp, enrolled set
}

type state struct {
	machines  [maxMachines]machine
	leaders   [2]leader
	proposals [4]proposal
	// confirmed has every change that a leader has confirmed, and old the machines whose disks have been rolled back or cloned.
	confirmed, old set
	// off has the addresses at which no machine runs.
	off    set
	faults uint8
}

// scenario is a small site. Its first leader proposes each of registers after the first, which may be the same one again.
type scenario struct {
	name      string
	machines  int
	registers []set
	faults    uint8
	// twin says that the last machine is another address for the disk of machine 0: a move, or a clone.
	twin bool
}

// flaw weakens the rule. The zero value is the rule itself.
type flaw struct {
	fewerSave, fewerAnswer, fewerCaughtUp                    int
	trustRestarted, countEmpty, skipSecondRound, vouchAtOnce bool
	skipFormer, skipNew, ignoreAddress, keepAnswers          bool
}

type model struct {
	scenario
	flaw
}

// disks returns the disks of some machines.
func (m model) disks(machines set) set {
	if last := m.machines - 1; m.twin && machines.has(last) {
		return machines&^(1<<last) | 1
	}
	return machines
}

func count(s set) int { return bits.OnesCount8(uint8(s)) }

// suffice applies the quorums of a position to some machines, of which some are enrolled and some caught up.
func (m model) suffice(s *state, at position, write bool, machines, enrolled, caughtUp set) bool {
	if !m.countEmpty {
		machines &= enrolled
	}
	enough := func(register set) bool {
		t := Tally{Size: count(register), Voters: count(m.disks(machines) & m.disks(register)), CaughtUp: count(machines & caughtUp & register)}
		if m.ignoreAddress {
			t.CaughtUp = count(m.disks(machines&caughtUp) & m.disks(register))
		}
		reading := Tally{Size: t.Size, Voters: t.Voters + m.fewerAnswer, CaughtUp: t.CaughtUp + m.fewerCaughtUp}
		return reading.CanRead() && (!write || Tally{Size: t.Size, Voters: t.Voters + m.fewerSave, CaughtUp: t.Size}.CanWrite())
	}
	p := s.proposals[at/2]
	if !at.pending() || p.former == 0 {
		return at != 0 && enough(p.register)
	}
	return (m.skipNew || enough(p.register)) && (m.skipFormer || enough(p.former))
}

func (m model) start() (s state) {
	first := m.registers[0]
	s.proposals[0].register = first
	s.off.put(m.machines-1, m.twin)
	s.leaders[0] = leader{serving: true, at: founding, known: first, early: first, vouched: first, caughtUp: first, enrolled: first}
	for i := range m.machines {
		if first.has(i) {
			s.machines[i] = machine{promised: 1, at: founding, enrolled: true, caughtUp: true}
		}
	}
	return s
}

// exchange has a leader send its term, round and proposal to a machine, and take the answer. It returns what has gone wrong.
func (m model) exchange(s *state, who, i int) (wrong string) {
	l, d, term := &s.leaders[who], &s.machines[i], uint8(who+1)
	if s.off.has(i) {
		return ""
	}
	if d.at = max(d.at, l.at); d.promised > term {
		return ""
	}
	if d.promised = term; !l.serving && d.at > l.at { // The takeover starts again from the later proposal.
		if l.at = d.at; !m.keepAnswers {
			*l = leader{at: d.at}
		}
	}
	if l.serving && (l.vouched.has(i) || m.vouchAtOnce) {
		d.caughtUp, d.enrolled = true, true
	}
	l.known.put(i, true)
	l.answered.put(i, l.serving || l.early.has(i) || m.skipSecondRound)
	l.saved.put(i, l.serving && l.at.pending() && d.at == l.at)
	l.caughtUp.put(i, d.caughtUp)
	l.enrolled.put(i, d.enrolled)
	if !l.serving {
		m.takeOver(s, l)
		return ""
	}
	if m.suffice(s, l.at, false, l.answered, l.enrolled, l.caughtUp) {
		if l.vouched |= l.early; !s.proposals[l.at/2].changes.covers(l.owed) {
			return "a read misses a confirmed change"
		}
	}
	if l.at.pending() && m.suffice(s, l.at, true, l.saved, l.enrolled, l.caughtUp) {
		changes := s.proposals[l.at/2].changes
		if !changes.covers(s.confirmed) && !s.confirmed.covers(changes) {
			return "two leaders confirm changes without knowing of each other's"
		}
		l.at, l.saved, s.confirmed = l.at+1, 0, s.confirmed|changes
	}
	return ""
}

// takeOver makes the second leader's proposal if enough of the same runs have promised, and then answered another round.
func (m model) takeOver(s *state, l *leader) {
	if !m.suffice(s, l.at, true, l.answered, l.enrolled, l.caughtUp) {
		return
	}
	p := s.proposals[l.at/2]
	if p.changes.put(int(secondLeaders/2), true); !l.at.pending() {
		p.former = 0
	}
	l.serving, l.vouched, l.at, s.proposals[secondLeaders/2] = true, l.early, secondLeaders, p
}

// restart ends a machine's run, and starts another from some disk.
func (m model) restart(s *state, i int, disk machine) {
	disk.caughtUp = disk.caughtUp && m.trustRestarted
	s.machines[i] = disk
	s.faults++
	for who := range s.leaders {
		l := &s.leaders[who]
		l.known, l.early, l.vouched = l.known&^(1<<i), l.early&^(1<<i), l.vouched&^(1<<i)
	}
}

// mayBeOld reports whether the old disks, with one more, are still a minority of every register. One of two counts as a minority.
func (m model) mayBeOld(s *state, i int) bool {
	return !slices.ContainsFunc(m.registers, func(register set) bool {
		return count(m.disks(s.old|1<<i)&m.disks(register)) > max((count(register)-1)/2, min(count(register)-1, 1))
	})
}

// step is one thing that can happen.
type step struct {
	what     string
	who, arg int
}

// successors calls visit with each state that can follow s.
func (m model) successors(s state, visit func(step, state, string)) {
	for who, l := range s.leaders {
		for i := range m.machines {
			next := s
			wrong := m.exchange(&next, who, i)
			visit(step{"leader %d reaches machine %d", who + 1, i}, next, wrong)
		}
		next := s
		next.leaders[who].early, next.leaders[who].answered = l.known, 0
		if l.serving {
			next.leaders[who].owed = s.confirmed
		}
		if l.early != l.known || l.owed == 0 && !s.proposals[l.at/2].changes.covers(next.leaders[who].owed) {
			visit(step{"leader %d starts a round at position %d", who + 1, int(l.at)}, next, "")
		}
	}
	if at := s.leaders[0].at; !at.pending() && int(at/2)+1 < len(m.registers) {
		next, last, n := s, s.proposals[at/2], int(at/2)+1
		next.proposals[n] = proposal{m.registers[n], last.register, last.changes | 1<<n}
		next.leaders[0].at++
		visit(step{"leader %d proposes the register %05b", 1, int(m.registers[n])}, next, "")
	}
	if s.faults < m.faults {
		m.faultsOf(s, visit)
	}
}

func (m model) faultsOf(s state, visit func(step, state, string)) {
	for i, disk := range s.machines[:m.machines] {
		try := func(what string, disk machine, old bool) {
			next := s
			next.old.put(i, old || s.old.has(i))
			next.off.put(i, false)
			m.restart(&next, i, disk)
			visit(step{what, i, int(disk.at)}, next, "")
		}
		if s.off.has(i) {
			if i == 0 {
				continue
			}
			if m.mayBeOld(&s, i) {
				try("machine %d starts as a clone of machine 0 at position %d", s.machines[0], true)
			}
			next := s
			m.restart(&next, i, s.machines[0])
			m.restart(&next, 0, machine{})
			next.off, next.faults = 1, s.faults+1
			visit(step{"machine 0 moves to %d at position %d", i, int(s.machines[0].at)}, next, "")
			continue
		}
		try("machine %d restarts at position %d", disk, false)
		try("machine %d is wiped to position %d", machine{}, false)
		if !m.mayBeOld(&s, i) {
			continue
		}
		for at := founding; at <= min(disk.at, s.leaders[0].at); at++ {
			try("machine %d is rolled back to position %d", machine{promised: 1, at: at, enrolled: true, caughtUp: disk.caughtUp}, true)
		}
	}
}

// forget clears what can have no effect any more, so that states which differ only in that are visited once.
func (s *state) forget() {
	for who := range s.leaders {
		l := &s.leaders[who]
		if l.owed &^= s.proposals[l.at/2].changes; l.serving && l.owed == 0 && l.early == l.vouched {
			l.answered = 0
		}
		if who == 1 && l.serving && !l.at.pending() { // The second leader has done its work.
			*l = leader{serving: true, at: l.at}
		}
		l.caughtUp, l.enrolled = l.caughtUp&(l.answered|l.saved), l.enrolled&(l.answered|l.saved)
	}
}

// key packs a state. Machines that are on the same registers are sorted, so that states which differ only in their numbers share a key.
type key struct {
	machines       [maxMachines]uint32
	leaders        [2][3]uint8
	second         proposal
	confirmed, off set
	faults         uint8
}

func (m model) keyOf(s *state) (k key) {
	bit := func(b bool) uint32 {
		if b {
			return 1
		}
		return 0
	}
	for i, d := range s.machines[:m.machines] {
		packed := bit(m.twin && i == 0)<<1 | bit(m.twin && i == m.machines-1)
		for _, register := range m.registers {
			packed = packed<<1 | bit(register.has(i))
		}
		packed = (packed<<2|uint32(d.promised))<<3 | uint32(d.at)
		packed = packed<<3 | bit(d.enrolled)<<2 | bit(d.caughtUp)<<1 | bit(s.old.has(i))
		for _, l := range s.leaders {
			for _, flags := range [...]set{l.known, l.early, l.vouched, l.answered, l.saved, l.caughtUp, l.enrolled} {
				packed = packed<<1 | bit(flags.has(i))
			}
		}
		k.machines[i] = packed
	}
	slices.Sort(k.machines[:])
	for who, l := range s.leaders {
		k.leaders[who] = [3]uint8{uint8(bit(l.serving)), uint8(l.at), uint8(l.owed)}
	}
	k.second, k.confirmed, k.off, k.faults = s.proposals[secondLeaders/2], s.confirmed, s.off, s.faults
	return k
}

// checkTakeovers says what is wrong if some machines would be enough for a new leader, and lack a confirmed change.
func (m model) checkTakeovers(s *state) (wrong string) {
	var enrolled, caughtUp set
	for i, d := range s.machines {
		enrolled.put(i, d.enrolled)
		caughtUp.put(i, d.caughtUp)
	}
	for heard := range set(1 << m.machines) {
		var latest position
		for i, d := range s.machines {
			if heard.has(i) {
				latest = max(latest, d.at)
			}
		}
		if !s.proposals[latest/2].changes.covers(s.confirmed) && m.suffice(s, latest, true, heard, enrolled, caughtUp) {
			return fmt.Sprintf("a leader that hears the machines %05b loses a confirmed change", heard)
		}
	}
	return ""
}

// explore returns the number of states that it has visited, and the shortest history that goes wrong, if any does.
func (m model) explore() (states int, history string) {
	type visit struct {
		from int32
		step step
	}
	queue, visits := []state{m.start()}, []visit{{}}
	seen := map[key]bool{m.keyOf(&queue[0]): true}
	for n := 0; n < len(queue) && history == ""; n++ {
		m.successors(queue[n], func(last step, next state, wrong string) {
			next.forget()
			k := m.keyOf(&next)
			if history != "" || wrong == "" && seen[k] {
				return
			}
			seen[k], queue, visits = true, append(queue, next), append(visits, visit{int32(n), last})
			if wrong == "" {
				wrong = m.checkTakeovers(&next)
			}
			if wrong != "" {
				lines := []string{wrong}
				for i := int32(len(queue) - 1); i != 0; i = visits[i].from {
					lines = append(lines, fmt.Sprintf(visits[i].step.what, visits[i].step.who, visits[i].step.arg))
				}
				slices.Reverse(lines)
				history = strings.Join(lines, "\n")
			}
		})
	}
	return len(queue), history
}

var (
	three    = scenario{name: "three", machines: 3, registers: []set{0b111, 0b111}, faults: 2}
	four     = scenario{name: "four", machines: 4, registers: []set{0b1111, 0b1111}, faults: 1}
	five     = scenario{name: "five", machines: 5, registers: []set{0b11111, 0b11111}, faults: 1}
	shrink   = scenario{name: "three to two", machines: 3, registers: []set{0b111, 0b011, 0b011}, faults: 1}
	grow     = scenario{name: "one to three", machines: 3, registers: []set{0b001, 0b111, 0b111}, faults: 1}
	replace  = scenario{name: "one replaced", machines: 4, registers: []set{0b0111, 0b1011, 0b1011}}
	disjoint = scenario{name: "all replaced", machines: 4, registers: []set{0b0011, 0b1100, 0b1100}}
	move     = scenario{name: "move or clone", machines: 4, registers: []set{0b0111, 0b1110}, faults: 1, twin: true}
)

func TestNoHistoryOfASmallSiteLosesAConfirmedChange(t *testing.T) {
	for _, s := range []scenario{three, four, five, shrink, grow, replace, disjoint, move} {
		t.Run(s.name, func(t *testing.T) {
			s.faults += uint8(*moreFaults)
			states, history := model{scenario: s}.explore()
			if t.Logf("%d states", states); history != "" {
				t.Error(history)
			}
		})
	}
}

func TestEveryWeakerRuleLosesOne(t *testing.T) {
	for name, m := range map[string]model{
		"one fewer saves":                                       {four, flaw{fewerSave: 1, fewerCaughtUp: 1}},
		"one fewer answers after a restart":                     {three, flaw{fewerAnswer: 1}},
		"one fewer is caught up":                                {three, flaw{fewerCaughtUp: 1}},
		"a restarted voter counts as caught up":                 {three, flaw{trustRestarted: true}},
		"an empty disk counts":                                  {three, flaw{countEmpty: true}},
		"a takeover has no second round":                        {three, flaw{skipSecondRound: true}},
		"a voter is caught up without a round":                  {three, flaw{vouchAtOnce: true}},
		"a change needs only the new register":                  {disjoint, flaw{skipFormer: true}},
		"a change needs only the former one":                    {disjoint, flaw{skipNew: true}},
		"a takeover keeps answers from before a later proposal": {grow, flaw{keepAnswers: true}},
		"a clone is caught up at any address":                   {move, flaw{ignoreAddress: true}},
	} {
		t.Run(name, func(t *testing.T) {
			states, history := m.explore()
			if t.Logf("after %d states:\n%s", states, history); history == "" {
				t.Error("the model finds nothing wrong")
			}
		})
	}
}
