package ranges

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/rows"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/node/window"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/transport"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

// This file runs the real windows, seats, routes and relays of many machines, in a synctest bubble. Only the network is made up. Pieces
// have no bytes. At each tick, messages arrive, and the links share the machines' ports fairly, as TCP would. Nothing is lost, and
// computing takes no time.

// scenario is some machines with no disk, which stream one release from a few holders.
type scenario struct {
	readers, holders int
	files            int
	fileSize, memory int64
	// rate is each port's, in bytes a second each way.
	rate float64
	// spread is within how many floors the readers start.
	spread float64
	// rackSize, if set, puts the readers in racks.
	rackSize int
	// wants, if set, says which pieces a reader reads.
	wants func(reader, file, piece int) bool
	// fault, if set, is called after a third of the floor. It may change the machines, of which the holders come first.
	fault func([]*machine)
}

// outcome is what a scenario has cost. Each reader's figures are over its own floor, or over what it wanted.
type outcome struct {
	// waits are those of the readers with no fault, sorted. Over is the seconds by which the worst missed its floor.
	waits []float64
	over  float64
	// received is the most that any of those readers received.
	received float64
	// fromHolders and intoRacks count copies of the release. The second is for the average rack.
	fromHolders, intoRacks float64
}

func (o outcome) worst() float64 { return o.waits[len(o.waits)-1] }

func (o outcome) String() string {
	n := len(o.waits)
	return fmt.Sprintf("wait over floor: median %.2f, 90%% %.2f, worst %.2f (%.1f s over); most received %.2f; holders sent %.2f copies; a rack took %.2f",
		o.waits[n/2], o.waits[n*9/10], o.worst(), o.over, o.received, o.fromHolders, o.intoRacks)
}

type network struct {
	scenario
	tick     time.Duration
	machines []*machine
	byAddr   map[wire.Addr]*machine

	mu       sync.Mutex // guards what follows, and the fields of each machine and link
	seating  rows.Seating
	messages []letter
	sending  []*link
	crossed  float64
}

type letter struct {
	to      *link
	message wire.Message
}

type machine struct {
	*network
	addr    wire.Addr
	rack    string
	service *Service // nil for a holder
	rate    float64
	// silent is when the machine stopped sending and receiving, or zero.
	silent         time.Time
	sent, received float64
	up, down       port
}

// port is what one way of a machine's port has left in a tick, and how many links still want some.
type port struct {
	left  float64
	links int
}

// link is one end of a connection.
type link struct {
	wire.Link
	owner    *machine
	other    *link
	closed   bool
	uploads  []*simulatedUpload
	progress float64
}

type simulatedUpload struct {
	id   uint32
	left float64
}

func (l *link) Peer() wire.Addr { return l.other.owner.addr }

func (l *link) Send(m wire.Message) {
	l.owner.mu.Lock()
	defer l.owner.mu.Unlock()
	l.owner.messages = append(l.owner.messages, letter{l.other, m})
}

func (l *link) Progress() int64 {
	l.owner.mu.Lock()
	defer l.owner.mu.Unlock()
	return int64(l.progress)
}

func (l *link) Close() {
	l.owner.mu.Lock()
	defer l.owner.mu.Unlock()
	l.closed, l.other.closed, l.other.uploads = true, true, nil
}

func (m *machine) dial(to wire.Addr, _ string) wire.Link {
	near := &link{owner: m}
	near.other = &link{owner: m.byAddr[to], other: near}
	return near
}

func (m *machine) findHolders(context.Context, *wire.FindHolders) (found wire.Holders, _ error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, holder := range m.machines[:m.holders] {
		if m.present(holder.addr) {
			found.Addrs = append(found.Addrs, holder.addr)
		}
	}
	return found, nil
}

