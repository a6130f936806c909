package site

import (
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

func TestACoordinatorFaltersWhenItsMajorityLapsesTwiceInAShortTime(t *testing.T) {
	for between, want := range map[time.Duration]bool{time.Second: true, 2 * falterWindow: false} {
		o := running(t, 3)
		falters := func(d time.Duration, reporting ...int) (seen bool) {
			for range d / step {
				o.pass(step, reporting...)
				seen = o.falters(o.now) || seen
			}
			return seen
		}
		if falters(step, 0, 1, 2) || falters(2*time.Second, 0) || falters(between, 0, 1) {
			t.Error("it falters after one lapse")
		}
		if falters(2*time.Second, 0) != want {
			t.Errorf("with %s between two lapses, that it falters is %v", between, !want)
		}
	}
}

func TestANodeThatStandsAsideLeadsAgainIfNobodyElseDoes(t *testing.T) {
	n := startNode(config(0, 0))
	n.standAside(n.now)
	standing := n.Standing()
	n.Receive(n.now, n.dialer.To(everyone[0]), standing)
	if n.Tick(n.now.Add(falterWindow / 2)); n.Roster() != nil || standing.Eligible || standing.Coordinator != (wire.Addr{}) {
		t.Errorf("it is still in the way: %+v", standing)
	}
	if n.Tick(n.now.Add(falterWindow)); n.Roster() == nil {
		t.Error("the site is left without a coordinator")
	}
}
