package names

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

// Wherever the membership could be fooled, these tests let it say that it has a majority.

// onSite runs a test on a site that has published v1.
func onSite(t *testing.T, size int, test func(f *fleet, site []*machine)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		site := f.addSite("here", size)
		f.boot(site...)
		f.mustPublish(site[0], "v1")
		test(f, site)
	})
}

// lookUp returns the tag that a revision means on a machine, or nothing if the machine says that it may be behind.
func (f *fleet) lookUp(m *machine, revision string) string {
	f.t.Helper()
	b, doubt, err := m.lookUp(f.t.Context(), source.Target{Repo: target.Repo, Revision: revision}, func(string) {})
	switch {
	case len(doubt.unanswered) > 0 || errcode.Is(err, errcode.Unavailable):
		return ""
	case err != nil:
		return "none"
	}
	return b.Tag
}

func (f *fleet) wantLatest(m *machine, want string) {
	f.t.Helper()
	if got := f.lookUp(m, source.DefaultRevision); got != want {
		f.t.Fatalf("the latest tag is %q, not %q", got, want)
	}
}

// wantNoVoice checks that a machine neither answers nor binds for its site.
func (f *fleet) wantNoVoice(m *machine) {
	f.t.Helper()
	f.wantLatest(m, "")
	if got := f.lookUp(m, "v2"); got != "" {
		f.t.Fatalf("v2 is %q", got)
	}
	if err := f.publish(m, "rogue"); err == nil || f.lookUp(m, "rogue") != "" || len(m.table.Tagged(target.Repo, "rogue")) > 0 {
		f.t.Fatalf("a tag was bound, and the publish ended with %v", err)
	}
}

func TestMachinesWithOldDisksDoNotSpeakForTheSite(t *testing.T) {
	onSite(t, 5, func(f *fleet, site []*machine) {
		for size := 4; size >= 2; size-- { // Machines are lost one at a time.
			f.kill(site[size])
			f.agree(site[:size], site[:size]...)
		}
		f.mustPublish(site[0], "v2")
		f.kill(site[:2]...)

		away := site[2:]
		f.start(away...)
		f.agree(site, away...)
		f.wantNoVoice(away[1])
		f.agree(away, away...)
		f.wantNoVoice(away[1])

		f.start(site[:2]...)
		f.agree(site, site...)
		f.wantLatest(away[1], "v2")
	})
}

// missOne has the first of three machines miss v2.
func (f *fleet) missOne(site []*machine) {
	f.move(1, site[0])
	f.agree(site, site[1:]...)
	f.mustPublish(site[2], "v2")
}

func TestAnEmptyDiskMakesNoMajorityUntilTheOperatorGivesUp(t *testing.T) {
	onSite(t, 3, func(f *fleet, site []*machine) {
		f.missOne(site)
		f.wipe(site[1])
		f.move(1, site[1])
		f.start(site[1])
		f.agree(site, site[:2]...)
		f.wantNoVoice(site[0])

		f.agree(site[:2], site[:2]...) // The third has been given up for dead.
		f.wantNoVoice(site[0])
		if said := strings.Join(site[1].Warnings(), "\n"); !strings.Contains(said, giveUpCommand) {
			f.t.Errorf("the warnings are: %s", said)
		}
		site[1].GiveUp(f.t.Context())
		f.mustPublish(site[0], "v3")
		f.wantLatest(site[1], "v3")
	})
}

func TestACallThatWaitedInASocketIsNoAnswer(t *testing.T) {
	onSite(t, 3, func(f *fleet, site []*machine) {
		late := wire.NameSync{State: site[2].describe(nil, "here")}
		late.State.Challenge = site[0].ownRegistrar().heardCall(late.State, false)
		f.missOne(site)
		f.wipe(site[1])
		f.move(1, site[1])
		f.start(site[1])
		f.agree(site, site[:2]...)
		site[0].serveSync(f.t.Context(), late, 0)
		f.wantNoVoice(site[0])
	})
}

func TestAMemberThatCannotBeCalledDoesNotHoldUpAFirstStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		site := f.addSite("here", 3)
		site[2].closed = true
		f.boot(site...)
		f.mustPublish(site[0], "v1")
		f.wantLatest(site[2], "v1")
	})
}

func TestStatusNamesAMemberWhenMostCannotBeCalled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		site := f.addSite("here", 5)
		for _, m := range site[2:] {
			m.closed = true
		}
		f.boot(site...)
		time.Sleep(time.Minute)
		if said := strings.Join(site[1].Warnings(), "\n"); !strings.Contains(said, "such as "+site[2].config.Self.String()) {
			t.Errorf("the warnings are: %s", said)
		}
	})
}

