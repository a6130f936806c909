package names

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// A keeper says that its copy is whole until it has noticed damage.
func TestADrainHasBothKeepersHashWhatTheMachineHasOnlyPulled(t *testing.T) {
	t.Parallel()
	for _, whole := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			f := newFleet(t)
			site := f.addSite("here", 3)
			puller := site[2]
			if set(puller, &puller.cache, files); !whole {
				set(puller, &puller.cache, append(slices.Clone(files), source.Entry{Path: missing, Key: files[0].Key}))
			}
			f.boot(site...)
			f.publishTo(site[0], site[1], "v1")
			time.Sleep(time.Minute)
			damaged := decay(site[:2]...)
			outcome, err := puller.Drain(t.Context(), false, func(string) {})
			if err != nil || damaged() > 0 || len(outcome.Bindings) != 1 {
				t.Errorf("the drain ends with %d damaged copies and %v: %v", damaged(), outcome.Bindings, err)
			}
		})
	}
}

func TestADrainedMachineHasNoVote(t *testing.T) {
	t.Parallel()
	onSite(t, 4, func(f *fleet, site []*machine) {
		if _, err := site[1].Drain(f.t.Context(), false, func(string) {}); err != nil {
			f.t.Fatal(err)
		}
		if status, _ := site[0].Status(); slices.Contains(status.Voters, site[1].config.Self) {
			f.t.Errorf("the voters are %s", status)
		}
	})
}

func TestADrainWaitsForKeepersUnderRepairThatCouldUseItsPart(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		site := f.addSite("here", 3)
		keepers, puller := site[:2], site[2]
		set(puller, &puller.cache, append(slices.Clone(files), source.Entry{Path: missing, Key: files[0].Key}))
		f.boot(site...)
		f.publishTo(site[0], site[1], "v1")
		time.Sleep(time.Minute)
		f.kill(keepers...)
		for _, m := range site {
			set(m, &m.secure, func(ctx context.Context, _ []source.Entry, _ func()) error {
				if m == puller {
					return errcode.New(errcode.NoSpace, "the disk is full")
				}
				<-ctx.Done()
				return ctx.Err()
			})
		}
		f.start(keepers...)
		f.agree(site, site...)
		for _, state := range []string{"filling", "stalled"} {
			ctx, cancel := context.WithTimeout(t.Context(), 2*stallTime)
			if _, err := puller.Drain(ctx, false, func(string) {}); err == nil {
				t.Errorf("the drain succeeds while both copies are %s", state)
			}
			cancel()
		}
	})
}

// withALastMachine runs a test on a site of three that has published v1, and the only machine of another.
func withALastMachine(t *testing.T, test func(f *fleet, site []*machine, last *machine)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		site, last := f.addSite("here", 3), f.addSite("there", 1)[0]
		f.boot(site...)
		f.boot(last)
		f.publishTo(site[0], site[1], "v1")
		f.wantLatest(last, "v1")
		test(f, site, last)
	})
}

func TestASitesLastMachineIsNotDrainedUntilAnotherSiteHasSavedItsChanges(t *testing.T) {
	t.Parallel()
	withALastMachine(t, func(f *fleet, site []*machine, last *machine) {
		f.kill(site...)
		if err := f.unpublish(last); err != nil {
			f.t.Fatal(err)
		}
		ctx, cancel := context.WithTimeout(f.t.Context(), time.Minute)
		defer cancel()
		var said string
		if _, err := last.Drain(ctx, false, func(reason string) { said = reason }); err == nil || !strings.Contains(said, "(here)") {
			f.t.Fatalf("the drain says %q, and ends with %v", said, err)
		}
		f.boot(site...)
		if err := f.drainBriefly(last); err != nil {
			f.t.Fatal(err)
		}
		f.kill(f.machines...)
		f.boot(site...)
		if slices.ContainsFunc(site[2].tagged("v1"), wire.Binding.Live) {
			f.t.Error("the tag is back")
		}
	})
}

func TestASitesLastMachineLeavesItsTableToNoDrainedMachine(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		first, second := f.addSite("here", 1)[0], f.addSite("there", 1)[0]
		f.boot(first)
		f.boot(second)
		if err := f.drainBriefly(first); err != nil {
			t.Fatal(err)
		}
		if f.drainBriefly(second) == nil {
			t.Fatal("both may be wiped")
		}
		f.kill(first, second)
		second.config.Remotes = func() map[string][]wire.Addr { return nil }
		f.boot(second)
		if err := f.drainBriefly(second); err != nil {
			t.Errorf("the fleet's last machine: %v", err)
		}
	})
}

