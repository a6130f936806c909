package names_test

import (
	"bytes"
	"container/heap"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/names"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// site simulates machines with their disks, the links between them, and a membership. A seed decides all that happens.
type site struct {
	*testing.T
	random   *rand.Rand
	now      time.Duration
	events   events
	serial   int
	machines []*machine
	// dialled counts links, sent and bytes count messages, and largest is the size of the largest.
	dialled, sent, bytes, largest int
	// onWrite, if set, sees each write as it starts.
	onWrite func(*machine, names.Write)
	// brisk makes links and disks very fast.
	brisk bool
	// outdated is [names.Site.Outdated].
	outdated []wire.Addr
	// seeds is [names.Site.Seeds].
	seeds []wire.Addr
	// barred is [names.Site.Barred].
	barred []wire.MachineID
}

type machine struct {
	*site
	cfg  names.Config
	disk names.Stored
	// full makes writes fail.
	full bool
	// slow is the longest that a write may take beyond the usual.
	slow time.Duration
	// off is set while it has no power, so that it does not even refuse connections.
	off bool
	// unroutable makes what cannot reach it fail at once.
	unroutable bool
	// pretender has it coordinate beside the real coordinator, and draw some members away.
	pretender bool
	// Machines with different sides cannot reach each other.
	side int
	// Nothing passes between it and shunned. If it is mute, it cannot dial.
	shunned *machine
	mute    bool
	*daemon // nil unless one runs
}

type daemon struct {
	*names.Replica
	machine *machine
	table   *table
	ends    []*end
	paused  bool
	backlog []func()
	answers map[uint64]func(answer []byte)
	writing *names.Write
	// coordinator is the one that the membership has given it.
	coordinator *machine
}

type event struct {
	at     time.Duration
	serial int
	run    func()
}

type events []event

func (e events) Len() int { return len(e) }
func (e events) Less(i, j int) bool {
	return e[i].at < e[j].at || e[i].at == e[j].at && e[i].serial < e[j].serial
}
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e *events) Push(x any)   { *e = append(*e, x.(event)) }
func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}

// newSite returns a site whose machines have yet to start.
func newSite(t *testing.T, seed uint64, size int) *site {
	s := &site{T: t, random: rand.New(rand.NewPCG(seed, 0))}
	for range size {
		s.add()
	}
	s.after(0, s.elect)
	return s
}

// add returns a new machine, which has yet to start.
func (s *site) add() *machine {
	m := &machine{site: s, cfg: names.Config{Self: wire.Voter{Addr: address(len(s.machines))}, Site: "here", GiveUpAfter: giveUpAfter}}
	m.wipe()
	s.machines = append(s.machines, m)
	return m
}

// wipe gives a machine a new, empty data folder.
func (m *machine) wipe() {
	m.disk, m.cfg.Self.Machine = names.Stored{}, wire.MachineID(m.random.Uint64())
}

func (m *machine) addr() wire.Addr { return m.cfg.Self.Addr }

const giveUpAfter = 10 * time.Minute

func address(i int) wire.Addr {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, byte(i >> 8), byte(i)}), 7400)
}

// delay returns how long a message or a write takes. One in some number is held up.
func (s *site) delay(usual time.Duration, oneIn int) time.Duration {
	switch {
	case s.brisk:
		return s.upTo(usual / 50)
	case s.random.IntN(oneIn) == 0:
		return s.upTo(200 * time.Millisecond)
	}
	return s.upTo(usual)
}

func (s *site) after(d time.Duration, run func()) {
	s.serial++
	heap.Push(&s.events, event{s.now + d, s.serial, run})
}

func (s *site) upTo(d time.Duration) time.Duration { return time.Duration(s.random.Int64N(int64(d))) }

// within runs until a condition holds, and reports false if that takes longer than d.
func (s *site) within(d time.Duration, holds func() bool) bool {
	for deadline := s.now + d; !holds(); {
		if s.now >= deadline {
			return false
		}
		s.run(10 * time.Millisecond)
	}
	return true
}

func (s *site) run(d time.Duration) {
	end := s.now + d
	for s.events[0].at <= end {
		e := heap.Pop(&s.events).(event)
		s.now = e.at
		e.run()
	}
	s.now = end
}

func (s *site) at(addr wire.Addr) *machine {
	if i := int(addr.Addr().As16()[14])<<8 | int(addr.Addr().As16()[15]); i < len(s.machines) && s.machines[i].addr() == addr {
		return s.machines[i]
	}
	if i := slices.IndexFunc(s.machines, func(m *machine) bool { return m.addr() == addr }); i >= 0 {
		return s.machines[i]
	}
	return &machine{off: true}
}