// restoreOne has the first of three machines miss v2, and the second forget it, because its disk is put back.
func (f *fleet) restoreOne(site []*machine) {
	backup := f.t.TempDir()
	if err := os.CopyFS(backup, os.DirFS(site[1].config.Data)); err != nil {
		f.t.Fatal(err)
	}
	f.missOne(site)
	f.kill(site[1])
	site[1].config.Data = backup
	f.move(1, site[1])
	f.start(site[1])
}

func TestADiskFromABackupHasNoVoteUntilItHasCaughtUp(t *testing.T) {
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
	onSite(t, 3, func(f *fleet, site []*machine) {
		f.restoreOne(site)
		f.kill(site[0], site[2])
		f.start(site[0])
		f.agree(site[:2], site[:2]...)
		f.wantNoVoice(site[0])
		site[0].GiveUp(f.t.Context())
		f.mustPublish(site[0], "v3")
	})
}

func TestTwoWipedMachinesThatReachNobodyElseHideNoTag(t *testing.T) {
	onSite(t, 5, func(f *fleet, site []*machine) {
		f.isolateTwoWiped(site, 1)
		f.wantLatest(site[0], "")
		if _, err := site[1].Unpublish(f.t.Context(), target, func(string) {}); !errcode.Is(err, errcode.Unavailable) {
			f.t.Errorf("an unpublish ended with %v", err)
		}
	})
}

// isolateTwoWiped publishes v2, and then has two machines start by themselves with empty disks. The first few are seeds.
func (f *fleet) isolateTwoWiped(site []*machine, seeds int) {
	f.mustPublish(site[2], "v2")
	f.wipe(site[:2]...)
	giveSeeds(site[:2], site[:seeds])
	f.move(1, site[:2]...)
	f.boot(site[:2]...)
}

func giveSeeds(machines, seeds []*machine) {
	var addrs []wire.Addr
	for _, seed := range seeds {
		addrs = append(addrs, seed.config.Self)
	}
	for _, m := range machines {
		m.config.Seeds = func() []wire.Addr { return addrs }
	}
}

func TestAFirstPublishDoesNotWaitForASeedThatIsNotStarted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		site := f.addSite("here", 3)
		giveSeeds(site, site)
		f.boot(site[:2]...)
		f.mustPublish(site[0], "v1")
	})
}

func TestWipedMachinesThatAreFirstBackAfterAPowerCutWaitForMostSeeds(t *testing.T) {
	onSite(t, 5, func(f *fleet, site []*machine) {
		f.kill(site...)
		first := site[2:4]
		f.wipe(first...)
		giveSeeds(site, site[:3])
		f.boot(first...)
		f.wantNoVoice(first[1])
	})
}

func TestAnUpgradeDoesNotWaitForASeedThatWasRetired(t *testing.T) {
	onSite(t, 3, func(f *fleet, site []*machine) {
		f.kill(site...)
		f.move(1, site[2])
		giveSeeds(site, site)
		for _, m := range site {
			if err := os.Remove(m.config.Data + "/names/votes"); err != nil {
				f.t.Fatal(err)
			}
		}
		f.boot(site[:2]...)
		f.wantLatest(site[1], "v1")
	})
}

func TestTwoWipedSeedsOfThreeBindNoTagUntilTheOperatorGivesUp(t *testing.T) {
	onSite(t, 5, func(f *fleet, site []*machine) {
		f.isolateTwoWiped(site, 3)
		f.wantNoVoice(site[1])
		if said := strings.Join(site[1].Warnings(), "\n"); !strings.Contains(said, site[2].config.Self.String()) {
			f.t.Errorf("the warnings are: %s", said)
		}
		site[1].GiveUp(f.t.Context())
		f.mustPublish(site[0], "v3")
	})
}

func TestASeedThatIsNoMemberTellsWipedMachinesOfTheirSite(t *testing.T) {
	onSite(t, 5, func(f *fleet, site []*machine) {
		f.isolateTwoWiped(site, 3)
		f.move(0, site...)
		time.Sleep(time.Minute)
		f.wantLatest(site[0], "")
		f.agree(site, site...)
		f.wantLatest(site[0], "v2")
	})
}

func TestWipedMachinesThatIncludeEverySeedBindNoTakenTag(t *testing.T) {
	var bug error
	onSite(t, 5, func(f *fleet, site []*machine) {
		f.isolateTwoWiped(site, 1)
		if f.publish(site[0], "v1") == nil {
			bug = fmt.Errorf("v1 is bound again, and the latest tag is %q", f.lookUp(site[0], source.DefaultRevision))
		}
	})
	knownissue.Expect(t, bug)
}

