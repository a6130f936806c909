package names

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
)

func TestAnEmptyDiskMakesNoMajorityUntilTheOperatorRecovers(t *testing.T) {
	t.Parallel()
	onSite(t, 3, func(f *fleet, site []*machine) {
		f.missOne(site)
		f.wipe(site[1])
		f.move(1, site[1])
		f.start(site[1])
		f.agree(site, site[:2]...)
		f.wantNoVoice(site[0])

		f.agree(site[:2], site[:2]...) // The third has been given up for dead.
		f.wantNoVoice(site[0])
		f.wantWaitFor(site[1], site[1:]...)
		f.mustPublish(site[0], "v3")
		f.wantLatest(site[1], "v3")
	})
}

// restoreOne has the first of three machines miss v2, and the second forget it, because its disk is put back.
func (f *fleet) restoreOne(site []*machine) {
	restore := f.snapshot(site[1])
	f.missOne(site)
	f.kill(site[1])
	restore()
	f.move(1, site[1])
	f.start(site[1])
}

func TestADiskFromABackupHasNoVoteUntilItHasCaughtUp(t *testing.T) {
	t.Parallel()
	onSite(t, 3, func(f *fleet, site []*machine) {
		f.restoreOne(site)
		f.agree(site, site[:2]...)
		f.wantNoVoice(site[0])
		f.agree(site[:2], site[:2]...) // The third has been given up for dead.
		f.wantNoVoice(site[0])

		f.move(0, site...)
		f.agree(site, site...)
		f.kill(site[2])
		time.Sleep(time.Minute)
		f.wantLatest(site[0], "v2")
	})
}

func TestABackupThatIsRestoredAfterAPowerCutHidesNoTag(t *testing.T) {
	t.Parallel()
	onSite(t, 3, func(f *fleet, site []*machine) {
		f.restoreOne(site)
		f.kill(site[0], site[2])
		f.start(site[0])
		f.agree(site[:2], site[:2]...)
		f.wantNoVoice(site[0])
		f.wantWaitFor(site[0], site[2])
		f.mustPublish(site[0], "v3")
	})
}

func TestClonesOfOneDiskDoNotStandInForEachOther(t *testing.T) {
	t.Parallel()
	onSite(t, 3, func(f *fleet, site []*machine) {
		f.kill(site...)
		image := &machine{config: Config{Data: f.copyDisk(site[0])}}
		for _, m := range site {
			m.config.Data = f.copyDisk(image)
		}
		f.boot(site...)
		f.wantWaitFor(site[0], site[1:]...) // Two of three disks are lost, and the third may be old.
		f.missOne(site)
		f.kill(site...)

		others := append(f.addSite("here", 2), site[0])
		others[0].config.Data, others[1].config.Data = f.copyDisk(image), f.copyDisk(image)
		f.move(0, site[0])
		f.boot(others...)
		f.wantNoVoice(site[0])
	})
}

// Two copies of one running voter's disk come back at new addresses with a voter that has missed v2.
func TestCopiesOfOneVotersDiskCountOnce(t *testing.T) {
	t.Parallel()
	onSite(t, 3, func(f *fleet, site []*machine) {
		clones := f.addSite("here", 2)
		for _, m := range clones {
			m.config.Data = f.copyDisk(site[1])
		}
		f.missOne(site)
		f.kill(site...)
		f.move(0, site[0])
		for range 2 {
			f.boot(append(clones, site[0])...)
			f.wantNoVoice(site[0])
			f.kill(append(clones, site[0])...)
		}
	})
}

func TestCopiesOfMostVotersDisksDoNotStandInForThem(t *testing.T) {
	t.Parallel()
	onSite(t, 3, func(f *fleet, site []*machine) {
		clones := f.addSite("here", 2)
		for i, m := range clones {
			m.config.Data = f.copyDisk(site[i+1])
		}
		f.missOne(site)
		f.kill(site...)
		f.move(0, site[0])
		for range 2 {
			f.boot(append(clones, site[0])...)
			f.wantNoVoice(site[0])
			f.kill(append(clones, site[0])...)
		}
	})
}

func TestBackupsOfMostVotersWaitForTheOneThatIsOff(t *testing.T) {
	t.Parallel()
	onSite(t, 5, func(f *fleet, site []*machine) {
		var restores []func()
		for _, m := range site[:4] {
			restores = append(restores, f.backUp(m))
		}
		f.mustPublish(site[4], "v2")
		f.kill(site...)
		for _, restore := range restores {
			restore()
		}
		f.boot(site[:4]...)
		f.wantNoVoice(site[0])
		f.start(site[4])
		f.agree(site, site...)
		f.wantLatest(site[0], "v2")
		f.kill(site...)
		f.boot(site[:4]...) // They are no longer copies.
		f.wantLatest(site[0], "v2")
	})
}

