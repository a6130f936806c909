package membership_test

import (
	"errors"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/tests/knownissue"
)

func TestUnderAThirdOfASiteGoesOnWithoutTheOperator(t *testing.T) {
	t.Parallel()
	net := fleet{size: 4, seeds: []int{0}}.settled()
	net.vanish(0, 1, 2)
	net.pass(giveUpAfter + deadAfter)
	var bug error
	if !net.nodes[3].Majority() {
		bug = errors.New("the last machine of four still may not use the origin, well after --give-up-after")
	}
	knownissue.Expect(t, bug)
}

func TestASurvivorThatComesLateHoldsUpNoGroup(t *testing.T) {
	t.Parallel()
	// wait returns how long one machine of nine and four newcomers take to go on, if some others come back at a certain time.
	wait := func(back time.Duration, late ...int) (waited time.Duration) {
		net := fleet{size: 9, spares: 4, seeds: []int{0}}.settled()
		net.kill(upTo(0, 8)...)
		net.discover(8, upTo(9, 13)...)
		for ; !net.nodes[9].Majority(); waited += time.Second {
			if waited == back {
				net.start(late...)
			} else if waited > giveUpAfter {
				t.Fatal("the group does not go on")
			}
			net.pass(time.Second)
		}
		return waited
	}
	alone := wait(0)
	for back := (alone / 2).Truncate(time.Second); back < alone; back += time.Second {
		if with := wait(back, 7); with > alone+2*time.Second {
			t.Errorf("the group waits for %s, but for %s if a survivor joins after %s", alone, with, back)
		}
	}
}
