package names

import (
	"context"
	"errors"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

func (f *fleet) copyDisk(m *machine) string {
	image := f.t.TempDir()
	if err := os.CopyFS(image, os.DirFS(m.config.Data)); err != nil {
		f.t.Fatal(err)
	}
	return image
}

func TestDisksFromBeforeThereWereVotesWaitForTheirRoster(t *testing.T) {
	onSite(t, 3, func(f *fleet, site []*machine) {
		backups := []string{f.copyDisk(site[0]), f.copyDisk(site[1])}
		f.mustPublish(site[2], "v2")
		f.kill(site...)
		back := site[:2]
		for i, m := range back {
			m.config.Data, m.config.Roster = backups[i], addrsOf(site)
			if err := os.Remove(m.config.Data + "/names/votes"); err != nil {
				f.t.Fatal(err)
			}
		}
		for range 2 { // By the second start, the roster on their disks has dropped the third.
			f.kill(back...)
			f.boot(back...)
			f.wantNoVoice(back[1])
			for _, m := range back {
				m.config.Roster = m.config.Roster[:2]
			}
		}
		f.start(site[2])
		f.agree(site, site...)
		f.wantLatest(back[1], "v2")
	})
}

func TestClonesOfOneDiskDoNotStandInForEachOther(t *testing.T) {
	onSite(t, 3, func(f *fleet, site []*machine) {
		f.kill(site...)
		image := &machine{config: Config{Data: f.copyDisk(site[0])}}
		for _, m := range site {
			m.config.Data = f.copyDisk(image)
		}
		f.boot(site...)
		f.missOne(site)
		f.kill(site...)

		others := append(f.addSite("here", 2), site[0])
		others[0].config.Data, others[1].config.Data = f.copyDisk(image), f.copyDisk(image)
		f.move(0, site[0])
		f.boot(others...)
		f.wantNoVoice(site[0])
	})
}

func TestAnOldDiskThatLearnsOfTheNamespaceLateWaitsForItsRoster(t *testing.T) {
	onSite(t, 3, func(f *fleet, site []*machine) {
		f.wipe(site[:2]...)
		f.kill(site[2])
		site[1].config.Namespaces, site[1].config.Roster = nil, addrsOf(site)
		f.boot(site[:2]...)
		f.wantNoVoice(site[1])
		f.start(site[2])
		f.agree(site, site...)
		f.wantLatest(site[1], "v1")
	})
}

func TestAMachineMayMoveInTheRestartThatSetsANamespace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		all := f.addSite("here", 4)
		before, after := all[:3], all[1:]
		for _, m := range after {
			m.config.Roster, m.config.Former = addrsOf(before), m.config.Self
		}
		all[3].config.Former = all[0].config.Self
		f.boot(after...)
		f.mustPublish(after[0], "v1")
	})
}

func TestAMachineMayMoveInTheUpgrade(t *testing.T) {
	var bug error
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		all := f.addSite("here", 4)
		before, after := all[:3], all[1:]
		for _, m := range after {
			m.config.Roster = addrsOf(before) // An older disk does not say what its own address was.
		}
		f.boot(after...)
		bug = f.publish(after[0], "v1")
	})
	knownissue.Expect(t, bug)
}

func addrsOf(machines []*machine) (addrs []wire.Addr) {
	for _, m := range machines {
		addrs = append(addrs, m.config.Self)
	}
	return addrs
}

func TestOnlyAMachineThatHasVanishedHoldsUpAFirstPublish(t *testing.T) {
	for _, vanished := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f := newFleet(t)
			all := f.addSite("here", 3)
			left := all[:2]
			left[0].config.Roster = addrsOf(left) // It has restarted since.
			f.start(left...)
			site := Site{Coordinator: left[0].config.Self, Majority: true, Roster: addrsOf(left)}
			site.Away.Add(wire.Absentee{Addr: all[2].config.Self, Vanished: vanished})
			for _, m := range left {
				m.Observe(site)
			}
			if err := f.publish(left[1], "v1"); (err != nil) != vanished {
				t.Errorf("if it has vanished is %t, and the publish ends with %v", vanished, err)
			}
		})
	}
}

// cloneTwo has copies of two running machines' disks come back with a third machine, which has missed v2.
func (f *fleet) cloneTwo(site []*machine, noticed bool) {
	clones := f.addSite("here", 2)
	for i, m := range clones {
		m.config.Data, m.config.Cloned = f.copyDisk(site[i+1]), noticed
	}
	f.missOne(site)
	f.kill(site...)
	f.move(0, site[0])
	site[0].config.BootstrapExpect = 3
	f.boot(append(clones, site[0])...)
}

