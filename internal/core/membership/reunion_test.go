package membership_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/tests/knownissue"
)

// Its machines gather at a coordinator of their own, which is then sent the other side's roster, and may yet yield.
func TestASecessionEndsThoughTheLargerSideRestartsAsTheCutHeals(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		larger  int
		goodbye bool
		// healed is how long after the restart the cut ends.
		healed time.Duration
	}{{4, false, -5 * tick}, {4, false, 6 * tick}, {4, true, 2 * tick}, {6, false, 2 * tick}, {6, true, -2 * tick}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			net, larger := fleet{size: c.larger + 3, seeds: upTo(0, 3)}.settled(), upTo(0, c.larger)
			net.split(larger...)
			if net.pass(giveUpAfter + settle); !net.nodes[c.larger].Seceded() {
				t.Fatal("the smaller side has not seceded")
			}
			if c.goodbye {
				net.stop(t, 0, larger...)
			}
			if net.kill(larger...); c.healed < 0 {
				net.split()
				net.pass(-c.healed)
			}
			net.start(larger...)
			net.pass(max(c.healed, 0))
			net.split()
			net.pass(2 * settle)
			if net.wantSite(t, "after the cut", upTo(0, c.larger+3)...); net.leaders()[0].MayKnowMore(net.now) {
				t.Error("the whole site still waits for machines")
			}
		})
	}
}

func TestASecessionEndsThoughTheLargerSideRestartsTwice(t *testing.T) {
	t.Parallel()
	var bug error
	// Its machines have saved the other side's roster by the first of these times, and have unconfirmed votes by the second.
	for _, between := range []time.Duration{8 * tick, 13 * tick} {
		net, larger := fleet{size: 7, seeds: upTo(0, 3)}.settled(), upTo(0, 4)
		net.split(larger...)
		net.pass(giveUpAfter + settle)
		net.kill(larger...)
		net.split()
		net.pass(2 * tick)
		net.start(larger...)
		net.pass(between)
		net.kill(larger...)
		net.start(larger...)
		net.pass(2 * settle)
		if net.wantSite(t, "after the cut", upTo(0, 7)...); net.leaders()[0].MayKnowMore(net.now) {
			bug = errors.Join(bug, fmt.Errorf("with %v between the restarts, the whole site still waits for machines", between))
		}
	}
	knownissue.Expect(t, bug)
}

// A new disk at an address does not show that the machine which had that address has stopped.
func TestASecessionEndsOnceEveryMissingMachineIsBackWithANewDisk(t *testing.T) {
	t.Parallel()
	net, lost := fleet{size: 9, seeds: []int{8}}.settled(), upTo(0, 6)
	net.kill(lost...)
	net.pass(giveUpAfter + settle)
	for _, i := range lost {
		net.nodes[i].disk = folder{}
	}
	net.start(lost...)
	net.pass(2 * settle)
	var bug error
	if net.wantSite(t, "after the reinstalls", upTo(0, 9)...); net.nodes[8].Seceded() {
		bug = errors.New("the whole site still waits for machines")
	}
	knownissue.Expect(t, bug)
}
