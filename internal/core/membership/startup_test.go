package membership

import (
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

func TestASuccessorWaitsForAllButItsPredecessor(t *testing.T) {
	o := succeed(t, 5)
	o.pass(2*time.Second, 0)
	o.join(lastTerm, 1, 2)
	o.pass(step, 0, 1, 2)
	o.wantLeasing("with a majority that came late, and one to come", false)
	o.join(lastTerm, 3)
	o.wantLeasing("with all four", true)
}

func TestANodeThatStartsASiteWaitsToBeFound(t *testing.T) {
	for name, c := range map[string]struct {
		seeds, remembered, present, refusing []int
	}{
		"the only seed":                   {seeds: []int{0}},
		"two seeds are not started":       {seeds: []int{0, 1, 2}, present: []int{3}, refusing: []int{1, 2}},
		"the other seed is as empty":      {seeds: []int{0, 1}, present: []int{1}},
		"it remembers more than the seed": {seeds: []int{0, 1}, remembered: []int{0, 1, 2}, present: []int{1, 2}},
	} {
		t.Run(name, func(t *testing.T) {
			o := found(t, config(0, c.seeds...), c.remembered...)
			o.refusing = c.refusing
			o.join(0, c.present...)
			o.pass(discoveryWait-step, append(c.present, 0)...)
			o.wantLeasing("a moment before", false)
			o.pass(step, append(c.present, 0)...)
			o.wantLeasing("after the wait", true)
			o.wantNoGap("after the wait", true)
		})
	}
}

func TestALoneSeedWithNoRosterGivesTheOtherSeedsTimeToRestart(t *testing.T) {
	cfg := config(0, 0, 1, 2)
	o := found(t, cfg)
	o.refusing = []int{1, 2}
	o.pass(cfg.RestartGrace-step, 0)
	o.wantNoGap("within the grace period", false)
	o.pass(time.Second, 0)
	o.wantLeasing("after it", true)
	o.wantNoGap("after it", true)
}

func TestASuccessorThatMayHaveBeenGivenUpWaitsToBeFound(t *testing.T) {
	cfg := config(0, 1)
	for away, waits := range map[time.Duration]bool{cfg.DeadAfter - step: false, cfg.DeadAfter + step: true} {
		o := lead(t, cfg, nil, wire.Addr{})
		o.Roster = newRoster(o.now, cfg, &o.dialer, rosterOf(0, 1, 2), &session{coordinator: everyone[2], informed: o.now.Add(-away)})
		o.join(lastTerm, 0, 1, 2)
		o.pass(discoveryWait-step, 0, 1, 2)
		o.wantLeasing("with all that it knows of", !waits)
		o.pass(step, 0, 1, 2)
		o.wantLeasing("after the discovery wait", true)
	}
}

func TestSilentSeedsMayHaveFoundedTheSite(t *testing.T) {
	o := found(t, config(0, 0, 1, 2))
	o.pass(5*time.Second, 0)
	o.wantLeasing("with one seed of three", false)
	o.join(0, 1)
	o.pass(time.Second, 0, 1)
	o.wantLeasing("with two", true)
	o.wantNoGap("with two", false)
}

func TestABootstrappingNodeSyncsUntilItHasHeardOfEverySeedOrOfARoster(t *testing.T) {
	o := found(t, config(0, 0, 1, 2))
	o.join(0, 1)
	if o.pass(time.Second, 0, 1); !o.phase.syncing() {
		t.Error("it has stopped, with a seed silent")
	}
	if o.reconcile(o.now, &wire.Remind{Roster: addrs(0, 1, 2)}); o.phase.syncing() {
		t.Error("it goes on, after a reminder")
	}
}

func TestASeedThatNoRosterListsIsNotAwaited(t *testing.T) {
	o := found(t, config(0, 0, 9), 0, 1, 2)
	o.join(0, 1, 2)
	o.wantNoGap("with all of the roster", true)
}

func TestAFreezeDoesNotEndTheSyncing(t *testing.T) {
	o := succeed(t, 5)
	o.join(lastTerm, 1, 2)
	o.woke(o.now, time.Minute)
	if o.pass(step, 0, 1, 2); !o.phase.syncing() {
		t.Error("it would ignore the reminders that came meanwhile")
	}
}

func TestASuccessorThatNeverCaughtUpWaitsToBeFound(t *testing.T) {
	o := lead(t, config(0), nil, wire.Addr{})
	known := rosterOf(0, 1, 2)
	known.trust = guessed
	o.Roster = newRoster(o.now, o.cfg, &o.dialer, known, &session{coordinator: everyone[2], informed: o.now})
	o.join(0, 0, 1)
	o.pass(discoveryWait-step, 0, 1)
	o.wantLeasing("a moment before", false)
	o.pass(step, 0, 1)
	o.wantLeasing("after the wait", true)
}

func TestASuccessorWithTheLatestCopyWaitsOnlyForAQuorum(t *testing.T) {
	for term, leases := range map[uint64]bool{lastTerm: true, lastTerm - 1: false} {
		o := succeed(t, 5)
		o.coverage.Inherit(o.now, &wire.ReplicateBudget{Term: term}, &o.budget)
		o.join(lastTerm, 1)
		o.wantLeasing("with two of five", false)
		o.join(lastTerm, 2)
		o.wantLeasing("with three of five, and one still to come", leases)
	}
}

func TestSeedsThatHaveNotAnsweredDoNotMeetBootstrapExpect(t *testing.T) {
	cfg := config(0, 0, 1, 2)
	cfg.BootstrapExpect = 3
	o := found(t, cfg)
	o.refusing = []int{1, 2}
	for range 2 * cfg.RestartGrace / step {
		if o.pass(step, 0); o.agreed() {
			t.Fatal("one empty seed speaks for a site of three")
		}
		o.wantLeasing("alone", false)
	}
	o.join(0, 1, 2)
	o.pass(time.Second, 0, 1, 2)
	o.wantLeasing("with all three", true)
}