func TestASiteThatIsStoppedMayBeCopiedToNewMachines(t *testing.T) {
	t.Parallel()
	onSite(t, 3, func(f *fleet, site []*machine) {
		f.kill(site...)
		moved := f.addSite("here", len(site))
		for i, m := range moved {
			m.config.Data = f.copyDisk(site[i])
		}
		f.boot(moved...)
		f.mustPublish(moved[1], "v2")

		rest := moved[:2]
		f.kill(moved[2])
		f.agree(rest, rest...)
		f.kill(rest...)
		f.boot(rest...)
		f.wantWaitFor(rest[0], moved[2])
		f.wantLatest(rest[0], "v2")
	})
}

func TestBackupsFromAColdSiteHideNoLaterTag(t *testing.T) {
	t.Parallel()
	onSite(t, 3, func(f *fleet, site []*machine) {
		for _, m := range site {
			f.kill(m)
		}
		restore := f.snapshot(site[2])
		f.boot(site...)
		f.mustPublish(site[0], "v2")
		f.kill(site...)
		restore()
		f.boot(site[2:]...)
		f.wantNoVoice(site[2])
	})
}

// restoreFromAnAbsence has two machines of three come back without v2, since their disks are from a time when the third had left.
func (f *fleet) restoreFromAnAbsence(site []*machine, save func(*machine) (restore func())) {
	back := site[:2]
	f.kill(site[2])
	f.agree(back, back...)
	restoreFirst, restoreSecond := save(back[0]), save(back[1])
	f.start(site[2])
	f.agree(site, site...)
	f.mustPublish(site[2], "v2")
	f.kill(site...)
	restoreFirst()
	restoreSecond()
	f.boot(back...)
}

func TestBackupsOfEveryVoterHideNoLaterTag(t *testing.T) {
	t.Parallel()
	onSite(t, 3, func(f *fleet, site []*machine) {
		f.restoreFromAnAbsence(site, f.backUp)
		f.wantNoVoice(site[1])
		f.start(site[2])
		f.agree(site, site...)
		f.wantLatest(site[1], "v2")
	})
}

// Their disks are those of a site that has shrunk and then lost power.
func TestSnapshotsOfEveryVotersFilesystemHideNoLaterTag(t *testing.T) {
	t.Parallel()
	onSite(t, 3, func(f *fleet, site []*machine) {
		f.restoreFromAnAbsence(site, f.snapshot)
		f.wantNoVoice(site[1])
		f.start(site[2])
		f.agree(site, site...)
		f.wantLatest(site[1], "v2")
	})
}

// restoreFromBeforeNames has two machines of three come back without v2. One is wiped, and the disk of the other is from before there
// were names, when the third was off for a moment.
func (f *fleet) restoreFromBeforeNames(save func(*machine) (restore func())) (site []*machine) {
	site = f.addSite("here", 3)
	back, namespaces := site[:2], site[2].config.Namespaces
	for _, m := range site {
		m.config.Namespaces = nil
	}
	f.boot(site...)
	f.kill(site[2])
	f.agree(back, back...)
	restore := save(back[1])
	site[2].config.Namespaces = namespaces
	f.start(site[2])
	f.agree(site, site...)
	f.mustPublish(site[2], "v2")

	f.kill(site...)
	f.wipe(back[0])
	restore()
	back[0].config.Namespaces = namespaces
	f.boot(back...)
	return site
}

func TestAnOldGoodbyeHidesNoTag(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		site := f.restoreFromBeforeNames(f.backUp)
		f.wantNoVoice(site[1])
		f.start(site[2])
		f.agree(site, site...)
		f.wantWaitFor(site[1], site[:2]...)
		f.wantLatest(site[1], "v2")
	})
}

func TestAnOldGoodbyeInASnapshotOfAFilesystemHidesNoTag(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		f.wantNoVoice(f.restoreFromBeforeNames(f.snapshot)[1])
	})
}

