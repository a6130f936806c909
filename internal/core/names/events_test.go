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

// running returns a founded site that has published v1. Machine i is in rack i modulo racks.
func running(t *testing.T, size, racks int) *site {
	t.Parallel()
	s := newSite(t, 1, size)
	for i, m := range s.machines {
		m.cfg.Self.Rack = fmt.Sprint(i % racks)
	}
	s.found().mustPublish(s.machines[0], "v1")
	s.settle(s.machines...)
	return s
}

func each(machines []*machine, do ...func(*machine)) {
	for _, do := range do {
		for _, m := range machines {
			do(m)
		}
	}
}

var (
	start    = (*machine).start
	kill     = (*machine).kill
	cutPower = (*machine).cutPower
	wipe     = (*machine).wipe
)

func cutOff(m *machine)    { m.side = 1 }
func reconnect(m *machine) { m.side = 0 }

func addrs(machines []*machine) (addrs []wire.Addr) {
	for _, m := range machines {
		addrs = append(addrs, m.addr())
	}
	return addrs
}

// snapshot returns a function that puts the disks of some machines back as they are now.
func snapshot(machines []*machine) (restore func(*machine)) {
	images := map[*machine]names.Stored{}
	for _, m := range machines {
		images[m] = m.disk
	}
	return func(m *machine) { m.disk = images[m] }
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

// mustWait wants a machine to answer no read, even after a give-up, and to say why.
func (s *site) mustWait(m *machine, why ...string) {
	s.Helper()
	var requests []uint64
	m.do(func() { requests = []uint64{m.Read(), m.GiveUp()} })
	for _, id := range requests {
		m.answers[id] = func([]byte) { s.Errorf("%v has answered, %v", m.addr(), s) }
	}
	s.run(20 * time.Second)
	for _, id := range requests {
		m.Cancel(id)
	}
	for _, words := range why {
		if trouble := m.Status().Trouble; !strings.Contains(trouble, words) {
			s.Errorf("the trouble is %q, and lacks %q", trouble, words)
		}
	}
}

// voters returns the machines on the register, and the others.
func (s *site) voters(asked *machine) (voters, others []*machine) {
	register := asked.Status().Voters
	for _, m := range s.machines {
		if slices.Contains(register, m.addr()) {
			voters = append(voters, m)
		} else {
			others = append(others, m)
		}
	}
	return voters, others
}

func (s *site) wantVoters(asked *machine, want ...*machine) {
	s.Helper()
	s.await(fmt.Sprint("the voters are ", addrs(want)), func() bool {
		saved := asked.disk.Note.Latest // Status also lists a register that is only proposed, and that the disk may not have yet.
		sameAddr := func(v wire.Voter, m *machine) bool { return v.Addr == m.addr() }
		return slices.Equal(asked.Status().Voters, addrs(want)) && slices.EqualFunc(saved.Register.Voters, want, sameAddr) && !saved.Position.Pending
	})
}

func bound(tag string) [][]byte {
	b := proposal(tag, "good")
	b.Sequence = 1
	return registry.Records(b)
}

func TestNothingIsSentUntilNamesAreInUse(t *testing.T) {
	s := newSite(t, 1, 6)
	each(s.machines, (*machine).boot)
	if s.run(time.Minute); s.sent > 0 {
		t.Fatalf("%d messages were sent", s.sent)
	}
	s.machines[5].init()
	s.settle(s.machines...)
}

func TestNoSingleLossNeedsTheOperator(t *testing.T) {
	for _, size := range []int{3, 4, 5, 7, 12, 100} {
		for _, lost := range []int{0, size - 1} { // The first coordinates.
			t.Run(fmt.Sprintf("machine %d of %d", lost, size), func(t *testing.T) {
				s := running(t, size, 1)
				s.machines[lost].cutPower()
				s.mustPublish(s.machines[1], "v2")
			})
		}
	}
}

func TestTheLossOfARackOfThreeOrMoreNeedsNoOperator(t *testing.T) {
	for _, sizes := range [][]int{{1, 1, 1}, {2, 1, 1}, {2, 2, 1}, {10, 1, 1}, {4, 4, 4}, {3, 3, 3, 2}, {40, 30, 25}} {
		for lost := range sizes {
			t.Run(fmt.Sprintf("rack %d of %v", lost, sizes), func(t *testing.T) {
				t.Parallel()
				s, racks := newSite(t, 1, 0), make([][]*machine, len(sizes))
				for rack, size := range sizes {
					for range size {
						m := s.add()
						m.cfg.Self.Rack, racks[rack] = fmt.Sprint(rack), append(racks[rack], m)
					}
				}
				s.found()
				each(racks[lost], cutPower)
				s.mustPublish(racks[(lost+1)%len(racks)][0], "v1")
			})
		}
	}
}

func TestAPowerCutAfterWhichASixthStaysOffNeedsNoOperator(t *testing.T) {
	for _, size := range []int{3, 6, 12, 180} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			s := running(t, size, 3)
			voters, others := s.voters(s.machines[0])
			each(s.machines, cutPower)
			each(slices.Concat(voters[len(voters)/6:], others), start)
			s.mustResolve(voters[len(voters)-1], "v1")
			s.mustPublish(voters[len(voters)-1], "v2")
		})
	}
}

