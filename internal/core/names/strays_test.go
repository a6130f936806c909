package names_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/names"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

// inAnotherSite runs a disk there for a while, and returns the records that this site would get from that one.
func (s *site) inAnotherSite(disk names.Stored, addr wire.Addr) [][]byte {
	other := newSite(s.T, 2, 1, 0)
	m := other.machines[0]
	m.cfg.Site, m.cfg.Self, m.disk = "there", addr, disk
	m.start()
	other.run(time.Second)
	return m.disk.Records
}

func (s *site) remove(m *machine) {
	s.stop(m)
	s.machines = slices.DeleteFunc(slices.Clone(s.machines), func(other *machine) bool { return other == m })
}

func (s *site) hear(records [][]byte) {
	m := s.machines[0]
	m.do(func() { m.Learn(records...) })
	s.run(10 * time.Second)
}

func (s *site) powerCycle() {
	each(s.machines, (*machine).cutPower)
	s.run(time.Minute)
	each(s.machines, (*machine).start)
}

func (s *site) strays() string {
	var all []string
	each(s.machines, func(m *machine) { all = append(all, m.Status().Strays...) })
	return strings.Join(all, "; ")
}

// restartWithout returns an error if the site waits for a stray. It wants that named before and during the wait, and a give-up to end both.
func (s *site) restartWithout(stray string) error {
	s.Helper()
	if said := s.strays(); said != stray {
		s.Fatalf("the strays are %q", said)
	}
	s.powerCycle()
	m, bug := s.machines[0], errors.New("the site waits for a disk that is gone")
	m.resolve("v1", func(binding) { bug = nil })
	if s.run(time.Minute); bug == nil {
		return nil
	}
	s.mustWait(m, stray, "kettle give-up")
	s.giveUp(m)
	if s.run(10 * time.Second); s.strays() != "" {
		s.Fatalf("the strays are still %q", s.strays())
	}
	s.powerCycle()
	s.mustResolve(m, "v1")
	return bug
}

func TestAMachineThatMovesToAnotherSiteLeavesTheRegister(t *testing.T) {
	for _, size := range []int{3, 4, 7} {
		s := running(t, size, 1)
		m := s.machines[size-1]
		s.remove(m)
		if s.hear(s.inAnotherSite(m.disk, m.cfg.Self)); s.strays() != "" {
			t.Errorf("the strays are %q", s.strays())
		}
		s.powerCycle()
		s.mustResolve(s.machines[0], "v1")
	}
}

func TestAMachineThatMovesToAnotherSiteAndAddressLeavesTheRegister(t *testing.T) {
	s := running(t, 4, 1)
	m := s.machines[3]
	s.remove(m)
	s.hear(s.inAnotherSite(m.disk, address(99)))
	knownissue.Expect(t, s.restartWithout(m.cfg.Self.String()+" (whose disk, or a copy, has joined another site)"))
}

// Sites exchange large tables in parts, so the news of a move may come before the tags that only that disk has.
func TestAMoveToAnotherSiteHidesNoTag(t *testing.T) {
	s := running(t, 12, 1)
	voters, others := s.voters(s.machines[0])
	m := others[0]
	s.rollBackOneSide(voters[:3], m)
	records := s.inAnotherSite(m.disk, m.cfg.Self)
	s.hear(records[len(m.disk.Records):])
	s.mustWait(voters[0], m.cfg.Self.String(), "another site", "kettle give-up")
	s.hear(records)
	s.giveUp(voters[0])
	s.mustResolve(voters[0], "v2")
}

func TestACopyInAnotherSiteHidesNoTagOfItsOriginal(t *testing.T) {
	for name, history := range map[string]func(*site, *machine){
		"it has another address": func(s *site, m *machine) { s.hear(s.inAnotherSite(m.disk, address(99))) },
		"the move is rolled back": func(s *site, m *machine) {
			s.hear(s.inAnotherSite(m.disk, m.cfg.Self))
			m.start()
			s.run(10 * time.Second)
			s.stop(m)
		},
		"the news of that move comes late": func(s *site, m *machine) {
			records := s.inAnotherSite(m.disk, m.cfg.Self)
			m.start()
			s.run(10 * time.Second)
			s.hear(records)
			s.stop(m)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := running(t, 12, 1)
			voters, others := s.voters(s.machines[0])
			s.stop(others[0])
			history(s, others[0])
			s.mustStillAwait(voters, others[0])
		})
	}
}

// mustStillAwait makes a machine that is off the only one to know a tag, and wants the site to wait for it.
func (s *site) mustStillAwait(voters []*machine, m *machine) {
	s.Helper()
	s.run(10 * time.Second)
	s.rollBackOneSide(voters[:3], m)
	s.mustWait(voters[0], "may know more", "kettle give-up")
	m.start()
	s.mustResolve(voters[0], "v2")
}

// restoreOver stops two machines, and starts the second with a backup of the first. It returns the disk that the second had.
func (s *site) restoreOver(old, replacement *machine) (displaced names.Stored) {
	s.remove(old)
	s.stop(replacement)
	displaced, replacement.disk = replacement.disk, old.disk
	replacement.disk.Provenance = wire.Copied
	replacement.start()
	s.run(10 * time.Second)
	return displaced
}

func TestADiskThatABackupHasOverwrittenLeavesTheRegister(t *testing.T) {
	s := running(t, 7, 1)
	_, others := s.voters(s.machines[0])
	s.restoreOver(others[0], others[1])
	knownissue.Expect(t, s.restartWithout("an earlier disk of "+others[1].cfg.Self.String()))
}

// The machines that answer see the same as when that disk was overwritten.
func TestABackupThatTakesAnAddressHidesNoTagOfTheDiskThatWasThere(t *testing.T) {
	s := running(t, 12, 1)
	voters, others := s.voters(s.machines[0])
	moved := &machine{site: s, cfg: names.Config{Self: address(99), Site: "here"}, disk: s.restoreOver(others[0], others[1])}
	s.machines = append(s.machines, moved)
	s.mustStillAwait(voters, moved)
}