func (m *machine) takeSeat(_ context.Context, q *wire.TakeSeat) (wire.Seat, error) {
	time.Sleep(2 * m.tick)
	m.mu.Lock()
	defer m.mu.Unlock()
	return *m.seating.Seat(time.Now(), m.addr, m.rack, q, m.present), nil
}

// present is the coordinator's view, which lags.
func (n *network) present(addr wire.Addr) bool {
	silent := n.byAddr[addr].silent
	return silent.IsZero() || time.Since(silent) < 2*time.Second
}

func (m *machine) upload(on wire.Link, r *wire.Request, _ transport.Source) {
	m.mu.Lock()
	defer m.mu.Unlock()
	l := on.(*link)
	if l.closed {
		return
	}
	if l.uploads = append(l.uploads, &simulatedUpload{r.ID, float64(r.Key.Layout().Length(r.Index))}); len(l.uploads) == 1 && !slices.Contains(m.sending, l) {
		m.sending = append(m.sending, l)
	}
}

// deliver hands over the messages of the last tick.
func (n *network) deliver() {
	n.mu.Lock()
	letters := slices.DeleteFunc(n.messages, func(l letter) bool {
		return l.to.closed || !l.to.owner.silent.IsZero() || !l.to.other.owner.silent.IsZero()
	})
	n.messages = nil
	for _, l := range letters {
		if cancel, ok := l.message.(*wire.Cancel); ok {
			l.to.uploads = slices.DeleteFunc(l.to.uploads, func(u *simulatedUpload) bool { return u.id == cancel.ID })
		}
	}
	n.mu.Unlock()
	for _, l := range letters {
		if to := l.to.owner; to.service != nil {
			to.service.Received(l.to, l.message)
		} else if request, ok := l.message.(*wire.Request); ok {
			to.upload(l.to, request, nil)
		}
	}
}

// move shares out one tick of every port, and hands over the pieces that are complete.
func (n *network) move() {
	type arrival struct {
		on *link
		id uint32
	}
	var arrivals []arrival
	n.mu.Lock()
	for _, m := range n.machines {
		if m.up.left = m.rate * n.tick.Seconds(); !m.silent.IsZero() {
			m.up.left = 0
		}
		m.down.left = m.up.left
	}
	shares := make([]float64, len(n.sending))
	for range 4 { // Each round offers what the others have left.
		for _, m := range n.machines {
			m.up.links, m.down.links = 0, 0
		}
		wants := func(l *link) bool { return len(l.uploads) > 0 && l.owner.up.left >= 1 && l.other.owner.down.left >= 1 }
		for _, l := range n.sending {
			if wants(l) {
				l.owner.up.links++
				l.other.owner.down.links++
			}
		}
		for i, l := range n.sending {
			if up, down := l.owner.up, l.other.owner.down; wants(l) {
				shares[i] = min(up.left/float64(up.links), down.left/float64(down.links))
			} else {
				shares[i] = 0
			}
		}
		for i, l := range n.sending {
			for shares[i] > 0 && len(l.uploads) > 0 {
				u := l.uploads[0]
				moved := min(shares[i], u.left)
				n.count(l, moved)
				if shares[i], u.left = shares[i]-moved, u.left-moved; u.left == 0 {
					l.uploads, arrivals = l.uploads[1:], append(arrivals, arrival{l.other, u.id})
				}
			}
		}
	}
	n.sending = slices.DeleteFunc(n.sending, func(l *link) bool { return len(l.uploads) == 0 })
	n.mu.Unlock()
	for _, a := range arrivals {
		a.on.owner.service.answer(a.on, a.id, reply{})
	}
}

func (n *network) count(l *link, bytes float64) {
	from, to := l.owner, l.other.owner
	from.up.left, from.sent = from.up.left-bytes, from.sent+bytes
	to.down.left, to.received = to.down.left-bytes, to.received+bytes
	if l.other.progress += bytes; from.rack != to.rack {
		n.crossed += bytes
	}
}

