package gc_test

import (
	"context"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/catalog"
	"github.com/kettle-swarm/kettle/internal/storage/gc"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/internal/storage/kept"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

var mainBranch = source.Target{Repo: "org/model", Revision: "main"}

// delivered gives some files of the model their roots, as a pull of them does, and returns the first one's identifier.
func (m *machine) delivered(names ...string) manifest.Hash {
	listing, _ := m.cfg.Catalog.Search(mainBranch, func(catalog.Item) bool { return true })
	for _, name := range names {
		for i, e := range listing.Files {
			if record, _ := m.cfg.Store.Record(e.Key); e.Path == name {
				listing.Files[i].Root = record.Root
			}
		}
	}
	check(m.cfg.Catalog.Save(mainBranch, listing, nil))
	record, _ := m.cfg.Store.Record(m.key(names[0]))
	return record.ID
}

// reopen restarts the machine with another hub.
func (m *machine) reopen(hub string) {
	m.cfg.Catalog = must(catalog.Open(vfs.OS{}, filepath.Join(m.cfg.Data, "catalog")))
	m.cfg.Catalog.UseHub(hub)
	m.restart()
}

func (m *machine) recalls(target source.Target) bool {
	_, ok := m.cfg.Catalog.Search(target, func(catalog.Item) bool { return true })
	return ok
}

func (m *machine) pin(name string) error {
	_, err := m.Manage(m.t.Context(), inventory.Request{Action: inventory.Pin, Names: []string{name}}, inventory.Caller{Operator: true})
	return err
}

func (m *machine) loseCatalog() { check(os.RemoveAll(filepath.Join(m.cfg.Data, "catalog"))) }

func TestAPinKeepsItsListing(t *testing.T) {
	for name, mishap := range map[string]func(*machine){
		"the catalog is lost": func(m *machine) { m.loseCatalog(); m.reopen("http://old") },
		"the hub moves":       func(m *machine) { m.reopen("http://new") },
		"the listing is forgotten, as by unpublish": func(m *machine) {
			for item := range m.cfg.Catalog.All() {
				check(m.cfg.Catalog.Forget(item))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			onMachine(t, gc.Config{}, func(t *testing.T, m *machine) {
				m.reopen("http://old")
				m.store("a", "b")
				m.list("org/model", "a", "b")
				id := m.delivered("a", "b")
				m.run(inventory.Pin, "org/model")
				mishap(m)
				if !m.recalls(mainBranch) || !m.recalls(source.Target{ID: id}) {
					t.Error("the pinned release cannot be found by both its name and its identifier")
				}
				m.run(inventory.Pin, "org/model")
				if m.run(inventory.Unpin, "org/model"); m.recalls(mainBranch) {
					t.Error("the listing outlives the pin")
				}
			})
		})
	}
}

func (m *machine) keptRecords() []string {
	paths := must(filepath.Glob(filepath.Join(m.cfg.Data, kept.Folder, "*")))
	if len(paths) == 0 {
		m.t.Fatal("nothing is recorded as kept")
	}
	return paths
}

func TestOneDamagedCopyOfAPinDoesNoHarm(t *testing.T) {
	onMachine(t, gc.Config{Quota: unit}, func(t *testing.T, m *machine) {
		m.store("a")
		m.list("org/model", "a")
		m.run(inventory.Pin, "org/model")
		copies := m.keptRecords()
		for _, path := range slices.Concat(copies, copies) { // Each is mended before the other goes.
			check(os.WriteFile(path, []byte("decay"), 0o600))
			m.restart()
			if pins := must(m.Pins()); len(pins) != 1 || pins[0].Name != "org/model" {
				t.Fatalf("the pins are %v", pins)
			}
		}
		check(os.RemoveAll(filepath.Dir(copies[0]))) // A node that runs writes them again.
		m.patrol(time.Second)
		m.restart()
		wantProblem(t, m.pull("x"), errcode.NoSpace, "1.0 MiB pinned")
	})
}

func TestNothingIsRemovedWhileAPinCannotBeRead(t *testing.T) {
	onMachine(t, gc.Config{Quota: unit}, func(t *testing.T, m *machine) {
		m.store("a")
		m.list("org/model", "a")
		m.run(inventory.Pin, "org/model")
		unreadable := filepath.Join(m.cfg.Data, kept.Folder, "pinned-0")
		check(os.Mkdir(unreadable, 0o700))
		m.restart()
		wantProblem(t, m.pull("x"), errcode.Disk, "cannot be read")
		if len(m.Warnings()) != 1 {
			t.Errorf("the warnings are %q", m.Warnings())
		}
		check(os.Remove(unreadable))
		wantProblem(t, m.pull("x"), errcode.NoSpace, "1.0 MiB pinned")
	})
}

func TestLostPinsKeepEverythingUntilTheOperatorIsDone(t *testing.T) {
	onMachine(t, gc.Config{Quota: 3 * unit}, func(t *testing.T, m *machine) {
		m.store("a", "b", "c")
		for _, name := range []string{"a", "b", "c"} {
			m.list("org/"+name, name)
			m.run(inventory.Pin, "org/"+name)
		}
		for _, path := range m.keptRecords() {
			check(os.WriteFile(path, []byte("decay"), 0o600))
		}
		m.restart()
		for _, name := range []string{"org/a", "org/b"} {
			if warnings := m.Warnings(); len(warnings) != 1 || !strings.Contains(warnings[0], "kettle unpin lost-pins") {
				t.Errorf("the warnings are %q", warnings)
			}
			m.run(inventory.Pin, name)
			m.restart()
			m.patrol(time.Minute)
			wantProblem(t, m.pull("x"), errcode.NoSpace, "3.0 MiB pinned")
		}
		m.run(inventory.Remove, "org/c")
		m.wantFiles("a", "b", "c")
		m.run(inventory.Unpin, "lost-pins")
		m.restart()
		check(m.pull("x"))
		m.wantFiles("a", "b")
		if warnings := m.Warnings(); warnings != nil {
			t.Errorf("the warnings are still %q", warnings)
		}
	})
}

func TestAPinFailsForWhatTheNodeLacks(t *testing.T) {
	onMachine(t, gc.Config{}, func(t *testing.T, m *machine) {
		m.store("config")
		m.list("org/model", "config", "weights")
		wantProblem(t, m.pin("org/model"), errcode.Unavailable, "lacks weights") // The pull was broken off.

		m.delivered("config")
		check(m.pin("org/model")) // Only a part was asked for.

		m.store("weights")
		m.delivered("config", "weights")
		check(m.pin("org/model"))
		check(m.cfg.Store.Remove(m.key("weights")))
		wantProblem(t, m.pin("org/model"), errcode.Unavailable, "lacks weights")
	})
}

func TestAPinOfANameFailsIfItsNewestCommitHasBeenEvicted(t *testing.T) {
	onMachine(t, gc.Config{}, func(t *testing.T, m *machine) {
		m.store("old")
		m.list("org/model", "old")
		time.Sleep(time.Hour)
		newest := source.Listing{Repo: "org/model", Commit: strings.Repeat("b", 40), Taken: time.Now(), Files: []source.Entry{{Path: "new", Key: m.key("new")}}}
		check(m.cfg.Catalog.SaveFiles(source.Target{Repo: "org/model", Revision: "main"}, newest, map[string]manifest.Hash{"new": {}}))
		wantProblem(t, m.pin("org/model"), errcode.Unavailable, "bbbbbbb")
	})
}

func TestAPinThatIsCancelledMakesNoFurtherRecord(t *testing.T) {
	onMachine(t, gc.Config{}, func(t *testing.T, m *machine) {
		m.store("a")
		m.list("org/model", "a")
		ctx, cancel := context.WithCancel(t.Context())
		caller := inventory.Caller{Operator: true, Confirm: func() error { cancel(); return nil }}
		_, err := m.Manage(ctx, inventory.Request{Action: inventory.Pin, Names: []string{"org/model"}}, caller)
		if pins := must(m.Pins()); err == nil || len(pins) > 0 {
			t.Errorf("it ends with %v, and has made %d pins", err, len(pins))
		}
	})
}

func TestAReportOfSpaceNeedsNoListing(t *testing.T) {
	onMachine(t, gc.Config{}, func(t *testing.T, m *machine) {
		m.store("a")
		m.list("org/model", "a")
		full := m.run(inventory.Pin, "org/model")
		brief := must(m.Manage(t.Context(), inventory.Request{Action: inventory.List, OnlySpace: true}, inventory.Caller{}))
		if len(brief.Releases) > 0 || brief.Usage != full.Usage || !reflect.DeepEqual(brief.Space, full.Space) {
			t.Errorf("got %+v after %+v", brief, full)
		}
	})
}
