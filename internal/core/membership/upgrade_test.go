package membership

import (
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/wire"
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
		"it loses power": func(o *coordinator) { o.pass(3*o.cfg.DeadAfter, first(4)...) },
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
