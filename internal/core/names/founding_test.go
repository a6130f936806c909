package names_test

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/names"
	"github.com/kettle-swarm/kettle/internal/wire"
)

func (m *machine) init() {
	m.Helper()
	m.must("init", func() uint64 { return m.Init(time.UnixMilli(m.now.Milliseconds())) })
}

func TestOnlyInitFoundsASiteAndOnlyOnce(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	each(s.machines, start)
	s.mustWait(s.machines[1], "kettle init")
	if refusal := s.machines[1].recover(address(9)); !strings.Contains(refusal, "kettle init") {
		t.Errorf("recover says %q", refusal)
	}
	s.machines[1].init()
	founding := s.machines[1].Status().Founding
	each(s.machines[2:], kill, wipe, start)
	if s.machines[2].init(); s.machines[2].Status().Founding != founding {
		t.Error("a wiped machine has founded its site again")
	}
}

func TestInitFoundsNothingBesideAMachineThatKnowsAFounding(t *testing.T) {
	s := running(t, 3, 1)
	m := s.machines[0]
	each(s.machines, cutPower)
	each(s.machines[:2], wipe)
	each(s.machines, start)
	m.do(func() { m.Init(time.UnixMilli(s.now.Milliseconds())) })
	s.mustWait(m, "kettle recover")
}

func TestInitWaitsForMostOfTheSite(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 5)
	m := s.machines[0]
	each(s.machines[:2], start)
	m.do(func() { m.Init(time.Time{}) })
	s.mustWait(m, "start most of its machines")
	s.machines[2].start()
	s.mustPublish(m, "v1")
}

func TestRecoverMustNameEveryMissingDiskAndNoOther(t *testing.T) {
	s := running(t, 5, 1)
	m, lost := s.machines[4], addrs(s.machines[:3])
	founding := m.Status().Founding
	if refusal := m.recover(lost...); refusal != "" || m.Status().Founding != founding {
		t.Fatalf("a site with its quorum was founded again, or refused: %s", refusal)
	}
	each(s.machines[:3], cutPower)
	s.mustWait(m, "kettle recover")
	if refusal := m.recover(lost[:2]...); !strings.HasSuffix(refusal, "--lost: "+lost[2].String()) {
		t.Errorf("with too few, it says %q", refusal)
	}
	if refusal := m.recover(addrs(s.machines[:4])...); !strings.Contains(refusal, s.machines[3].addr().String()+" is not lost") {
		t.Errorf("with too many, it says %q", refusal)
	}
	if refusal := m.recover(lost[0], lost[1], netip.AddrPortFrom(lost[2].Addr(), 0)); refusal != "" {
		t.Fatal(refusal)
	}
	s.mustResolve(m, "v1")
	s.mustPublish(m, "v2")
}

// The operator was wrong. The later founding stays, and has both tables.
func TestDisksThatWereCalledLostBringOnlyTheirTags(t *testing.T) {
	s := running(t, 3, 1)
	most, one := s.machines[:2], s.machines[2]
	cutOff(one)
	s.mustPublish(most[0], "v2")
	s.mustWait(one)
	if refusal := one.recover(addrs(most)...); refusal != "" {
		t.Fatal(refusal)
	}
	s.mustPublish(one, "v3")
	reconnect(one)
	s.settle(s.machines...)
	s.mustResolve(most[0], "v1", "v2", "v3")
}

func TestABackupOfALostSiteBringsOnlyItsTagsToTheNewOne(t *testing.T) {
	s := running(t, 3, 1)
	backup := s.machines[2]
	restore := snapshot(s.machines)
	each(s.machines, cutPower, wipe, start)
	s.run(time.Second)
	s.machines[0].init()
	each([]*machine{backup}, kill, restore)
	backup.cfg.Self.Machine = backup.disk.Note.Machine
	backup.start()
	s.settle(s.machines...)
	s.mustResolve(s.machines[0], "v1")
}

func TestAMachineFromAnotherSiteBringsItsRecordsAndNotItsVoters(t *testing.T) {
	s := running(t, 3, 1)
	m := s.add()
	m.disk = names.Stored{Records: bound("v2"), Note: s.machines[0].disk.Note}
	m.disk.Note.Site, m.disk.Note.Machine = "there", m.cfg.Self.Machine
	m.disk.Note.Latest.Position.Founding++
	m.disk.Note.Latest.Register = wire.Register{ID: 1, Voters: []wire.Voter{{Machine: 1, Addr: address(99)}}}
	m.start()
	s.settle(s.machines...)
	s.mustResolve(s.machines[0], "v1", "v2")
}

// Only the last machine has v2, and only the second lists that one.
func TestAConvertedSiteWaitsForEveryDiskThatAnyOfItsMachinesLists(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 4)
	last := s.machines[3]
	for _, m := range s.machines {
		m.disk = names.Stored{Records: bound("v1"), Note: names.Note{Inherited: true, Awaited: []wire.Voter{s.machines[1].cfg.Self}}}
	}
	s.machines[1].disk.Note.Awaited = []wire.Voter{{Addr: last.addr()}}
	last.disk.Records = bound("v2")
	s.outdated = []wire.Addr{last.addr()}
	each(s.machines[:3], start)
	s.mustWait(s.machines[0], last.addr().String()+" still runs that")
	s.outdated = nil
	restore := snapshot(s.machines)
	each([]*machine{last}, wipe, start)
	s.mustWait(s.machines[0], "kettle recover --lost "+last.addr().String())
	each([]*machine{last}, kill, restore, start)
	s.mustResolve(s.machines[0], "v1", "v2")
}

