package names_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/names"
	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// running returns a site that has its voters, and has published v1.
func running(t *testing.T, size, seeds int) *site {
	s := newSite(t, 1, size, seeds)
	each(s.machines, (*machine).start)
	s.found(s.machines[0])
	s.settle(s.machines...)
	s.mustPublish(s.machines[0], "v1")
	s.settle(s.machines...)
	return s
}

func each(machines []*machine, do func(*machine)) {
	for _, m := range machines {
		do(m)
	}
}

func cutOff(m *machine) { m.side = 1 }
func wipe(m *machine)   { m.disk = names.Stored{} }

func (s *site) stop(m *machine) {
	m.leave()
	s.await("the machine has stopped", func() bool { return m.daemon == nil })
}

func (s *site) mustPublish(m *machine, tag string) {
	s.Helper()
	accepted := false
	m.publish(tag, "good", func(ok bool) { accepted = ok })
	s.await(tag+" is published", func() bool { return accepted })
}

func (s *site) mustResolve(m *machine, tags ...string) {
	s.Helper()
	for _, tag := range tags {
		var got *binding
		m.resolve(tag, func(b binding) { got = &b })
		if s.await(tag+" is resolved", func() bool { return got != nil }); *got != (binding{"good", true}) {
			s.Fatalf("%s is %+v, %v", tag, *got, s)
		}
	}
}

// mustWait wants a machine to answer no read, and to say why.
func (s *site) mustWait(m *machine, why ...string) {
	s.Helper()
	m.resolve("v1", func(binding) { s.Errorf("%v has answered, %v", m.cfg.Self, s) })
	s.run(time.Minute)
	clear(m.answers)
	for _, words := range why {
		if trouble := m.Status().Trouble; !strings.Contains(trouble, words) {
			s.Errorf("the trouble is %q, and lacks %q", trouble, words)
		}
	}
}

func (s *site) giveUp(m *machine) {
	s.Helper()
	done := false
	m.do(func() { m.answers[m.GiveUp()] = func([]byte) { done = true } })
	s.await("the give-up has worked", func() bool { return done })
}

// voters returns the machines that vote, and the others.
func (s *site) voters(asked *machine) (voters, others []*machine) {
	for _, m := range s.machines {
		if slices.Contains(asked.Status().Voters, m.cfg.Self) {
			voters = append(voters, m)
		} else {
			others = append(others, m)
		}
	}
	return voters, others
}

func bound(tag string) [][]byte {
	b := proposal(tag, "good")
	b.Sequence = 1
	return registry.Records(b)
}

func TestNothingIsSentUntilNamesAreInUse(t *testing.T) {
	s := newSite(t, 1, 6, 1)
	each(s.machines, (*machine).boot)
	if s.run(time.Minute); s.sent > 0 {
		t.Fatalf("%d messages were sent", s.sent)
	}
	s.machines[5].do(s.machines[5].Use)
	s.settle(s.machines...)
}

func TestVotersAreTheSeedsAndThenLastingMachinesOfEveryRack(t *testing.T) {
	s := newSite(t, 1, 12, 0)
	for i, m := range s.machines {
		m.cfg.Rack, m.cfg.Spot = fmt.Sprint(i/3), i%3 == 0
	}
	s.seeds = []wire.Addr{s.machines[10].cfg.Self, s.machines[11].cfg.Self}
	each(s.machines, (*machine).start)
	s.run(10 * time.Second)
	m := s.machines
	if voters, _ := s.voters(m[0]); !slices.Equal(voters, []*machine{m[1], m[4], m[7], m[10], m[11]}) {
		t.Errorf("the wrong machines vote, %v", s)
	}
}

func TestSpotMachinesVoteIfAllAreSpot(t *testing.T) {
	s := newSite(t, 1, 3, 1)
	each(s.machines, func(m *machine) { m.cfg.Spot = true })
	each(s.machines, (*machine).start)
	s.settle(s.machines...)
}