// The next machine stops as soon as the last one is ready, and the site publishes while each is off.
func TestARollingRestartStopsNoPublish(t *testing.T) {
	for _, size := range []int{3, 4, 5} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			s := running(t, size, 1)
			for i, m := range s.machines {
				m.kill()
				s.mustPublish(s.machines[(i+1)%size], fmt.Sprint("during", i))
				m.start()
				began := s.now
				if s.await("it is ready", func() bool { return !m.Rejoining() }); s.now-began > 10*time.Second {
					t.Fatalf("machine %d is ready only because its wait has run out", i)
				}
			}
		})
	}
}

func TestAMachineBecomesReadyThoughItsVotersWait(t *testing.T) {
	s := running(t, 3, 1)
	each(s.machines, cutPower)
	s.machines[0].start()
	s.await("it is ready", func() bool { return !s.machines[0].Rejoining() })
}

// The tag is on exactly W disks. As many of those as may be are rolled back, and the rest are slow to return.
func TestAMinorityOfSnapshotsHidesNoTag(t *testing.T) {
	for _, size := range []int{3, 5, 12, 180} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			s := running(t, size, 1)
			voters, others := s.voters(s.machines[0])
			savers, missed := voters[:(2*len(voters)+2)/3], slices.Concat(voters[(2*len(voters)+2)/3:], others)
			old, sound := savers[:(len(voters)-1)/2], savers[(len(voters)-1)/2:]
			restore := snapshot(old)
			each(missed, cutPower)
			s.mustPublish(savers[0], "v2")
			each(savers, cutPower)
			each(old, restore, start)
			each(missed, start)
			s.mustWait(missed[0], "kettle recover", sound[0].addr().String())
			sound[0].start()
			s.mustResolve(missed[0], "v2")
		})
	}
}

func TestEmptyDisksCountForNothingAndStrikeNobody(t *testing.T) {
	for name, empty := range map[string]func(*machine){
		"new folders": wipe,
		"lost tables": func(m *machine) { m.disk = names.Stored{} },
	} {
		t.Run(name, func(t *testing.T) {
			s := running(t, 5, 1)
			emptied, rest := s.machines[:2], s.machines[2:]
			each(s.machines, cutPower)
			each(emptied, empty)
			for range 2 { // By the second start they have the table, and still do not count.
				each(s.machines, start)
				s.mustWait(emptied[0], "kettle recover --lost 10.0.0.0:7400 10.0.0.1:7400`")
				each(s.machines, kill)
			}
			each(s.machines, start)
			if refusal := rest[0].recover(addrs(emptied)...); refusal != "" {
				t.Fatal(refusal)
			}
			s.mustResolve(emptied[0], "v1")
			s.wantVoters(rest[0], s.machines...)
		})
	}
}

func TestALostDiskIsReplacedAgainAndAgain(t *testing.T) {
	s := running(t, 3, 1)
	for i := range 6 {
		m := s.machines[i%3]
		each([]*machine{m}, kill, wipe, start)
		s.settle(s.machines...)
	}
	s.mustResolve(s.machines[0], "v1")
}

func TestAnAbsentVoterStaysUntilItIsReplacedOrGivenUp(t *testing.T) {
	s := running(t, 7, 1)
	m := s.machines[0]
	each(s.machines[5:], kill)
	s.run(giveUpAfter / 2)
	s.wantVoters(m, s.machines...)
	successor := s.add()
	successor.start()
	s.await("one is replaced", func() bool { return successor.Votes() && len(m.Status().Voters) == 7 })
	s.run(giveUpAfter / 2)
	s.wantVoters(m, append(s.machines[:5:5], successor)...)
	successor.kill()
	s.run(time.Second)
	m.must("give-up", m.GiveUp)
	if voters := m.Status().Voters; len(voters) != 5 {
		t.Errorf("after give-up the voters are %v", voters)
	}
}

