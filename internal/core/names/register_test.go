package names_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/names"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

func (s *site) found(m *machine) {
	s.Helper()
	done := false
	m.do(func() { m.answers[m.Init()] = func([]byte) { done = true } })
	if s.await("the site is founded", func() bool { return done }); !m.Status().Founded {
		s.Fatalf("init has ended, and the site is not founded, %v", s)
	}
}

func fill(m *machine) { m.full = true }
func heal(m *machine) { m.side, m.full = 0, false }

func TestOnlyInitFoundsASiteAndOnlyOnce(t *testing.T) {
	s := newSite(t, 1, 3, 1)
	m := s.machines
	each(m, (*machine).start)
	s.settle(m...)
	if s.giveUp(m[0]); m[0].Status().Founded {
		t.Fatalf("the site has founded itself, %v", s)
	}
	s.found(m[2])
	epoch := m[2].Position().Epoch
	m[1].kill()
	wipe(m[1])
	m[1].start()
	if s.found(m[1]); m[1].Position().Epoch != epoch {
		t.Errorf("the site was founded again, %v", s)
	}
}

func TestWipedMachinesDoNotOutrankTheirSiteHoweverOftenTheyRestart(t *testing.T) {
	s := running(t, 5, 2)
	m, wiped := s.machines, s.machines[:2]
	each(m, (*machine).kill)
	each(wiped, wipe)
	s.machines = wiped
	for range 5 {
		each(wiped, (*machine).start)
		s.settle(wiped...)
		each(wiped, (*machine).kill)
	}
	s.machines = m
	each(m[:3], (*machine).start)
	s.mustWait(m[2], m[3].cfg.Self.String())
	each(m[3:], (*machine).start)
	s.mustResolve(m[2], "v1")
	s.settle(m...)
}

func TestSpotMachinesTakeNoVoteWhileTheLastingOnesAreStopped(t *testing.T) {
	s := newSite(t, 1, 6, 3)
	lasting, spot := s.machines[:3], s.machines[3:]
	each(spot, func(m *machine) { m.cfg.Spot = true })
	each(s.machines, (*machine).start)
	s.found(lasting[0])
	s.run(time.Second)
	each(lasting, (*machine).leave)
	s.run(5 * time.Second)
	each(spot, s.stop)
	each(lasting, (*machine).start)
	s.mustPublish(lasting[0], "v1")
}

func TestVotersMayMoveOneByOneAndThenAllAtOnce(t *testing.T) {
	s := running(t, 3, 0)
	for i, m := range s.machines {
		s.stop(m)
		m.cfg.Self = address(100 + i)
		m.start()
		s.settle(s.machines...)
	}
	each(s.machines, (*machine).cutPower)
	for i, m := range s.machines {
		m.cfg.Self = address(200 + i)
		m.start()
	}
	s.mustPublish(s.machines[0], "v2")
}

func TestAMachineThatTakesAnothersAddressDoesNotAnswerForItsDisk(t *testing.T) {
	s := running(t, 7, 1)
	voters, others := s.voters(s.machines[0])
	each(s.machines, (*machine).cutPower)
	others[0].cfg.Self, others[1].cfg.Self = others[1].cfg.Self, address(99)
	each(append(voters, others[0]), (*machine).start)
	s.mustWait(voters[0], others[0].cfg.Self.String())
	others[1].start()
	s.mustResolve(voters[0], "v1")
}

func TestVotersThatAllFailToSaveAreReportedAndCanBeGivenUp(t *testing.T) {
	for seed := range uint64(6) {
		s := newSite(t, seed, 11, 3)
		each(s.machines, (*machine).start)
		s.found(s.machines[0])
		s.settle(s.machines...)
		voters, others := s.voters(s.machines[0])
		each(voters, fill)
		confirmed := false
		others[0].publish("v1", "good", func(bool) { confirmed = true })
		s.run(time.Second)
		if s.mustWait(others[1], "cannot be saved", "kettle give-up"); confirmed {
			t.Fatalf("a tag is confirmed, and no disk of the old voters leads to it, %v", s)
		}
		s.giveUp(others[0])
		s.mustPublish(others[0], "v2")
	}
}

func TestAVoterWhoseDiskHangsIsReplaced(t *testing.T) {
	s := running(t, 6, 1)
	voters, others := s.voters(s.machines[0])
	hang(voters[1])
	s.mustPublish(others[0], "v2")
	if s.run(time.Minute); slices.Contains(others[0].Status().Voters, voters[1].cfg.Self) {
		t.Errorf("it still votes, %v", s)
	}
}