func TestASiteOutlastsLosingOneVoterAfterAnother(t *testing.T) {
	for name, lose := range map[string]func(*machine){
		"crash": (*machine).kill, "power": (*machine).cutPower, "split": cutOff, "pause": func(m *machine) { m.paused = true },
		"no route": func(m *machine) { m.side, m.unroutable = 1, true },
	} {
		t.Run(name, func(t *testing.T) {
			s := running(t, 8, 2)
			for left := s.machines; len(left) > 2; {
				leader := s.at(left[0].Status().Leader)
				lose(leader)
				left = slices.DeleteFunc(slices.Clone(left), func(m *machine) bool { return m == leader })
				s.mustPublish(left[0], fmt.Sprint("t", len(left)))
				s.settle(left...)
				s.mustResolve(left[1], "v1")
			}
		})
	}
}

func TestAVoterThatCrashesIsReplacedAtOnce(t *testing.T) {
	s := running(t, 4, 1)
	s.brisk = true
	s.run(time.Second)
	leader := s.at(s.machines[0].Status().Leader)
	voters, _ := s.voters(leader)
	for _, m := range voters {
		if m != leader {
			m.kill()
			s.run(50 * time.Millisecond)
		}
	}
	s.mustPublish(leader, "v2")
}

func TestALeaderThatTheCoordinatorCannotReachIsRelieved(t *testing.T) {
	s := newSite(t, 1, 7, 1)
	coordinator := s.machines[0]
	coordinator.cfg.Spot = true // So it does not lead.
	each(s.machines, (*machine).start)
	s.mustPublish(coordinator, "v1")
	s.run(time.Second)
	s.at(coordinator.Status().Leader).shunned = coordinator
	s.mustPublish(coordinator, "v2")
}

// The leader steps down during the pause, and then asks for the vote of one that still takes it for the leader.
func TestTwoVotersElectALeaderSoonAfterOneWasPaused(t *testing.T) {
	for seed := range uint64(100) {
		s := newSite(t, seed, 2, 2)
		each(s.machines, (*machine).start)
		s.settle(s.machines...)
		m := s.machines[seed%2]
		m.paused = true
		s.run(time.Second + s.upTo(3*time.Second))
		m.resume()
		answered := false
		m.resolve("v1", func(binding) { answered = true })
		if !s.within(2500*time.Millisecond, func() bool { return answered }) {
			t.Errorf("seed %d has no answer, %v", seed, s)
		}
	}
}

func TestACoordinatorThatCannotDialIsCalled(t *testing.T) {
	s := newSite(t, 1, 7, 1)
	s.machines[0].mute = true
	each(s.machines, (*machine).start)
	s.mustPublish(s.machines[0], "v1")
	s.mustResolve(s.machines[6], "v1")
}

func TestGoodbyesLeaveTheLastTwoMachinesInCharge(t *testing.T) {
	s := running(t, 7, 1)
	second, last := s.machines[5], s.machines[6]
	each(s.machines[:5], s.stop)
	s.mustPublish(last, "v2")
	began := s.now
	if s.stop(second); s.now-began > time.Second {
		t.Errorf("a voter that nobody can relieve took %v to stop", s.now-began)
	}
	s.mustWait(last, second.cfg.Self.String(), "kettle give-up")
	s.stop(last)
	each(s.machines[:6], (*machine).start)
	s.mustWait(s.machines[0], last.cfg.Self.String(), "kettle give-up")
	last.start()
	s.mustResolve(s.machines[0], "v1", "v2")
}

// mustGoOnWithOneMore wants a machine that runs alone to be one of two voters, to say that it waits for the other, and
// that one's return to be enough.
func (s *site) mustGoOnWithOneMore(m *machine) (other *machine) {
	s.Helper()
	s.run(time.Second)
	var voters []*machine
	for _, v := range m.disk.Note.Position.Voters {
		voters = append(voters, s.at(v.Addr))
	}
	if len(voters) != 2 || !slices.Contains(voters, m) {
		s.Fatalf("the wrong machines vote, %v", s)
	}
	other = voters[1-slices.Index(voters, m)]
	s.mustWait(m, other.cfg.Self.String(), "kettle give-up")
	other.start()
	s.settle(voters...)
	s.mustPublish(m, "later")
	return other
}

