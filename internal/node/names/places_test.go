package names

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

func TestAReleaseStaysInItsSiteAfterAnotherHasKeptItThroughACut(t *testing.T) {
	t.Parallel()
	onTwoSites(t, func(f *fleet, here, there []*machine, _ *moodyDisk) {
		tags := strings.Fields("a b c d e f g")
		for _, tag := range tags {
			f.mustPublish(here[0], tag)
		}
		count := func(site []*machine) (copies int) {
			for _, m := range site {
				kept, _ := m.Kept()
				copies += len(kept)
			}
			return copies
		}
		all := count(here)
		set(there[1], &there[1].cache, files)
		f.move(1, there...)
		if time.Sleep(time.Minute); count(there) != all {
			f.t.Fatalf("the other site has made %d copies", count(there))
		}
		f.move(0, there...)
		if time.Sleep(time.Minute); count(here) != all || count(there) != 0 {
			f.t.Errorf("of %d copies, %d are here and %d there", all, count(here), count(there))
		}
	})
}

func TestAReleaseReturnsToItsSiteAfterBothKeepersThereWereLost(t *testing.T) {
	t.Parallel()
	onTwoSites(t, func(f *fleet, here, there []*machine, _ *moodyDisk) {
		set(there[1], &there[1].cache, files)
		lost := keepersOf(here)
		f.wipe(lost...)
		f.start(lost...)
		f.agree(here, here...)
		if time.Sleep(3 * time.Minute); len(keepersOf(here)) != 2 || len(keepersOf(there)) != 0 {
			f.t.Errorf("the keepers are %v", addrsOf(keepersOf(f.machines)))
		}
	})
}

func TestMachinesOfOneRackThatPublishATagAtOnceEachNameAKeeperInAnother(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		site := f.addSite("here", 4)
		site[3].config.Rack = "apart"
		f.boot(site...)
		slowCopies(site, 5*time.Second)
		for _, m := range site[:3] { // Each has begun its own copy by the time that any asks for a second.
			proposal := release
			proposal.Sequence = 0
			request := relyOn(proposal, time.Now())
			request.Files = files
			_, _ = m.copies.keep(*request)
		}
		time.Sleep(time.Second)
		var publishing sync.WaitGroup
		for _, m := range site[:3] {
			publishing.Go(func() {
				if outcome, err := m.Publish(t.Context(), target, release.ID, files, ignore); !slices.Contains(outcome.Keepers, site[3].config.Self) {
					t.Errorf("the keepers are %v: %v", outcome.Keepers, err)
				}
			})
		}
		publishing.Wait()
	})
}

// dyingDisk is a real one until it dies. It then fails every open, after some time.
type dyingDisk struct {
	vfs.OS
	dead atomic.Bool
	hang func()
}

func (d *dyingDisk) Open(path string, access vfs.Access) (vfs.File, error) {
	if d.dead.Load() {
		d.hang()
		return nil, syscall.EIO
	}
	return d.OS.Open(path, access)
}

func TestACopyOnADiskThatFailsOrHangsIsReplaced(t *testing.T) {
	t.Parallel()
	for _, hang := range []time.Duration{0, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			f, disk := newFleet(t), &dyingDisk{hang: func() { pause(t.Context(), hang, nil) }}
			site := f.addSite("here", 3)
			site[2].probed = disk
			f.boot(site...)
			f.mustPublish(site[2], "v1")
			disk.dead.Store(true)
			time.Sleep(90 * time.Second)
			warned := strings.Contains(strings.Join(site[2].warnings(), "\n"), "this machine's disk")
			if others := keepersOf(site[:2]); len(others) != 2 || !warned {
				t.Errorf("the other keepers are %v, and it has warned: %v", addrsOf(others), warned)
			}
		})
	}
}

func TestAPublishWaitsForTheOnlyOtherRackUntilThatIsDead(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		site := f.addSite("here", 4)
		apart, rest := site[0], site[1:]
		apart.config.Rack = "apart"
		f.boot(site...)
		f.kill(apart)
		f.agree(site, rest...)
		var said atomic.Value
		var outcome Outcome
		ended := make(chan error, 1)
		go func() {
			var err error
			outcome, err = rest[1].Publish(t.Context(), target, release.ID, files, func(reason string) { said.Store(reason) })
			ended <- err
		}()
		time.Sleep(stallTime)
		if reason, _ := said.Load().(string); len(ended) > 0 || !strings.Contains(reason, apart.config.Self.String()) {
			t.Fatalf("it does not wait for the other rack, and has said %q", reason)
		}
		f.start(apart)
		f.agree(site, append(rest, apart)...)
		if err := <-ended; err != nil || !slices.Contains(outcome.Keepers, apart.config.Self) {
			t.Fatalf("the keepers are %v: %v", outcome.Keepers, err)
		}
		f.kill(apart)
		f.agree(rest, rest...)
		f.mustPublish(rest[1], "v2")
	})
}

