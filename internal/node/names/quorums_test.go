package names

import (
	"context"
	"errors"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	corenames "github.com/kettle-swarm/kettle/internal/core/names"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Wherever the membership could be fooled, these tests let it say that it has a majority.

func TestMachinesWithOldDisksDoNotSpeakForTheSite(t *testing.T) {
	t.Parallel()
	onSite(t, 5, func(f *fleet, site []*machine) {
		for size := 4; size >= 2; size-- { // Machines are lost one at a time.
			f.kill(site[size])
			f.agree(site[:size], site[:size]...)
			site[0].giveUp()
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

func TestAMinorityNeitherBindsNorAnswersHoweverItsRosterShrinks(t *testing.T) {
	t.Parallel()
	onSite(t, 6, func(f *fleet, site []*machine) {
		most, rack := site[:4], site[4:]
		f.move(1, rack...)
		f.agree(site, rack...)
		f.mustPublish(most[0], "v2")
		f.wantNoVoice(rack[1])
		f.agree(rack, rack...)
		f.wantNoVoice(rack[1])
	})
}

func TestAPublishThatFindsNoKeeperInAMinorityNamesTheWayOut(t *testing.T) {
	t.Parallel()
	onSite(t, 3, func(f *fleet, site []*machine) {
		f.move(1, site[0])
		time.Sleep(callTimeout)
		ctx, cancel := context.WithTimeout(f.t.Context(), time.Minute)
		defer cancel()
		var said string
		v2 := source.Target{Repo: target.Repo, Revision: "v2"}
		_, _ = site[0].Publish(ctx, v2, release.ID, files, func(reason string) { said = reason })
		if !strings.Contains(said, "kettle recover") {
			f.t.Errorf("it waits because %s", said)
		}
	})
}

func TestVotersThatCouldNotSaveATagDoNotDenyItAfterAPowerCut(t *testing.T) {
	t.Parallel()
	onSite(t, 5, func(f *fleet, site []*machine) {
		failing := site[2:]
		for _, m := range failing { // They answer, and cannot save.
			log := m.config.Data + "/names/table"
			if err := errors.Join(os.Rename(log, log+".old"), os.Mkdir(log, 0o700)); err != nil {
				f.t.Fatal(err)
			}
		}
		if f.publish(site[0], "v2") == nil {
			f.t.Fatal("two disks of five have confirmed a tag")
		}
		f.kill(site...)
		for _, m := range failing {
			log := m.config.Data + "/names/table"
			if err := errors.Join(os.Remove(log), os.Rename(log+".old", log)); err != nil {
				f.t.Fatal(err)
			}
		}
		f.boot(failing...)
		f.wantNoVoice(failing[1])
	})
}

func TestAnUnpublishThatBeginsInAMinorityEndsWhatTheMajorityKnows(t *testing.T) {
	t.Parallel()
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

func TestAnUnpublishSucceedsOnAMachineThatCannotSaveIt(t *testing.T) {
	t.Parallel()
	onSite(t, 3, func(f *fleet, site []*machine) {
		log := site[2].config.Data + "/names/table"
		if err := os.Remove(log); err != nil || os.Mkdir(log, 0o700) != nil {
			f.t.Fatal(err)
		}
		if _, err := site[2].Unpublish(f.t.Context(), target, func(string) {}); err != nil || f.lookUp(site[1], "v1") != "none" {
			f.t.Errorf("the unpublish ended with %v, and the tag is %q", err, f.lookUp(site[1], "v1"))
		}
	})
}

func TestAGoodbyeWhoseAnswerIsLostGivesNamesNoSecondVoice(t *testing.T) {
	t.Parallel()
	for _, heard := range []bool{false, true} {
		onSite(t, 5, func(f *fleet, site []*machine) {
			leaver, far := site[2], site[2:]
			if f.move(1, site[3:]...); !heard {
				f.move(1, leaver)
			}
			f.kill(leaver)
			f.agree(site[:2], site[:2]...)
			f.move(1, leaver)
			f.start(leaver)
			f.agree(site, far...)
			f.wantOneVoice(site[0], leaver)
			f.agree(far, far...)
			f.wantOneVoice(site[0], leaver)
		})
	}
}

func TestVotersThatJoinAfterACutGiveNamesNoSecondVoice(t *testing.T) {
	t.Parallel()
	for _, size := range []int{2, 3} { // The third is a machine that has joined just before the cut.
		onSite(t, size, func(f *fleet, site []*machine) {
			far := slices.Concat(site[1:], f.addSite("here", 3-size))
			late := f.addSite("here", 2)
			f.move(1, far...)
			f.start(slices.Concat(late, far[size-1:])...)
			all, near := slices.Concat(site[:1], far, late), slices.Concat(site[:1], late)
			f.agree(all, near...)
			f.agree(slices.Concat(far, site[:1]), far...)
			f.wantOneVoice(site[0], site[1])
			f.kill(site[0])
			f.start(site[0])
			f.agree(all, near...)
			f.wantOneVoice(site[0], site[1])
		})
	}
}

func TestMachinesThatStopWithoutHandingOverLeaveTheLastOneUnsure(t *testing.T) {
	t.Parallel()
	onSite(t, 3, func(f *fleet, site []*machine) {
		f.missOne(site)
		f.kill(site[1])
		f.kill(site[2])
		f.agree(site[:1], site[0]) // Their goodbyes have arrived.
		f.wantLatest(site[0], "")
	})
}

// The first of three was paused and given up. When it wakes, it still takes itself for the leader.
func TestAVoterThatWasGivenUpAsksBeforeItAnswers(t *testing.T) {
	t.Parallel()
	onSite(t, 3, func(f *fleet, site []*machine) {
		paused, rest := site[0], site[1:]
		f.move(1, paused)
		f.agree(rest, rest...)
		rest[0].giveUp()
		f.mustPublish(rest[0], "v2")
		f.move(0, paused)
		f.mu.Lock()
		links := slices.Clone(paused.links)
		f.mu.Unlock()
		for _, link := range links { // Or a call would wait for a message that was lost, as none is in a pause.
			link.other.Close()
		}
		synctest.Wait()
		if got := f.lookUp(paused, source.DefaultRevision); got == "v1" {
			f.t.Error("the latest tag is v1, with no warning")
		}
	})
}

// Two of three are cut off, and go on running.
func TestARunningMajorityThatWasGivenUpGivesNoOldAnswer(t *testing.T) {
	t.Parallel()
	onSite(t, 3, func(f *fleet, site []*machine) {
		hung, rest := site[:2], slices.Concat(site[2:], f.addSite("here", 1))
		f.move(1, hung...)
		f.forget(rest[0])
		f.agree(rest[:1], rest[0])
		rest[0].giveUp()
		f.start(rest[1])
		f.agree(rest, rest...)
		rest[0].giveUp()
		f.wantNoVoice(rest[0])
		f.mustPublish(hung[0], "v2")
		f.wantLatest(hung[1], "v2")
	})
}

// The coordinator must not take the refusals for the end of the second machine's daemon.
func TestASiteOfThreeOutlivesACrashJustAfterAFirewall(t *testing.T) {
	t.Parallel()
	onSite(t, 3, func(f *fleet, site []*machine) {
		f.mu.Lock()
		site[0].forwarded = map[wire.Addr]*machine{site[1].config.Self: {fleet: f}}
		links := slices.DeleteFunc(slices.Clone(site[0].links), func(link *wireEnd) bool { return link.other.at != site[1] })
		f.mu.Unlock()
		for _, link := range links {
			link.other.Close()
		}
		time.Sleep(callTimeout)
		f.kill(site[0])
		f.agree(site[1:], site[1:]...)
		f.mustPublish(site[1], "v2")
	})
}

func TestAMemberThatCannotBeCalledDoesNotHoldUpAFirstStart(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		site := f.addSite("here", 3)
		site[2].closed.Store(true)
		f.boot(site...)
		f.mustPublish(site[0], "v1")
		f.wantLatest(site[2], "v1")
	})
}

func TestASiteRecoversByItself(t *testing.T) {
	t.Parallel()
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
				time.Sleep(giveUpAfter)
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
		"from a replaced disk in a site of three": {3, func(f *fleet, site []*machine) []*machine {
			f.wipe(site[0])
			f.start(site[0])
			return site
		}},
		"from a power cut after which a sixth stays off": {12, func(f *fleet, site []*machine) []*machine {
			f.kill(site...)
			f.start(site[2:]...)
			return site[2:]
		}},
		"from losing a third at once": {12, func(f *fleet, site []*machine) []*machine {
			f.kill(site[:4]...)
			return site[4:]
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
			t.Parallel()
			onSite(t, c.size, func(f *fleet, site []*machine) {
				left := c.event(f, site)
				f.agree(left, left...)
				f.wantLatest(left[1], "v1")
				f.mustPublish(left[1], "v2")
			})
		})
	}
}

func TestAWorseLossWaitsUntilTheOperatorRecovers(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		size, lost int
		restart    bool
	}{
		"one of two":                          {2, 1, false},
		"most machines at once":               {12, 10, false},
		"one of three, in a power cut":        {3, 1, true},
		"a quarter of twelve, in a power cut": {12, 3, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			onSite(t, c.size, func(f *fleet, site []*machine) {
				lost, left := site[:c.lost], site[c.lost:]
				if f.kill(lost...); c.restart {
					f.kill(left...)
					f.start(left...)
				}
				f.agree(left, left...)
				f.wantWaitFor(left[0], lost...)
				f.wantLatest(left[len(left)-1], "v1")
				newcomer := f.addSite("here", 1)
				f.start(newcomer...)
				left = slices.Concat(left, newcomer)
				f.agree(left, left...)
				f.mustPublish(left[1], "v2")
			})
		})
	}
}

func TestACleanRestartInAnyOrderNeedsNoMachineThatWasJustLost(t *testing.T) {
	t.Parallel()
	for _, order := range [][]int{{0, 1, 2, 3}, {3, 2, 1, 0}, {2, 0, 3, 1}} {
		onSite(t, 5, func(f *fleet, site []*machine) {
			f.move(1, site[4])
			for _, i := range order {
				f.kill(site[i])
				if left := slices.DeleteFunc(slices.Clone(site[:4]), func(m *machine) bool { return m.Service == nil }); len(left) > 0 {
					f.observe(append(left, site[4]), left, false)
				}
			}
			f.boot(site[:4]...)
			f.wantLatest(site[1], "v1")
			f.mustPublish(site[1], "v2")
		})
	}
}

func TestAGiveUpWhileTheCoordinatorIsSilentKeepsTheVoters(t *testing.T) {
	t.Parallel()
	onSite(t, 5, func(f *fleet, site []*machine) {
		f.move(1, site[0])
		site[2].Observe(Site{})
		site[2].voter.Observe(corenames.Site{})
		site[2].giveUp()
		f.agree(site, site[1:]...)
		f.mustPublish(site[2], "v2")
	})
}

func TestPublishingOutlastsTheLossOfOneOfFourVotersAsAnotherRestarts(t *testing.T) {
	t.Parallel()
	onSite(t, 4, func(f *fleet, site []*machine) {
		f.kill(site[1:3]...)
		f.start(site[1])
		f.agree(site, site[0], site[1], site[3])
		f.mustPublish(site[0], "v2")
	})
}

// A firewall refuses connections between the first two machines, and each still reaches most voters.
func TestVotersThatRefuseEachOtherGiveNoOldAnswer(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		all := f.addSite("here", 6)
		site, off := all[:5], all[5]
		first, second := site[0], site[1]
		f.boot(site...)
		f.mustPublish(first, "v1")
		f.mu.Lock()
		first.forwarded = map[wire.Addr]*machine{second.config.Self: off}
		second.forwarded = map[wire.Addr]*machine{first.config.Self: off}
		links := slices.DeleteFunc(slices.Clone(first.links), func(link *wireEnd) bool { return link.other.at != second })
		f.mu.Unlock()
		for _, link := range links {
			link.Close()
			link.other.Close()
		}
		time.Sleep(time.Second)
		for _, tag := range []string{"v2", "v3", "v4"} {
			f.lookUp(first, source.DefaultRevision)
			f.lookUp(second, source.DefaultRevision)
			f.mustPublish(site[2], tag)
			f.wantLatest(first, tag)
			if got := f.lookUp(second, source.DefaultRevision); got != tag && got != "" {
				t.Errorf("after %s, the latest tag is %s, with no warning", tag, got)
			}
		}
	})
}