func TestADrainedLastMachineConfirmsNoChangeThatOnlyItHas(t *testing.T) {
	t.Parallel()
	withALastMachine(t, func(f *fleet, site []*machine, last *machine) {
		if err := f.drainBriefly(last); err != nil {
			f.t.Fatal(err)
		}
		f.kill(site...)
		if f.unpublish(last) == nil {
			f.t.Fatal("a disk that may be wiped has confirmed it")
		}
		f.boot(site...)
		if err := f.unpublish(last); err != nil {
			f.t.Error(err)
		}
	})
}

// The machine that was off sees what it would see if the drained ones had been retired for good.
func TestAMachineThatDrainedOnesGaveUpDeniesNoLaterTag(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		site := f.addSite("here", 3)
		off, drained := site[0], site[1:]
		f.boot(site...)
		for _, m := range drained {
			if err := f.drainBriefly(m); err != nil {
				t.Fatal(err)
			}
		}
		f.kill(site...)
		f.boot(drained...)
		for _, m := range drained {
			if _, err := m.Drain(t.Context(), true, ignore); err != nil {
				t.Fatal(err)
			}
		}
		drained[0].giveUp()
		f.wantNoVoice(drained[0])
		f.start(off)
		f.agree(site, site...)
		f.mustPublish(drained[0], "v1")
		f.kill(site...)
		f.forget(off)
		if f.boot(off); f.lookUp(off, "v1") == "none" {
			t.Error("v1 is denied")
		}
	})
}

func TestASitesLastMachineMayLeaveItsTableToASiteThatIsNotFounded(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		last, pullers := f.addSite("here", 1)[0], f.addSite("there", 3)
		f.founded["there"] = true
		for _, m := range pullers {
			m.config.Namespaces = nil
		}
		f.boot(last)
		f.boot(pullers...)
		tombstone := release
		tombstone.Generation++
		last.learn(tombstone)
		if err := f.drainBriefly(last); err != nil {
			t.Fatal(err)
		}
		f.kill(f.machines...)
		if f.boot(pullers...); len(pullers[2].tagged("v1")) == 0 {
			t.Error("the record is lost")
		}
	})
}

func TestASitesLastMachineLeavesItsTableToNoSpotMachineAlone(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		last, pullers := f.addSite("here", 1)[0], f.addSite("there", 3)
		f.founded["there"] = true
		for i, m := range pullers {
			m.config.Namespaces, m.config.Spot = nil, i < 2
		}
		f.boot(last)
		f.boot(pullers...)
		f.kill(pullers[2])
		if err := f.drainBriefly(last); err == nil {
			t.Error("the drain has passed while the other site's only lasting machine is off")
		}
		f.boot(pullers[2])
		if err := f.drainBriefly(last); err != nil {
			t.Error(err)
		}
	})
}

func TestASitesLastMachineLeavesItsTableToNoSpotMachineThatVotes(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		last, there := f.addSite("here", 1)[0], f.addSite("there", 2)
		there[1].config.Spot = true
		f.boot(last)
		f.boot(there...)
		if err := f.drainBriefly(there[0]); err != nil {
			t.Fatal(err)
		}
		if err := f.drainBriefly(last); err == nil {
			t.Error("the drain has passed, and only a spot machine stays")
		}
	})
}

func TestADrainedLastMachineConfirmsNoUnpublishThatOnlyDrainedSitesHave(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		site, last, other := f.addSite("here", 2), f.addSite("there", 1)[0], f.addSite("yonder", 1)[0]
		f.boot(site...)
		f.boot(last)
		f.boot(other)
		f.publishTo(site[0], site[1], "v1")
		if err := errors.Join(f.drainBriefly(last), f.drainBriefly(other)); err != nil {
			t.Fatal(err)
		}
		f.kill(site...)
		if f.unpublish(last) == nil {
			t.Fatal("only disks that may be wiped have it")
		}
		f.boot(site...)
		if err := f.unpublish(last); err != nil {
			t.Error(err)
		}
	})
}