func TestASiteOutlastsACrashJustAfterAMachineHasMoved(t *testing.T) {
	t.Parallel()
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

// The earliest to stop may have kept nothing then, so that the roster does not have it as away.
func TestTheLossOfTheOnlyVotersDiskHidesNoTag(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ restored, away bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
		onSite(t, 3, func(f *fleet, site []*machine) {
			last, early, earliest := site[0], site[1], site[2]
			f.kill(earliest)
			f.agree(site[:2], site[:2]...)
			f.kill(early)
			f.kill(last)
			restore := f.backUp(last)
			f.boot(last, earliest)
			f.wantWaitFor(last, early)
			f.mustPublish(earliest, "v2")
			f.kill(earliest)
			if f.wipe(last); c.restored {
				restore()
			}
			for range 2 {
				f.kill(site[:2]...)
				f.start(site[:2]...)
				f.observe(site[:2], site[:2], c.away)
				f.wantNoVoice(early)
			}
			f.start(earliest)
			if f.agree(site, site...); f.lookUp(early, "v2") != "v2" {
				f.wantWaitFor(early, last)
			}
			f.wantLatest(early, "v2")
		})
	}
}

func TestOneNewDiskDoesNotMakeASiteWaitForAMachineThatWasDrained(t *testing.T) {
	t.Parallel()
	onSite(t, 5, func(f *fleet, site []*machine) {
		rest := site[:4]
		if err := f.drainBriefly(site[4]); err != nil {
			f.t.Fatal(err)
		}
		f.kill(site[4])
		f.agree(rest, rest...)
		f.kill(rest...)
		f.wipe(rest[0])
		f.boot(rest...)
		f.mustPublish(rest[0], "v2")
	})
}

// If the first machine confirmed a tag with one that the second does not remember, the loss of its disk would hide that.
func TestTheLossOfTheOnlyVotersDiskHidesNoTagOfAMachineThatNobodyRemembers(t *testing.T) {
	t.Parallel()
	onSite(t, 2, func(f *fleet, site []*machine) {
		f.kill(site[1])
		f.agree(site[:1], site[0])
		later := []*machine{site[0], f.addSite("here", 1)[0]}
		f.start(later[1])
		f.agree(later, later...)
		if f.publish(later[1], "v2") == nil {
			f.t.Fatal("one voter has confirmed a tag")
		}
		f.kill(later[1])
		f.wipe(site[0])
		f.boot(site...)
		f.wantWaitFor(site[1], site[0])
		f.wantLatest(site[1], "v1")
		f.start(later[1])
		f.agree(f.machines, f.machines...)
		f.mustPublish(later[1], "v2")
		f.wantLatest(site[1], "v2")
	})
}

func TestASiteOfTwoThatIsStoppedMayHaveEitherDiskReplaced(t *testing.T) {
	t.Parallel()
	for replaced := range 2 {
		onSite(t, 2, func(f *fleet, site []*machine) {
			f.kill(site[1])
			f.agree(site[:1], site[0])
			f.kill(site[0])
			f.wipe(site[replaced])
			f.boot(site...)
			f.wantWaitFor(site[1], site[replaced])
			f.wantLatest(site[1], "v1")
			f.mustPublish(site[1], "v2")
		})
	}
}

// The other machine has crashed. The roster may or may not have dropped it.
func TestTheLossOfOneDiskUndoesNoUnpublish(t *testing.T) {
	t.Parallel()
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
			f.boot(site...)
			f.wantWaitFor(site[1], site[0])
			if got := f.lookUp(site[1], "v1"); got != "none" {
				f.t.Errorf("v1 is %q", got)
			}
		})
	}
}

func TestTheLastMachineOfASiteMayUnpublishOnceItHasRecovered(t *testing.T) {
	t.Parallel()
	onSite(t, 2, func(f *fleet, site []*machine) {
		f.kill(site[1])
		f.forget(site[0])
		f.agree(site[:1], site[0])
		f.wantWaitFor(site[0], site[1])
		if _, err := site[0].Unpublish(f.t.Context(), source.Target{Repo: target.Repo, Revision: "v1"}, func(string) {}); err != nil {
			f.t.Error(err)
		}
	})
}

// Otherwise the loss of its disk would hide the tag, since the machine that crashed would see only that it is back with a new one.
func TestOneVoterOfTwoBindsNoTagWithANewMachine(t *testing.T) {
	t.Parallel()
	onSite(t, 2, func(f *fleet, site []*machine) {
		f.kill(site[1])
		later := []*machine{site[0], f.addSite("here", 1)[0]}
		f.start(later[1])
		f.agree(f.machines, later...)
		f.wantNoVoice(later[1])
	})
}