func TestAPublishDoesNotFailForADiskThatHasRecovered(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, disk := newFleet(t), &dyingDisk{hang: func() {}}
		site := f.addSite("here", 3)
		site[2].probed = disk
		f.boot(site...)
		f.mustPublish(site[2], "v1")
		disk.dead.Store(true)
		time.Sleep(2 * checkPause)
		if err := f.publish(site[2], "v2"); !errors.Is(err, syscall.EIO) {
			t.Errorf("on a dead disk, it ends with %v", err)
		}
		disk.dead.Store(false)
		f.mustPublish(site[2], "v2")
	})
}

func TestAPublishWaitsForARackThatRestartsDuringItsCopy(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		site := f.addSite("here", 4)
		apart := site[3]
		apart.config.Rack = "apart"
		apart.secure = func(ctx context.Context, _ []source.Entry, _ func()) error {
			pause(ctx, checkPause, nil)
			return ctx.Err()
		}
		f.boot(site...)
		ended := make(chan error, 1)
		go func() { ended <- f.publish(site[1], "v1") }()
		time.Sleep(time.Second)
		for range 2 {
			f.kill(apart)
			time.Sleep(retryPause)
			f.start(apart)
			f.observe(site, site, false)
			time.Sleep(2 * beatPause)
		}
		if err := <-ended; err != nil || !slices.Equal(keepersOf(site), []*machine{site[1], apart}) {
			t.Errorf("the keepers are %v: %v", addrsOf(keepersOf(site)), err)
		}
	})
}

func TestAPublishDoesNotSettleForOneRackBecauseTheOtherIsFull(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		site := f.addSite("here", 5)
		apart := site[3]
		apart.config.Rack, apart.secure, site[4].config.Spot = "apart", noRoom, true
		f.boot(site...)
		for _, publisher := range []*machine{site[1], site[1], site[4]} {
			if err := f.publish(publisher, "v1"); !errcode.Is(err, errcode.NoSpace) || !strings.Contains(err.Error(), "another rack") {
				t.Fatalf("it ended with %v, and the keepers are %v", err, addrsOf(keepersOf(site)))
			}
		}
		if _, err := apart.Drain(t.Context(), false, ignore); err != nil || len(apart.tagged("v1")) > 0 {
			t.Fatalf("the tag has %v, and the drain ended with %v", apart.tagged("v1"), err)
		}
		f.mustPublish(site[1], "v1")
	})
}

func TestAPublishThatHasWaitedForTheVotersUsesTheirRack(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		site := f.addSite("here", 5)
		for i, m := range site {
			if m.config.DeadAfter = callTimeout; i < 3 {
				m.config.Rack = "apart"
			}
		}
		f.boot(site...)
		few := site[3:]
		f.move(1, few...)
		f.observe(site, few, false)
		few[0].Observe(Site{Coordinator: few[0].config.Self, Members: addrsOf(site)})
		time.AfterFunc(stallTime, func() {
			f.move(0, few...)
			f.observe(site, site, false)
		})
		outcome, err := few[1].Publish(t.Context(), target, release.ID, files, ignore)
		if err != nil || slices.Contains(outcome.Keepers, few[0].config.Self) {
			t.Errorf("the keepers are %v: %v", outcome.Keepers, err)
		}
	})
}

func TestVotersWithoutMostOfTheirSiteStillWaitForARackThatRestarts(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		site := f.addSite("here", 4)
		for _, m := range site {
			m.config.DeadAfter = queueTime
		}
		site[3].config.Rack = "apart"
		f.boot(site...)
		site[0].Observe(Site{Coordinator: site[0].config.Self, Members: addrsOf(site)})
		time.Sleep(2 * queueTime)
		if f.kill(site[3]); f.publish(site[1], "v1") == nil {
			t.Error("it settled for one rack")
		}
	})
}

func TestASiteOfSpotMachinesKeepsNoReleaseOfASiteWithLastingOnes(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		here, there := f.addSite("here", 2), f.addSite("there", 2)
		here[1].secure, there[0].config.Spot, there[1].config.Spot = noRoom, true, true
		f.start(there...)
		f.boot(here...)
		f.agree(there, there...)
		if err := f.publish(here[0], "v1"); !errcode.Is(err, errcode.NoSpace) {
			t.Errorf("it ended with %v, and is kept on %v", err, addrsOf(keepersOf(f.machines)))
		}
		f.mustPublish(there[0], "v2")
		if time.Sleep(stallTime); len(here[0].warnings()) > 0 {
			t.Errorf("their own release causes the warnings %q", here[0].warnings())
		}
	})
}

func TestVotersWithoutMostOfTheirSiteWaitForItsRackOnlyAsLongAsAMajorityWould(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		site := f.addSite("here", 7)
		for i, m := range site {
			if m.config.DeadAfter = stallTime; i >= 5 {
				m.config.Rack = "apart"
			}
		}
		f.boot(site...)
		f.kill(site[5:]...)
		lost := time.Now()
		site[0].Observe(Site{Coordinator: site[0].config.Self, Members: addrsOf(site)})
		if f.mustPublish(site[1], "v1"); time.Since(lost) < stallTime {
			t.Error("it has not waited for the other rack")
		}
	})
}

