package gc_test

import (
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/catalog"
	"github.com/kettle-swarm/kettle/internal/storage/gc"
	"github.com/kettle-swarm/kettle/internal/storage/hold"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
)

func TestRemovingAReleaseLeavesWhatAnotherLists(t *testing.T) {
	onMachine(t, gc.Config{}, func(t *testing.T, m *machine) {
		m.store("new", "old")
		m.add("shared")
		m.list("org/old", "old", "shared")
		m.list("org/new", "new", "shared")
		report := m.run(inventory.Remove, "org/old")
		if report.Done.Files != 1 || report.Spared[inventory.Shared].Files != 1 {
			t.Errorf("the report is %+v", report)
		}
		m.wantFiles("new", "shared", "shared")
		m.wantListings("org/new")
	})
}

func TestAReleaseInUseKeepsItsNameForASecondTry(t *testing.T) {
	onMachine(t, gc.Config{}, func(t *testing.T, m *machine) {
		m.store("a", "b")
		m.list("org/model", "a", "b")
		m.use("b", gc.Use{Wanted: true})
		if report := m.run(inventory.Remove, "org/model"); report.Spared[inventory.InUse].Files != 1 {
			t.Errorf("the report is %+v", report)
		}
		m.wantFiles("b")

		m.use("b", gc.Use{})
		m.run(inventory.Remove, "org/model")
		m.wantFiles()
		m.wantListings()
	})
}

func TestRequestsThatRemoveNothing(t *testing.T) {
	onMachine(t, gc.Config{}, func(t *testing.T, m *machine) {
		m.store("a", "b")
		m.list("org/a", "a")
		m.list("org/b", "b")
		m.run(inventory.Pin, "org/b")
		for _, c := range []struct {
			names    []string
			operator bool
			kind     errcode.Kind
			says     string
		}{
			{nil, true, errcode.Invalid, "does not understand"},
			{[]string{"org/a"}, false, errcode.Denied, "sudo"},
			{[]string{"org/a", "org/b"}, true, errcode.Invalid, "unpin"},
			{[]string{"org/a", "org/typo"}, true, errcode.FileNotFound, "org/typo"},
		} {
			_, err := m.Manage(t.Context(), inventory.Request{Action: inventory.Remove, Names: c.names}, inventory.Caller{Operator: c.operator})
			wantProblem(t, err, c.kind, c.says)
			m.wantFiles("a", "b")
		}
	})
}

func TestACommandThatIsNoLongerConfirmedChangesNothing(t *testing.T) {
	onMachine(t, gc.Config{}, func(t *testing.T, m *machine) {
		m.store("a")
		m.list("org/model", "a")
		var surveyed bool
		m.asking = func() { surveyed = true }
		late := inventory.Caller{Operator: true, Confirm: func() error {
			if surveyed { // The wait for the store has outlasted the command.
				return errcode.New(errcode.Unavailable, "too late")
			}
			return nil
		}}
		_, err := m.Manage(t.Context(), inventory.Request{Action: inventory.Remove, Names: []string{"org/model"}}, late)
		wantProblem(t, err, errcode.Unavailable, "too late")
		m.wantFiles("a")
	})
}

func TestAPinOutlivesARestartAndItsListing(t *testing.T) {
	onMachine(t, gc.Config{Quota: unit}, func(t *testing.T, m *machine) {
		m.store("a")
		m.list("org/model", "a")
		m.run(inventory.Pin, "org/model")
		for item := range m.cfg.Catalog.All() {
			check(m.cfg.Catalog.Forget(item))
		}
		m.restart()
		wantProblem(t, m.pull("x"), errcode.NoSpace, "1.0 MiB pinned")

		m.run(inventory.Unpin, "org/model")
		check(m.pull("x"))
		m.wantFiles()
	})
}

func TestADigitThatChangesInThePinsStopsAllRemoval(t *testing.T) {
	onMachine(t, gc.Config{}, func(t *testing.T, m *machine) {
		m.store("a", "b")
		m.list("org/model", "a")
		m.run(inventory.Pin, "org/model")
		for _, path := range m.keptRecords() {
			garbled := strings.ReplaceAll(string(must(os.ReadFile(path))), m.key("a").String(), m.key("b").String())
			check(os.WriteFile(path, []byte(garbled), 0o600))
		}
		m.restart()
		request := inventory.Request{Action: inventory.Collect, UnusedFor: time.Second}
		must(m.Manage(t.Context(), request, inventory.Caller{Operator: true}))
		m.wantFiles("a", "b")
	})
}

// hold holds all the files of a release for an hour.
func (m *machine) hold(repo string) {
	listing, _ := m.cfg.Catalog.Search(source.Target{Repo: repo, Revision: "main"}, func(catalog.Item) bool { return true })
	draft := must(m.Holds().Begin(m.t.Context(), 0, listing, listing.Files, hold.Terms{For: time.Hour}))
	m.t.Cleanup(draft.Close)
	for _, e := range listing.Files {
		m.use(e.Path, gc.Use{Wanted: true})
	}
}