func (m *machine) awake() bool { return m.daemon != nil && !m.paused }

func (m *machine) reaches(other *machine) bool {
	return m.side == other.side && m.shunned != other && other.shunned != m || m == other
}

// elect stands in for the membership. Each side gets a coordinator, and each machine hears of it a while later.
func (s *site) elect() {
	s.after(200*time.Millisecond, s.elect)
	members, coordinators := map[int][]wire.Addr{}, map[int]*machine{}
	for _, m := range s.machines {
		if m.awake() {
			members[m.side] = append(members[m.side], m.addr())
			if c := coordinators[m.side]; c == nil || m.coordinator == m && c.coordinator != c {
				coordinators[m.side] = m
			}
		}
	}
	pretenders := slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return !m.pretender || !m.awake() })
	for _, m := range s.machines {
		if !m.awake() {
			continue
		}
		view, chosen := names.Site{Size: len(s.machines), Barred: s.barred, Seeds: s.seeds}, coordinators[m.side]
		for _, rival := range pretenders {
			if m.reaches(rival) && (rival == m || s.random.IntN(2) == 0) {
				chosen = rival
			}
		}
		if !m.reaches(chosen) {
			chosen = m
		}
		if m.coordinator != chosen && s.random.IntN(3) == 0 {
			if m.coordinator != nil {
				chosen = nil // It searches first.
			}
			m.coordinator = chosen
		}
		if m.coordinator != nil {
			view.Coordinator = m.coordinator.addr()
		}
		if m.coordinator == m {
			view.Members = slices.DeleteFunc(slices.Clone(members[m.side]), func(addr wire.Addr) bool {
				return addr != m.addr() && (coordinators[m.side] != m && !m.pretender || !m.reaches(s.at(addr)))
			})
			view.Majority, view.Outdated = 2*len(view.Members) > len(s.machines), s.outdated
		}
		m.do(func() { m.Observe(view) })
	}
}

// start starts a daemon in a fleet that uses names.
func (m *machine) start() {
	m.boot()
	m.do(m.Use)
}

func (m *machine) boot() {
	d := &daemon{machine: m, table: &table{}, answers: map[uint64]func([]byte){}}
	d.Replica = names.New(m.cfg, d.table, m.disk, d, rand.New(rand.NewPCG(m.random.Uint64(), 0)))
	m.daemon, m.off = d, false
	var tick func()
	tick = func() {
		d.do(func() {
			if !d.Idle() {
				d.Tick()
			}
			m.after(names.TickTime, tick)
		})
	}
	m.after(m.upTo(names.TickTime), tick)
}

// do runs an event of a daemon: now, after its pause, or never.
func (d *daemon) do(f func()) {
	switch {
	case d.machine.daemon != d:
	case d.paused:
		d.backlog = append(d.backlog, f)
	default:
		f()
		d.Flush()
	}
}

func (d *daemon) resume() {
	backlog := d.backlog
	d.paused, d.backlog = false, nil
	for _, f := range backlog {
		d.do(f)
	}
}

// kill ends the daemon, and its machine closes its links.
func (m *machine) kill() {
	ends := m.ends
	m.cutPower()
	m.off = false
	for _, e := range ends {
		e.hangUp()
	}
}

// cutPower ends the daemon in silence. A write that is under way may be lost, wholly or in part.
func (m *machine) cutPower() {
	if w := m.writing; w != nil && !m.full {
		switch m.random.IntN(3) {
		case 0:
			m.write(*w)
		case 1:
			m.write(names.Write{Records: w.Records[:m.random.IntN(len(w.Records)+1)], Note: m.disk.Note})
		}
	}
	m.daemon, m.off = nil, true
}

func (m *machine) write(w names.Write) {
	if m.disk.Note = w.Note; w.Adopts {
		m.disk.Provenance = wire.Original
	}
	if w.All != nil {
		m.disk.Records, m.disk.Lines, m.disk.Unsynced = w.All, len(w.All), nil
		return
	}
	m.disk.Records, m.disk.Lines = slices.Concat(m.disk.Records, w.Records), m.disk.Lines+len(w.Records)+1
}

