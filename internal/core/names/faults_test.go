package names_test

import (
	"flag"
	"fmt"
	"maps"
	"math"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/kettle-swarm/kettle/internal/core/names"
	"github.com/kettle-swarm/kettle/internal/wire"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "the first seed of TestHistoriesAreLinearizableUnderFaults")
	seedCount = flag.Uint64("seeds", 21, "how many seeds it tries")
)

type verb int

const (
	publish verb = iota
	unpublish
	resolve
)

type call struct {
	verb         verb
	tag, content string
}

// outcome is nil in a history if the caller never heard it.
type outcome struct {
	accepted bool
	binding
}

// tagModel is what one machine that never failed would answer.
var tagModel = porcupine.NondeterministicModel{
	Partition: func(history []porcupine.Operation) [][]porcupine.Operation {
		byTag := map[string][]porcupine.Operation{}
		for _, op := range history {
			byTag[op.Input.(call).tag] = append(byTag[op.Input.(call).tag], op)
		}
		return slices.Collect(maps.Values(byTag))
	},
	Init: func() []any { return []any{binding{}} },
	Step: func(state, input, output any) []any {
		b, c := state.(binding), input.(call)
		next, want := b, outcome{}
		switch {
		case c.verb == resolve:
			want.binding = b
		case c.verb == unpublish:
			next.live = false
		case b.content == "" || b.content == c.content:
			next, want.accepted = binding{c.content, true}, true
		}
		switch output {
		case nil:
			return []any{b, next}
		case want:
			return []any{next}
		}
		return nil
	},
}

// trial is a site under faults, with clients that record what they ask and hear.
type trial struct {
	*site
	history []porcupine.Operation
	clock   int64
	// old has the disks that have been rolled back or cloned in this round. The register has at least fewest voters throughout it.
	old    map[wire.MachineID]bool
	fewest int
	// images has the earlier states of each disk.
	images map[wire.MachineID][]names.Stored
	// clones are switched off for good at the end of the round.
	clones []*machine
	// moves counts the addresses that have been used up, and recoveries the rounds that needed the operator.
	moves, recoveries int
	// wiped is set if a disk has been lost in this round.
	wiped  bool
	stormy bool
}

func (t *trial) any() *machine { return t.machines[t.random.IntN(len(t.machines))] }

// work makes one call, on one of the few newest tags or on any.
func (t *trial) work() {
	t.after(t.upTo(100*time.Millisecond), t.work)
	m := t.any()
	newest := int(t.now / (400 * time.Millisecond))
	c := call{verb: verb(min(t.random.IntN(4), 2)), tag: fmt.Sprint("v", newest-t.random.IntN(3))}
	if t.random.IntN(3) == 0 {
		c.tag = fmt.Sprint("v", t.random.IntN(newest+1))
	}
	if c.verb == publish {
		c.content = fmt.Sprint("content", t.random.IntN(2))
	}
	if m.awake() && len(m.answers) < 4 {
		t.call(m, c)
	}
}

func (t *trial) call(m *machine, c call) {
	t.clock++
	i := len(t.history)
	t.history = append(t.history, porcupine.Operation{Input: c, Call: t.clock, Return: math.MaxInt64})
	done := func(o outcome) {
		t.clock++
		t.history[i].Output, t.history[i].Return = o, t.clock
	}
	switch c.verb {
	case publish:
		m.publish(c.tag, c.content, func(ok bool) { done(outcome{accepted: ok}) })
	case unpublish:
		m.unpublish(c.tag, func() { done(outcome{}) })
	case resolve:
		m.resolve(c.tag, func(b binding) { done(outcome{binding: b}) })
	}
}

// fault does something to a machine, which is often the coordinator, or to the whole site.
func (t *trial) fault() {
	m := t.any()
	if t.random.IntN(2) == 0 && m.daemon != nil && slices.Contains(t.machines, m.coordinator) {
		m = m.coordinator
	}
	switch kind := t.random.IntN(30); {
	case kind == 29:
		t.clone(m)
	case kind == 28 && m.daemon != nil && len(t.old) <= 1:
		t.fewest = min(t.fewest, 2)
		m.do(func() { m.GiveUp() })
	case kind == 27 && m.daemon != nil && len(t.old) == 0:
		t.fewest = 1
		m.do(func() { m.SetDrained(true) })
	case kind == 26:
		m.mute = true
	case kind >= 24:
		m.shunned = t.any()
	case kind < 2:
		t.split()
	case kind < 6:
		t.mend()
	case kind < 7:
		t.stopAll()
	case kind < 9:
		m.side = 2
	case m.daemon == nil:
		t.restart(m)
	case m.paused:
		m.resume()
	case kind < 12:
		m.paused = true
	case kind < 14:
		m.pretender = true
	case kind < 16:
		m.full = true
	case kind < 18:
		m.cutPower()
	default:
		m.kill()
		t.after(t.upTo(2*time.Second), func() { t.restart(m) })
	}
}