func TestATableThatCouldNotBeSyncedAtTheStartIsWrittenAgain(t *testing.T) {
	s := running(t, 3, 1)
	m := s.machines[2]
	m.kill()
	m.disk.Unsynced = errors.New("input/output error")
	m.start()
	if saved, given, err := m.Saving(); saved == given || err == nil {
		t.Errorf("it has saved %d records of %d: %v", saved, given, err)
	}
	m.disk = names.Stored{} // The kernel has dropped the pages.
	s.await("it is on the disk", func() bool {
		var saved table
		for _, record := range m.disk.Records {
			saved.Merge(record)
		}
		return saved.binding("v1").live
	})
}

// Those that said goodbye are most of the site, and know nothing of the time since.
func TestSnapshotsOfTheVotersAndMachinesThatHadLeftHideNoTag(t *testing.T) {
	s := running(t, 12, 1)
	voters, others := s.voters(s.machines[0])
	snapshots := map[*machine]names.Stored{}
	each(voters, func(m *machine) { snapshots[m] = m.disk })
	each(others[1:], s.stop)
	s.mustPublish(others[0], "v2")
	s.run(time.Second)
	each(append(voters, others[0]), (*machine).cutPower)
	each(voters, func(m *machine) { m.disk = snapshots[m] })
	each(slices.Concat(voters, others[1:]), (*machine).start)
	s.mustWait(voters[0], others[0].cfg.Self.String(), "kettle give-up")
	others[0].start()
	s.mustResolve(voters[0], "v2")
}

func TestTheLossOfBothDisksOfTheLastTwoMachinesIsNotPassedOver(t *testing.T) {
	s := running(t, 5, 1)
	m := s.machines
	each(m[:3], s.stop)
	s.mustPublish(m[4], "v2")
	each(m[3:], s.stop)
	each(m[3:], wipe)
	each(m, (*machine).start)
	s.mustWait(m[0], m[4].cfg.Self.String(), "kettle give-up")
	s.giveUp(m[0])
	s.mustResolve(m[4], "v1")
}

func TestARollingRestartNeedsNoMachineThatWasLost(t *testing.T) {
	for _, size := range []int{3, 4, 7} {
		s := running(t, size, 1)
		left := s.machines[1:]
		s.machines[0].cutPower()
		s.settle(left...)
		for _, m := range left {
			s.stop(m)
			m.start()
			s.settle(left...)
		}
	}
}

func TestOneGiveUpOnAnyMachineTakesALostOneOffTheRegister(t *testing.T) {
	for asked := range 3 {
		s := running(t, 4, 1)
		left := s.machines[:3]
		s.machines[3].cutPower()
		s.run(time.Second)
		s.giveUp(left[asked])
		s.run(time.Second)
		each(left, (*machine).cutPower)
		each(left, (*machine).start)
		s.mustResolve(left[0], "v1")
	}
}

func TestAnUpgradedMajorityWaitsWhileOthersRunTheEarlierRelease(t *testing.T) {
	s := newSite(t, 1, 3, 1)
	s.outdated = []wire.Addr{address(98), address(99)}
	for _, m := range s.machines {
		m.disk = names.Stored{Records: bound("v1"), Note: names.Note{Inherited: true}}
		m.boot()
	}
	s.mustWait(s.machines[1], address(99).String(), "upgrade it")
	s.outdated = nil
	if s.mustResolve(s.machines[1], "v1"); !s.machines[1].Status().Founded {
		t.Error("the site needs founding")
	}
}

func TestARollingRestartThatWaitsOnlyForReadinessNeedsNoMachineThatWasLost(t *testing.T) {
	for _, size := range []int{3, 4, 6} {
		s := running(t, size, 1)
		left := s.machines[1:]
		s.machines[0].cutPower()
		s.settle(left...)
		for _, end := range []func(*machine){s.stop, (*machine).kill, s.stop, (*machine).kill} {
			for _, m := range left {
				end(m)
				m.start()
				s.await("it is ready", func() bool { return !m.Rejoining() })
			}
		}
		s.mustPublish(left[0], "v2")
	}
}

func TestAMachineBecomesReadyThoughItsVotersWait(t *testing.T) {
	s := running(t, 3, 1)
	each(s.machines, (*machine).cutPower)
	each(s.machines[:2], (*machine).start)
	s.await("it is ready", func() bool { return !s.machines[0].Rejoining() && !s.machines[1].Rejoining() })
}