// Only the second machine has v2. It is down, and the first machine's roster does not list it.
func TestAConvertedMachineThatListsOnlyItselfDeniesNoTag(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 1)
	alone := s.machines[0]
	alone.disk = names.Stored{Records: bound("v1"), Note: names.Note{Inherited: true, Awaited: []wire.Voter{{Addr: alone.addr()}}}}
	absent := s.add()
	absent.disk = names.Stored{Records: bound("v2"), Note: names.Note{Inherited: true, Awaited: []wire.Voter{{Addr: absent.addr()}}}}
	alone.start()
	s.run(20 * time.Second)
	alone.resolve("v2", func(b binding) {
		if b != (binding{"good", true}) {
			t.Errorf("v2 is %+v", b)
		}
	})
	s.run(20 * time.Second)
	s.mustWait(alone, "kettle recover --lost")
	absent.start()
	s.mustResolve(alone, "v1", "v2")
}

// Two machines of five list only each other. The other three had left, and have since confirmed v2.
func TestAConvertedSiteWaitsForAsManyMachinesAsItHasHad(t *testing.T) {
	t.Parallel()
	for _, lost := range []bool{false, true} {
		s := newSite(t, 1, 2)
		stayed := slices.Clone(s.machines)
		left := []*machine{s.add(), s.add(), s.add()}
		for _, m := range s.machines {
			m.disk = names.Stored{Records: bound("v2"), Note: names.Note{Inherited: true, Peak: 5}}
		}
		for _, m := range stayed {
			m.disk.Records, m.disk.Note.Awaited = bound("v1"), []wire.Voter{{Addr: stayed[0].addr()}, {Addr: stayed[1].addr()}}
			m.start()
		}
		if s.mustWait(stayed[1], "3 lasting machines"); !lost {
			each(left, start)
			s.mustResolve(stayed[1], "v1", "v2")
		} else if refusal := stayed[1].recover(addrs(left)...); refusal != "" {
			t.Fatal(refusal)
		}
		s.mustResolve(stayed[1], "v1")
	}
}

func TestAConvertedSiteMayRecoverWithoutADisk(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 2)
	lost := wire.Voter{Machine: 1, Addr: address(9)}
	for _, m := range s.machines {
		m.disk = names.Stored{Records: bound("v1"), Note: names.Note{Inherited: true, Awaited: []wire.Voter{m.cfg.Self, lost}}}
		m.start()
	}
	if refusal := s.machines[1].recover(lost.Addr); refusal != "" {
		t.Fatal(refusal)
	}
	s.mustResolve(s.machines[0], "v1")
}

// The warning travels to every follower, and one that refused it would count as missing too.
func TestTheAdviceToRecoverNamesExactlyTheMissingVotersHoweverMany(t *testing.T) {
	for _, lost := range []int{8, 9, 40} {
		t.Run(fmt.Sprint(lost), func(t *testing.T) {
			t.Parallel()
			s := newSite(t, 1, lost+lost/2)
			for i, m := range s.machines {
				m.cfg.Self.Addr = netip.MustParseAddrPort(fmt.Sprintf("[2001:db8:1111:2222:3333:4444:5555:%x]:7400", 0x1000+i))
			}
			s.found().mustPublish(s.machines[0], "v1")
			s.settle(s.machines...)
			rest, off := s.machines[:lost/2], s.machines[lost/2:]
			each(off, cutPower)
			s.mustWait(rest[1], "kettle recover")
			for _, m := range rest {
				if !slices.Equal(m.missing(), addrs(off)) {
					t.Fatalf("%v says %q", m.addr(), m.Status().Trouble)
				}
			}
			if refusal := rest[1].recover(rest[1].missing()...); refusal != "" {
				t.Fatal(refusal)
			}
			s.mustResolve(rest[1], "v1")
		})
	}
}

// The machine that has yet to be upgraded may be confirming changes with others like it.
func TestNoCommandFoundsASiteBesideAnEarlierRelease(t *testing.T) {
	for name, converted := range map[string]bool{"init": false, "recover": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSite(t, 1, 2)
			m, old := s.machines[1], wire.Voter{Machine: 1, Addr: address(9)}
			s.outdated = []wire.Addr{old.Addr}
			if converted {
				m.disk.Note = names.Note{Inherited: true, Awaited: []wire.Voter{m.cfg.Self, old}}
			}
			each(s.machines, start)
			m.do(func() {
				if converted {
					m.Recover(time.Time{}, []wire.Addr{old.Addr})
				} else {
					m.Init(time.Time{})
				}
			})
			s.mustWait(m, old.Addr.String()+" runs an earlier release", "stop its daemon")
			s.outdated = nil
			s.mustPublish(m, "v1")
		})
	}
}
