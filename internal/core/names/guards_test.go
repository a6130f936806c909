package names_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/names"
)

// Each test here stages a history that random faults seldom reach, and that one condition of the rule alone makes safe.

func hang(m *machine) { m.slow = 1000 * time.Hour }

func TestAReadDoesNotRestOnAnswersFromBeforeItCame(t *testing.T) {
	s := running(t, 3, 1)
	old := s.machines[0]
	old.do(func() { old.Read() }) // A round begins, and its answers wait out the pause.
	old.paused = true
	s.mustPublish(s.machines[1], "v2")
	answers := old.backlog
	old.backlog = nil
	var got *binding
	old.resolve("v2", func(b binding) { got = &b })
	old.backlog = append(old.backlog, answers...)
	old.resume()
	if s.await("v2 is resolved", func() bool { return got != nil }); !got.live {
		t.Error("v2 is denied")
	}
}

func TestALeaderThatWasReplacedVouchesForNoOldDisk(t *testing.T) {
	s := running(t, 3, 1)
	old, restored := s.machines[0], s.machines[2:]
	restore := snapshot(restored)
	cutOff(old)
	s.mustPublish(s.machines[1], "v2")
	each(restored, cutPower, restore, cutOff, start)
	s.mustWait(old, s.machines[1].addr().String())
}

func TestANewLeaderProposesNothingUntilTheVotersHaveSavedTheirPromises(t *testing.T) {
	s := running(t, 3, 1)
	next := s.machines[1]
	before := next.disk.Note
	hang(s.machines[2])
	s.machines[0].kill()
	s.run(10 * time.Second)
	if now := next.disk.Note; now.Promised == before.Promised || now.Latest.Position != before.Latest.Position {
		t.Errorf("it has promised %+v, and proposed %+v", now.Promised, now.Latest.Position)
	}
}

// The other voter's table takes many messages, and v2 comes last.
func TestANewLeaderFetchesTheVotersTablesBeforeItAnswers(t *testing.T) {
	s := running(t, 3, 1)
	first, behind := s.machines[0], s.machines[1]
	cutOff(behind)
	for i := range 200 {
		first.do(func() { first.Learn(fmt.Appendf(nil, "%d%s", i, bytes.Repeat([]byte("x"), 60<<10))) })
	}
	s.mustPublish(first, "v2")
	s.run(10 * time.Second)
	first.kill()
	s.brisk = true
	reconnect(behind)
	s.mustResolve(behind, "v2")
}

func TestAChangeOfTheRegisterWaitsForTheNewVotersToSaveIt(t *testing.T) {
	s := running(t, 1, 1)
	first, second := s.machines[0], s.add()
	s.onWrite = func(m *machine, w names.Write) {
		if m == second && len(w.Note.Latest.Former) > 0 {
			hang(m)
		}
	}
	second.start()
	s.run(10 * time.Second)
	if latest := first.disk.Note.Latest; len(latest.Register.Voters) != 2 || !latest.Position.Pending {
		t.Errorf("the latest proposal is %+v", latest)
	}
}

// The original may still be caught up at the old address, out of reach.
func TestAVoterAtANewAddressIsNotCaughtUpForItsOldOne(t *testing.T) {
	s := running(t, 3, 1)
	leader, other, moved := s.machines[0], s.machines[1], s.machines[2]
	s.onWrite = func(_ *machine, w names.Write) {
		if len(w.Note.Latest.Former) > 0 {
			cutOff(other)
		}
	}
	moved.kill()
	moved.cfg.Self.Addr = address(100)
	moved.start()
	s.await("its new address is proposed", func() bool { return slices.Contains(leader.Status().Voters, moved.addr()) })
	s.mustWait(leader, other.addr().String())
}

// Only the leader has heard that the change is confirmed.
func TestARecoveryKeepsAChangeThatTheSurvivorHasOnlyAsPending(t *testing.T) {
	s := running(t, 3, 1)
	leader, survivor, off := s.machines[0], s.machines[1], s.machines[2]
	off.kill()
	s.onWrite = func(m *machine, w names.Write) {
		if m == leader && len(w.Records) > 0 {
			cutOff(leader)
		}
	}
	s.mustPublish(leader, "v2")
	leader.cutPower()
	if survivor.table.binding("v2").live {
		t.Fatal("the survivor has heard of the confirmation")
	}
	if refusal := survivor.recover(leader.addr(), off.addr()); refusal != "" {
		t.Fatal(refusal)
	}
	s.mustResolve(survivor, "v2")
}

func TestAVoterWhoseDiskHangsIsReplaced(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 4)
	for i, m := range s.machines {
		m.cfg.Self.Rack = fmt.Sprint(min(i, 2)) // So the last machine is a spare.
	}
	voters, spares := s.found().voters(s.machines[0])
	hang(voters[2])
	s.mustPublish(voters[0], "v1")
	s.run(time.Minute)
	s.wantVoters(voters[0], voters[0], voters[1], spares[0])
}
