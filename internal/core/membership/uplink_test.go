package membership

import (
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

// stepsDown runs a site for a while, and reports whether its coordinator ever wants to step down. Before each round of
// reports, deliver changes what TCP knows of each member's session.
func (o *coordinator) stepsDown(size int, deliver func(node int, d *wire.Delivery)) (wants bool) {
	for range 20 {
		for node := 1; node < size && deliver != nil; node++ {
			deliver(node, &o.links[node].TCP)
		}
		o.now = o.now.Add(o.interval())
		o.report(first(size)...)
		wants = o.reviewUplinks(o.now) || wants
	}
	return wants
}

func TestSlowMembersGoToTheEndOfTheLine(t *testing.T) {
	o := running(t, 6)
	good, slow := wire.Uplink{Rate: 1e6, Proven: true}, wire.Uplink{Rate: 1e4, Slow: true}
	o.rates = map[int]wire.Uplink{0: good, 1: slow, 2: good, 3: {Rate: 1e4}} // The last has only had little to send.
	if o.stepsDown(6, nil) {
		t.Error("a coordinator with an ordinary uplink steps down")
	}
	var order []wire.Addr
	for _, m := range o.Present(6) {
		order = append(order, m.Addr)
	}
	if !slices.Equal(order, addrs(0, 2, 3, 4, 5, 1)) {
		t.Errorf("the line is %v", order)
	}

	o.pass(time.Second, first(6)...)
	member := &Election{cfg: config(2), memory: *o.copyOf(2)}
	member.session.heartbeat = *o.links[2].Sent[len(o.links[2].Sent)-1].(*wire.Heartbeat)
	member.memory.line.add(addrs(first(6)...)...)
	if !slices.Equal(member.succession(), order) {
		t.Errorf("a member's line is %v", member.succession())
	}

	o.rates[0] = slow
	o.rates[4] = good
	if !o.stepsDown(6, nil) {
		t.Error("a coordinator with a slow uplink stays")
	}
}

func TestOnlyACongestedCoordinatorStepsDown(t *testing.T) {
	for name, c := range map[string]struct {
		behind      int   // how many sessions fall behind
		arrives     int64 // on each of those, for each heartbeat
		steppedDown int
		want        bool
	}{
		"heartbeats pile up everywhere":      {behind: 9, arrives: 50, want: true},
		"a third of the members are slow":    {behind: 3, arrives: 50},
		"large messages are getting through": {behind: 9, arrives: 5000},
		"many have stepped down already":     {behind: 9, arrives: 50, steppedDown: maxSteppedDown},
	} {
		t.Run(name, func(t *testing.T) {
			o := running(t, 10)
			for node := range c.steppedDown {
				o.Member(everyone[1+node]).uplink.steppedDown = o.now
			}
			got := o.stepsDown(10, func(node int, d *wire.Delivery) {
				if node <= c.behind {
					d.Sent += 2 * c.arrives
					d.Acknowledged += c.arrives
				} else {
					d.Acknowledged = d.Sent
					d.Sent += 100
				}
			})
			if got != c.want {
				t.Errorf("that it steps down is %v", got)
			}
		})
	}
}

func TestNobodyWaitsForANodeThatThinksItselfSlow(t *testing.T) {
	now := time.Unix(1e9, 0)
	e := NewElection(now, config(0, 1), &wiretest.Dialer{}, Record{Members: addrs(0, 1, 2)})
	if !e.Info().Eligible {
		t.Fatal("the first in line is not eligible")
	}
	e.session.heartbeat.Slow = addrs(0)
	if e.Info().Eligible {
		t.Error("a node that has moved to the end of its line still tells the others to wait for it")
	}
}

func TestMembersReportLessOftenOnThinLinks(t *testing.T) {
	usual := reportInterval(6)
	for rate, want := range map[int64]time.Duration{1e6: usual, 36e3: 2 * usual, 1e3: (1 + maxStretch) * usual} {
		o := running(t, 6)
		o.rates = map[int]wire.Uplink{0: {Rate: rate}, 1: {Rate: rate}, 2: {Rate: rate}}
		if o.stepsDown(6, nil); o.interval() != want {
			t.Errorf("at %d bytes a second the interval is %s, want %s", rate, o.interval(), want)
		}
	}
}

func TestTheMedianUplinkLeavesOutMembersThatHaveSentNothing(t *testing.T) {
	o := running(t, 6)
	o.rates = map[int]wire.Uplink{1: {Rate: 1e4}, 2: {Rate: 1e6}, 3: {Rate: 1e9}}
	if o.stepsDown(6, nil); o.MedianUplink() != 1e6 {
		t.Errorf("the median is %d", o.MedianUplink())
	}
}

func TestOneSlowSampleOfAnAmpleUplinkCausesNoTakeover(t *testing.T) {
	o := running(t, 6)
	o.stepsDown(6, nil)
	o.rates = map[int]wire.Uplink{0: {Rate: 2 * ordinaryRate, Slow: true}}
	if o.stepsDown(6, nil) {
		t.Error("the coordinator steps down before its uplink has been tried again")
	}
	if !o.stepsDown(6, nil) {
		t.Error("it stays, although the verdict stands")
	}
}