func (t *trial) stopAll() {
	stop := []func(*machine){(*machine).cutPower, (*machine).kill}[t.random.IntN(2)]
	spread := t.upTo(time.Second) * time.Duration(t.random.IntN(2))
	for _, m := range t.machines {
		t.after(t.upTo(spread+1), func() {
			if m.daemon != nil && t.stormy {
				stop(m)
			}
		})
		t.after(spread+t.upTo(3*time.Second), func() { t.restart(m) })
	}
}

// sawWrite may set a fault on the heels of a change of voters, or of a promise.
func (t *trial) sawWrite(m *machine, w names.Write) {
	was, now := m.disk.Note, w.Note
	if delicate := now.Promised != was.Promised || now.Latest.Register.ID != was.Latest.Register.ID; delicate && t.random.IntN(20) == 0 {
		t.after(t.upTo(10*time.Millisecond+m.slow), func() {
			if t.stormy {
				[]func(){t.fault, t.stopAll, t.split}[t.random.IntN(3)]()
			}
		})
	}
}

func (t *trial) split() {
	for _, m := range t.machines {
		m.side = t.random.IntN(2)
	}
}

// mayBeOld counts a machine's disk as old, unless the old ones could then be half of a register. One of two is allowed.
func (t *trial) mayBeOld(m *machine) bool {
	id := m.cfg.Self.Machine
	if !t.old[id] && len(t.old)+1 > max((t.fewest-1)/2, min(t.fewest-1, 1)) {
		return false
	}
	t.old[id] = true
	return true
}

// restart starts a machine that is off. In a storm it may have another address, or an old or empty disk, or have lost its table alone.
func (t *trial) restart(m *machine) {
	if m.daemon != nil {
		return
	}
	switch images, kind := t.images[m.cfg.Self.Machine], t.random.IntN(16); {
	case !t.stormy:
	case kind < 6 && len(images) > 0 && t.mayBeOld(m):
		m.disk = images[t.random.IntN(len(images))]
		t.wiped = t.wiped || !m.disk.Note.Enrolled // An image from before its first vote counts as empty.
	case kind == 6 && t.mayLose(m):
		m.wipe()
	case kind == 7 && t.mayLose(m):
		m.disk = names.Stored{}
	case kind == 8:
		t.moves++
		m.cfg.Self.Addr = address(1000 + t.moves)
	}
	m.start()
}

// mayLose allows one disk to be lost in a round, in place of an old one. So a copy of every confirmed change survives.
func (t *trial) mayLose(m *machine) bool {
	if t.wiped || len(t.old) > 0 {
		return false
	}
	t.wiped = true
	return t.mayBeOld(m)
}

// clone starts a second machine from an image of a disk, while the first may still run.
func (t *trial) clone(original *machine) {
	if t.stormy && len(t.clones) == 0 && t.mayBeOld(original) {
		m := t.add()
		m.cfg.Self.Machine, m.disk, m.side = original.cfg.Self.Machine, original.disk, t.random.IntN(2)
		t.clones = append(t.clones, m)
		m.start()
	}
}

func (t *trial) mend() {
	for _, m := range t.machines {
		if m.side, m.shunned, m.mute, m.full, m.pretender = 0, nil, false, false, false; m.daemon != nil {
			m.resume()
			m.do(func() { m.SetDrained(false) })
		}
		t.restart(m)
	}
}

// round has faults for a while, and then wants the site to heal. It may need the operator only if a disk was lost or cloned.
func (t *trial) round() {
	t.stormy, t.wiped, t.old = true, false, map[wire.MachineID]bool{}
	t.fewest, t.images = len(t.machines[0].Status().Voters), map[wire.MachineID][]names.Stored{}
	gap := []time.Duration{30 * time.Millisecond, 500 * time.Millisecond, 3 * time.Second}[t.random.IntN(3)]
	for _, m := range t.machines {
		m.unroutable = t.random.IntN(4) == 0
		m.slow = time.Duration(t.random.IntN(3)/2) * t.upTo(2*time.Second)
	}
	for range 20 {
		t.fault()
		t.run(t.upTo(2 * gap))
		m := t.any()
		t.images[m.cfg.Self.Machine] = append(t.images[m.cfg.Self.Machine], m.disk)
	}
	t.stormy = false
	for _, m := range t.machines {
		m.slow = 0
	}
	for range 10 { // Restarts and links that were under way end meanwhile.
		t.mend()
		t.run(time.Second)
	}
	if m := t.machines[0]; (t.wiped || len(t.clones) > 0) && !t.within(20*time.Second, m.isHealthy) {
		t.recoveries++
		if refusal := m.recover(m.missing()...); refusal != "" {
			t.Fatal(refusal, t)
		}
	}
	for _, m := range t.clones {
		t.retire(m)
	}
	t.clones = nil
	t.machines[0].must("give-up", t.machines[0].GiveUp) // Voters that were wiped or have moved may have had no successor.
	t.settle(t.machines...)
}

