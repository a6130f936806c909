package membership

import (
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

// The tests of single rules drive one node by hand. It is node 0, and nodes are
// numbered in order of succession. site_test.go has whole sites.

const (
	step = 50 * time.Millisecond
	// lastTerm is what members that have not restarted remember.
	lastTerm = 7
)

var everyone = func() []wire.Addr {
	var l line
	for i := range 24 {
		l.add(wiretest.Addr(i))
	}
	return l.addrs()
}()

func addrs(nodes ...int) (list []wire.Addr) {
	for _, n := range nodes {
		list = append(list, everyone[n])
	}
	return list
}

func config(self int, seeds ...int) Config {
	return Config{
		Self: everyone[self], Name: "a", Seeds: addrs(seeds...),
		DeadAfter: 20 * time.Second, SplitWait: time.Minute, RestartGrace: 5 * time.Second, GiveUpAfter: Forever,
	}
}

// coordinator is a coordinator's roster, and the other ends of its links.
type coordinator struct {
	*Roster
	t      *testing.T
	now    time.Time
	dialer wiretest.Dialer
	links  map[int]*wiretest.Link
	terms  map[int]uint64      // the last that each node has reported
	rates  map[int]wire.Uplink // the uplink that each node reports
	budget recordingBudget
	// refusing are the nodes whose machines refuse connections. Other probes get no answer.
	refusing []int
	// otherProtocol are the nodes that answer a probe in another protocol.
	otherProtocol []int
}

// recordingBudget notes what a Coverage asks of it.
type recordingBudget struct{ calls []string }

func (b *recordingBudget) Inherit([]wire.Account) { b.calls = append(b.calls, "inherit") }
func (b *recordingBudget) Disinherit()            { b.calls = append(b.calls, "disinherit") }
func (b *recordingBudget) Reconstruct()           { b.calls = append(b.calls, "reconstruct") }

// rosterOf returns the memory of a node that has been following a coordinator.
func rosterOf(nodes ...int) *memory {
	known := &memory{trust: caughtUp}
	known.line.add(addrs(nodes...)...)
	return known
}

func lead(t *testing.T, cfg Config, remembered []int, predecessor wire.Addr) *coordinator {
	t.Helper()
	o := &coordinator{t: t, now: time.Unix(1e9, 0), links: map[int]*wiretest.Link{}, terms: map[int]uint64{}}
	o.Roster = newRoster(o.now, cfg, &o.dialer, rosterOf(remembered...), &session{coordinator: predecessor})
	return o
}

// found starts a node that has no site to take over, and has it join itself.
func found(t *testing.T, cfg Config, remembered ...int) *coordinator {
	t.Helper()
	o := lead(t, cfg, remembered, wire.Addr{})
	o.join(0, slices.Index(everyone, cfg.Self))
	return o
}

func first(n int) (nodes []int) {
	for i := range n {
		nodes = append(nodes, i)
	}
	return nodes
}

// succeed has node 0 take over from the last node of a site.
func succeed(t *testing.T, size int) *coordinator {
	t.Helper()
	o := lead(t, config(0), first(size), everyone[size-1])
	o.join(lastTerm, 0)
	return o
}

// running returns a site in which node 0 coordinates, and may grant leases.
func running(t *testing.T, size int) *coordinator {
	t.Helper()
	o := succeed(t, size)
	o.join(lastTerm, first(size)[1:]...)
	o.pass(o.cfg.DeadAfter, first(size)...)
	o.wantLeasing("at the start", true)
	o.wantNoGap("at the start", true)
	return o
}

// join starts a session for some nodes, with its first report.
func (o *coordinator) join(term uint64, nodes ...int) {
	for _, n := range nodes {
		o.links[n] = wiretest.NewLink(everyone[n], "a", wire.ForSite)
		o.terms[n] = 0
		o.Roster.join(o.now, o.links[n], &wire.Join{Member: everyone[n], Term: term})
		o.report(n)
	}
}

// report has some nodes report. Each acknowledges the term in its last heartbeat, if that is a new one.
func (o *coordinator) report(nodes ...int) {
	for _, n := range nodes {
		var acknowledged uint64
		if sent := o.links[n].Sent; len(sent) > 0 {
			if heartbeat, ok := sent[len(sent)-1].(*wire.Heartbeat); ok && heartbeat.Term != o.terms[n] {
				acknowledged = heartbeat.Term
				o.terms[n] = acknowledged
			}
		}
		o.Reported(o.now, o.Sender(o.links[n]), &wire.Report{Term: acknowledged, Uplink: o.rates[n]})
	}
}

// pass lets time pass, while some nodes report.
func (o *coordinator) pass(d time.Duration, reporting ...int) {
	for range d / step {
		o.now = o.now.Add(step)
		o.report(reporting...)
		o.tick(o.now)
		o.coverage.Review(o.now, &o.budget)
		for _, n := range o.refusing {
			if link := o.dialer.To(everyone[n]); link != nil && !link.Closed {
				o.closed(o.now, link, wire.Refused)
			}
		}
		for _, n := range o.otherProtocol {
			if link := o.dialer.To(everyone[n]); link != nil && !link.Closed {
				o.closed(o.now, link, wire.OtherProtocol)
			}
		}
	}
}

// kill ends some nodes' processes.
func (o *coordinator) kill(nodes ...int) {
	for _, n := range nodes {
		o.closed(o.now, o.links[n], wire.Broken)
	}
	o.refusing = append(o.refusing, nodes...)
}

func (o *coordinator) wantLeasing(when string, want bool) {
	o.t.Helper()
	if why := o.Blocked(o.now); (why == "") != want {
		o.t.Fatalf("%s: blocked by %q, want leasing to be %v", when, why, want)
	}
}

func (o *coordinator) wantNoGap(when string, want bool) {
	o.t.Helper()
	if o.coverage.closeGap(o.now) != want {
		o.t.Fatalf("%s: that the gap is closed is %v", when, !want)
	}
}

func (o *coordinator) wantAlive(when string, node int, want bool) {
	o.t.Helper()
	if (o.Member(everyone[node]) != nil) != want {
		o.t.Fatalf("%s: that node %d is alive is %v", when, node, !want)
	}
}

// copyOf returns what a node makes of the heartbeats that it has been sent.
func (o *coordinator) copyOf(node int) *memory {
	var known memory
	for _, m := range o.links[node].Sent {
		if heartbeat, ok := m.(*wire.Heartbeat); ok {
			known.hear(time.Time{}, wire.Addr{}, heartbeat)
		}
	}
	return &known
}

func TestAMemberThatFallsBehindTheChangelogGetsTheWholeRoster(t *testing.T) {
	o := running(t, 4)
	o.Left(o.now, o.Member(everyone[3]))
	for range maxChangelog {
		o.join(0, 9)
		o.Left(o.now, o.Member(everyone[9]))
	}
	o.pass(o.cfg.RestartGrace+time.Second, 0, 1, 2)
	if got := o.copyOf(1).line.addrs(); !slices.Equal(got, addrs(0, 1, 2)) {
		t.Errorf("the member's roster is %v", got)
	}
}

func TestOneTickAnswersABoundedNumberOfGoodbyes(t *testing.T) {
	const leavers = 2*maxGoodbyes + 1
	o := running(t, 3)
	var links []*wiretest.Link
	for i := range leavers {
		addr := wiretest.Addr(len(everyone) + i)
		links = append(links, wiretest.NewLink(addr, "a", wire.ForSite))
		o.Roster.join(o.now, links[i], &wire.Join{Member: addr, Term: lastTerm})
		o.Reported(o.now, o.Sender(links[i]), &wire.Report{})
	}
	for _, link := range links {
		o.Sender(link).goodbye = o.now.Add(-goodbyeWait) // They all fall due together.
	}
	for i, want := range []int{maxGoodbyes, maxGoodbyes, 1} {
		o.pass(step, 0, 1, 2)
		answered := 0
		for _, link := range links {
			answered += len(wiretest.Take[wire.Goodbye](link))
		}
		if answered != want {
			t.Fatalf("tick %d answered %d goodbyes, want %d", i, answered, want)
		}
	}
}
