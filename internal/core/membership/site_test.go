package membership_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/membership"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

const (
	tick      = 50 * time.Millisecond
	deadAfter = 4 * settle
	splitWait = 8 * settle
	// settle is ample for any election, and far less than deadAfter.
	settle = 10 * time.Second
)

// network joins elections by links that deliver in the next tick. It stands in for
// the member only so far as to send and acknowledge reports, and to open terms.
type network struct {
	now   time.Time
	nodes []*node // in order of succession
	pipes []*pipe
	cut   func(from, to *node) bool
	// rejects makes the cut refuse connections, as a firewall may.
	rejects bool
	// majorityOnly keeps every minority from going on.
	majorityOnly bool
	folders      wire.MachineID // how many there have been
}

type node struct {
	*membership.Election
	net        *network
	cfg        membership.Config
	disk       folder
	exited     bool
	cannotDial bool
	keeps      uint64    // as in wire.Report
	stopBy     time.Time // when it gives up its goodbye
	// lag is how long a write takes. Queued are the records that wait for one, and written is when the first of them is saved.
	lag     time.Duration
	queued  []membership.Record
	written time.Time
	drained bool
}

// folder is a data folder. Its machine is drawn at its first start.
type folder struct {
	membership.Record
	machine wire.MachineID
}

func (n *node) newElection() *membership.Election {
	if n.disk.machine == 0 {
		n.net.folders++
		n.disk.machine = n.net.folders
	}
	n.cfg.Machine = n.disk.machine
	return membership.NewElection(n.net.now, n.cfg, n, n.disk.Record)
}

// pipe is one direction of a link.
type pipe struct {
	from, to  *node
	near, far *wiretest.Link
	ended     bool // its sender has been told of the link's end
}

func (n *node) Dial(peer wire.Addr, name string, purpose wire.Purpose) wire.Link {
	other := n.net.nodes[slices.IndexFunc(n.net.nodes, func(o *node) bool { return o.cfg.Self == peer })]
	near, far := wiretest.NewLink(peer, name, purpose), wiretest.NewLink(n.cfg.Self, name, purpose)
	if n.cannotDial && other != n {
		return near
	}
	n.net.pipes = append(n.net.pipes, &pipe{from: n, to: other, near: near, far: far}, &pipe{from: other, to: n, near: far, far: near})
	return near
}

// boot starts nodes at once. All are given the same seeds, by place in the line.
func boot(size int, seeds ...int) *network {
	net := &network{now: time.Unix(1e9, 0), cut: func(_, _ *node) bool { return false }}
	for i := range size {
		cfg := membership.Config{Self: wiretest.Addr(i), Name: "a", DeadAfter: deadAfter, SplitWait: splitWait, RestartGrace: 2 * settle}
		cfg.GiveUpAfter = membership.Forever
		net.nodes = append(net.nodes, &node{net: net, cfg: cfg, keeps: uint64(i + 1)})
	}
	slices.SortFunc(net.nodes, func(a, b *node) int { return cmp.Compare(membership.Rank(a.cfg.Self), membership.Rank(b.cfg.Self)) })
	for _, n := range net.nodes {
		for _, seed := range seeds {
			n.cfg.Seeds = append(n.cfg.Seeds, net.nodes[seed].cfg.Self)
		}
		n.Election = n.newElection()
	}
	return net
}

func (net *network) pass(d time.Duration) {
	for range d / tick {
		net.now = net.now.Add(tick)
		for _, p := range slices.Clone(net.pipes) {
			net.carry(p)
		}
		net.pipes = slices.DeleteFunc(net.pipes, func(p *pipe) bool { return p.ended && len(p.near.Sent) == 0 && p.far.Closed })
		for _, n := range net.nodes {
			if n.exited {
				continue
			}
			n.save()
			n.SetRetired(n.drained && n.keeps == 0)
			if n.exited = n.Left(); n.exited {
				for len(n.queued) > 0 {
					n.write()
				}
				continue
			}
			if r := n.Roster(); r != nil && net.majorityOnly {
				r.NeverGoOn(net.now)
			}
			if n.Tick(net.now); n.Session() != nil && net.now.UnixMilli()%200 == 0 {
				n.Session().Send(&wire.Report{Term: n.Term(), Roster: n.Stamp(), Saving: n.Saving(), Keeps: n.keeps, Drained: n.drained})
			}
			n.SayGoodbye()
			if r := n.Roster(); r != nil {
				r.Coverage().Review(net.now, noBudget{})
				if !r.TallyIsRight() {
					panic("the running counts are wrong")
				}
			}
			n.Flush()
		}
	}
}

