package membership

import (
	"slices"
	"testing"
	"time"
)

func TestAMinorityDoesNotLease(t *testing.T) {
	o := running(t, 5)
	o.pass(2*time.Second, 0, 1, 2)
	o.wantLeasing("with three of five", true)
	o.pass(2*time.Second, 0, 1)
	o.wantLeasing("with two", false)
}

func TestMembersThatRefuseConnectionsKeepTheirVotes(t *testing.T) {
	o := running(t, 5)
	o.kill(2, 3, 4)
	o.pass(o.cfg.SplitWait-time.Second, 0, 1)
	o.wantLeasing("with two, and three that refuse", false)
	o.wantAlive("long after the grace", 2, true)
}

func TestTheMajorityLapsesBeforeItsMembersAreSilent(t *testing.T) {
	o := running(t, 3)
	o.pass(silenceTimeout(o.interval())-2*step, 0)
	if present, _ := o.Size(); present != 3 {
		t.Fatalf("%d are present, want all", present)
	}
	o.wantLeasing("just before the others fall silent", false)
}

func TestNewcomersMakeAMajorityOnlyAfterTheGrace(t *testing.T) {
	o := running(t, 3)
	o.pass(2*time.Second, 0)
	o.join(0, 5, 6, 7)
	o.pass(o.cfg.RestartGrace-2*time.Second, 0, 5, 6, 7)
	o.wantLeasing("with one of three, and three non-voters", false)
	if got := o.copyOf(5).line.addrs(); !slices.Equal(got, addrs(0, 1, 2)) {
		t.Errorf("a non-voter was passed on: %v", got)
	}
	o.pass(time.Second, 0, 5, 6, 7)
	o.wantLeasing("after the grace", true)
	if voters, _ := o.copyOf(5).line.byVote(); !slices.Equal(voters, addrs(0, 5, 6, 7)) {
		t.Errorf("the voters are %v, and not the group", voters)
	}
}

func TestNewVotersDoNotMakeAMajority(t *testing.T) {
	o := running(t, 3)
	o.NeverGoOn(o.now)
	o.join(0, 5, 6) // Nodes 1 and 2 have just been cut off.
	o.pass(10*time.Second, 0, 5, 6)
	o.wantLeasing("with three of five, two of them unknown to the rest", false)
	o.pass(5*time.Second, 0, 1, 2, 5, 6)
	o.pass(2*time.Second, 0, 5, 6)
	o.wantLeasing("once the rest have heard of them", true)
}

func TestTheOtherSideMayKnowSomeOfTheNewVoters(t *testing.T) {
	o := running(t, 1)
	o.join(0, 1, 2) // These two are then cut off, with a roster of three.
	o.join(0, 3, 4)
	o.pass(2*time.Second, 0, 3, 4)
	o.wantLeasing("with three of five, and all of the first roster", false)
}

func TestWhoWinsATie(t *testing.T) {
	for name, c := range map[string]struct {
		before func(o *coordinator)
		wins   bool
	}{
		"the coordinator of the latest term": {func(*coordinator) {}, true},
		"not one that has heard of a later":  {func(o *coordinator) { o.coverage.hearTerm(o.now, 1<<40) }, false},
		"not one that has lost its majority": {func(o *coordinator) { o.pass(2*time.Second, 0) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			o := running(t, 4)
			c.before(o)
			o.pass(2*time.Second, 0, 1)
			o.wantLeasing("with two of four", c.wins)
		})
	}
}

func TestWhoWinsATieAtAFirstBoot(t *testing.T) {
	for name, c := range map[string]struct {
		self      int
		nonVoters []int
		wins      bool
	}{
		"the first seed, with a newcomer": {0, []int{5}, true},
		"not the first seed alone":        {0, nil, false},
		"not the second":                  {1, []int{5}, false},
	} {
		t.Run(name, func(t *testing.T) {
			o := found(t, config(c.self, 0, 1))
			o.join(0, c.nonVoters...)
			if o.quorumPresent() != c.wins {
				t.Errorf("a majority: %v", !c.wins)
			}
		})
	}
}

func TestAFreezeDoesNotAgeANewVoter(t *testing.T) {
	o := running(t, 3)
	o.join(0, 5, 6)
	o.woke(o.now, time.Minute)
	o.pass(2*time.Second, 0, 5, 6)
	o.wantLeasing("with two that the rest never heard of", false)
}

func TestASuccessorWinsNoTie(t *testing.T) {
	o := succeed(t, 2)
	if o.join(0, 5); o.Member(everyone[5]).role != nonVoter {
		t.Error("one of two has listed a newcomer")
	}
}

func TestACoordinatorWinsNoTieUntilAQuorumHasAcknowledgedItsTerm(t *testing.T) {
	o := found(t, config(0, 0, 1))
	o.join(0, 1)
	o.pass(discoveryWait, 0) // The other seed is cut off, but does not count as silent yet.
	o.pass(2*time.Second, 0)
	o.wantLeasing("with one seed of two", false)
}

func TestTheOnlySeedGoesOnIfItsFirstMemberFallsSilentAtOnce(t *testing.T) {
	o := found(t, config(0, 0))
	o.join(0, 1)
	o.pass(10*time.Second, 0)
	o.wantLeasing("with one of two", true)
}

func TestANewVoterThatDiesDoesNotStrandAMajority(t *testing.T) {
	o := running(t, 1)
	o.join(0, 1, 2)
	o.kill(1, 2)
	o.pass(5*time.Second, 0)
	o.refusing = []int{1}
	o.join(0, 2)
	o.pass(5*time.Second, 0, 2)
	o.wantLeasing("with two of three", true)
}
