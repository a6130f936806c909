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
		DeadAfter: 20 * time.Second, SplitWait: time.Minute, RestartGrace: 5 * time.Second,
	}
}

// office is a coordinator's roster, and the other ends of its links.
type office struct {
	*Roster
	t      *testing.T
	now    time.Time
	dialer wiretest.Dialer
	links  map[int]*wiretest.Link
	// refusing are the nodes whose machines refuse connections. Other visits get no answer.
	refusing []int
}

func takeOffice(t *testing.T, cfg Config, remembered []int, predecessor wire.Addr) *office {
	t.Helper()
	o := &office{t: t, now: time.Unix(1e9, 0), links: map[int]*wiretest.Link{}}
	var known memory
	known.line.add(addrs(remembered...)...)
	o.Roster = newRoster(o.now, cfg, &o.dialer, &known, &session{coordinator: predecessor})
	return o
}

// found starts a node that has no site to take over, and enrols it with itself.
func found(t *testing.T, cfg Config, remembered ...int) *office {
	t.Helper()
	o := takeOffice(t, cfg, remembered, wire.Addr{})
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
func succeed(t *testing.T, size int) *office {
	t.Helper()
	o := takeOffice(t, config(0), first(size), everyone[size-1])
	o.join(lastTerm, 0)
	return o
}

// running returns a site that node 0 has gathered, and leases to.
func running(t *testing.T, size int) *office {
	t.Helper()
	o := succeed(t, size)
	o.join(lastTerm, first(size)[1:]...)
	o.OpenTerm()
	o.pass(o.cfg.DeadAfter, first(size)...)
	o.wantLeasing("at the start", true)
	o.wantAbreast("at the start", true)
	return o
}

// join starts a session for some nodes, with its first report.
func (o *office) join(term uint64, nodes ...int) {
	for _, n := range nodes {
		o.links[n] = wiretest.NewLink(everyone[n], "a", wire.ForSite)
		o.enrol(o.now, o.links[n], &wire.Join{Member: everyone[n], Term: term})
		o.report(n)
	}
}

func (o *office) report(nodes ...int) {
	for _, n := range nodes {
		o.Reported(o.now, o.Sender(o.links[n]))
	}
}

// pass lets time pass, while some nodes report.
func (o *office) pass(d time.Duration, reporting ...int) {
	for range d / step {
		o.now = o.now.Add(step)
		o.report(reporting...)
		o.tick(o.now)
		for _, n := range o.refusing {
			if link := o.dialer.To(everyone[n]); link != nil && !link.Closed {
				o.closed(o.now, link, wire.Refused)
			}
		}
	}
}

// kill ends some nodes' processes.
func (o *office) kill(nodes ...int) {
	for _, n := range nodes {
		o.closed(o.now, o.links[n], wire.Broken)
	}
	o.refusing = append(o.refusing, nodes...)
}

func (o *office) wantLeasing(when string, want bool) {
	o.t.Helper()
	if why := o.Blocked(o.now); (why == "") != want {
		o.t.Fatalf("%s: blocked by %q, want leasing to be %v", when, why, want)
	}
}

func (o *office) wantAbreast(when string, want bool) {
	o.t.Helper()
	if o.UpToDate(o.now) != want {
		o.t.Fatalf("%s: abreast is %v", when, !want)
	}
}

func (o *office) wantAlive(when string, node int, want bool) {
	o.t.Helper()
	if (o.Member(everyone[node]) != nil) != want {
		o.t.Fatalf("%s: that node %d is alive is %v", when, node, !want)
	}
}

// copyOf returns what a node makes of the beats that it has been sent.
func (o *office) copyOf(node int) *memory {
	var known memory
	for _, m := range o.links[node].Sent {
		if beat, ok := m.(*wire.Heartbeat); ok {
			known.hear(beat)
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
	o.pass(time.Second, 0, 1, 2)
	if got := o.copyOf(1).line.addrs(); !slices.Equal(got, addrs(0, 1, 2)) {
		t.Errorf("the member's roster is %v", got)
	}
}
