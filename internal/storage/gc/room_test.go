package gc_test

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/kettle-swarm/kettle/internal/core/evict"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/gc"
)

func TestReservedRoomGoesToNobodyElse(t *testing.T) {
	for name, limits := range map[string]gc.Config{"of the quota": {Quota: 3 * unit}, "of the disk": {}} {
		t.Run(name, func(t *testing.T) {
			onMachine(t, limits, func(t *testing.T, m *machine) {
				if m.store("old", "own"); limits.Quota == 0 {
					m.disk.SetFree(3 * unit / 2)
				}
				tooMany := storage.Need{Files: []source.Key{m.key("w"), m.key("x"), m.key("y"), m.key("z")}}
				_, err := m.Reserve(t.Context(), tooMany)
				wantProblem(t, err, errcode.NoSpace, "short")
				m.wantFiles("old", "own")

				need := storage.Need{Files: []source.Key{m.key("own"), m.key("x"), m.key("y")}}
				first, second := must(m.Reserve(t.Context(), need)), must(m.Reserve(t.Context(), need))
				m.wantFiles("own")
				first.Release()
				wantProblem(t, m.pull("z"), errcode.NoSpace, "2.0 MiB reserved")
				m.store("x")
				check(m.pull("y"))
				m.wantFiles("own", "x")

				second.Release()
				if left := m.cfg.Store.ReservedRoom(); left != (evict.Room{}) {
					t.Errorf("%+v is still reserved", left)
				}
				check(m.pull("z", "w"))
			})
		})
	}
}

func TestRoomIsMadeForCopiesAtOnceOrNotAtAll(t *testing.T) {
	onMachine(t, gc.Config{}, func(t *testing.T, m *machine) {
		m.store("a", "b", "c")
		m.disk.SetFree(unit / 2)
		a, x, y := source.Entry{Key: m.key("a")}, source.Entry{Key: m.key("x")}, source.Entry{Key: m.key("y")}
		copyAll := func(files ...source.Entry) error {
			ctx, end := context.WithCancel(t.Context())
			defer synctest.Wait()
			defer end()
			return m.ReserveDelivery(ctx, files, files, files)
		}
		wantProblem(t, copyAll(x, y), errcode.NoSpace, "of copies")
		check(copyAll(a))
		m.wantFiles("a", "b", "c")
		check(copyAll(x))
		m.wantFiles("c")
	})
}

func TestTheFilesUnderWayDoNotStandInTheWayOfLaterOnes(t *testing.T) {
	onMachine(t, gc.Config{Quota: 2 * unit}, func(t *testing.T, m *machine) {
		m.store("old")
		m.begin("w")
		m.use("w", gc.Use{Wanted: true})
		m.later = []source.Key{m.key("y"), m.key("z")}
		check(m.pull("x", "w"))
	})
}

func manyFiles(count int) []source.Entry {
	files := make([]source.Entry, count)
	for i := range files {
		files[i].Key = source.Key{Kind: source.SHA256, Digest: [32]byte{byte(i), byte(i >> 8), 1}, Size: unit}
	}
	return files
}

func TestManyLinkedFilesMustFitOnTheDiskButNotInTheQuota(t *testing.T) {
	onMachine(t, gc.Config{Quota: 400 * unit}, func(t *testing.T, m *machine) {
		m.store("old")
		files := manyFiles(1000)
		m.disk.SetFree(900 * unit)
		wantProblem(t, m.ReserveDelivery(t.Context(), files, files, nil), errcode.NoSpace, "short")
		m.disk.SetFree(1100 * unit)
		check(m.ReserveDelivery(t.Context(), files, files, nil))
		m.wantFiles("old")
	})
}

func TestManyCopiedFilesPassThroughTheStoreOnTheirOwnDisk(t *testing.T) {
	onMachine(t, gc.Config{}, func(t *testing.T, m *machine) {
		files := manyFiles(2000)
		m.disk.SetFree(2500 * unit)
		wantProblem(t, m.ReserveDelivery(t.Context(), files, files, files), errcode.NoSpace, "of copies")
		m.disk.SetFree(3000 * unit)
		check(m.ReserveDelivery(t.Context(), files, files, files))
		m.disk.SetFree(300 * unit)
		wantProblem(t, m.pull("x"), errcode.NoSpace, "short") // What is left is for the copies under way.
	})
}