func TestVotersThatWereGivenUpCannotGoOn(t *testing.T) {
	s := running(t, 6, 1)
	given, rest := s.machines[:2], s.machines[2:]
	each(given, cutOff)
	s.mustPublish(rest[0], "v2")
	rest[0].must("give-up", rest[0].GiveUp)
	s.mustWait(given[0], "kettle recover")
	each(given, reconnect)
	s.mustResolve(given[0], "v2")
}

func TestALeaderThatWasPausedGivesNoOldAnswer(t *testing.T) {
	s := running(t, 3, 1)
	old := s.machines[0]
	old.paused = true
	s.mustPublish(s.machines[1], "v2")
	old.resume()
	s.mustResolve(old, "v2")
}

// The original stays caught up, out of reach. With the third voter, it must not be a majority beside that of its clone.
func TestACloneAndItsOriginalDoNotBothCount(t *testing.T) {
	s := running(t, 3, 1)
	original, clone := s.machines[2], s.add()
	clone.cfg.Self.Machine, clone.disk = original.cfg.Self.Machine, original.disk
	each(s.machines[:3], cutPower)
	each([]*machine{s.machines[0], original, clone}, start)
	s.mustWait(clone, s.machines[1].addr().String())
	s.machines[1].start()
	s.wantVoters(clone, s.machines...)
}

func TestVotersMayMoveOneByOneAndThenAllAtOnce(t *testing.T) {
	s := running(t, 3, 1)
	moves := 100
	move := func(m *machine) { moves++; m.cfg.Self.Addr = address(moves) }
	for _, m := range s.machines {
		each([]*machine{m}, kill, move, start)
		s.settle(s.machines...)
	}
	each(s.machines, cutPower, move, start)
	s.mustResolve(s.machines[0], "v1")
	s.wantVoters(s.machines[0], s.machines...)
}

func TestALeaderWhoseOwnDiskFailsOrHangsStopsNoPublish(t *testing.T) {
	for name, spoil := range map[string]func(*machine){
		"fails": func(m *machine) { m.full = true },
		"hangs": func(m *machine) { m.slow = 1000 * time.Hour },
	} {
		t.Run(name, func(t *testing.T) {
			s := running(t, 3, 1)
			leader := s.machines[0]
			spoil(leader)
			s.mustPublish(leader, "v2")
			leader.kill()
			leader.start() // It coordinates again, and must take over without saving its own promise.
			s.mustPublish(leader, "v3")
			if s.run(time.Minute); leader.coordinator == leader && !slices.Equal(leader.Status().Failing, addrs(s.machines[:1])) {
				t.Errorf("the failing voters are %v", leader.Status().Failing)
			}
		})
	}
}

func TestVotersThatCannotSaveAreNamedAndCanBeRecoveredFrom(t *testing.T) {
	s := running(t, 5, 1)
	m, failing := s.machines[0], s.machines[3:]
	each(failing, func(m *machine) { m.full = true })
	m.publish("v2", "good", func(bool) {})
	s.await("it warns", func() bool {
		return strings.Contains(m.Status().Trouble, "cannot be saved on 10.0.0.3:7400, 10.0.0.4:7400")
	})
	s.mustResolve(m, "v1")
	if refusal := m.recover(address(99)); !strings.HasSuffix(refusal, "--lost: 10.0.0.3:7400 10.0.0.4:7400") {
		t.Fatalf("with a machine that is no voter, recover says %q", refusal)
	}
	if refusal := m.recover(m.missing()...); refusal != "" {
		t.Fatal(refusal)
	}
	s.mustResolve(m, "v2")
	s.wantVoters(m, s.machines[:3]...)
}

func TestAWarningNamesTheVoterThatIsOffBesideTheOneThatCannotSave(t *testing.T) {
	s := running(t, 3, 1)
	m := s.machines[0]
	s.machines[1].full = true
	s.mustPublish(m, "v2")
	s.machines[2].kill()
	s.await("it names both", func() bool {
		return strings.Contains(m.Status().Trouble, "saved on 10.0.0.1:7400; mend those disks, bring back the disks of 10.0.0.2:7400")
	})
}

func TestATableThatCouldNotBeSyncedAtTheStartIsWrittenAgain(t *testing.T) {
	s := running(t, 3, 1)
	m := s.machines[2]
	m.kill()
	m.disk.Unsynced = fmt.Errorf("input/output error")
	m.start()
	s.await("it is written again", func() bool { return m.disk.Unsynced == nil && len(m.disk.Records) > 0 })
}