func TestMostOfASiteMayLeaveAtOnce(t *testing.T) {
	for seed := range uint64(30) {
		s := newSite(t, seed, 12, 1)
		each(s.machines, (*machine).start)
		s.settle(s.machines...)
		for _, m := range s.machines[:10] {
			s.after(s.upTo(time.Duration(seed+1)*10*time.Millisecond), m.leave)
		}
		s.run(5 * time.Second)
		s.settle(s.machines[10:]...)
	}
}

func TestTheOneMachineThatStaysInheritsAVote(t *testing.T) {
	for seed := range uint64(24) {
		s := newSite(t, seed, 12, 1)
		each(s.machines, (*machine).start)
		s.settle(s.machines...)
		stays := s.machines[seed%12]
		each(slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return m == stays }), (*machine).leave)
		s.run(5 * time.Second)
		s.mustGoOnWithOneMore(stays)
	}
}

func TestGoodbyesJustAfterALossLeaveNoVoteWithTheLostMachine(t *testing.T) {
	for seed := range uint64(20) {
		s := newSite(t, seed, 5, 1)
		each(s.machines, (*machine).start)
		s.settle(s.machines...)
		s.random.Shuffle(5, func(i, j int) { s.machines[i], s.machines[j] = s.machines[j], s.machines[i] })
		s.machines[0].cutPower()
		each(s.machines[1:4], s.stop)
		if s.mustGoOnWithOneMore(s.machines[4]) == s.machines[0] {
			t.Fatalf("the lost machine has kept its vote, %v", s)
		}
	}
}

func TestADrainedMachineLosesItsVoteAndOneThatCannotSaveIsReplaced(t *testing.T) {
	s := running(t, 4, 3)
	s.machines[0].do(func() { s.machines[0].SetRetiring(true) })
	s.settle(s.machines[1:]...)
	s.machines[1].full = true
	s.mustPublish(s.machines[1], "v2")
	s.run(time.Minute)
	if voters, _ := s.voters(s.machines[0]); !slices.Equal(voters, s.machines[1:]) {
		t.Fatalf("a voter has gone, and nobody has its seat, %v", s)
	}
	s.machines[0].do(func() { s.machines[0].SetRetiring(false) })
	s.settle(s.machines[0], s.machines[2], s.machines[3])
	s.machines[1].full = false
	s.settle(s.machines[:3]...)
}

