package names_test

import (
	"flag"
	"fmt"
	"maps"
	"math"
	"slices"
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
	// bad has the machines whose disks have been wiped or rolled back in this round, and lists the voters that it has had.
	bad   map[wire.Addr]bool
	lists [][]wire.Incarnation
	// images has the earlier states of each disk.
	images map[*machine][]names.Stored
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

// fault does something to a machine, which is often the leader or the coordinator, or to the whole site.
func (t *trial) fault() {
	m := t.any()
	switch aim := t.random.IntN(4); {
	case aim == 0 && m.daemon != nil && m.Status().Leader.IsValid():
		m = t.at(m.Status().Leader)
	case aim == 1 && m.daemon != nil && m.coordinator != nil:
		m = m.coordinator
	}
	switch kind := t.random.IntN(27); {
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
	case kind < 15:
		m.leave()
	case kind < 16:
		m.full = true
		t.spoil(m)
	case kind < 18:
		m.cutPower()
	default:
		m.kill()
		t.after(t.upTo(2*time.Second), func() { t.restart(m) })
	}
}

func (t *trial) stopAll() {
	stop := []func(*machine){(*machine).cutPower, (*machine).kill, (*machine).leave}[t.random.IntN(3)]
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
	p := w.Note.Position
	t.lists = append(t.lists, p.Voters, p.Outgoing)
	if delicate := w.Note.Floor != m.disk.Note.Floor || !slices.Equal(p.Voters, m.disk.Note.Position.Voters) ||
		len(p.Outgoing) != len(m.disk.Note.Position.Outgoing); delicate && t.random.IntN(20) == 0 {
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

// spoil counts a machine's disk as bad, unless the bad ones would be most of some voters. Then its disk must work.
func (t *trial) spoil(m *machine) bool {
	for _, voters := range t.lists {
		bad := 0
		for _, v := range voters {
			if t.bad[v.Addr] || v.Addr == m.cfg.Self {
				bad++
			}
		}
		if 2*bad > len(voters) {
			m.full = false
			return false
		}
	}
	t.bad[m.cfg.Self] = true
	return true
}

func (t *trial) restart(m *machine) {
	if m.daemon != nil {
		return
	}
	if images := t.images[m]; t.stormy && len(t.bad) < (len(t.machines)-1)/2 && t.random.IntN(2) == 0 && t.spoil(m) {
		kept := t.random.IntN(len(images) + 1)
		if m.disk, t.images[m] = (names.Stored{}), images[:kept]; kept > 0 {
			m.disk = images[kept-1]
		}
	}
	m.start()
}

func (t *trial) mend() {
	for _, m := range t.machines {
		if m.side, m.shunned, m.mute, m.full = 0, nil, false, false; m.daemon != nil {
			m.resume()
		}
		t.restart(m)
	}
}

// round has faults for a while, and then wants the site to heal by itself.
func (t *trial) round() {
	t.stormy, t.bad, t.lists = true, map[wire.Addr]bool{}, [][]wire.Incarnation{t.machines[0].Position().Voters}
	gap := []time.Duration{30 * time.Millisecond, 500 * time.Millisecond, 3 * time.Second}[t.random.IntN(3)]
	for _, m := range t.machines {
		m.unroutable = t.random.IntN(4) == 0
		m.slow = time.Duration(t.random.IntN(3)/2) * t.upTo(2*time.Second)
	}
	for range 20 {
		t.fault()
		t.run(t.upTo(2 * gap))
		m := t.any()
		t.images[m] = append(t.images[m], m.disk)
	}
	t.stormy = false
	for _, m := range t.machines {
		m.slow = 0
	}
	for range 5 { // Machines that are leaving end meanwhile.
		t.mend()
		t.run(time.Second)
	}
	t.mend()
	t.settle(t.machines...)
}

func runTrial(t *testing.T, seed uint64) *trial {
	size := 2 + int(seed%7)
	tr := &trial{site: newSite(t, seed, size, 1+int(seed/7%3)), images: map[*machine][]names.Stored{}}
	tr.onWrite = tr.sawWrite
	for i, m := range tr.machines {
		m.cfg.Rack, m.cfg.BootstrapExpect = fmt.Sprint(i%3), size/2+1
		m.start()
	}
	tr.settle(tr.machines...)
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

// The faults are crashes, power cuts, goodbyes, splits, firewalls, pauses, full disks, and wiped or rolled-back minorities of the voters.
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

// settle waits until some machines, and no others, have as many voters as they should, and have saved one table.
func (s *site) settle(machines ...*machine) {
	s.Helper()
	want := min(len(machines), 5)
	if want == 4 {
		want = 3
	}
	s.await("the voters settle", func() bool {
		first := machines[0].Position()
		return len(first.Voters) == want && len(first.Outgoing) == 0 && !slices.ContainsFunc(machines, func(m *machine) bool {
			return m.Position().After(first) || first.After(m.disk.Note.Position) || !m.Status().Leader.IsValid() ||
				m.table.Digest() != machines[0].table.Digest()
		}) && !slices.ContainsFunc(first.Voters, func(v wire.Incarnation) bool {
			return !slices.Contains(machines, s.at(v.Addr)) || !s.at(v.Addr).Runs(v)
		})
	})
}

func (s *site) await(what string, holds func() bool) {
	s.Helper()
	if !s.within(30*time.Second, holds) {
		s.Fatalf("timed out before %s, %v", what, s)
	}
}
