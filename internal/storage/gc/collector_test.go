package gc_test

import (
	"errors"
	"math"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/gc"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/internal/storage/vfs/vfstest"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

func wantProblem(t *testing.T, err error, kind errcode.Kind, text string) {
	t.Helper()
	if !errcode.Is(err, kind) || !strings.Contains(err.Error(), text) {
		t.Errorf("got %v, want a problem of kind %s that says %q", err, kind, text)
	}
}

func TestAPullEvictsTheOldestFilesAndNoMore(t *testing.T) {
	onMachine(t, gc.Config{Quota: 4 * unit}, func(t *testing.T, m *machine) {
		m.store("a", "b", "c", "d")
		check(m.pull("x", "y"))
		m.wantFiles("c", "d")
		if all, last := m.Evicted(); all != 2*unit || last != 0 {
			t.Errorf("%d bytes count as evicted, %d of them last copies", all, last)
		}
	})
}

func TestAPullSparesWhatIsPinnedUsedOrItsOwn(t *testing.T) {
	onMachine(t, gc.Config{Quota: 5 * unit}, func(_ *testing.T, m *machine) {
		m.store("own", "pinned", "traded", "wanted", "young")
		m.list("org/pinned", "pinned")
		m.run(inventory.Pin, "org/pinned")
		m.use("traded", gc.Use{Traded: true})
		m.use("wanted", gc.Use{Wanted: true})
		check(m.pull("x", "own"))
		m.wantFiles("own", "pinned", "traded", "wanted")
	})
}

func TestAPullThatCannotFitEvictsNothing(t *testing.T) {
	onMachine(t, gc.Config{Quota: 2 * unit}, func(t *testing.T, m *machine) {
		m.store("a", "b")
		m.use("b", gc.Use{Wanted: true})
		began := time.Now()
		wantProblem(t, m.pull("x", "y"), errcode.NoSpace, "1.0 MiB short, with 1.0 MiB in use")
		m.wantFiles("a", "b")
		if time.Since(began) > 0 {
			t.Error("it waited for room that cannot come")
		}
	})
}

func TestAPullThatHasFailedAlreadyEvictsNothing(t *testing.T) {
	onMachine(t, gc.Config{Quota: 2 * unit}, func(t *testing.T, m *machine) {
		m.store("a", "b")
		_, err := m.Open(t.Context(), m.key("x"))
		wantProblem(t, err, errcode.NoSpace, "no pull wants")
		m.wantFiles("a", "b")
	})
}

func TestAnOpenFileGetsRoomToo(t *testing.T) {
	onMachine(t, gc.Config{}, func(t *testing.T, m *machine) {
		m.disk.SetHook(vfstest.NoAllocation)
		m.store("old", "young")
		m.begin("x")
		m.disk.SetFree(0)
		key := m.key("x")
		file := must(m.cfg.Store.Reopen(t.Context(), key))
		wantProblem(t, m.Admit(t.Context(), key, file), errcode.NoSpace, "no pull wants") // Its pull has failed.
		m.wantFiles("old", "x", "young")

		m.pulling = []source.Key{key}
		check(m.Admit(t.Context(), key, file))
		m.wantFiles("x", "young")
		if free := must(m.cfg.Store.Free()); free >= unit || file.Held().Count() != 1 {
			t.Errorf("%d bytes are left for others, and %d pieces are held", free, file.Held().Count())
		}
	})
}

func TestAFileUnderTwoKeysCountsOnceTowardsTheRoom(t *testing.T) {
	onMachine(t, gc.Config{Quota: 2 * unit}, func(t *testing.T, m *machine) {
		m.add("a")
		m.store("b")
		m.use("b", gc.Use{Wanted: true})
		wantProblem(t, m.pull("x", "y"), errcode.NoSpace, "1.0 MiB short")
		m.wantFiles("a", "a", "b")
	})
}

func TestAFileUnderTwoKeysGoesWholeAndCountsOnce(t *testing.T) {
	onMachine(t, gc.Config{Quota: 3 * unit}, func(t *testing.T, m *machine) {
		m.add("a")
		m.add("b")
		m.add("c")
		check(m.pull("x", "y"))
		m.wantFiles("c", "c")
		if all, _ := m.Evicted(); all != 2*unit {
			t.Errorf("%d bytes count as evicted", all)
		}
	})
}

func TestAPullWaitsForNeighboursButNotForEver(t *testing.T) {
	onMachine(t, gc.Config{Quota: unit}, func(t *testing.T, m *machine) {
		m.store("a")
		m.use("a", gc.Use{Traded: true})
		wantProblem(t, m.pull("x"), errcode.NoSpace, "in use")
		m.wantFiles("a")

		time.AfterFunc(20*time.Second, func() { m.use("a", gc.Use{}) })
		check(m.pull("x"))
		m.wantFiles()
	})
}

func TestARequestSaysWhichStreamsHoldItsRoom(t *testing.T) {
	streamers := func() []wire.Addr { return []wire.Addr{netip.MustParseAddrPort("10.0.0.7:7420")} }
	onMachine(t, gc.Config{Quota: unit, Streamers: streamers}, func(t *testing.T, m *machine) {
		const names = "the streams on 10.0.0.7:7420"
		m.store("a")
		m.use("a", gc.Use{Traded: true})
		var reasons []string
		_, err := m.ReserveSaying(t.Context(), storage.Need{Files: []source.Key{m.key("x")}}, func(why string) { reasons = append(reasons, why) })
		wantProblem(t, err, errcode.NoSpace, names)
		if m.wantFiles("a"); len(reasons) != 1 || !strings.Contains(reasons[0], names) || !errors.Is(err, gc.ErrReadByPeers) {
			t.Errorf("the request has waited for %q, and ends with %v", reasons, err)
		}
	})
}

// allLive has every listing published, and kept elsewhere.
type allLive struct{ versions }

func (allLive) Titles(manifest.Hash) []inventory.Title {
	return []inventory.Title{{Name: "team/policy", Revisions: []string{"v1"}}}
}

func TestNobodyWaitsForANeighbourThatCanReadElsewhere(t *testing.T) {
	onMachine(t, gc.Config{Quota: unit, Published: allLive{}}, func(t *testing.T, m *machine) {
		m.store("a")
		m.list("team/policy", "a")
		m.use("a", gc.Use{Traded: true})
		m.keeps = []string{"a"} // The other holders count on this one.
		wantProblem(t, m.pull("x"), errcode.NoSpace, "in use")
		m.keeps = nil
		check(m.pull("x"))
		m.wantFiles()
	})
}

func TestTheLastCopyWaitsForNoReaderThatHasOtherSources(t *testing.T) {
	onMachine(t, gc.Config{Quota: unit, Published: allLive{}}, func(t *testing.T, m *machine) {
		m.store("a")
		m.list("team/policy", "a")
		m.use("a", gc.Use{Traded: true})
		m.keeps = []string{"a"} // One holder is told that, whatever copies the others keep.
		knownissue.Expect(t, m.pull("x"))
	})
}

func TestADeliveryWaitsForANeighbourThatGoesOnReading(t *testing.T) {
	onMachine(t, gc.Config{Quota: unit}, func(t *testing.T, m *machine) {
		m.store("a")
		m.use("a", gc.Use{Traded: true})
		time.AfterFunc(40*time.Second, func() { m.use("a", gc.Use{}) })
		files := []source.Entry{{Path: "x", Key: m.key("x")}}
		check(m.ReserveDelivery(t.Context(), files, files, nil))
		m.wantFiles()
	})
}

func TestAFileThatIsWantedAtTheLastMomentStays(t *testing.T) {
	onMachine(t, gc.Config{Quota: 2 * unit}, func(_ *testing.T, m *machine) {
		m.store("a", "b")
		m.lastWord = func(string) { m.use("a", gc.Use{Wanted: true}) }
		check(m.pull("x"))
		m.wantFiles("a")
	})
}

func TestTheLastCopyGoesLast(t *testing.T) {
	onMachine(t, gc.Config{Quota: 2 * unit}, func(t *testing.T, m *machine) {
		m.store("kept", "young")
		m.keeps, m.unheard = []string{"kept"}, 3 // The coordinator is changing.
		check(m.pull("x"))
		m.wantFiles("kept")

		m.store("young")
		check(m.pull("x", "y"))
		m.wantFiles()
		if all, last := m.Evicted(); all != 3*unit || last != unit {
			t.Errorf("%d bytes count as evicted, %d of them last copies", all, last)
		}
	})
}

func TestOnlyAPullEvictsWithoutACoordinator(t *testing.T) {
	onMachine(t, gc.Config{Quota: 2 * unit}, func(t *testing.T, m *machine) {
		m.store("a", "b", "c")
		m.unheard = math.MaxInt
		m.patrol(time.Minute)
		_, err := m.Manage(t.Context(), inventory.Request{Action: inventory.Collect}, inventory.Caller{Operator: true})
		wantProblem(t, err, errcode.Unavailable, "no coordinator")
		m.wantFiles("a", "b", "c")

		check(m.pull("x"))
		m.wantFiles("c")
	})
}

func TestThePatrolKeepsSpaceFreeAndSparesWhatFreesNone(t *testing.T) {
	onMachine(t, gc.Config{KeepFree: 2 * unit}, func(t *testing.T, m *machine) {
		m.store("delivered", "old", "young")
		file := must(m.cfg.Store.Reopen(t.Context(), m.key("delivered")))
		check(m.disk.Link(file.Path(), "/model.bin"))
		check(file.Close())
		m.disk.SetFree(3 * unit)
		m.patrol(time.Minute)
		m.wantFiles("delivered", "old", "young")

		m.disk.SetFree(3 * unit / 2)
		m.patrol(time.Minute)
		m.wantFiles("delivered", "young")
	})
}

func TestAPullEvictsToKeepSpaceFreeOrElseEvictsNothing(t *testing.T) {
	onMachine(t, gc.Config{KeepFree: 2 * unit}, func(t *testing.T, m *machine) {
		m.store("old", "young")
		m.disk.SetFree(5 * unit / 2)
		wantProblem(t, m.pull("x", "y", "z"), errcode.NoSpace, "--keep-free of 2.0 MiB")
		m.wantFiles("old", "young")

		check(m.pull("x"))
		m.wantFiles("young")

		m.disk.SetFree(0)
		check(m.pull("young"))
	})
}

func TestPullsAtOnceKeepSpaceFreeTogether(t *testing.T) {
	onMachine(t, gc.Config{KeepFree: 2 * unit}, func(t *testing.T, m *machine) {
		m.disk.SetFree(7 * unit / 2)
		unwritten := must(m.Open(t.Context(), m.key("x")))
		m.use("x", gc.Use{Wanted: true})
		wantProblem(t, m.pull("y"), errcode.NoSpace, "--keep-free")
		check(unwritten.Close())
		check(m.pull("y"))
	})
}