// The leader may hear of the second disk only when it has begun a change of voters that counts on it.
func TestOneOfTwoVotersThatCannotSaveGivesWayToTheOnlySpare(t *testing.T) {
	for seed := range uint64(100) {
		s := newSite(t, seed, 4, 1)
		each(s.machines, (*machine).start)
		s.settle(s.machines...)
		voters, others := s.voters(s.machines[0])
		s.random.Shuffle(3, func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
		each(voters[:2], fill)
		s.mustPublish(voters[2], "v1")
		s.await("the sound machines are most of the voters", func() bool {
			now, _ := s.voters(others[0])
			p := others[0].Position()
			return len(now) == 3 && len(p.Outgoing) == 0 && slices.Contains(now, voters[2]) && slices.Contains(now, others[0]) &&
				!p.After(voters[2].disk.Note.Position) && !p.After(others[0].disk.Note.Position)
		})
	}
}

func TestNoChangeIsConfirmedOnOneDiskOfThree(t *testing.T) {
	s := running(t, 3, 1)
	each(s.machines[:2], fill)
	confirmed := false
	s.machines[2].publish("v2", "good", func(bool) { confirmed = true })
	s.run(time.Second)
	if s.mustWait(s.machines[0], "cannot be saved"); confirmed {
		t.Fatalf("it is confirmed, %v", s)
	}
	each(s.machines, heal)
	s.await("it is confirmed", func() bool { return confirmed })
}

func TestTheOnlyVoterOfThreeThatCanSaveSaysWhomItWaitsFor(t *testing.T) {
	t.Parallel()
	for seed := range uint64(100) {
		s := newSite(t, seed, 3, 1)
		each(s.machines, (*machine).start)
		s.settle(s.machines...)
		m := s.machines
		s.random.Shuffle(3, func(i, j int) { m[i], m[j] = m[j], m[i] })
		each(m[:2], fill)
		confirmed := false
		m[2].publish("v1", "good", func(ok bool) { confirmed = ok })
		s.run(10 * time.Second)
		trouble := m[2].Status().Trouble
		isNamed := func(m *machine) bool { return strings.Contains(trouble, m.cfg.Self.String()) }
		named := slices.IndexFunc(m, isNamed) // The other may have lost its vote.
		if confirmed || named < 0 || isNamed(m[2]) || !strings.Contains(trouble, "mend those disks, or run `kettle give-up`") {
			t.Fatalf("seed %d: that it is confirmed is %t, %v", seed, confirmed, s)
		}
		if !slices.ContainsFunc(m, func(other *machine) bool {
			failing := other.Status().Failing
			return len(failing) == 2 && !slices.Contains(failing, m[2].cfg.Self)
		}) {
			t.Fatalf("seed %d: no status names both disks, %v", seed, s)
		}
		switch seed % 3 {
		case 0:
			heal(m[named])
		case 1:
			heal(m[1-named])
		default:
			s.giveUp(m[2])
		}
		s.await("it is confirmed", func() bool { return confirmed })
		s.mustResolve(m[2], "v1")
	}
}

func TestAfterAPowerCutEveryLastingMachineMatters(t *testing.T) {
	s := running(t, 8, 1)
	voters, others := s.voters(s.machines[0])
	s.run(time.Second)
	each(s.machines, (*machine).cutPower)
	each(voters[1:], (*machine).start)
	s.mustWait(voters[1], voters[0].cfg.Self.String(), "kettle give-up")
	voters[0].start()
	others[0].start()
	s.mustWait(voters[1], others[1].cfg.Self.String(), "kettle give-up")
	others[1].start()
	s.mustWait(voters[1], others[2].cfg.Self.String(), "kettle give-up")
	s.giveUp(voters[1])
	s.mustResolve(voters[1], "v1")
}

func TestAVoterMayMoveDuringAPowerCut(t *testing.T) {
	s := running(t, 3, 1)
	each(s.machines, (*machine).cutPower)
	s.machines[2].cfg.Self = address(99)
	each(s.machines, (*machine).start)
	s.mustResolve(s.machines[2], "v1")
	s.settle(s.machines...)
}

func TestCopiesOfMostVotersDisksWaitForTheSeeds(t *testing.T) {
	s := running(t, 3, 3)
	each(s.machines, (*machine).cutPower)
	s.machines[1].cfg.Self, s.machines[2].cfg.Self = address(98), address(99)
	each(s.machines, (*machine).start)
	s.mustWait(s.machines[0], "10.0.0.1:7400, 10.0.0.2:7400")
	s.seeds = []wire.Addr{address(0), address(98), address(99)}
	s.mustResolve(s.machines[0], "v1")
}

func TestAMachineFromAnotherSiteBringsItsRecordsAndNotItsVoters(t *testing.T) {
	s := running(t, 3, 1)
	m := s.machines[2]
	s.stop(m)
	m.disk.Records = bound("v2")
	m.disk.Note.Site = "there"
	m.disk.Note.Position = wire.Position{
		Epoch: wire.Epoch{Number: 9}, Index: 1, Term: 1, Voters: []wire.Incarnation{{Addr: address(99), Run: 1}},
	}
	m.start()
	s.settle(s.machines...)
	s.mustResolve(s.machines[0], "v1", "v2")
}

// The tag is on the disks of the first two. The second is restored from before that.
func TestAnOldDiskMakesNoMajorityWithAVoterThatHasMissedATag(t *testing.T) {
	for name, restore := range map[string]func(m *machine, old names.Stored){
		"wiped":       func(m *machine, _ names.Stored) { wipe(m) },
		"rolled back": func(m *machine, old names.Stored) { m.disk = old },
		"cloned":      func(m *machine, old names.Stored) { m.disk, m.cfg.Self = old, address(99) },
	} {
		t.Run(name, func(t *testing.T) {
			s := running(t, 3, 1)
			m, old := s.machines, s.machines[1].disk
			m[2].cutPower()
			s.mustPublish(m[0], "v2")
			each(m[:2], (*machine).cutPower)
			restore(m[1], old)
			each(m[1:], (*machine).start)
			s.mustWait(m[1], m[0].cfg.Self.String())
			m[0].start()
			s.mustResolve(m[2], "v1", "v2")
		})
	}
}

func TestAColdBackupOfTheLastMachineWaitsForTheOthers(t *testing.T) {
	s := running(t, 3, 1)
	m := s.machines
	each(m, s.stop)
	backup := m[2].disk
	each(m, (*machine).start)
	s.settle(m...)
	s.mustPublish(m[0], "v2")
	each(m, (*machine).kill)
	m[2].disk = backup
	m[2].start()
	s.mustWait(m[2], m[1].cfg.Self.String())
	m[0].start()
	s.mustWait(m[2], m[1].cfg.Self.String())
	m[1].start()
	s.mustResolve(m[2], "v2")
}

func TestTheTableIsRebuiltFromEveryCopyWhenTheVotersDisksAreGone(t *testing.T) {
	s := running(t, 8, 1)
	voters, others := s.voters(s.machines[0])
	each(others[1:], (*machine).kill)
	s.mustPublish(others[0], "v2")
	s.run(time.Second)
	each(append(voters, others[0]), (*machine).kill)
	each(voters, wipe)
	each(slices.Concat(voters, others[1:]), (*machine).start)
	s.mustWait(voters[0], "lost their disks", "kettle give-up")
	others[0].start()
	s.mustResolve(voters[0], "v1", "v2")
}

func TestARebuildWaitsForMachinesThatHaveLeft(t *testing.T) {
	s := running(t, 7, 1)
	left := s.machines[6]
	s.stop(left)
	s.machines = s.machines[:6]
	voters, _ := s.voters(s.machines[0])
	each(voters, (*machine).kill)
	each(voters, wipe)
	each(voters, (*machine).start)
	s.mustWait(voters[0], left.cfg.Self.String(), "kettle give-up")
	s.giveUp(voters[0])
	s.mustResolve(voters[0], "v1")
}

// The seed had left in good order, so the membership does not wait for it. It may have come back since, and voted.
func TestARebuildWaitsForEverySeed(t *testing.T) {
	s := running(t, 3, 1)
	seed, last := s.machines[0], s.machines[2]
	each(s.machines, s.stop)
	wipe(last)
	s.machines = s.machines[1:]
	each(s.machines, (*machine).start)
	s.mustWait(last, "may know more", seed.cfg.Self.String())
}

func TestGiveUpGoesOnWithTheCopiesThatAreLeft(t *testing.T) {
	s := running(t, 7, 1)
	voters, others := s.voters(s.machines[0])
	each(voters, (*machine).cutPower)
	s.mustWait(others[1], "kettle give-up")
	s.giveUp(others[1])
	s.mustResolve(others[0], "v1")
	s.mustPublish(others[0], "v2")

	each(voters, (*machine).start)
	s.settle(s.machines...)
	s.mustResolve(voters[0], "v1", "v2")
}

func TestGiveUpDuringAnElectionKeepsTheEpoch(t *testing.T) {
	s := running(t, 3, 1)
	epoch, leader := s.machines[0].Position().Epoch, s.at(s.machines[0].Status().Leader)
	left := slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return m == leader })
	leader.cutPower()
	s.giveUp(left[0])
	if s.run(time.Minute); left[0].Position().Epoch != epoch {
		t.Errorf("the epoch has changed, %v", s)
	}
}