// No wait tells a hung disk from a slow one, or from a stalled link.
func TestAPublishWaitsForTheOtherRackWhileItsCopyStalls(t *testing.T) {
	t.Parallel()
	for _, mended := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f := newFleet(t)
			site := f.addSite("here", 4)
			apart, thawed := site[3], make(chan struct{})
			apart.config.Rack = "apart"
			apart.secure = func(ctx context.Context, _ []source.Entry, _ func()) error {
				pause(ctx, time.Hour, thawed)
				return ctx.Err()
			}
			f.boot(site...)
			var advised, acted atomic.Bool
			defer time.AfterFunc(3*stallTime, func() {
				if acted.Store(true); mended {
					close(thawed)
				} else {
					f.kill(apart)
					f.observe(site[:3], site[:3], true)
				}
			}).Stop()
			ctx, cancel := context.WithTimeout(t.Context(), 5*stallTime)
			defer cancel()
			outcome, err := site[1].Publish(ctx, target, release.ID, files, func(reason string) {
				if strings.Contains(reason, apart.config.Self.String()) && strings.Contains(reason, "stop its daemon") {
					advised.Store(true)
				}
			})
			if err != nil || !acted.Load() || slices.Contains(outcome.Keepers, apart.config.Self) != mended {
				t.Errorf("the keepers are %v, and it is %t that it waited: %v", outcome.Keepers, acted.Load(), err)
			}
			if !advised.Load() {
				t.Error("it did not say what to do")
			}
		})
	}
}

func TestAFullRackFailsAPublishThoughAMachineIsDrainedAndASiteIsDown(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		site := f.addSite("here", 5)
		f.addSite("there", 1)
		site[3].config.Rack, site[4].config.Rack, site[3].secure = "apart", "apart", noRoom
		f.boot(site...)
		if _, err := site[4].Drain(t.Context(), false, ignore); err != nil {
			t.Fatal(err)
		}
		if err := f.publish(site[1], "v1"); !errcode.Is(err, errcode.NoSpace) {
			t.Errorf("it ends with %v", err)
		}
	})
}

func TestAPublishStaysInItsSiteOnceTheOtherRackIsDead(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		here, there := f.addSite("here", 3), f.addSite("there", 2)
		here[2].config.Rack = "apart"
		f.boot(here...)
		f.boot(there...)
		f.kill(here[2])
		f.agree(here[:2], here[:2]...)
		outcome, err := here[0].Publish(t.Context(), target, release.ID, files, ignore)
		if err != nil || !slices.Equal(outcome.Keepers, addrsOf(here[:2])) || len(keepersOf(there)) > 0 {
			t.Errorf("the keepers are %v, and %v have copies too: %v", outcome.Keepers, addrsOf(keepersOf(there)), err)
		}
	})
}

func TestADrainedMachineDoesNotHideThatTheRestAreFull(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		site := f.addSite("here", 5)
		site[1].secure, site[2].secure = noRoom, noRoom
		f.boot(site...)
		for _, m := range site[3:] {
			if _, err := m.Drain(t.Context(), false, ignore); err != nil {
				t.Fatal(err)
			}
		}
		if err := f.publish(site[0], "v1"); !errcode.Is(err, errcode.NoSpace) || !strings.Contains(err.Error(), "drained") {
			t.Errorf("it ends with %v", err)
		}
	})
}

// In a site of over 63 lasting machines, another takes an absent voter's place at once.
func TestAPublishWaitsForAnAbsentRackThatHasLeftTheRegister(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		site := f.addSite("here", 5)
		site[3].config.Rack = "apart"
		f.start(site...)
		f.agree(site[:4], site[:4]...)
		f.kill(site[3])
		f.agree(site, slices.Concat(site[:3], site[4:])...)
		if status, _ := site[0].Status(); slices.Contains(status.Voters, site[3].config.Self) {
			t.Fatalf("the voters are %v", status.Voters)
		}
		if f.publish(site[1], "v1") == nil {
			t.Fatal("it has settled for one rack")
		}
		rest := slices.Concat(site[:3], site[4:])
		f.agree(rest, rest...)
		f.mustPublish(site[1], "v1")
	})
}

func TestAStalledKeeperThatRecoversDoesNotEndTheWaitForAnotherRack(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		site, thawed := f.addSite("here", 5), make(chan struct{})
		apart, publisher := site[3], site[4]
		apart.config.Rack, publisher.config.Spot = "apart", true
		var stalling atomic.Bool
		for _, m := range site[:3] {
			m.secure = func(ctx context.Context, _ []source.Entry, _ func()) error {
				if stalling.CompareAndSwap(false, true) {
					pause(ctx, time.Hour, thawed)
				}
				return ctx.Err()
			}
		}
		f.boot(site...)
		f.kill(apart)
		defer time.AfterFunc(stallTime+15*time.Second, func() { close(thawed) }).Stop()
		if f.publish(publisher, "v1") == nil || len(site[0].tagged("v1")) > 0 {
			t.Errorf("the tag is bound with copies on %v, in one rack", addrsOf(keepersOf(site)))
		}
	})
}