// save is the disk's part in a tick. As in the daemon, only the latest record waits behind a write.
func (n *node) save() {
	for {
		if record, changed := n.Unsaved(); changed {
			if len(n.queued) == 0 {
				n.written = n.net.now.Add(n.lag)
			}
			n.queued = append(n.queued[:min(len(n.queued), 1)], record)
		}
		// A node that has never saved a roster looks wiped after a crash, and other tests are about that.
		if len(n.queued) == 0 || n.net.now.Before(n.written) && len(n.disk.Members) > 0 {
			return
		}
		n.Saved(n.net.now, n.write())
	}
}

func (n *node) write() (serial uint64) {
	record := n.queued[0]
	if n.queued, n.written = n.queued[1:], n.net.now.Add(n.lag); !record.Guess {
		n.disk.Record = record
	}
	return record.Serial
}

func (net *network) carry(p *pipe) {
	cause := wire.Broken
	switch {
	case p.from != p.to && net.cut(p.from, p.to) && !net.rejects:
		if p.near.Closed {
			p.near.Sent = nil
		}
	case p.to.exited || (p.from != p.to && net.cut(p.from, p.to)):
		p.near.Sent, p.near.Closed, p.far.Closed, cause = nil, true, true, wire.Refused
	default:
		sent := p.near.Sent
		p.near.Sent = nil
		for _, m := range sent {
			if !p.far.Closed {
				p.to.receive(p.far, m)
			}
		}
		p.far.Closed = p.far.Closed || p.near.Closed
	}
	if p.near.Closed && !p.ended {
		if p.ended = true; !p.from.exited {
			p.from.Closed(net.now, p.near, cause)
		}
	}
}

func (n *node) receive(link wire.Link, m wire.Message) {
	if bundle, ok := m.(*wire.Bundle); ok {
		for session, m := range n.Unbundle(n.net.now, link, bundle) {
			n.coordinate(session, m)
		}
	} else if !n.Receive(n.net.now, link, m) {
		n.coordinate(link, m)
	}
}

func (n *node) coordinate(link wire.Link, m wire.Message) {
	if n.Roster() == nil || n.Roster().Sender(link) == nil {
		return
	}
	switch m := m.(type) {
	case *wire.Goodbye:
		n.Roster().Goodbye(n.net.now, n.Roster().Sender(link))
	case *wire.Report:
		n.Roster().Reported(n.net.now, n.Roster().Sender(link), m)
	}
}

type noBudget struct{}

func (noBudget) Inherit([]wire.Account) {}
func (noBudget) Disinherit()            {}
func (noBudget) Reconstruct()           {}

func (net *network) split(side ...int) {
	within := func(n *node) bool { return slices.Contains(side, slices.Index(net.nodes, n)) }
	net.cut = func(from, to *node) bool { return within(from) != within(to) }
}

// want checks which nodes may use the origin, and how many members each has present.
func (net *network) want(t *testing.T, when string, leaders map[int]int) {
	t.Helper()
	for i, n := range net.nodes {
		present := 0
		if r := n.Roster(); r != nil && !n.exited && r.Blocked(net.now) == "" {
			present, _ = r.Size()
		}
		if present != leaders[i] {
			t.Fatalf("%s: node %d may use the origin for %d members; want %v", when, i, present, leaders)
		}
	}
}

func (net *network) wantRoster(t *testing.T, when string, coordinator, want int) {
	t.Helper()
	if _, all := net.nodes[coordinator].Roster().Size(); all != want {
		t.Fatalf("%s: the roster has %d members, want %d", when, all, want)
	}
}