func TestAMachineThatPromisedAnEpochThatNeverCameVotesAgain(t *testing.T) {
	s := running(t, 3, 1)
	m := s.machines[2]
	m.do(func() { m.Promise(wire.Epoch{Number: 5, Founder: 1}) })
	s.settle(s.machines[:2]...)
	s.settle(s.machines...)
}

func hang(m *machine) { m.slow = 1000 * time.Hour }

// Otherwise a power cut would leave the old voters with disks on which they are still in charge.
func TestNewVotersConfirmNothingUntilTheOldHaveSavedTheChange(t *testing.T) {
	s := running(t, 10, 1)
	old, others := s.voters(s.machines[0])
	each(old, hang)
	each(old, func(m *machine) { m.do(func() { m.SetRetiring(true) }) })
	s.run(10 * time.Second)
	others[0].publish("v2", "good", func(bool) { t.Errorf("the publish was confirmed, %v", s) })
	s.run(time.Minute)
}

// Otherwise the next epoch after another power cut might get the same number.
func TestNoEpochStartsBeforeItsVotersHaveSavedTheirPromise(t *testing.T) {
	s := running(t, 3, 1)
	epoch := s.machines[0].Position().Epoch
	each(s.machines, (*machine).kill)
	hang(s.machines[2])
	each(s.machines, (*machine).start)
	if s.run(time.Minute); s.machines[0].Position().Epoch != epoch {
		t.Errorf("an epoch has started, %v", s)
	}
}