func TestASiteThatHasShrunkBelowItsFirstSizeCanBeginToPublish(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		site := f.addSite("here", 3)
		for _, m := range site {
			m.config.BootstrapExpect = 4 // The membership applies it, and only as a site starts.
		}
		f.boot(site...)
		f.mustPublish(site[0], "v1")
	})
}

func TestASiteThatHasShrunkBelowItsFirstSizeLetsPullsGoToTheHub(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		site := f.addSite("here", 3)
		for _, m := range site {
			m.config.BootstrapExpect, m.config.Namespaces = 4, nil
		}
		f.boot(site...)
		for _, m := range site {
			if !m.informed() {
				t.Errorf("%s is still waiting to learn the namespaces", m.config.Self)
			}
		}
	})
}

func TestAMinorityNeitherBindsNorAnswersHoweverItsRosterShrinks(t *testing.T) {
	onSite(t, 5, func(f *fleet, site []*machine) {
		most, rack := site[:3], site[3:]
		f.move(1, rack...)
		f.agree(site, rack...)
		f.mustPublish(most[0], "v2")
		f.wantNoVoice(rack[1])
		f.agree(rack, rack...)
		f.wantNoVoice(rack[1])
	})
}

func TestAPublishThatFindsNoKeeperInAMinorityNamesTheWayOut(t *testing.T) {
	onSite(t, 3, func(f *fleet, site []*machine) {
		f.move(1, site[0])
		time.Sleep(callTimeout)
		ctx, cancel := context.WithTimeout(f.t.Context(), time.Minute)
		defer cancel()
		var said string
		v2 := source.Target{Repo: target.Repo, Revision: "v2"}
		_, _ = site[0].Publish(ctx, v2, release.ID, files, func(reason string) { said = reason })
		if !strings.Contains(said, giveUpCommand) {
			f.t.Errorf("it waits because %s", said)
		}
	})
}

func TestATieGoesToTheSittingCoordinator(t *testing.T) {
	onSite(t, 4, func(f *fleet, site []*machine) {
		f.move(1, site[2:]...)
		f.agree(site, site[2:]...)
		f.mustPublish(site[1], "v2")
		f.wantLatest(site[1], "v2")
		f.wantNoVoice(site[2])
		f.agree(site[2:], site[2:]...)
		f.wantNoVoice(site[2])
	})
}

func TestAPublishThatLosesItsMajorityAfterBindingDoesNotSucceed(t *testing.T) {
	onSite(t, 5, func(f *fleet, site []*machine) {
		for _, m := range site[2:] { // They answer, and cannot save.
			log := m.config.Data + "/names/bindings"
			if err := os.Remove(log); err != nil || os.Mkdir(log, 0o700) != nil {
				f.t.Fatal(err)
			}
		}
		if err := f.publish(site[0], "v2"); err == nil {
			f.t.Error("the publish succeeded on the disks of two machines of five")
		}
	})
}

func TestAnUnpublishThatBeginsInAMinorityEndsWhatTheMajorityKnows(t *testing.T) {
	onSite(t, 3, func(f *fleet, site []*machine) {
		f.missOne(site)
		f.mustPublish(site[2], "v1")
		done := make(chan error)
		go func() {
			_, err := site[0].Unpublish(f.t.Context(), target, func(string) {})
			done <- err
		}()
		time.Sleep(time.Minute)
		f.move(0, site...)
		f.agree(site, site...)
		if err := <-done; err != nil || f.lookUp(site[2], "v1") != "none" {
			f.t.Errorf("the unpublish ended with %v, and the tag is %q", err, f.lookUp(site[2], "v1"))
		}
	})
}