// rollBackOneSide has three voters and a further machine publish v2 behind a cut. The power then fails, and the voters' disks are rolled
// back. All machines but that one start again.
func (s *site) rollBackOneSide(voters []*machine, publisher *machine) {
	snapshots := map[*machine]names.Stored{}
	each(voters, func(m *machine) { snapshots[m] = m.disk })
	each(append([]*machine{publisher}, voters...), cutOff)
	if publisher.daemon == nil {
		publisher.start()
	}
	s.mustPublish(publisher, "v2")
	s.run(time.Second)
	each(s.machines, (*machine).cutPower)
	s.run(time.Minute)
	each(voters, func(m *machine) { m.disk = snapshots[m] })
	for _, m := range s.machines {
		if m.side = 0; m != publisher {
			m.start()
		}
	}
}

func TestAMinorityOfSnapshotsHidesNoTagWhileItsPublisherIsOff(t *testing.T) {
	s := running(t, 12, 1)
	voters, others := s.voters(s.machines[0])
	s.rollBackOneSide(voters[:3], others[0])
	s.mustWait(voters[0], others[0].cfg.Self.String(), "kettle give-up")
	others[0].start()
	s.mustResolve(voters[0], "v2")
}

func TestSnapshotsHideNoTagOfAMachineThatOnlyTheyHadMet(t *testing.T) {
	s := newSite(t, 1, 8, 1)
	known, newcomer := s.machines[:7], s.machines[7]
	each(known, (*machine).start)
	s.found(known[0])
	s.settle(known...)
	voters, _ := s.voters(known[0])
	s.rollBackOneSide(voters[:3], newcomer)
	var bug error
	known[0].resolve("v2", func(b binding) { bug = fmt.Errorf("v2 is %+v", b) })
	s.run(time.Minute)
	knownissue.Expect(t, bug)
	newcomer.start()
	s.run(time.Minute)
	s.mustResolve(known[0], "v2")
}

func TestReadsOutlastADrainThatLeavesOneVoter(t *testing.T) {
	for seed := range uint64(20) {
		s := newSite(t, seed, 2, 1)
		each(s.machines, (*machine).start)
		s.settle(s.machines...)
		last, drained := s.machines[seed%2], s.machines[1-seed%2]
		var read func(binding)
		read = func(binding) {
			if len(last.Position().Voters)+len(last.Position().Outgoing) > 1 {
				last.resolve("v1", read)
			}
		}
		for range 4 {
			read(binding{})
			s.run(time.Millisecond)
		}
		drained.do(func() { drained.SetRetiring(true); drained.Resign() })
		s.settle(last)
		answered := false
		last.resolve("v1", func(binding) { answered = true })
		s.await("a read is answered", func() bool { return answered })
	}
}

func TestACopyOfARunningVoterIsRelievedOfItsVote(t *testing.T) {
	s := newSite(t, 1, 6, 1)
	site, spare := s.machines[:5], s.machines[5]
	each(site, (*machine).start)
	s.settle(site...)
	spare.disk = site[4].disk
	spare.disk.Provenance = wire.Cloned
	spare.start()
	s.await("the spare is relieved", func() (ofVote bool) {
		spare.do(func() { ofVote, _ = spare.Relieved() })
		return ofVote
	})
}

// A leader of 0.2.0 refuses the command.
func TestAResignationNeedsNoLeaderThatKnowsIt(t *testing.T) {
	s := running(t, 7, 1)
	voters, others := s.voters(s.machines[0])
	drained := others[0]
	each(voters[1:], func(m *machine) { m.paused = true })
	s.run(10 * time.Second)
	drained.do(func() { drained.SetRetiring(true); drained.Cancel(drained.Resign()) })
	s.run(10 * time.Second)
	each(s.machines, (*machine).cutPower)
	s.run(time.Minute)
	each(append(voters, others[1]), (*machine).start)
	s.mustResolve(voters[0], "v1")
}

func TestABackupOfALostSiteBringsOnlyItsTagsToTheNewOne(t *testing.T) {
	old := running(t, 3, 1)
	for range 3 {
		each(old.machines, (*machine).kill)
		each(old.machines, (*machine).start)
		old.settle(old.machines...)
	}
	s := newSite(t, 2, 7, 0)
	rebuilt, spare := s.machines[3:6], s.machines[6]
	s.machines = s.machines[3:]
	each(rebuilt, (*machine).start)
	s.found(rebuilt[0])
	s.settle(rebuilt...)
	spare.disk = old.machines[0].disk
	spare.disk.Provenance = wire.Copied
	spare.start()
	s.run(time.Minute)
	s.mustPublish(spare, "v2")
	s.mustResolve(rebuilt[0], "v1", "v2")
	s.settle(s.machines...)
}

