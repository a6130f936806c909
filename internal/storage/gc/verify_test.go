package gc_test

import (
	"slices"
	"testing"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/storage/gc"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
)

func TestVerifyNamesAPinnedFileThatIsNoLongerWhole(t *testing.T) {
	onMachine(t, gc.Config{}, func(t *testing.T, m *machine) {
		m.store("good", "lost", "short")
		m.list("org/model", "good", "lost", "short", "never pulled")
		m.delivered("good", "lost", "short")
		m.run(inventory.Pin, "org/model")
		check(m.cfg.Store.Remove(m.key("lost")))
		check(m.cfg.Store.Remove(m.key("short")))
		m.begin("short")
		damaged := slices.Sorted(slices.Values(m.run(inventory.Verify).Damaged))
		if !slices.Equal(damaged, []string{"org/model: lost", "org/model: short"}) {
			t.Errorf("the damaged files are %q", damaged)
		}
	})
}

func TestVerifyPassesOverADownloadThatBeganAfterThePin(t *testing.T) {
	onMachine(t, gc.Config{}, func(t *testing.T, m *machine) {
		m.store("chosen")
		m.list("org/model", "chosen", "later")
		m.delivered("chosen")
		m.run(inventory.Pin, "org/model")
		m.begin("later")
		if damaged := m.run(inventory.Verify).Damaged; len(damaged) > 0 {
			t.Errorf("the damaged files are %q", damaged)
		}
	})
}

func TestAFileThatIsRemovedAndPulledAgainDuringAVerifyIsNotCalledDamaged(t *testing.T) {
	onMachine(t, gc.Config{}, func(t *testing.T, m *machine) {
		m.store("file")
		m.list("org/model", "file")
		m.verifying = func() {
			m.run(inventory.Remove, "org/model")
			m.begin("file")
		}
		if report := m.run(inventory.Verify); len(report.Damaged) > 0 {
			t.Errorf("the report is %+v", report)
		}
	})
}

func TestAPinFailsForAFileThatHasGoneBad(t *testing.T) {
	onMachine(t, gc.Config{}, func(t *testing.T, m *machine) {
		m.store("file")
		m.list("org/model", "file")
		m.damaged = []string{"file"}
		wantProblem(t, m.pin("org/model"), errcode.Corrupt, "org/model: file has gone bad")
	})
}

func TestAPinsProgressIsThatOfItsOwnFiles(t *testing.T) {
	onMachine(t, gc.Config{}, func(t *testing.T, m *machine) {
		m.store("file", "other")
		m.list("org/model", "file")
		var moved func() bool
		m.verifying = func() {
			for _, name := range []string{"other", "file"} {
				check(must(m.cfg.Store.Open(t.Context(), m.key(name))).Close()) // That hashes it.
				if got := moved(); got != (name == "file") {
					t.Errorf("after a hash of %s, moved is %v", name, got)
				}
			}
		}
		must(m.Manage(t.Context(), inventory.Request{Action: inventory.Pin, Names: []string{"org/model"}},
			inventory.Caller{Operator: true, Watch: func(f func() bool) { moved = f }}))
		if moved == nil {
			t.Error("the pin could not be watched")
		}
	})
}