func TestAMajorityThatHungAndWasGivenUpGivesNoOldAnswer(t *testing.T) {
	s := running(t, 3, 1)
	hung, rest := s.machines[:2], s.machines[2]
	each(hung, func(m *machine) { m.paused = true })
	s.giveUp(rest)
	s.mustPublish(rest, "v2")
	each(hung, cutOff)
	each(hung, func(m *machine) { m.resume() })
	s.mustWait(hung[0], rest.cfg.Self.String())
	each(hung, func(m *machine) { m.side = 0 })
	s.mustResolve(hung[0], "v2")
}

func TestSidesThatHaveGoneOnApartMergeTheirTables(t *testing.T) {
	s := running(t, 5, 1)
	each(s.machines[:2], cutOff)
	s.giveUp(s.machines[0])
	s.mustPublish(s.machines[0], "v2")
	s.mustPublish(s.machines[4], "v3")
	each(s.machines, func(m *machine) { m.side = 0 })
	s.settle(s.machines...)
	each(s.machines, func(m *machine) { s.mustResolve(m, "v2", "v3") })
}

func TestEmptyDisksStartNoEpochInDoubt(t *testing.T) {
	for name, c := range map[string]struct {
		prepare func(s *site) (started []*machine)
		why     string
	}{
		"alone":      {func(s *site) []*machine { s.machines = s.machines[:1]; return s.machines }, "start another machine"},
		"a minority": {func(s *site) []*machine { return s.machines[:2] }, "most of its machines"},
		"few seeds":  {func(s *site) []*machine { return s.machines[2:] }, "start its seed"},
		"a silent seed": {func(s *site) []*machine {
			s.machines[0].off = true
			return s.machines[1:]
		}, "start its seed 10.0.0.0:7400"},
		"other sites not asked": {func(s *site) []*machine { s.unheardSites = true; return s.machines }, "other sites"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, 1, 5, 3)
			started := c.prepare(s)
			each(started, (*machine).start)
			s.mustWait(started[0], c.why)
			s.giveUp(started[0])
			s.mustPublish(started[0], "v1")
		})
	}
}

func TestAFirstEpochDoesNotWaitForASeedThatIsNotStarted(t *testing.T) {
	s := newSite(t, 1, 5, 3)
	each(s.machines[1:], (*machine).start)
	s.mustPublish(s.machines[1], "v1")
}