func TestAMachineThatWasOnceRestoredMayMove(t *testing.T) {
	s := running(t, 6, 1)
	voters, others := s.voters(s.machines[0])
	m := others[0]
	m.kill()
	m.disk.Provenance = wire.Cloned
	m.start()
	s.run(10 * time.Second)
	m.kill()
	m.cfg.Self = address(99)
	m.start()
	s.run(10 * time.Second)
	each(s.machines, (*machine).cutPower)
	s.run(time.Minute)
	each(s.machines, (*machine).start)
	s.mustResolve(voters[0], "v1")
}

func TestADrainedMachineThatNeverResignsLeavesTheRegister(t *testing.T) {
	s := running(t, 6, 1)
	drained, rest := s.machines[5], s.machines[:5]
	s.retired = []wire.Addr{drained.cfg.Self}
	s.stop(drained)
	s.run(10 * time.Second)
	s.retired = nil
	each(rest, (*machine).cutPower)
	s.run(time.Minute)
	each(rest, (*machine).start)
	s.mustResolve(rest[0], "v1")
}

// Drained machines that still run ask the last voter for names.
func TestTheLastMachineToDrainSaysToStopTheOthers(t *testing.T) {
	s := running(t, 3, 1)
	others, last := s.machines[:2], s.machines[2]
	for _, m := range s.machines {
		m.do(func() { m.SetRetiring(true); m.Resign() })
		s.run(10 * time.Second)
	}
	if why := last.WhyUnrelieved(); last.Alone() || !strings.Contains(why, "stop all its other machines") {
		t.Fatalf("it says %q, %v", why, s)
	}
	each(others, s.remove)
	s.await("it may go", last.Alone)
}

func TestAMachineWithTheWrongKeyDoesNotAdviseGivingUpItsVoters(t *testing.T) {
	s := running(t, 3, 1)
	m := s.machines[2]
	s.stop(m)
	m.stranger, m.shunned = true, s.machines[0] // It coordinates itself.
	m.start()
	s.mustPublish(s.machines[0], "v2")
	if s.mustWait(m, "another fleet key"); strings.Contains(m.Status().Trouble, "give-up") {
		t.Errorf("it says %q", m.Status().Trouble)
	}
	m.stranger, m.shunned = false, nil
	s.mustResolve(m, "v2")
}

func TestADrainedCloneLeavesItsStoppedOriginalOnTheRegister(t *testing.T) {
	s := newSite(t, 1, 6, 1)
	site, original, clone := s.machines[:5], s.machines[4], s.machines[5]
	each(site, (*machine).start)
	s.found(site[0])
	s.settle(site...)
	s.mustPublish(site[0], "v1")
	clone.disk = original.disk
	clone.disk.Provenance = wire.Cloned
	s.stop(original)
	clone.start()
	for range 2 {
		s.run(10 * time.Second)
		clone.do(func() { clone.SetRetiring(true); clone.Cancel(clone.Resign()) })
	}
	s.run(10 * time.Second)
	each(append(site[:4:4], clone), (*machine).cutPower)
	s.run(time.Minute)
	each(site[:4], (*machine).start)
	s.mustWait(site[0], original.cfg.Self.String())
}

func TestAMachineThatMovesDuringItsDrainLeavesTheRegister(t *testing.T) {
	s := running(t, 6, 1)
	voters, others := s.voters(s.machines[0])
	m := others[0]
	m.kill()
	m.cfg.Self = address(99)
	m.start()
	m.do(func() { m.SetRetiring(true) })
	s.run(10 * time.Second)
	m.do(func() { m.Cancel(m.Resign()) })
	s.run(10 * time.Second)
	each(s.machines, (*machine).cutPower)
	s.run(time.Minute)
	each(voters, (*machine).start)
	s.mustResolve(voters[0], "v1")
}

// Neither may leave the other as the only voter, and to stop one would cost the other its majority.
func TestTwoDrainedVotersSayToUndoOneDrain(t *testing.T) {
	s := running(t, 2, 1)
	first, last := s.machines[0], s.machines[1]
	drain := func(m *machine) { m.do(func() { m.SetRetiring(true); m.Cancel(m.Resign()) }) }
	each(s.machines, drain)
	s.run(10 * time.Second)
	if why := last.WhyUnrelieved(); !strings.Contains(why, "kettle drain --undo") {
		t.Fatalf("it says %q, %v", why, s)
	}
	last.do(func() { last.SetRetiring(false) })
	s.await("the first is relieved", func() (ofVote bool) {
		first.do(func() { ofVote, _ = first.Relieved() })
		return ofVote
	})
	s.remove(first)
	drain(last)
	s.await("the last may go", last.Alone)
}
