package names

import (
	"context"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/storage/tablelog"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// savedTable returns what a machine's disk has.
func (f *fleet) savedTable(m *machine) *registry.Table {
	synctest.Wait()
	_, stored, err := tablelog.Open(m.disk, m.config.Data)
	if err != nil {
		f.t.Fatal(err)
	}
	var table registry.Table
	for _, record := range stored.Records {
		table.MergeRecord(record)
	}
	return &table
}

// longRun returns more publishes than the reserve of a table takes.
func longRun() (steps []wire.Binding) {
	for i := range 400 {
		step := registry.Unpublished(release)
		step.Name, step.Tag = "team/other", strconv.Itoa(i)
		steps = append(steps, step)
	}
	return steps
}

func TestASiteWithFullDisksCanUnpublishWhateverAnotherPublishes(t *testing.T) {
	t.Parallel()
	onTwoSites(t, func(f *fleet, here, there []*machine, disk *moodyDisk) {
		disk.full.Store(true)
		steps := longRun()
		if _, err := there[0].commitEverywhere(f.t.Context(), ignore, registry.Commits(steps)...); err != nil {
			f.t.Fatal(err)
		}
		f.mustPublish(there[1], "v2") // The full site is the first by name.
		if time.Sleep(callTimeout); len(here[0].warnings()) == 0 {
			f.t.Error("the full site does not warn")
		}
		if err := f.unpublish(here[1]); err != nil {
			f.t.Fatal(err)
		}
		unsaved := slices.DeleteFunc(slices.Clone(here), func(m *machine) bool {
			b, _ := f.savedTable(m).Get(registry.Key(release))
			return !b.Live()
		})
		if len(unsaved) > 1 {
			f.t.Errorf("%v have not saved the unpublish", addrsOf(unsaved))
		}

		disk.full.Store(false)
		time.Sleep(callTimeout)
		for _, m := range here {
			if f.savedTable(m).Digest() != there[0].table.Digest() {
				f.t.Errorf("%s has room again, and has not saved the rest", m.config.Self)
			}
		}
		f.mustPublish(here[1], "v3")
	})
}

func TestVotersWithFullDisksGiveWayToMachinesWithRoom(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, disk := newFleet(t), &moodyDisk{}
		site := f.addSite("here", 5)
		for _, m := range site[:3] {
			m.disk = disk
		}
		f.boot(site...)
		disk.full.Store(true)
		site[0].learn(longRun()...)
		time.Sleep(callTimeout)
		f.mustPublish(site[4], "v1")
	})
}

func TestASiteThatRestartsOnFullDisksCanUnpublishWhateverAnotherHasPublished(t *testing.T) {
	t.Parallel()
	onTwoSites(t, func(f *fleet, here, there []*machine, disk *moodyDisk) {
		disk.full.Store(true)
		there[0].learn(longRun()...)
		f.restart(here...)
		for _, m := range here {
			f.kill(m)
			f.start(m)
			f.agree(here, here...)
		}
		if err := f.unpublish(here[1]); err != nil {
			f.t.Fatal(err)
		}
		for _, m := range here {
			if b, _ := f.savedTable(m).Get(registry.Key(release)); b.Live() {
				f.t.Errorf("%s has not saved the unpublish", m.config.Self)
			}
		}
	})
}

func TestAFullDiskThatHasMissedAChangeDoesNotClaimIt(t *testing.T) {
	t.Parallel()
	onTwoSites(t, func(f *fleet, here, there []*machine, disk *moodyDisk) {
		disk.full.Store(true)
		there[0].learn(longRun()...)
		f.kill(here[2])
		if err := f.unpublish(here[1]); err != nil {
			f.t.Fatal(err)
		}
		_, unpublished, _ := tablelog.Open(disk, here[0].config.Data)
		f.restart(here...)
		b, _ := f.savedTable(here[2]).Get(registry.Key(release))
		_, stored, err := tablelog.Open(disk, here[2].config.Data)
		if err != nil || b.Live() && stored.Note.Latest.Chain == unpublished.Note.Latest.Chain {
			f.t.Errorf("the disk lacks the unpublish, and claims %+v: %v", stored.Note.Latest.Position, err)
		}
		f.wantLatest(here[2], "none")
	})
}

func TestAFullVoterKeepsASeatThatNobodyElseCanFill(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, disk := newFleet(t), &moodyDisk{}
		site := f.addSite("here", 3)
		site[2].disk = disk
		f.boot(site...)
		f.mustPublish(site[0], release.Tag)
		disk.full.Store(true)
		site[0].learn(longRun()...)
		time.Sleep(callTimeout)
		f.kill(site[1])
		if err := f.unpublish(site[0]); err != nil {
			t.Error(err)
		}
	})
}

func TestAVoterThatHasSpentItsReserveKeepsItsSeatAndIsReported(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, disk := newFleet(t), &moodyDisk{}
		site := f.addSite("here", 3)
		site[2].disk = disk
		f.boot(site...)
		f.mustPublish(site[0], release.Tag)
		disk.full.Store(true)
		if err := site[0].commit(t.Context(), ignore, registry.Commits(longRun())...); err != nil {
			t.Fatal(err)
		}
		time.Sleep(2 * callTimeout)
		for _, m := range site {
			voters, warnings := m.voter.Status().Voters, m.warnings()
			if len(voters) != 3 || len(warnings) != 1 || !strings.Contains(warnings[0], site[2].config.Self.String()) {
				t.Errorf("the voters are %v, with the warnings %q", voters, warnings)
			}
		}
		f.kill(site[1])
		time.Sleep(2 * callTimeout)
		disk.full.Store(false)
		if err := f.unpublish(site[0]); err != nil {
			t.Error(err)
		}
	})
}

func TestCacheIsEvictedForTheTable(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, disk := newFleet(t), &moodyDisk{}
		site := f.addSite("here", 2)
		for _, m := range site {
			m.disk, m.makeRoom = disk, func(context.Context, int64) error {
				disk.full.Store(false)
				return nil
			}
		}
		f.boot(site...)
		disk.full.Store(true)
		site[0].learn(longRun()...)
		time.Sleep(callTimeout)
		f.mustPublish(site[1], "v1")
	})
}