func TestASiteThatBootsAtOnceFollowsItsFirstSeed(t *testing.T) {
	net := boot(9, 6, 3, 8)
	net.pass(settle)
	net.want(t, "after booting", map[int]int{3: 9})
	for i, n := range net.nodes {
		if known := n.disk; len(known.Members) != 9 || n.Successor() != net.nodes[0].cfg.Self {
			t.Errorf("node %d knows %v, and expects %s to succeed", i, known, n.Successor())
		}
	}
}

func TestANodeThatHasNeverReachedItsSiteDoesNotFoundOne(t *testing.T) {
	net := boot(3, 2)
	net.split(2)
	if net.pass(2 * splitWait); net.nodes[0].Roster() != nil || len(net.nodes[0].Warnings()) == 0 {
		t.Fatal("it must wait, and say why")
	}
	net.split()
	net.pass(settle)
	net.want(t, "once the seed answers", map[int]int{2: 3})
}

func TestTheLineOfSuccession(t *testing.T) {
	for name, lose := range map[string]func(net *network, nodes ...int){
		"cut off": (*network).split,
		"killed": func(net *network, nodes ...int) {
			for _, i := range nodes {
				net.nodes[i].exited = true
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			net := boot(7, 4)
			net.pass(settle)
			lose(net, 4)
			net.pass(settle)
			net.want(t, "without the coordinator and only seed", map[int]int{0: 6})
			lose(net, 4, 0, 1)
			net.pass(settle)
			net.want(t, "without the next two as well", map[int]int{2: 4})
		})
	}
}

func TestAReturningCoordinatorYields(t *testing.T) {
	net := boot(5, 0)
	net.pass(settle)
	net.split(0)
	net.pass(settle)
	net.split()
	net.pass(settle)
	net.want(t, "after healing", map[int]int{1: 5})
}

func TestOnlyOneSideOfASplitUsesTheOrigin(t *testing.T) {
	for name, c := range map[string]struct {
		side           []int
		before, orphan int // the coordinators of the side that goes on, and of the other
		size           int // of the side that goes on
	}{
		"the coordinator has the majority": {[]int{0, 1}, 3, 0, 4},
		"it has the minority":              {[]int{3, 4}, 0, 3, 4},
		"a tie goes to the coordinator":    {[]int{0, 1, 2}, 3, 0, 3},
	} {
		t.Run(name, func(t *testing.T) {
			net := boot(6, 3)
			net.pass(settle)
			net.split(c.side...)
			net.pass(splitWait - settle)
			net.want(t, "until the split wait is over", map[int]int{c.before: c.size})
			net.pass(3 * settle)
			net.want(t, "after it", map[int]int{c.before: c.size, c.orphan: 6 - c.size})
			net.split()
			net.pass(settle)
			coordinator := slices.IndexFunc(net.nodes, func(n *node) bool { return n.Roster() != nil })
			net.want(t, "after healing", map[int]int{coordinator: 6})
		})
	}
}

func TestWhenAMemberIsDead(t *testing.T) {
	net := boot(7, 0)
	net.pass(settle)
	net.nodes[1].Leave(net.now)
	net.pass(2 * tick)
	net.nodes[1].exited, net.nodes[2].exited = true, true
	net.wantRoster(t, "one has said goodbye", 0, 7)
	net.split(3)
	net.pass(settle)
	net.wantRoster(t, "two may be restarting, and one is silent", 0, 7)
	net.pass(2 * settle)
	net.wantRoster(t, "the restart grace is over", 0, 5)
	net.pass(deadAfter - 2*settle)
	net.wantRoster(t, "the silence has lasted", 0, 4)
}

func TestAMemberThatCannotReachTheCoordinatorIsRelayed(t *testing.T) {
	net := boot(4, 3)
	net.pass(settle)
	stray, coordinator := net.nodes[1], net.nodes[3]
	net.cut = func(from, to *node) bool {
		return (from == stray && to == coordinator) || (from == coordinator && to == stray)
	}
	net.pass(settle)
	net.want(t, "with one link down", map[int]int{3: 4})
}
