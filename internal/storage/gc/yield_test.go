package gc_test

import (
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/gc"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
)

// ordered implements gc.Publications for one ordered release.
type ordered struct {
	versions
	release inventory.Release
}

func (o ordered) Kept() ([]inventory.Release, error) { return []inventory.Release{o.release}, nil }

func TestAnOrderedReleaseYieldsOnlyToTheRequestThatNamesIt(t *testing.T) {
	onMachine(t, gc.Config{Quota: unit}, func(t *testing.T, m *machine) {
		old := inventory.Release{Title: inventory.Title{Name: "org/model"}, Ordered: true, Paths: map[source.Key]string{m.key("old"): "old"}}
		m.cfg.Published = ordered{release: old}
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
