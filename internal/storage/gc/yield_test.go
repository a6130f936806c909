package gc_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/gc"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
)

// ordered implements gc.Publications for some ordered copies.
type ordered struct {
	versions
	copies []inventory.Release
}

func (o ordered) Kept() ([]inventory.Release, error) { return slices.Clone(o.copies), nil }

func TestAnOrderedReleaseYieldsOnlyToTheRequestThatNamesIt(t *testing.T) {
	onMachine(t, gc.Config{Quota: unit}, func(t *testing.T, m *machine) {
		old := inventory.Release{Title: inventory.Title{Name: "org/model"}, Ordered: true, Paths: map[source.Key]string{m.key("old"): "old"}}
		m.cfg.Published = ordered{copies: []inventory.Release{old}}
		m.restart()
		m.store("old")
		_, err := m.Reserve(t.Context(), storage.Need{Files: []source.Key{m.key("new"), m.key("more")}}, old)
		wantProblem(t, err, errcode.NoSpace, "short")
		wantProblem(t, m.pull("other"), errcode.NoSpace, "standing orders")
		m.patrol(time.Minute)
		m.wantFiles("old")
		must(m.Reserve(t.Context(), storage.Need{Files: []source.Key{m.key("new")}}, old)).Release()
		m.wantFiles()
	})
}

func TestACopyYieldsNoFileOfAnotherOrderForTheSameVersion(t *testing.T) {
	onMachine(t, gc.Config{Quota: 2 * unit}, func(t *testing.T, m *machine) {
		all := inventory.Release{Title: inventory.Title{Name: "org/model"}, Ordered: true, Copy: 1}
		part := all
		all.Paths = map[source.Key]string{m.key("model"): "model", m.key("optimizer"): "optimizer"}
		part.Paths, part.Copy = map[source.Key]string{m.key("model"): "model"}, 2
		m.store("model", "optimizer")
		for _, copies := range [][]inventory.Release{{all, part}, {all}} { // The copy that yields may have ended.
			m.cfg.Published = ordered{copies: copies}
			m.restart()
			_, err := m.Reserve(t.Context(), storage.Need{Files: []source.Key{m.key("new")}}, part)
			wantProblem(t, err, errcode.NoSpace, "standing orders")
			m.wantFiles("model", "optimizer")
		}
	})
}
