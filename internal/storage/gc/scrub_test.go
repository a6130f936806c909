package gc_test

import (
	"context"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/storage/gc"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
)

func TestKeptFilesAreReadEachWeekAndCacheIsNot(t *testing.T) {
	onMachine(t, gc.Config{}, func(t *testing.T, m *machine) {
		m.store("pinned", "cached")
		m.list("org/model", "pinned")
		m.run(inventory.Pin, "org/model")
		reads := 0
		m.verifying = func() {
			reads++
			time.Sleep(time.Hour)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 15*24*time.Hour)
		defer cancel()
		if m.Scrub(ctx); reads != 3 {
			t.Errorf("fifteen days had %d readings", reads)
		}
	})
}

func TestKeptFilesAreReadAsTheNodeStarts(t *testing.T) {
	onMachine(t, gc.Config{}, func(t *testing.T, m *machine) {
		m.store("pinned")
		m.list("org/model", "pinned")
		m.run(inventory.Pin, "org/model")
		read := false
		m.verifying = func() { read = true }
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if m.Scrub(ctx); !read {
			t.Error("damage from while the machine was off would go unseen")
		}
	})
}
