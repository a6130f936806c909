package membership

import (
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

func TestASuccessorsTermOutrunsItsPredecessors(t *testing.T) {
	old, successor := running(t, 3), succeed(t, 3)
	successor.coverage.hearTerm(successor.now, old.coverage.latest)
	successor.coverage.openTerm()
	for range 1000 {
		old.coverage.openTerm()
	}
	if old.coverage.latest >= successor.coverage.latest {
		t.Errorf("the old coordinator has reached %d, and its successor is at %d", old.coverage.latest, successor.coverage.latest)
	}
}

func TestALaterTermMakesEveryoneAwaited(t *testing.T) {
	o := running(t, 3)
	if o.coverage.hearTerm(o.now, lastTerm); o.coverage.Awaited() != 0 {
		t.Errorf("after an old term, %d are awaited", o.coverage.Awaited())
	}
	if o.coverage.hearTerm(o.now, 1<<40); o.coverage.Awaited() != 3 {
		t.Errorf("after a new term, %d are awaited", o.coverage.Awaited())
	}
}

func TestWhoIsAWitness(t *testing.T) {
	for name, c := range map[string]struct {
		third   func(o *coordinator)
		witness bool
	}{
		"a member that ran throughout": {func(o *coordinator) { o.join(lastTerm, 2) }, true},
		"not one that has restarted":   {func(o *coordinator) { o.join(0, 2) }, false},
		"not one that has not caught up since it restarted": {func(o *coordinator) {
			o.links[2] = wiretest.NewLink(everyone[2], "a", wire.ForSite)
			o.Roster.join(o.now, o.links[2], &wire.Join{Member: everyone[2], Term: lastTerm, Behind: true})
			o.report(2)
		}, false},
		"not a newcomer": {func(o *coordinator) { o.join(lastTerm, 9) }, false},
		"not one that was seen to exit": {func(o *coordinator) {
			o.refused(o.now, everyone[2])
			o.join(lastTerm, 2)
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			o := succeed(t, 5)
			o.join(lastTerm, 1)
			c.third(o)
			o.wantNoGap("with three nodes for a roster of five", c.witness)
		})
	}
}

func TestWitnessesVouchOnlyForSoLong(t *testing.T) {
	for name, c := range map[string]struct {
		size   int
		after  time.Duration
		closes bool
	}{
		"half, at once":                    {4, 0, true},
		"half, after a silence":            {4, 2 * time.Second, false},
		"a majority, after a silence":      {3, 2 * time.Second, true},
		"a majority, after the split wait": {3, config(0).SplitWait, false},
	} {
		t.Run(name, func(t *testing.T) {
			o := succeed(t, c.size)
			o.now = o.now.Add(c.after)
			o.join(lastTerm, 1)
			o.wantNoGap("with two witnesses", c.closes)
		})
	}
}

func TestReportsHeldUpByACutCloseNoGap(t *testing.T) {
	o := running(t, 3)
	o.pass(3*time.Second, 0)
	o.report(1, 1, 2, 2)
	o.wantNoGap("after a burst of reports", false)
	o.pass(retryPause, 0, 1, 2)
	o.wantNoGap("after new ones", true)
}

func TestACoordinatorThatWasFrozenDoubtsWhatItReads(t *testing.T) {
	o := running(t, 3)
	o.woke(o.now, 5*time.Second)
	o.report(0, 1, 2)
	o.wantLeasing("on waking", false)
	o.wantNoGap("on waking", false)
	o.pass(retryPause, 0, 1, 2)
	o.wantLeasing("after new reports", true)
	o.wantNoGap("after new reports", true)
}

func TestAMemberBringsWordOfALaterTerm(t *testing.T) {
	o := running(t, 5)
	o.pass(o.cfg.DeadAfter-time.Second, 0, 1, 3, 4)
	o.join(1<<40, 1)
	o.pass(2*time.Second, 0, 1, 3, 4)
	o.wantAlive("after a silence in which it may have followed another", 2, true)
}

func TestAGapBeginsAtThePredecessorsLastHeartbeat(t *testing.T) {
	o := succeed(t, 3)
	o.Roster = newRoster(o.now, o.cfg, &o.dialer, rosterOf(0, 1, 2), &session{coordinator: everyone[2], informed: o.now.Add(-time.Hour)})
	o.join(lastTerm, 0, 1)
	o.wantNoGap("with a majority, an hour later", false)
}

func TestAGapThatWidensGainsNoWitnesses(t *testing.T) {
	o := succeed(t, 5)
	o.join(lastTerm, 1)
	o.join(0, 2)
	o.coverage.openGap(o.now)
	o.report(0, 1, 2)
	o.wantNoGap("with a restarted node as the third of five", false)
}

func TestThoseWhoWereOutWhenAGapOpenedAreNoWitnesses(t *testing.T) {
	for name, third := range map[string]int{"exited": 2, "a non-voter": 9} {
		t.Run(name, func(t *testing.T) {
			o := running(t, 5)
			o.kill(2)
			o.pass(time.Second, 0, 1, 3, 4)
			o.findOrAdd(o.now, everyone[9])
			o.coverage.openGap(o.now)
			o.join(lastTerm, 0, 1, third)
			o.wantNoGap("with two of five, and that one", false)
		})
	}
}

func TestAReminderRaisesTheNumberOfWitnessesNeeded(t *testing.T) {
	o := succeed(t, 3)
	o.reconcile(o.now, &wire.Remind{Roster: addrs(first(7)...), Edition: o.edition.Edition})
	o.join(lastTerm, 1)
	o.wantNoGap("with two of seven", false)
}

func TestANodeCatchesUpOnlyFromACoordinatorThatHas(t *testing.T) {
	for name, c := range map[string]struct {
		heartbeat wire.Heartbeat
		behind    bool
	}{
		"no term yet":                     {wire.Heartbeat{}, true},
		"a term that may not be the last": {wire.Heartbeat{Term: lastTerm, Behind: true}, true},
		"the last term":                   {wire.Heartbeat{Term: lastTerm}, false},
	} {
		t.Run(name, func(t *testing.T) {
			n := startNode(config(5, 0, 1), 0, 1, 5)
			n.Receive(n.now, n.dialer.To(everyone[0]), &wire.CoordinatorInfo{Coordinator: everyone[0]})
			n.Receive(n.now, n.Session(), &c.heartbeat)
			n.Closed(n.now, n.Session(), wire.Broken)
			n.Receive(n.now, n.dialer.To(everyone[1]), &wire.CoordinatorInfo{Coordinator: everyone[1]})
			if join := wiretest.Take[wire.Join](n.dialer.To(everyone[1]))[0]; join.Behind != c.behind {
				t.Errorf("it joins the next coordinator with %+v", join)
			}
		})
	}
}

func TestWhenTheBudgetIsCurrent(t *testing.T) {
	for name, c := range map[string]struct {
		copyTerm uint64
		joined   []int
		current  bool
		calls    []string
	}{
		"the latest copy and a quorum": {lastTerm, []int{1, 2}, true, []string{"inherit"}},
		"an older copy and a quorum":   {lastTerm - 1, []int{1, 2}, false, []string{"inherit"}},
		"the latest copy and everyone": {lastTerm, []int{1, 2, 3, 4}, true, []string{"inherit", "disinherit"}},
		"an older copy and everyone":   {lastTerm - 1, []int{1, 2, 3, 4}, true, []string{"inherit", "disinherit", "reconstruct"}},
	} {
		t.Run(name, func(t *testing.T) {
			o := succeed(t, 5)
			o.coverage.Inherit(o.now, &wire.ReplicateBudget{Term: c.copyTerm}, &o.budget)
			o.join(lastTerm, c.joined...)
			o.pass(2*time.Second, append(c.joined, 0)...)
			if o.coverage.Current() != c.current || !slices.Equal(o.budget.calls, c.calls) {
				t.Errorf("current is %v after %v, want %v after %v", o.coverage.Current(), o.budget.calls, c.current, c.calls)
			}
		})
	}
}

// Otherwise a coordinator that is paused twice in a row would leave its successor with no usable copy.
func TestCopiesStayUsableThroughAPause(t *testing.T) {
	o := running(t, 3)
	before := o.coverage.latest
	o.woke(o.now, time.Second)
	o.coverage.Review(o.now, &o.budget)
	if c := &o.coverage; c.Current() || c.latest == before || c.Covered() != c.latest {
		t.Errorf("after term %d: current is %v in term %d, and copies say %d", before, c.Current(), c.latest, c.Covered())
	}
}

// Such a copy may list drafts that were withdrawn since, and slack that was refunded.
func TestACoordinatorIgnoresOldCopiesOfItsOwnBudget(t *testing.T) {
	o := running(t, 3)
	o.woke(o.now, time.Second)
	o.coverage.Inherit(o.now, &wire.ReplicateBudget{Term: o.coverage.Covered()}, &o.budget)
	if slices.Contains(o.budget.calls, "inherit") {
		t.Error("it took the copy in")
	}
}
