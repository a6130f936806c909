package gc_test

import (
	"testing"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/gc"
)

func TestNothingIsEvictedForAPullWhoseLaterFilesCannotFit(t *testing.T) {
	names := []string{"w", "x", "y", "z"}
	hold := func(m *machine) {
		for _, name := range names {
			m.use(name, gc.Use{Wanted: true})
		}
	}
	link := func(m *machine) {
		var files []source.Entry
		for _, name := range names {
			files = append(files, source.Entry{Key: m.key(name)})
		}
		m.NoteDelivery(m.t.Context(), 0, "/models", files)
	}
	endWithAGiant := func(m *machine) { m.later = append(m.later, source.Key{Kind: source.SHA256, Size: 9 * unit}) }
	for name, c := range map[string]struct {
		quota   int64
		prepare func(*machine)
		fits    bool
	}{
		"held, past the quota":             {2 * unit, hold, false},
		"held, past the disk":              {0, hold, false},
		"linked, past the disk":            {0, link, false},
		"one later file is too large":      {2 * unit, endWithAGiant, false},
		"linked files leave the quota":     {2 * unit, link, true},
		"copies elsewhere leave the store": {0, func(*machine) {}, true},
	} {
		t.Run(name, func(t *testing.T) {
			onMachine(t, gc.Config{Quota: c.quota}, func(t *testing.T, m *machine) {
				if m.store("a", "b"); c.quota == 0 {
					m.disk.SetFree(unit / 2)
				}
				for _, name := range names[1:] {
					m.later = append(m.later, m.key(name))
				}
				c.prepare(m)
				if err := m.pull(names[0]); c.fits {
					check(err)
				} else {
					wantProblem(t, err, errcode.NoSpace, "short")
					m.wantFiles("a", "b")
				}
			})
		})
	}
}

func TestRoomIsMadeForCopiesAtOnceOrNotAtAll(t *testing.T) {
	onMachine(t, gc.Config{}, func(t *testing.T, m *machine) {
		m.store("a", "b", "c")
		m.disk.SetFree(unit / 2)
		a, x, y := source.Entry{Key: m.key("a")}, source.Entry{Key: m.key("x")}, source.Entry{Key: m.key("y")}
		copyAll := func(files ...source.Entry) error { return m.MakeRoomForCopies(t.Context(), files, files, true) }
		wantProblem(t, copyAll(x, y), errcode.NoSpace, "for copies")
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

func TestManyCopiedFilesPassThroughTheStoreOnTheirOwnDisk(t *testing.T) {
	onMachine(t, gc.Config{}, func(t *testing.T, m *machine) {
		files := make([]source.Entry, 2000)
		for i := range files {
			files[i].Key = source.Key{Kind: source.SHA256, Digest: [32]byte{byte(i), byte(i >> 8), 1}, Size: unit}
		}
		m.disk.SetFree(2500 * unit)
		wantProblem(t, m.MakeRoomForCopies(t.Context(), files, files, true), errcode.NoSpace, "for copies")
		m.disk.SetFree(3000 * unit)
		check(m.MakeRoomForCopies(t.Context(), files, files, true))
		m.disk.SetFree(300 * unit)
		wantProblem(t, m.pull("x"), errcode.NoSpace, "short") // What is left is for the copies under way.
	})
}

func TestNothingIsEvictedForAPullThatFailsMeanwhile(t *testing.T) {
	onMachine(t, gc.Config{Quota: unit}, func(t *testing.T, m *machine) {
		m.store("a")
		m.later = []source.Key{m.key("y")}
		m.asking = func() { m.pulling = nil }
		wantProblem(t, m.pull("x"), errcode.NoSpace, "quota")
		m.wantFiles("a")
	})
}

func TestTwoAdditionsAreNotPromisedTheSameRoom(t *testing.T) {
	onMachine(t, gc.Config{Quota: 3 * unit}, func(t *testing.T, m *machine) {
		m.store("old")
		none := func() []source.Key { return nil }
		first := must(m.PromiseQuota(t.Context(), []source.Key{m.key("a"), m.key("b")}, none))
		second := []source.Key{m.key("x"), m.key("y")}
		_, err := m.PromiseQuota(t.Context(), second, none)
		wantProblem(t, err, errcode.NoSpace, "--quota")
		first.End()
		must(m.PromiseQuota(t.Context(), second, none)).End()
		m.wantFiles("old")
	})
}
