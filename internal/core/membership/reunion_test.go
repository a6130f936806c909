package membership_test

import (
	"fmt"
	"testing"
	"time"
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
