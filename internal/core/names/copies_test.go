package names_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/names"
	"github.com/kettle-swarm/kettle/internal/wire"
)

func copied(m *machine) { m.disk.Provenance = wire.Copied }

// The tag is on exactly W disks, of which all or all but one are restored from backups. The rest of the site had left.
func TestBackupsOfTheVotersAndMachinesThatHadLeftHideNoTag(t *testing.T) {
	for _, size := range []int{5, 12} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			s := running(t, size, 1)
			savers, left := s.machines[:(2*size+2)/3], s.machines[(2*size+2)/3:]
			off, restored := savers[0], savers[1:]
			restore := snapshot(restored)
			each(left, kill)
			s.mustPublish(off, "v2")
			each(savers, cutPower)
			each(restored, restore, copied)
			for range 2 { // A restart makes them no better.
				each(slices.Concat(restored, left), start)
				s.mustWait(left[0], "are copies", off.addr().String(), "kettle recover")
				each(slices.Concat(restored, left), kill)
			}
			each(s.machines, start)
			s.mustResolve(left[0], "v2")

			s.run(time.Second) // They have caught up, and count as any other disks.
			each(s.machines, cutPower)
			each(s.machines[1:], start)
			s.mustResolve(left[0], "v2")
		})
	}
}

func TestCopiesOfMostVotersDisksWaitForTheSeeds(t *testing.T) {
	for name, end := range map[string]func(s *site){
		"the seeds are changed": func(s *site) { s.seeds = addrs(s.machines) },
		"the operator recovers": func(s *site) { s.machines[0].recover(address(1), address(2)) },
	} {
		t.Run(name, func(t *testing.T) {
			s := running(t, 3, 1)
			s.seeds = addrs(s.machines)
			each(s.machines, cutPower)
			s.machines[1].cfg.Self.Addr, s.machines[2].cfg.Self.Addr = address(98), address(99)
			each(s.machines[1:], copied)
			each(s.machines, start)
			s.mustWait(s.machines[0], "10.0.0.1:7400, 10.0.0.2:7400")
			end(s)
			s.mustResolve(s.machines[0], "v1")
		})
	}
}

func TestAMinorityOfBackupsCostsNoWait(t *testing.T) {
	s := running(t, 12, 1)
	each(s.machines, cutPower)
	each(s.machines[:5], copied)
	each(s.machines[:10], start)
	s.mustResolve(s.machines[0], "v1")
}

// The next machine is wiped as soon as the last one is ready.
func TestARolloutThatWipesNeedsNoOperator(t *testing.T) {
	for name, empty := range map[string]func(*machine){
		"new folders":   wipe,
		"lost tables":   func(m *machine) { m.disk = names.Stored{} },
		"new addresses": func(m *machine) { m.wipe(); m.cfg.Self.Addr = address(100 + m.random.IntN(1<<15)) },
	} {
		for _, size := range []int{3, 5} {
			t.Run(fmt.Sprint(name, size), func(t *testing.T) {
				s := running(t, size, 1)
				for i, m := range slices.Concat(s.machines, s.machines) {
					each([]*machine{m}, kill, empty, (*machine).boot)
					began := s.now
					if s.await("it is ready", func() bool { return !m.Rejoining() }); s.now-began > 10*time.Second {
						t.Fatalf("machine %d is ready only because its wait has run out", i)
					}
				}
				s.mustPublish(s.machines[0], "v2")
				s.mustResolve(s.machines[1], "v1", "v2")
			})
		}
	}
}

func TestAWipedVoterOfTwoIsNotReadyUntilTheOperatorRecovers(t *testing.T) {
	s := running(t, 2, 1)
	m := s.machines[1]
	each([]*machine{m}, kill, wipe, start)
	if s.run(time.Minute); !m.Rejoining() {
		t.Fatal("a rollout would now wipe the last disk that has the names")
	}
	if refusal := s.machines[0].recover(m.addr()); refusal != "" {
		t.Fatal(refusal)
	}
	s.await("it is ready", func() bool { return !m.Rejoining() })
}

func TestTheMachinesOfANewSiteAreReadyBeforeItIsFounded(t *testing.T) {
	s := newSite(t, 1, 3)
	each(s.machines, start)
	if !s.within(5*time.Second, func() bool { return !slices.ContainsFunc(s.machines, func(m *machine) bool { return m.Rejoining() }) }) {
		t.Error("they wait for voters that the site does not have")
	}
}