func TestACopyOfARunningMachinesDiskDoesNotStandInForIt(t *testing.T) {
	onSite(t, 3, func(f *fleet, site []*machine) {
		f.cloneTwo(site, true)
		f.wantNoVoice(site[0])

		clones := f.machines[3:]
		f.kill(clones...)
		clones[0].config.Cloned, clones[1].config.Cloned = false, false // They have saved rosters of their own by now.
		f.start(clones...)
		again := []*machine{clones[0], clones[1], site[0]}
		f.agree(again, again...)
		f.wantNoVoice(site[0])
	})
}

func TestASnapshotOfARunningMachinesFilesystemDoesNotStandInForIt(t *testing.T) {
	var bug error
	onSite(t, 3, func(f *fleet, site []*machine) {
		if f.cloneTwo(site, false); f.lookUp(site[0], "v2") == "none" {
			bug = errors.New("v2 is denied")
		}
	})
	knownissue.Expect(t, bug)
}

// restoreFromAnAbsence has two machines of three come back without v1: one is wiped, and the disk of the other is from
// before there were names, when the third was off for a moment. Noticed says that it is known to be a copy.
func (f *fleet) restoreFromAnAbsence(site []*machine, expect int, noticed bool) {
	back := site[:2]
	f.wipe(back...)
	f.kill(site[2])
	f.startWithout(back, wire.Absentee{Addr: site[2].config.Self, Restored: noticed}, expect)
}

func (f *fleet) startWithout(back []*machine, away wire.Absentee, expect int) {
	seen := Site{Coordinator: back[0].config.Self, Majority: true, Roster: addrsOf(back)}
	seen.Away.Add(away)
	for _, m := range back {
		m.config.BootstrapExpect = expect
		f.start(m)
		m.Observe(seen)
	}
	time.Sleep(callTimeout)
}

func TestAnOldGoodbyeHidesNoTag(t *testing.T) {
	for _, expect := range []int{2, 3} {
		onSite(t, 3, func(f *fleet, site []*machine) {
			f.restoreFromAnAbsence(site, expect, true)
			f.wantNoVoice(site[1])
		})
	}
}

func TestAnOldGoodbyeDoesNotCountInASiteThatIsSmallerThanExpected(t *testing.T) {
	onSite(t, 3, func(f *fleet, site []*machine) {
		f.wipe(site[:2]...)
		f.kill(site[2])
		f.startWithout(site[:2], wire.Absentee{Addr: site[2].config.Self, Doubtful: true}, 3)
		f.wantNoVoice(site[1])
	})
}

func TestBackupsFromAColdSiteHideNoLaterTag(t *testing.T) {
	onSite(t, 3, func(f *fleet, site []*machine) {
		for _, m := range site {
			f.stop(m)
		}
		backup := f.copyDisk(site[2])
		f.boot(site...)
		f.mustPublish(site[0], "v2")
		f.kill(site...)
		site[2].config.Data = backup
		f.startWithout(site[2:], wire.Absentee{Addr: site[0].config.Self, Restored: true}, 1)
		f.wantNoVoice(site[2])
	})
}

func TestBackupsFromAnAbsenceHideNoLaterTag(t *testing.T) {
	onSite(t, 3, func(f *fleet, site []*machine) {
		back := site[:2]
		f.stop(site[2])
		f.agree(back, back...)
		backups := []string{f.copyDisk(back[0]), f.copyDisk(back[1])}
		f.start(site[2])
		f.agree(site, site...)
		f.mustPublish(site[2], "v2")
		f.kill(site...)
		back[0].config.Data, back[1].config.Data = backups[0], backups[1]
		f.startWithout(back, wire.Absentee{Addr: site[2].config.Self, Restored: true}, 2)
		f.wantNoVoice(site[1])
		f.start(site[2])
		f.agree(site, site...)
		f.wantLatest(site[1], "v2")
	})
}

func TestAnOldGoodbyeInASnapshotOfAFilesystemHidesNoTag(t *testing.T) {
	var bug error
	onSite(t, 3, func(f *fleet, site []*machine) {
		f.restoreFromAnAbsence(site, 2, false)
		if f.lookUp(site[1], "v1") == "none" {
			bug = errors.New("v1 is denied")
		}
	})
	knownissue.Expect(t, bug)
}

func TestASiteThatWasDrainedBelowItsFirstSizeCanBeginToPublish(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		site := f.addSite("here", 3)
		f.restoreFromAnAbsence(site, 3, false) // Nothing was ever published, so these are the disks of a site that has shrunk.
		f.mustPublish(site[1], "v1")
	})
}

