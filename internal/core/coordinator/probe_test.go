package coordinator_test

import (
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

func TestMembersTakeTurnsToProbeAHubUntilItAnswers(t *testing.T) {
	o := newSite(4)
	probersIn := func(d time.Duration) (probers int) {
		for range d / tick {
			o.now = o.now.Add(tick)
			for _, m := range o.members {
				o.report(m)
			}
			o.Tick(o.now)
		}
		for _, m := range o.members {
			probers += min(1, len(wiretest.Take[wire.Probe](m.Link)))
		}
		return probers
	}
	if n := probersIn(time.Minute); n > 0 {
		t.Errorf("%d members probed a hub that had been asked nothing", n)
	}
	q := wire.Question{Target: source.Target{Repo: "org/model", Revision: "main"}}
	o.Receive(o.now, o.members[1].Link, &wire.Lookup{Question: q})
	o.Receive(o.now, o.members[1].Link, &wire.Withdraw{Question: q})
	probersIn(time.Hour)
	if n := probersIn(5 * time.Second); n != len(o.members) {
		t.Errorf("%d members probed a hub that still owed an answer", n)
	}
	o.Receive(o.now, o.members[2].Link, &wire.Probe{})
	if n := probersIn(time.Minute); n > 0 {
		t.Errorf("%d members probed a hub that had answered", n)
	}
}
