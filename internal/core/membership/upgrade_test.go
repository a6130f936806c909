package membership

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

func TestTheUpgradedSideWaitsForTheLastOlderMachine(t *testing.T) {
	for name, end := range map[string]func(*coordinator){
		"it is upgraded": func(o *coordinator) {
			o.join(lastTerm, 4)
			o.pass(o.cfg.DeadAfter, first(5)...)
		},
		"it is stopped": func(o *coordinator) {
			o.refusing = []int{4}
			o.pass(o.cfg.DeadAfter-step, first(4)...)
		},
		"it falls silent, and is given up": func(o *coordinator) {
			o.pass(2*o.cfg.DeadAfter, first(4)...)
			o.wantLeasing("while it may only be cut off", false)
			o.GiveUp(o.now)
			o.pass(o.cfg.DeadAfter, first(4)...)
		},
	} {
		o := succeed(t, 5)
		o.join(lastTerm, 1, 2, 3)
		for range 2 * o.cfg.SplitWait / step {
			o.pass(step, first(4)...)
			if link := o.dialer.To(everyone[4]); link != nil && !link.Closed {
				o.closed(o.now, link, wire.Older)
			}
		}
		o.wantAlive("while it answers", 4, true)
		if why := o.Blocked(o.now); o.Majority() || !strings.Contains(why, everyone[4].String()) {
			t.Fatalf("beside an older machine, the majority is %v and the reason to wait %q", o.Majority(), why)
		}
		end(o)
		o.wantLeasing("once "+name, true)
	}
}

// The older machines are out of reach for all of this coordinator's first DeadAfter, so they look like machines that are off.
func TestTheUpgradedSideWaitsForOlderMachinesThatItHasNeverHeard(t *testing.T) {
	o := succeed(t, 5)
	o.join(lastTerm, 1, 2)
	o.pass(2*o.cfg.DeadAfter, 0, 1, 2)
	o.closed(o.now, o.dialer.To(everyone[4]), wire.Older)
	var bug error
	if o.Majority() {
		bug = errors.New("both sides go on as the site")
	}
	knownissue.Expect(t, bug)
}

// besideOlder returns a coordinator of three upgraded machines, which has heard that the other two are older.
func besideOlder(t *testing.T) *coordinator {
	t.Helper()
	o := succeed(t, 5)
	o.join(lastTerm, 1, 2)
	o.pass(time.Second, 0, 1, 2)
	for _, n := range []int{3, 4} {
		o.closed(o.now, o.dialer.To(everyone[n]), wire.Older)
	}
	o.pass(time.Second, 0, 1, 2)
	o.wantLeasing("beside older machines", false)
	return o
}

func TestTheUpgradedSideWaitsThroughAFirewallThatRefuses(t *testing.T) {
	o := besideOlder(t)
	o.refusing = []int{3, 4}
	o.pass(o.cfg.DeadAfter, 0, 1, 2)
	o.refusing = nil
	o.pass(time.Second, 0, 1, 2)
	o.closed(o.now, o.dialer.To(everyone[4]), wire.Older)
	if o.Majority() {
		t.Error("both sides go on as the site")
	}
	o.GiveUp(o.now)
	o.pass(time.Second, 0, 1, 2)
	o.closed(o.now, o.dialer.To(everyone[4]), wire.Older)
	o.pass(2*time.Second, 0, 1, 2)
	o.wantLeasing("once it is given up", true)
}

// That looks just like older daemons that have been stopped for good.
func TestTheUpgradedSideWaitsWhileAFirewallRefuses(t *testing.T) {
	o := besideOlder(t)
	o.refusing = []int{3, 4}
	o.pass(o.cfg.DeadAfter, 0, 1, 2)
	var bug error
	if o.Majority() {
		bug = errors.New("both sides go on as the site")
	}
	knownissue.Expect(t, bug)
}

// The last older machine falls silent as it stops, and comes back upgraded as node 5. Its old roster does not say who it was.
func TestTheUpgradedSideStopsWaitingForAMachineThatHasMoved(t *testing.T) {
	for disk, moved := range map[*Record]bool{{Members: addrs(0, 1, 2, 3, 4)}: true, {}: false} {
		o := besideOlder(t)
		o.join(lastTerm, 3)
		o.links[5] = wiretest.NewLink(everyone[5], "a", wire.ForSite)
		NewElection(o.now, config(5, 0), &wiretest.Dialer{}, *disk).follow(o.now, o.links[5], o.info())
		o.Roster.join(o.now, o.links[5], wiretest.Take[wire.Join](o.links[5])[0])
		o.pass(2*o.cfg.DeadAfter, 0, 1, 2, 3, 5)
		o.wantLeasing(fmt.Sprint("beside a newcomer with the roster ", disk.Members), moved)
	}
}

// Its address falls silent as it stops, which looks just like a cut behind which it goes on.
func TestTheUpgradedSideGoesOnWithoutAnOlderMachineThatIsSwitchedOff(t *testing.T) {
	o := besideOlder(t)
	o.join(lastTerm, 3)
	o.pass(2*o.cfg.DeadAfter, 0, 1, 2, 3)
	var bug error
	if why := o.Blocked(o.now); why != "" {
		bug = errors.New(why)
	}
	knownissue.Expect(t, bug)
}
