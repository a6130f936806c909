package janitor_test

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/inventory"
	"github.com/kettle-swarm/kettle/internal/janitor"
	"github.com/kettle-swarm/kettle/internal/problem"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

func wantProblem(t *testing.T, err error, kind problem.Kind, text string) {
	t.Helper()
	if !problem.Is(err, kind) || !strings.Contains(err.Error(), text) {
		t.Errorf("got %v, want a problem of kind %s that says %q", err, kind, text)
	}
}

func TestAPullEvictsTheOldestFilesAndNoMore(t *testing.T) {
	onMachine(t, janitor.Config{Quota: 4 * unit}, func(t *testing.T, m *machine) {
		m.store("a", "b", "c", "d")
		check(m.pull("x", "y"))
		m.wantFiles("c", "d")
		if all, last := m.Evicted(); all != 2*unit || last != 0 {
			t.Errorf("%d bytes count as evicted, %d of them last copies", all, last)
		}
	})
}

func TestAPullSparesWhatIsPinnedUsedOrItsOwn(t *testing.T) {
	onMachine(t, janitor.Config{Quota: 5 * unit}, func(_ *testing.T, m *machine) {
		m.store("own", "pinned", "traded", "wanted", "young")
		m.list("org/pinned", "pinned")
		m.run(inventory.Pin, "org/pinned")
		m.use("traded", janitor.Use{Traded: true})
		m.use("wanted", janitor.Use{Wanted: true})
		check(m.pull("x", "own"))
		m.wantFiles("own", "pinned", "traded", "wanted")
	})
}

func TestAPullThatCannotFitEvictsNothing(t *testing.T) {
	onMachine(t, janitor.Config{Quota: 2 * unit}, func(t *testing.T, m *machine) {
		m.store("a", "b")
		m.use("b", janitor.Use{Wanted: true})
		began := time.Now()
		wantProblem(t, m.pull("x", "y"), problem.NoSpace, "1.0 MiB short, with 0 B pinned, 1.0 MiB in use")
		m.wantFiles("a", "b")
		if time.Since(began) > 0 {
			t.Error("it waited for room that cannot come")
		}
	})
}

func TestAPullThatHasFailedAlreadyEvictsNothing(t *testing.T) {
	onMachine(t, janitor.Config{Quota: 2 * unit}, func(t *testing.T, m *machine) {
		m.store("a", "b")
		_, err := m.Open(t.Context(), m.key("x"))
		wantProblem(t, err, problem.NoSpace, "--quota")
		m.wantFiles("a", "b")
	})
}

func TestAnOpenFileGetsRoomToo(t *testing.T) {
	onMachine(t, janitor.Config{}, func(t *testing.T, m *machine) {
		m.store("old", "young")
		m.begin("x")
		m.disk.SetFree(0)
		key := m.key("x")
		file := must(m.cfg.Store.Reopen(t.Context(), key))
		wantProblem(t, m.Admit(t.Context(), key, file), problem.NoSpace, "more is needed") // Its pull has failed.
		m.wantFiles("old", "x", "young")

		m.pulling = []source.Key{key}
		check(m.Admit(t.Context(), key, file))
		m.wantFiles("x", "young")
		if free := must(m.cfg.Store.Free()); free >= unit || file.Held().Count() != 1 {
			t.Errorf("%d bytes are left for others, and %d pieces are held", free, file.Held().Count())
		}
	})
}

func TestAFileUnderTwoKeysIsNotEvictedInVain(t *testing.T) {
	onMachine(t, janitor.Config{Quota: 2 * unit}, func(t *testing.T, m *machine) {
		m.add("a")
		m.store("b")
		m.use("b", janitor.Use{Wanted: true})
		wantProblem(t, m.pull("x", "y"), problem.NoSpace, "1.0 MiB short")
		m.wantFiles("a", "a", "b")
	})
}

func TestAFileUnderTwoKeysGoesWholeAndCountsOnce(t *testing.T) {
	onMachine(t, janitor.Config{Quota: 3 * unit}, func(t *testing.T, m *machine) {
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
	onMachine(t, janitor.Config{Quota: unit}, func(t *testing.T, m *machine) {
		m.store("a")
		m.use("a", janitor.Use{Traded: true})
		wantProblem(t, m.pull("x"), problem.NoSpace, "in use")
		m.wantFiles("a")

		time.AfterFunc(20*time.Second, func() { m.use("a", janitor.Use{}) })
		check(m.pull("x"))
		m.wantFiles()
	})
}

func TestAFileThatIsWantedAtTheLastMomentStays(t *testing.T) {
	onMachine(t, janitor.Config{Quota: 2 * unit}, func(_ *testing.T, m *machine) {
		m.store("a", "b")
		m.lastWord = func(string) { m.use("a", janitor.Use{Wanted: true}) }
		check(m.pull("x"))
		m.wantFiles("a")
	})
}

func TestTheLastCopyGoesLast(t *testing.T) {
	onMachine(t, janitor.Config{Quota: 2 * unit}, func(t *testing.T, m *machine) {
		m.store("kept", "young")
		m.keeps, m.unheard = []string{"kept"}, 3                       // The coordinator is changing.
		m.Kept(&wire.Keep{ID: 99, Keys: []source.Key{m.key("young")}}) // It answers another question.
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
	onMachine(t, janitor.Config{Quota: 2 * unit}, func(t *testing.T, m *machine) {
		m.store("a", "b", "c")
		m.unheard = math.MaxInt
		m.patrol(time.Minute)
		_, err := m.Manage(t.Context(), inventory.Request{Action: inventory.Collect}, true)
		wantProblem(t, err, problem.Unavailable, "no coordinator")
		m.wantFiles("a", "b", "c")

		check(m.pull("x"))
		m.wantFiles("c")
	})
}

func TestThePatrolKeepsSpaceFreeAndSparesWhatFreesNone(t *testing.T) {
	onMachine(t, janitor.Config{KeepFree: 2 * unit}, func(t *testing.T, m *machine) {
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