// retire drains a machine, and removes it.
func (t *trial) retire(m *machine) {
	m.do(func() { m.SetDrained(true) })
	t.await("the clone is off the register", func() bool { return m.isHealthy() && !m.Votes() })
	m.kill()
	t.machines = t.machines[:len(t.machines)-1]
}

func runTrial(t *testing.T, seed uint64) *trial {
	tr := &trial{site: newSite(t, seed, []int{2, 3, 3, 4, 5, 7, 12}[seed%7])}
	tr.onWrite = tr.sawWrite
	for i, m := range tr.machines {
		m.cfg.Self.Rack = fmt.Sprint(i % int(1+seed/7%3))
	}
	tr.found()
	tr.work()
	for range 4 {
		tr.round()
	}
	for _, op := range slices.Clone(tr.history) {
		if op.Input.(call).verb == publish {
			tr.call(tr.any(), call{verb: resolve, tag: op.Input.(call).tag})
		}
	}
	tr.run(2 * time.Second)
	return tr
}

// The faults are crashes, power cuts, splits, firewalls, pauses, rival coordinators, full disks, drains, give-ups, moves, wipes, and
// rolled-back or cloned minorities of the voters.
func TestHistoriesAreLinearizableUnderFaults(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			history := slices.DeleteFunc(runTrial(t, seed).history, func(op porcupine.Operation) bool {
				return op.Output == nil && op.Input.(call).verb == resolve
			})
			if len(history) < 200 {
				t.Errorf("only %d calls were made", len(history))
			}
			for _, ops := range tagModel.Partition(history) {
				if !porcupine.CheckOperations(tagModel.ToModel(), ops) {
					t.Fatalf("the history of a tag is not linearizable:\n%+v", ops)
				}
			}
		})
	}
}

func TestATrialReplaysFromItsSeed(t *testing.T) {
	first, second := runTrial(t, 5), runTrial(t, 5)
	if first.sent != second.sent || !slices.Equal(first.history, second.history) {
		t.Errorf("one run sent %d messages, and the other %d", first.sent, second.sent)
	}
}

// found starts every machine, runs `kettle init`, and lets the site settle.
func (s *site) found() *site {
	s.Helper()
	for _, m := range s.machines {
		m.start()
	}
	s.run(2 * time.Second)
	s.machines[0].init()
	s.settle(s.machines...)
	return s
}

// must makes a request, and returns its answer.
func (m *machine) must(what string, ask func() uint64) (answer []byte) {
	m.Helper()
	done := false
	m.do(func() { m.answers[ask()] = func(a []byte) { answer, done = a, true } })
	m.await(what+" is answered", func() bool { return done })
	return answer
}

func (m *machine) recover(lost ...wire.Addr) (refusal string) {
	m.Helper()
	return string(m.must("recover", func() uint64 { return m.Recover(time.UnixMilli(m.now.Milliseconds()), lost) }))
}

// missing returns the addresses that a machine's warning tells the operator to give to `kettle recover`.
func (m *machine) missing() (addrs []wire.Addr) {
	_, hosts, _ := strings.Cut(m.Status().Trouble, "`kettle recover --lost ")
	for host := range strings.FieldsSeq(strings.TrimSuffix(hosts, "`")) {
		addrs = append(addrs, netip.MustParseAddrPort(host))
	}
	return addrs
}

func (m *machine) isHealthy() bool { return m.Status().Leader.IsValid() && m.Status().Trouble == "" }

// settle waits until some machines have saved one table, and for a while have had one register, with no other machine on it.
func (s *site) settle(machines ...*machine) {
	s.Helper()
	var register uint64
	var since time.Duration
	s.await("the voters settle", func() bool {
		first := machines[0].disk.Note.Latest
		equal := !slices.ContainsFunc(machines, func(m *machine) bool {
			return m.disk.Note.Latest.Position != first.Position || !m.isHealthy() || m.table.Digest() != machines[0].table.Digest()
		})
		if first.Register.ID != register {
			register, since = first.Register.ID, s.now
		}
		return equal && !first.Position.Pending && s.now-since > 2*time.Second && !slices.ContainsFunc(first.Register.Voters, func(v wire.Voter) bool {
			return !slices.Contains(machines, s.at(v.Addr)) || s.at(v.Addr).cfg.Self != v
		})
	})
}

func (s *site) await(what string, holds func() bool) {
	s.Helper()
	if !s.within(30*time.Second, holds) {
		s.Fatalf("timed out before %s, %v", what, s)
	}
}