func TestASiteRecoversByItself(t *testing.T) {
	for name, c := range map[string]struct {
		size  int
		event func(f *fleet, site []*machine) (left []*machine)
	}{
		"from a power cut": {5, func(f *fleet, site []*machine) []*machine {
			f.kill(site...)
			f.start(site...)
			return site
		}},
		"from losing machines one at a time": {5, func(f *fleet, site []*machine) []*machine {
			for range 3 {
				f.kill(site[0])
				site = site[1:]
				f.agree(site, site...)
			}
			return site
		}},
		"from a restart just after a machine was lost": {4, func(f *fleet, site []*machine) []*machine {
			f.kill(site[3])
			time.Sleep(retryPause)
			f.kill(site[0])
			f.start(site[0])
			return site[:3]
		}},
		"from a replaced disk in a site of two": {2, func(f *fleet, site []*machine) []*machine {
			f.wipe(site[0])
			f.start(site[0])
			return site
		}},
		"from a clean restart": {5, func(f *fleet, site []*machine) []*machine {
			f.stop(site...)
			f.start(site...)
			return site
		}},
		"when most machines stop at once": {12, func(f *fleet, site []*machine) []*machine {
			f.stop(site[:11]...)
			f.agree(site[11:], site[11])
			f.wantLatest(site[11], "v1")
			f.start(site[0])
			return []*machine{site[11], site[0]}
		}},
		"from a clean restart just after a machine was lost": {7, func(f *fleet, site []*machine) []*machine {
			f.move(1, site[6])
			for size := 5; size >= 1; size-- {
				f.stop(site[size])
				roster := addrsOf(site[:size])
				if size > 1 { // The last goodbye takes the silent machine's vote too.
					roster = append(roster, site[6].config.Self)
				}
				site[0].Observe(Site{Coordinator: roster[0], Majority: true, Roster: roster})
			}
			f.stop(site[0])
			f.start(site[:6]...)
			return site[:6]
		}},
		"when every address has changed": {3, func(f *fleet, site []*machine) []*machine {
			f.kill(site...)
			moved := f.addSite("here", len(site))
			for i, m := range moved {
				m.config.Data = site[i].config.Data
			}
			f.start(moved...)
			return moved
		}},
	} {
		t.Run(name, func(t *testing.T) {
			onSite(t, c.size, func(f *fleet, site []*machine) {
				left := c.event(f, site)
				f.agree(left, left...)
				f.wantLatest(left[1], "v1")
				f.mustPublish(left[1], "v2")
			})
		})
	}
}

func TestACleanRestartThatBeginsWithTheCoordinatorOutlastsALostMachine(t *testing.T) {
	onSite(t, 3, func(f *fleet, site []*machine) {
		f.move(1, site[2])
		time.Sleep(callTimeout)
		f.stop(site[0])
		f.agree(site[1:2], site[1]) // The goodbye has taken the lost machine's vote in the roster.
		f.stop(site[1])
		f.boot(site[:2]...)
		f.mustPublish(site[1], "v2")
	})
}

func TestACleanRestartInAnyOrderOutlastsAMachineThatWasJustLost(t *testing.T) {
	for _, order := range [][]int{nil, {0, 1, 2, 3}, {3, 2, 1, 0}, {2, 0, 3, 1}} {
		onSite(t, 5, func(f *fleet, site []*machine) {
			f.move(1, site[4])
			for _, i := range order {
				f.stop(site[i])
			}
			if order == nil {
				f.stop(site[:4]...)
			}
			f.boot(site[:4]...)
			f.wantLatest(site[1], "v1")
			f.mustPublish(site[1], "v2")
		})
	}
}

func TestMachinesThatStopWithoutHandingOverLeaveTheLastOneUnsure(t *testing.T) {
	onSite(t, 3, func(f *fleet, site []*machine) {
		f.missOne(site)
		f.stop(site[1])
		f.stop(site[2])
		f.agree(site[:1], site[0]) // Their goodbyes have arrived.
		f.wantLatest(site[0], "")
	})
}

func TestASeedWithAnEmptyDiskDoesNotAnswerAlone(t *testing.T) {
	for _, expect := range []int{0, 3} {
		onSite(t, 3, func(f *fleet, site []*machine) {
			f.wipe(site[0])
			f.move(1, site[0])
			site[0].config.BootstrapExpect = expect
			f.boot(site[0])
			f.wantNoVoice(site[0])
		})
	}
}

func TestAnotherSiteTellsWipedMachinesThatTheirSiteWasLarger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		here, there := f.addSite("here", 5), f.addSite("there", 1)
		f.start(there...)
		f.boot(here...)
		f.agree(there, there...)
		f.move(1, here[2:]...)
		f.agree(here, here[2:]...)
		f.mustPublish(here[2], "v2")
		f.wipe(here[:2]...)
		f.boot(here[:2]...)
		f.wantNoVoice(here[1])
		f.wantLatest(there[0], "")
	})
}

