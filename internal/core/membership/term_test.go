package membership

import (
	"testing"
	"time"
)

func TestASuccessorsTermOutrunsItsPredecessors(t *testing.T) {
	old, successor := running(t, 3), succeed(t, 3)
	successor.HearTerm(successor.now, old.terms.latest)
	successor.OpenTerm()
	for range 1000 {
		old.OpenTerm()
	}
	if old.terms.latest >= successor.terms.latest {
		t.Errorf("the old coordinator has reached %d, and its successor is at %d", old.terms.latest, successor.terms.latest)
	}
}

func TestALaterTermMakesEveryoneAwaited(t *testing.T) {
	o := running(t, 3)
	if o.HearTerm(o.now, lastTerm); o.Awaited() != 0 {
		t.Errorf("after an old term, %d are awaited", o.Awaited())
	}
	if o.HearTerm(o.now, 1<<40); o.Awaited() != 3 {
		t.Errorf("after a new term, %d are awaited", o.Awaited())
	}
}

func TestWhoIsAWitness(t *testing.T) {
	for name, c := range map[string]struct {
		third   func(o *office)
		witness bool
	}{
		"a member that ran throughout": {func(o *office) { o.join(lastTerm, 2) }, true},
		"not one that has restarted":   {func(o *office) { o.join(0, 2) }, false},
		"not a newcomer":               {func(o *office) { o.join(lastTerm, 9) }, false},
		"not one that was seen to exit": {func(o *office) {
			o.refused(o.now, everyone[2])
			o.join(lastTerm, 2)
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			o := succeed(t, 5)
			o.join(lastTerm, 1)
			c.third(o)
			o.wantAbreast("with three nodes for a roster of five", c.witness)
		})
	}
}

func TestWitnessesVouchOnlyForSoLong(t *testing.T) {
	for name, c := range map[string]struct {
		size    int
		after   time.Duration
		abreast bool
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
			o.wantAbreast("with two witnesses", c.abreast)
		})
	}
}

func TestReportsHeldUpByACutCloseNoGap(t *testing.T) {
	o := running(t, 3)
	o.pass(3*time.Second, 0)
	o.report(1, 1, 2, 2)
	o.wantAbreast("after a burst of reports", false)
	o.pass(retryPause, 0, 1, 2)
	o.wantAbreast("after new ones", true)
}

func TestACoordinatorThatWasFrozenDoubtsWhatItReads(t *testing.T) {
	o := running(t, 3)
	o.woke(o.now, 5*time.Second)
	o.report(0, 1, 2)
	o.wantLeasing("on waking", false)
	o.wantAbreast("on waking", false)
	o.pass(retryPause, 0, 1, 2)
	o.wantLeasing("after new reports", true)
	o.wantAbreast("after new reports", true)
}

func TestAMemberBringsWordOfALaterTerm(t *testing.T) {
	o := running(t, 5)
	o.pass(o.cfg.DeadAfter-time.Second, 0, 1, 3, 4)
	o.join(1<<40, 1)
	o.pass(2*time.Second, 0, 1, 3, 4)
	o.wantAlive("after a silence in which it may have followed another", 2, true)
}

func TestAGapBeginsAtThePredecessorsLastBeat(t *testing.T) {
	o := succeed(t, 3)
	var known memory
	known.line.add(addrs(0, 1, 2)...)
	o.Roster = newRoster(o.now, o.cfg, &o.dialer, &known, &session{coordinator: everyone[2], beaten: o.now.Add(-time.Hour)})
	o.join(lastTerm, 0, 1)
	o.wantAbreast("with a majority, an hour later", false)
}

func TestAGapThatWidensGainsNoWitnesses(t *testing.T) {
	o := succeed(t, 5)
	o.join(lastTerm, 1)
	o.join(0, 2)
	o.openGap(o.now)
	o.report(0, 1, 2)
	o.wantAbreast("with a restarted node as the third of five", false)
}

func TestThoseWhoWereOutWhenAGapOpenedAreNoWitnesses(t *testing.T) {
	for name, third := range map[string]int{"exited": 2, "a guest": 9} {
		t.Run(name, func(t *testing.T) {
			o := running(t, 5)
			o.kill(2)
			o.pass(time.Second, 0, 1, 3, 4)
			o.receive(o.now, everyone[9])
			o.openGap(o.now)
			o.join(lastTerm, 0, 1, third)
			o.wantAbreast("with two of five, and that one", false)
		})
	}
}

func TestAReminderRaisesTheNumberOfWitnessesNeeded(t *testing.T) {
	o := succeed(t, 3)
	o.catchUp(o.now, addrs(first(7)...))
	o.join(lastTerm, 1)
	o.wantAbreast("with two of seven", false)
}
