package gc_test

import (
	"slices"
	"testing"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/gc"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
)

func TestKeptFilesAreScrubbedAndCacheIsNot(t *testing.T) {
	onMachine(t, gc.Config{}, func(t *testing.T, m *machine) {
		m.store("pinned", "cached")
		m.list("org/model", "pinned")
		m.run(inventory.Pin, "org/model")
		if got := m.KeptFiles(); !slices.Equal(got, []source.Key{m.key("pinned")}) {
			t.Errorf("the files to scrub are %v", got)
		}
	})
}
