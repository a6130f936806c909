package orders

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// restarted returns a machine that has started from a copy of this one's records, after a change to their files.
func (m machine) restarted(change func(paths []string)) *machine {
	data := m.t.TempDir()
	if err := os.CopyFS(data, os.DirFS(m.data)); err != nil {
		m.t.Fatal(err)
	}
	paths, _ := filepath.Glob(filepath.Join(data, "orders", "*"))
	change(paths)
	m.open(data, m.service.cfg)
	return &m
}

func (m *machine) run() {
	var running sync.WaitGroup
	m.t.Cleanup(running.Wait)
	running.Go(func() { m.service.Run(m.t.Context()) })
	m.do(func() {})
}

func TestOneDamagedRecordCostsAnOrderNoCopy(t *testing.T) {
	onSite(t, 1, func(s *testSite) {
		s.keep(branch, 1, 0)
		s.machines[0].restarted(func(paths []string) { _ = os.Truncate(paths[0], 30) }).wantKept("a")
	})
}

func TestEverythingIsKeptWhileAnOrderedCopyHasNoList(t *testing.T) {
	for name, spoil := range map[string]func(string){
		"damaged":    func(path string) { _ = os.Truncate(path, 30) },
		"unreadable": func(path string) { _, _ = os.Remove(path), os.Symlink(path, path) },
	} {
		onSite(t, 1, func(s *testSite) {
			s.keep(branch, 1, 0)
			m := s.machines[0].restarted(func(paths []string) {
				for _, path := range paths {
					spoil(path)
				}
			})
			other := source.Key{Size: 77}
			if !m.service.copies.kept.Keeps(other) {
				s.t.Errorf("with %s records, files may go at once", name)
			}
			m.run()
			if m.wantKept("a"); m.service.copies.kept.Keeps(other) {
				s.t.Errorf("with %s records, everything is still kept after the copy has been listed again", name)
			}
		})
	}
}

// behind is a Fleet whose table lacks everything, and which cannot catch up until released.
type behind struct {
	Fleet
	released chan struct{}
}

func (behind) Read(f func(*registry.Table)) <-chan struct{} {
	f(&registry.Table{})
	return nil
}

func (b behind) CatchUp(context.Context, func(string)) ([]string, string, error) {
	select {
	case <-b.released:
		return nil, "", nil
	default:
		return []string{"here"}, "the voters do not answer", nil
	}
}

func TestAnOldTableEndsNoCopyUntilItHasCaughtUp(t *testing.T) {
	onSite(t, 1, func(s *testSite) {
		s.keep(branch, 1, 0)
		m := s.machines[0].restarted(func([]string) {})
		old := behind{m, make(chan struct{})}
		m.service.fleet = old
		m.run()
		m.wantKept("a")
		s.do(func() { close(old.released) })
		m.wantKept()
	})
}

// besideALostSite is a Fleet of which another site does not answer.
type besideALostSite struct{ Fleet }

func (besideALostSite) CatchUp(context.Context, func(string)) ([]string, string, error) {
	return []string{"there"}, "", nil
}

func TestALostSiteKeepsOnlyTheCopiesOfAnUnknownOrder(t *testing.T) {
	onSite(t, 1, func(s *testSite) {
		s.keep(branch, 1, 0)
		informed, wiped := s.machines[0].restarted(func([]string) {}), s.machines[0].restarted(func([]string) {})
		end := Request{Order: wire.StandingOrder{Target: branch, Newest: 1, Interval: time.Minute}, End: true}
		if _, err := s.machines[0].service.Change(s.t.Context(), end, func(string) {}); err != nil {
			s.t.Fatal(err)
		}
		informed.service.fleet, wiped.service.fleet = besideALostSite{informed}, besideALostSite{behind{Fleet: wiped}}
		informed.run()
		informed.wantKept()
		wiped.run()
		wiped.wantKept("a")
	})
}