func TestAnotherSiteTellsWipedMachinesOfTheirVoters(t *testing.T) {
	s := running(t, 3, 1)
	recalled, wiped := s.machines[0].Position(), s.machines[:2]
	each(s.machines, (*machine).cutPower)
	each(wiped, wipe)
	for _, m := range wiped {
		m.start()
		m.HeardSites(true, recalled)
	}
	s.mustWait(wiped[0], s.machines[2].cfg.Self.String())
	s.machines[2].start()
	s.mustResolve(wiped[0], "v1")
}

func TestAnUpgradeStartsFromAllTablesButOneAndThatMergesIn(t *testing.T) {
	s := newSite(t, 1, 5, 1)
	for i, m := range s.machines {
		m.disk.Records, m.disk.Note.Inherited = bound(fmt.Sprint("v", i)), true
	}
	each(s.machines[2:], (*machine).boot)
	s.mustWait(s.machines[3], "10.0.0.0:7400, 10.0.0.1:7400", "kettle give-up")
	s.machines[1].boot()
	s.mustResolve(s.machines[3], "v1", "v2", "v3", "v4")
	s.machines[0].boot()
	s.settle(s.machines...)
	s.mustResolve(s.machines[3], "v0")
}

func TestWhatIsLearntSpreadsWithoutALeader(t *testing.T) {
	s := running(t, 7, 1)
	voters, others := s.voters(s.machines[0])
	each(voters, (*machine).kill)
	had := len(others[0].disk.Records)
	others[1].do(func() { others[1].Learn(bound("v2")...) })
	s.await("the other has saved it", func() bool { return len(others[0].disk.Records) == had+1 })
}

func TestATagIsOnEveryMachineOfALargeSiteWithinASecond(t *testing.T) {
	const size = 1000
	s := running(t, size, 3)
	s.run(20 * time.Second)
	before := s.sent
	if s.run(10 * time.Second); s.sent-before > 2000 {
		t.Errorf("an idle site has sent %d messages in ten seconds", s.sent-before)
	}
	before = s.sent
	s.mustPublish(s.machines[size-1], "v2")
	s.run(time.Second)
	if i := slices.IndexFunc(s.machines, func(m *machine) bool { return !m.table.binding("v2").live }); i >= 0 {
		t.Errorf("machine %d lacks the tag", i)
	}
	if s.sent-before > 3*size {
		t.Errorf("one tag has cost %d messages", s.sent-before)
	}
}

func TestALargeTableTravelsInBoundedMessages(t *testing.T) {
	s := running(t, 4, 1)
	late := s.machines[3]
	late.kill()
	for i := range 100 {
		late.disk.Records = append(late.disk.Records, fmt.Appendf(nil, "%d%s", i, bytes.Repeat([]byte("x"), 60<<10)))
	}
	all := len(late.disk.Records)
	late.start()
	s.await("every machine has saved it", func() bool {
		return !slices.ContainsFunc(s.machines, func(m *machine) bool { return len(m.disk.Records) < all })
	})
	if s.largest > 400<<10 {
		t.Errorf("a message had %d bytes", s.largest)
	}
}

// The voter that is cut off falls behind what the others keep of the log, and is then needed.
func TestLogsAreCompactedAndAVoterThatIsBehindCatchesUp(t *testing.T) {
	s := running(t, 3, 1)
	leader := s.at(s.machines[0].Status().Leader)
	others := slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return m == leader })
	s.brisk = true
	cutOff(others[0])
	count := 0
	command := registry.Change{Commit: leader.table.Tagged(nameOf("v1"), "v1")}.Encode()
	var again func([]byte)
	again = func([]byte) {
		if count++; count < 3000 {
			leader.answers[leader.Propose("", command)] = again
		}
	}
	leader.do(func() { again(nil) })
	s.await("all are done", func() bool { return count == 3000 })
	if lines := leader.disk.Lines; lines > 1100 {
		t.Errorf("the disk has %d lines for one tag", lines)
	}
	if !slices.Contains(leader.Status().Voters, others[0].cfg.Self) {
		t.Fatalf("the voter has been replaced, %v", s)
	}
	others[0].side = 0
	others[1].cutPower()
	s.mustPublish(leader, "v2")
}