func TestASiteOutlastsACrashJustAfterAMachineHasMoved(t *testing.T) {
	onSite(t, 3, func(f *fleet, site []*machine) {
		old, moved := site[2], f.addSite("here", 1)[0]
		f.move(1, old) // Its address falls silent, so the roster keeps that for a while.
		f.kill(old)
		moved.config.Data = old.config.Data
		f.start(moved)
		up := []*machine{site[0], site[1], moved}
		f.agree(f.machines, up...)
		f.kill(up...)
		f.boot(up...)
		f.mustPublish(moved, "v2")
	})
}

func TestASiteDoesNotWaitForTheOldAddressOfAMachineThatIsBack(t *testing.T) {
	onSite(t, 3, func(f *fleet, site []*machine) {
		moved := f.addSite("here", 2)
		f.move(1, site[1:]...)
		f.kill(site[1:]...)
		moved[0].config.Data, moved[1].config.Data = site[1].config.Data, site[2].config.Data
		f.start(moved...)
		up := []*machine{site[0], moved[0], moved[1]}
		seen := Site{Coordinator: site[0].config.Self, Majority: true, Roster: addrsOf(append(up, site[2]))}
		seen.Away.Add(wire.Absentee{Addr: site[2].config.Self, Vanished: true, Retired: true})
		for _, m := range up {
			m.Observe(seen)
		}
		f.mustPublish(moved[1], "v2")
	})
}

func TestTheLossOfTheOnlyVotersDiskHidesNoTag(t *testing.T) {
	for _, restored := range []bool{false, true} {
		onSite(t, 3, func(f *fleet, site []*machine) {
			last, early, earliest := site[0], site[1], site[2]
			f.stop(earliest)
			f.agree(site[:2], site[:2]...)
			f.stop(early)
			f.stop(last)
			backup := f.copyDisk(last)
			f.boot(last, earliest)
			f.mustPublish(earliest, "v2")
			f.stop(earliest)
			if f.wipe(last); restored {
				last.config.Data, last.config.Copied = backup, true
			}
			for range 2 { // By the second start, the copy has saved a roster of its own.
				f.kill(site[:2]...)
				f.startWithout(site[:2], wire.Absentee{Addr: earliest.config.Self}, 2)
				f.wantNoVoice(early)
				last.config.Copied = false
			}
			f.start(earliest)
			f.agree(site, site...)
			f.wantLatest(early, "v2")
		})
	}
}

func TestOneNewDiskDoesNotMakeASiteWaitForAMachineThatLeftLongAgo(t *testing.T) {
	onSite(t, 4, func(f *fleet, site []*machine) {
		rest := site[:3]
		f.stop(site[3])
		f.agree(rest, rest...)
		f.kill(rest...)
		f.wipe(rest[0])
		f.startWithout(rest, wire.Absentee{Addr: site[3].config.Self}, 2)
		f.mustPublish(rest[0], "v2")
	})
}

// loseTheOnlyVoter has the first machine of a site confirm v2 with one that the second does not remember, and then lose its disk.
// The two start, with a roster that has had so many members.
func (f *fleet) loseTheOnlyVoter(site []*machine, other *machine, peak int) {
	f.stop(site[1])
	f.agree(site[:1], site[0])
	later := []*machine{site[0], other}
	f.start(other)
	f.agree(later, later...)
	f.mustPublish(other, "v2")
	f.stop(other)
	f.wipe(site[0])
	f.startAs(site, Site{Peak: peak})
}

// startAs starts the machines of a site that is expected to have two, and tells them more about it.
func (f *fleet) startAs(site []*machine, seen Site) {
	seen.Coordinator, seen.Majority, seen.Roster = site[0].config.Self, true, addrsOf(site)
	for _, m := range site {
		m.config.BootstrapExpect = 2
		f.start(m)
		m.Observe(seen)
	}
	time.Sleep(callTimeout)
}

func TestTheLossOfTheOnlyVotersDiskHidesNoTagOfASeedOrADrainedMachine(t *testing.T) {
	for _, seed := range []bool{false, true} {
		for _, returns := range []bool{false, true} {
			onSite(t, 2, func(f *fleet, site []*machine) {
				other, peak := f.addSite("here", 1)[0], 3
				if seed {
					peak, site[0].config.Seeds = 2, func() []wire.Addr { return addrsOf(f.machines) }
				}
				f.loseTheOnlyVoter(site, other, peak)
				f.wantNoVoice(site[1])
				if !returns {
					site[0].GiveUp(f.t.Context())
					f.mustPublish(site[1], "v3")
					return
				}
				f.start(other)
				f.agree(f.machines, f.machines...)
				f.wantLatest(site[1], "v2")
			})
		}
	}
}