// load reads what a machine wants in order, as a program would, and returns how many bytes that was.
func (m *machine) load(ctx context.Context, reader int) (wanted float64) {
	seat, plan := m.service.TakeSeat(1), m.service.cfg.Window.NewPlan(nil)
	defer seat.Leave()
	defer plan.Close()
	time.Sleep(8 * m.tick) // It opens the files, and reads their headers.
	var reads []func() error
	for file := range m.files {
		key := source.Key{Kind: source.SHA256, Digest: manifest.Hash{byte(file), byte(file * 7)}, Size: m.fileSize}
		f := &File{service: m.service, key: key, search: wire.FindHolders{Key: key}, layer: make([]manifest.Hash, key.Layout().Pieces())}
		_ = f.refresh(ctx)
		pieces, _ := f.Pieces(ctx, seat, true)
		for piece := range f.layer {
			if length := key.Layout().Length(piece); m.wants == nil || m.wants(reader, file, piece) {
				plan.Expect(pieces, piece, length)
				wanted += float64(length)
				reads = append(reads, func() error {
					_, err := plan.Read(ctx, pieces, piece, length)
					return err
				})
			}
		}
	}
	for _, read := range reads {
		for read() != nil && ctx.Err() == nil {
		}
	}
	return wanted
}

// run must be called in a synctest bubble.
func (s scenario) run() outcome {
	ctx, cancel := context.WithCancel(context.Background())
	size := float64(s.files) * float64(s.fileSize)
	floor := time.Duration(size / s.rate * float64(time.Second))
	n := &network{scenario: s, byAddr: map[wire.Addr]*machine{}, tick: floor / time.Duration(s.files*manifest.LayoutOf(s.fileSize).Pieces())}
	for i := range s.holders + s.readers {
		m := &machine{network: n, addr: wiretest.Addr(i), rate: s.rate}
		if n.machines, n.byAddr[m.addr] = append(n.machines, m), m; i < s.holders {
			continue
		} else if s.rackSize > 0 {
			m.rack = fmt.Sprint((i - s.holders) / s.rackSize)
		}
		m.service = New(ctx, Config{Self: m.addr, Window: window.New(ctx, s.memory), Dial: m.dial, Serving: func() {}, Counted: func(int64, bool) {}})
		m.service.world = m
		defer m.service.Wait()
		defer m.service.cfg.Window.Wait()
	}
	defer cancel()
	if s.fault != nil {
		time.AfterFunc(floor/3, func() {
			n.mu.Lock()
			defer n.mu.Unlock()
			s.fault(n.machines)
		})
	}
	var o outcome
	ended, random := map[*machine]bool{}, rand.New(rand.NewPCG(1, 2))
	healthy := func(m *machine) bool { return m.silent.IsZero() && m.rate == s.rate }
	for i, m := range n.machines[s.holders:] {
		delay := time.Duration(random.Float64() * s.spread * float64(floor))
		m.service.work(func() {
			time.Sleep(delay)
			began := time.Now()
			wanted := m.load(ctx, i)
			n.mu.Lock()
			defer n.mu.Unlock()
			if ended[m] = true; healthy(m) {
				took := time.Since(began).Seconds()
				o.waits, o.over = append(o.waits, took*s.rate/wanted), max(o.over, took-wanted/s.rate)
				o.received = max(o.received, m.received/wanted)
			}
		})
	}
	for busy := true; busy; {
		time.Sleep(n.tick)
		n.deliver()
		n.move()
		n.mu.Lock()
		busy = slices.ContainsFunc(n.machines[s.holders:], func(m *machine) bool { return healthy(m) && !ended[m] })
		n.mu.Unlock()
	}
	slices.Sort(o.waits)
	for _, m := range n.machines[:s.holders] {
		o.fromHolders += m.sent / size
	}
	if s.rackSize > 0 {
		o.intoRacks = n.crossed / size * float64(s.rackSize) / float64(s.readers)
	}
	return o
}