func (d *daemon) Save(w names.Write) {
	m := d.machine
	if d.writing != nil {
		m.Fatal("two writes are under way")
	}
	if d.writing = &w; m.onWrite != nil {
		m.onWrite(m, w)
	}
	m.after(m.delay(5*time.Millisecond+m.slow, 10), func() {
		d.do(func() {
			if d.writing = nil; m.full {
				d.Saved(errors.New("no space left"))
				return
			}
			m.write(w)
			d.Saved(nil)
		})
	})
}

func (d *daemon) Answered(id uint64, answer []byte) {
	if then := d.answers[id]; then != nil {
		delete(d.answers, id)
		d.machine.after(0, func() { d.do(func() { then(answer) }) })
	}
}

// end is one end of a link. What it sends arrives in order, once the network lets it.
type end struct {
	wire.Link
	owner  *daemon
	remote *machine
	peer   wire.Addr
	other  *end // nil until the link is accepted
	// outbox has frames, and nil for the end of the link.
	outbox       [][]byte
	busy, closed bool
	dialledAt    time.Duration
}

func (d *daemon) Dial(peer wire.Addr, _ string, _ wire.Purpose) wire.Link {
	e := &end{owner: d, remote: d.machine.at(peer), peer: peer, dialledAt: d.machine.now}
	d.ends = append(d.ends, e)
	d.machine.dialled++
	return e
}

func (e *end) Peer() wire.Addr { return e.peer }
func (e *end) Site() string    { return "here" }

func (e *end) Send(m wire.Message) {
	s := e.owner.machine.site
	var frame bytes.Buffer
	if err := wire.Encode(&frame, m); err != nil {
		s.Fatal(err)
	}
	if !e.closed {
		s.sent, s.bytes, s.largest = s.sent+1, s.bytes+frame.Len(), max(s.largest, frame.Len())
		e.outbox = append(e.outbox, frame.Bytes())
		e.pump()
	}
}

func (e *end) Close() {
	e.hangUp()
	e.owner.machine.after(0, func() { e.owner.do(func() { e.owner.Closed(e) }) })
}

func (e *end) hangUp() {
	if !e.closed {
		e.closed, e.outbox = true, append(e.outbox, nil)
		e.pump()
	}
}

func (e *end) fail() {
	e.closed, e.outbox = true, nil
	e.owner.ends = slices.DeleteFunc(e.owner.ends, func(other *end) bool { return other == e })
	e.owner.do(func() { e.owner.Closed(e) })
}

func (e *end) pump() {
	if s := e.owner.machine.site; !e.busy && len(e.outbox) > 0 {
		e.busy = true
		s.after(s.delay(2*time.Millisecond, 200), e.deliver)
	}
}

func (e *end) deliver() {
	local := e.owner.machine
	blocked := e.remote.off || !local.reaches(e.remote) || e.other == nil && (local.mute || e.remote.daemon != nil && e.remote.paused)
	switch {
	case len(e.outbox) == 0 || local.off || blocked && e.closed && local.random.IntN(4) == 0:
		return
	case blocked && (e.remote.unroutable || e.other == nil && local.now > e.dialledAt+10*time.Second):
		e.fail()
	case blocked:
		local.after(local.upTo(2*time.Second), e.deliver)
		return
	case e.other == nil && e.remote.daemon == nil:
		e.fail()
	case e.other != nil && e.other.owner != e.remote.daemon:
		e.fail()
	default:
		e.arrive()
	}
	e.busy = false
	e.pump()
}

func (e *end) arrive() {
	local := e.owner.machine
	if e.other == nil {
		e.other = &end{owner: e.remote.daemon, remote: local, peer: local.addr(), other: e}
		e.remote.ends = append(e.remote.ends, e.other)
	}
	frame, to := e.outbox[0], e.other
	if e.outbox = e.outbox[1:]; frame == nil {
		to.fail()
		return
	}
	m, err := wire.Decode(frame[0], frame[wire.HeaderLength:])
	if err != nil {
		local.Fatal(err)
	}
	if !to.closed {
		to.owner.do(func() { to.owner.Receive(to, m) })
	}
}

// String describes the machines, for a failure.
func (s *site) String() string {
	text := fmt.Sprintf("at %v:", s.now)
	for _, m := range s.machines[:min(len(s.machines), 12)] {
		if text += fmt.Sprintf("\n%v side %d full %v", m.cfg.Self, m.side, m.full); m.daemon != nil {
			text += fmt.Sprintf(" paused %v coordinates %v saved %+v digest %x %+v",
				m.paused, m.coordinator == m, m.disk.Note.Latest.Position, m.table.Digest()&0xffff, m.Status())
		}
	}
	return text
}