func TestAHeldReleaseKeepsItsNameThoughAnotherHasAllItsFiles(t *testing.T) {
	onMachine(t, gc.Config{}, func(t *testing.T, m *machine) {
		m.store("a")
		m.list("org/held", "a")
		m.list("org/twin", "a")
		m.hold("org/held")
		if report := m.run(inventory.Remove, "org/held"); report.Spared[inventory.OnHold].Files != 1 {
			t.Errorf("the report is %+v", report)
		}
		if report := m.run(inventory.Remove, "org/twin"); report.Spared[inventory.Shared].Files != 1 {
			t.Errorf("the report is %+v", report)
		}
		m.wantListings("org/held")
	})
}

func TestASharedFileLendsNothingToReleasesThatHaveBeenEvicted(t *testing.T) {
	onMachine(t, gc.Config{}, func(t *testing.T, m *machine) {
		m.store("config", "new", "half")
		m.list("org/gone", "config", "evicted", "evicted too")
		m.list("org/half", "config", "half", "evicted")
		m.list("org/new", "config", "new")
		m.hold("org/new")
		names := func(r inventory.Report, of func(inventory.Summary) bool) (names []string) {
			for _, s := range r.Releases {
				if of(s) {
					names = append(names, s.Name)
				}
			}
			return slices.Sorted(slices.Values(names))
		}
		all := func(inventory.Summary) bool { return true }
		m.run(inventory.Pin, "org/new")
		for what, c := range map[string]struct{ got, want []string }{
			"listed":   {names(m.run(inventory.List), all), []string{"org/half", "org/new"}},
			"in use":   {names(m.run(inventory.List), func(s inventory.Summary) bool { return s.InUse }), []string{"org/new"}},
			"unheld":   {names(m.run(inventory.Unhold, "org/half", "org/new"), all), []string{"org/new"}},
			"unpinned": {names(m.run(inventory.Unpin, "org/half", "org/new"), all), []string{"org/new"}},
		} {
			if !slices.Equal(c.got, c.want) {
				t.Errorf("%q are %s; want %q", c.got, what, c.want)
			}
		}
		m.run(inventory.Collect)
		m.wantListings("org/half", "org/new")
	})
}

func TestCollectingDoesWhatItsDryRunSays(t *testing.T) {
	onMachine(t, gc.Config{Quota: 3 * unit}, func(t *testing.T, m *machine) {
		m.store("pinned", "stale")
		time.Sleep(30 * 24 * time.Hour)
		m.store("excess", "fresh")
		m.begin("abandoned")
		m.begin("pulling")
		m.use("pulling", gc.Use{Wanted: true})
		for _, name := range []string{"pinned", "stale", "fresh"} {
			m.list("org/"+name, name)
		}
		m.run(inventory.Pin, "org/pinned")

		request := inventory.Request{Action: inventory.Collect, UnusedFor: 7 * 24 * time.Hour, DryRun: true}
		dry := must(m.Manage(t.Context(), request, inventory.Caller{Operator: true}))
		m.wantFiles("abandoned", "excess", "fresh", "pinned", "pulling", "stale")
		m.wantListings("org/fresh", "org/pinned", "org/stale")

		request.DryRun = false
		done := must(m.Manage(t.Context(), request, inventory.Caller{Operator: true}))
		m.wantFiles("fresh", "pinned", "pulling")
		m.wantListings("org/fresh", "org/pinned")
		dry.Usage = done.Usage // These two describe the store as each run leaves it.
		dry.Space = done.Space
		if !reflect.DeepEqual(dry, done) {
			t.Errorf("the dry run said\n%+v, and the real one\n%+v", dry, done)
		}
	})
}

func TestAFileThatIsRemovedDuringAVerifyIsNotCalledDamaged(t *testing.T) {
	onMachine(t, gc.Config{}, func(t *testing.T, m *machine) {
		m.store("file")
		m.list("org/model", "file")
		m.verifying = func() { m.run(inventory.Remove, "org/model") }
		if report := m.run(inventory.Verify); len(report.Damaged) > 0 {
			t.Errorf("the report is %+v", report)
		}
	})
}

func TestVerifyingNamesWhatIsDamaged(t *testing.T) {
	onMachine(t, gc.Config{}, func(t *testing.T, m *machine) {
		m.store("bad", "good")
		m.begin("unfinished")
		m.list("org/model", "bad", "good", "unfinished")
		m.damaged = []string{"bad", "unfinished"}
		if report := m.run(inventory.Verify); report.Done.Files != 2 || !slices.Equal(report.Damaged, []string{"org/model: bad"}) {
			t.Errorf("the report is %+v", report)
		}
	})
}