// Its disks are those of a site of two that was stopped to have a disk replaced, which must recover by itself.
func TestTheLossOfTheOnlyVotersDiskHidesNoTagOfAMachineThatNobodyRemembers(t *testing.T) {
	var bug error
	onSite(t, 2, func(f *fleet, site []*machine) {
		if f.loseTheOnlyVoter(site, f.addSite("here", 1)[0], 2); f.lookUp(site[1], "v2") == "none" {
			bug = errors.New("v2 is denied")
		}
	})
	knownissue.Expect(t, bug)
}

func TestASiteOfTwoThatIsStoppedMayHaveEitherDiskReplaced(t *testing.T) {
	for replaced := range 2 {
		onSite(t, 2, func(f *fleet, site []*machine) {
			f.stop(site[1])
			f.agree(site[:1], site[0])
			f.stop(site[0])
			f.wipe(site[replaced])
			f.startAs(site, Site{Peak: 2})
			f.mustPublish(site[1], "v2")
		})
	}
}

// stopAtOnce leaves the disks as they can be if all hand their votes on at the same time. They may or may not list the first.
func (f *fleet) stopAtOnce(site []*machine, listed bool) {
	e := site[0].electorate()
	for _, v := range e.Voters {
		e = registry.SetLeft(e, v, true)
	}
	e.Epoch++
	e.Voters = slices.DeleteFunc(e.Voters, func(v wire.Voter) bool { return !listed && v.Addr == site[0].config.Self })
	f.kill(site...)
	for _, m := range site {
		f.start(m)
		m.changeElectorate(func(wire.Electorate) wire.Electorate { return e })
		f.kill(m)
	}
}

func TestTheLossOfTheLastVotersDiskHidesNoTagAfterAllHaveStoppedAtOnce(t *testing.T) {
	for _, listed := range []bool{false, true} {
		onSite(t, 4, func(f *fleet, site []*machine) {
			f.stopAtOnce(site, listed)
			last, other, back := site[0], site[3], site[:3]
			f.boot(last, other)
			f.mustPublish(other, "v2")
			f.stop(other)
			f.wipe(last)
			seen := Site{Peak: 4, LostVoter: last.config.Self}
			seen.Away.Add(wire.Absentee{Addr: other.config.Self})
			for range 2 { // By the second start, the roster has given all their votes back.
				f.kill(back...)
				f.startAs(back, seen)
				f.wantNoVoice(site[1])
				seen.LostVoter = wire.Addr{}
			}
			f.start(other)
			f.agree(site, site...)
			f.wantLatest(site[1], "v2")
		})
	}
}

// The other machine has crashed. The roster may or may not have dropped it.
func TestTheLossOfOneDiskUndoesNoUnpublish(t *testing.T) {
	for _, dropped := range []bool{false, true} {
		onSite(t, 2, func(f *fleet, site []*machine) {
			unpublish := func() error {
				ctx, cancel := context.WithTimeout(f.t.Context(), time.Minute)
				defer cancel()
				_, err := site[0].Unpublish(ctx, source.Target{Repo: target.Repo, Revision: "v1"}, func(string) {})
				return err
			}
			if f.kill(site[1]); dropped {
				f.agree(site[:1], site[0])
			}
			if unpublish() == nil {
				f.t.Fatal("it is confirmed on one disk")
			}
			f.start(site[1])
			f.agree(site, site...)
			if err := unpublish(); err != nil {
				f.t.Fatal(err)
			}
			f.kill(site...)
			f.wipe(site[0])
			f.startAs(site, Site{Peak: 2})
			if got := f.lookUp(site[1], "v1"); got != "none" {
				f.t.Errorf("v1 is %q", got)
			}
		})
	}
}

func TestTheLastMachineOfASiteMayUnpublish(t *testing.T) {
	onSite(t, 2, func(f *fleet, site []*machine) {
		f.stop(site[1])
		site[0].met = nil // It was drained, or has been given up.
		f.agree(site[:1], site[0])
		if _, err := site[0].Unpublish(f.t.Context(), source.Target{Repo: target.Repo, Revision: "v1"}, func(string) {}); err != nil {
			f.t.Error(err)
		}
	})
}

// The second machine has crashed, and sees only that the first is back with a new disk.
func TestTheLossOfTheChairsDiskHidesNoTagOfANewMachine(t *testing.T) {
	var bug error
	onSite(t, 2, func(f *fleet, site []*machine) {
		f.kill(site[1])
		later := []*machine{site[0], f.addSite("here", 1)[0]}
		f.start(later[1])
		f.agree(f.machines, later...)
		f.mustPublish(later[1], "v2")
		f.kill(later[1])
		f.wipe(site[0])
		if f.startAs(site, Site{Peak: 2}); f.lookUp(site[1], "v2") == "none" {
			bug = errors.New("v2 is denied")
		}
	})
	knownissue.Expect(t, bug)
}