func TestSpotMachinesVoteOnlyWhileNoOtherDoes(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	each(s.machines, func(m *machine) { m.cfg.Self.Spot = true })
	spot := s.found().machines
	s.wantVoters(spot[0], spot...)
	lasting := []*machine{s.add(), s.add(), s.add()}
	each(lasting, start)
	s.wantVoters(spot[0], lasting...)
	lasting[2].kill()
	s.run(time.Minute)
	s.wantVoters(spot[0], lasting...)
	each(spot, cutPower)
	s.mustPublish(lasting[0], "v1")
}

func TestDrainedMachinesLeaveTheRegisterDownToTheLast(t *testing.T) {
	s := running(t, 4, 1)
	s.machines[1].do(func() { s.machines[1].SetDrained(true) })
	s.wantVoters(s.machines[0], s.machines[0], s.machines[2], s.machines[3])
	each(s.machines, func(m *machine) { m.do(func() { m.SetDrained(true) }) })
	s.wantVoters(s.machines[0], s.machines[0])
	s.mustResolve(s.machines[3], "v1")
}

func TestADrainLeavesNoSingleVoterBesideOneThatIsOff(t *testing.T) {
	s := running(t, 3, 1)
	s.machines[2].kill()
	s.machines[1].do(func() { s.machines[1].SetDrained(true) })
	s.run(time.Minute)
	s.wantVoters(s.machines[0], s.machines...)
	s.machines[2].start()
	s.wantVoters(s.machines[0], s.machines[0], s.machines[2])
}

func TestABarredMachineCountsAsLostAtOnce(t *testing.T) {
	s := running(t, 4, 1)
	s.barred = []wire.MachineID{s.machines[3].cfg.Self.Machine}
	s.wantVoters(s.machines[0], s.machines[:3]...)
	s.barred = append(s.barred, s.machines[1].cfg.Self.Machine, s.machines[2].cfg.Self.Machine)
	s.run(time.Second)
	s.mustWait(s.machines[0], "kettle recover")
}

func TestWhatIsLearntSpreadsWithoutALeader(t *testing.T) {
	s := running(t, 7, 1)
	each(s.machines[:5], kill)
	a, b := s.machines[5], s.machines[6]
	b.do(func() { b.Learn(bound("v2")...) })
	s.await("the other has saved it", func() bool {
		return slices.ContainsFunc(a.disk.Records, func(r []byte) bool { return bytes.Equal(r, bound("v2")[0]) })
	})
}

// It logs what a change costs, with -v. A publish is two changes.
func TestATagIsOnEveryMachineOfASiteWithinASecond(t *testing.T) {
	for _, size := range []int{3, 180, 1000} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			s := running(t, size, min(size, 9))
			m, voters := s.machines[size-1], min(size, wire.MaxVoters)
			s.run(20 * time.Second)
			sent := s.sent
			if s.run(10 * time.Second); s.sent-sent > 12*voters {
				t.Errorf("an idle site has sent %d messages in ten seconds", s.sent-sent)
			}
			const changes = 20
			var waits []time.Duration
			writes, sent, bytes := 0, s.sent, s.bytes
			s.onWrite = func(*machine, names.Write) { writes++ }
			for i := range changes {
				tag, began := fmt.Sprint("step", i), s.now
				m.publish(tag, "good", func(bool) { waits = append(waits, s.now-began) })
				s.run(time.Second)
				if i := slices.IndexFunc(s.machines, func(m *machine) bool { return !m.table.binding(tag).live }); i >= 0 {
					t.Fatalf("machine %d lacks the tag", i)
				}
			}
			slices.Sort(waits)
			sent, bytes = (s.sent-sent)/changes, (s.bytes-bytes)/changes
			t.Logf("a change takes %v (at worst %v), %d messages, %d bytes and %d writes", waits[changes/2], waits[changes-1], sent, bytes, writes/changes)
			if sent > 2*size+5*voters {
				t.Errorf("one change has cost %d messages", sent)
			}
		})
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

// The voter that is cut off misses a compaction, and is then needed.
func TestLogsAreCompactedAndAVoterThatIsBehindCatchesUp(t *testing.T) {
	s := running(t, 3, 1)
	leader, others := s.machines[0], s.machines[1:]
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
	reconnect(others[0])
	others[1].cutPower()
	s.mustPublish(leader, "v2")
}