func TestASiteWhoseSeedsDoNotResolveDoesNotAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		site := f.addSite("here", 2)
		for _, m := range site {
			m.config.Remotes = func() map[string][]wire.Addr { return map[string][]wire.Addr{"east": nil} }
		}
		f.boot(site...)
		f.mustPublish(site[0], "v1")
		_, doubt, _ := site[1].lookUp(t.Context(), source.Target{Repo: target.Repo, Revision: "latest"}, func(string) {})
		if !slices.Equal(doubt.unanswered, []string{"east"}) || f.lookUp(site[1], "v2") != "" {
			t.Errorf("the silent sites are %v, and v2 is %q", doubt.unanswered, f.lookUp(site[1], "v2"))
		}
	})
}

// The silent site may have published it again.
func TestAnUnpublishedTagIsNotDeniedWhileASiteDoesNotAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		site := f.addSite("here", 2)
		for _, m := range site {
			m.config.Remotes = func() map[string][]wire.Addr { return map[string][]wire.Addr{"east": nil} }
		}
		f.boot(site...)
		f.mustPublish(site[0], "v1")
		tag := source.Target{Repo: target.Repo, Revision: "v1"}
		if _, err := site[0].Unpublish(t.Context(), tag, func(string) {}); err != nil {
			t.Fatal(err)
		}
		if _, _, err := site[1].lookUp(t.Context(), tag, func(string) {}); !errcode.Is(err, errcode.Unavailable) {
			t.Errorf("got %v", err)
		}
	})
}

func TestAShortIdentifierIsNotUnknownWhileAMemberIsSilent(t *testing.T) {
	onSite(t, 3, func(f *fleet, site []*machine) {
		expand := func() error {
			_, err := site[1].Expand(context.Background(), "0123456789", [16]byte{}, func(string) {})
			return err
		}
		if err := expand(); !errcode.Is(err, errcode.FileNotFound) {
			f.t.Errorf("with every member: %v", err)
		}
		f.move(1, site[2])
		if err := expand(); !errcode.Is(err, errcode.Unavailable) {
			f.t.Errorf("with one silent: %v", err)
		}
		f.agree(site[:2], site[:2]...)
		if err := expand(); !errcode.Is(err, errcode.Unavailable) {
			f.t.Errorf("just after it was given up for dead: %v", err)
		}
		paused := site[0].site
		paused.Voteless, paused.Away = 1, wire.Away{}
		site[0].Observe(paused)
		if err := expand(); !errcode.Is(err, errcode.Unavailable) {
			f.t.Errorf("while it is only paused: %v", err)
		}
	})
}

func TestAnIdentifierIsNotUnknownWhileItsOnlyHolderIsLongAway(t *testing.T) {
	onSite(t, 3, func(f *fleet, site []*machine) {
		f.move(1, site[2])
		f.agree(site[:2], site[:2]...)
		time.Sleep(time.Hour)
		_, err := site[1].Expand(f.t.Context(), "0123456789", [16]byte{}, func(string) {})
		if !errcode.Is(err, errcode.Unavailable) {
			f.t.Errorf("got %v", err)
		}
	})
}

func TestAnUnpublishSucceedsOnAMachineThatCannotSaveIt(t *testing.T) {
	onSite(t, 3, func(f *fleet, site []*machine) {
		log := site[2].config.Data + "/names/bindings"
		if err := os.Remove(log); err != nil || os.Mkdir(log, 0o700) != nil {
			f.t.Fatal(err)
		}
		if _, err := site[2].Unpublish(f.t.Context(), target, func(string) {}); err != nil || f.lookUp(site[1], "v1") != "none" {
			f.t.Errorf("the unpublish ended with %v, and the tag is %q", err, f.lookUp(site[1], "v1"))
		}
	})
}

func TestAGiveUpWhileTheCoordinatorIsSilentKeepsTheElectorate(t *testing.T) {
	onSite(t, 5, func(f *fleet, site []*machine) {
		f.move(1, site[0])
		site[2].Observe(Site{Roster: addrsOf(site)})
		site[2].GiveUp(f.t.Context())
		f.agree(site, site[1:]...)
		f.mustPublish(site[2], "v2")
	})
}

func TestARestartJustAfterTheCoordinatorIsLostKeepsTheMajority(t *testing.T) {
	onSite(t, 3, func(f *fleet, site []*machine) {
		f.move(1, site[0])
		rest := site[1:]
		services := []*Service{rest[0].Service, rest[1].Service}
		time.AfterFunc(3*leaveTime/4, func() {
			for _, s := range services {
				s.Observe(Site{Coordinator: rest[0].config.Self, Majority: true, Roster: addrsOf(site)})
			}
		})
		f.stop(rest[0])
		f.start(rest[0])
		f.agree(rest, rest[1], rest[0])
		f.mustPublish(rest[0], "v2")
	})
}
