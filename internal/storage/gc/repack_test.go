package gc_test

import (
	"crypto/sha256"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/pack"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/gc"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/internal/storage/vfs/vfstest"
)

const rowSize = unit / 10

// pack stores the small files with some numbers as one pack, an hour after the last.
func (m *machine) pack(first, count int) (table pack.Table) {
	var contents [][]byte
	for i := range count {
		contents = append(contents, content(fmt.Sprint(first + i))[:rowSize])
		table = append(table, source.Key{Kind: source.SHA256, Digest: sha256.Sum256(contents[i]), Size: rowSize})
	}
	must(m.cfg.Store.PutPack(m.t.Context(), table, contents))
	time.Sleep(time.Hour)
	return table
}

func TestEvictingPackedFilesMakesRoomOnAFullDisk(t *testing.T) {
	// A disk that was full before its first pack came has no ballast, and loses whole packs.
	for free, wantLeft := range map[int64]int{100 * unit: 37, 2 * unit: 32} {
		onMachine(t, gc.Config{}, func(t *testing.T, m *machine) {
			var keys []source.Key
			for i := range 3 {
				m.disk.SetFree(free)
				keys = append(keys, m.pack(16*i, 16)...)
			}
			for i := 0; i < len(keys); i += 2 { // A later revision has these.
				check(m.cfg.Store.Touch(t.Context(), keys[i]))
				time.Sleep(time.Second)
			}
			m.disk.SetFree(0)
			began := time.Now()
			if err := m.pull("new"); err != nil || len(m.cfg.Store.Keys()) != wantLeft || time.Since(began) > 0 {
				t.Errorf("the pull ends with %v after %v, and leaves %d files", err, time.Since(began), len(m.cfg.Store.Keys()))
			}
		})
	}
}

func TestRoomThatAPackKeepsIsNotReportedAsFreed(t *testing.T) {
	onMachine(t, gc.Config{}, func(t *testing.T, m *machine) {
		table := m.pack(0, 4)
		m.disk.SetHook(func(op vfstest.Op) error {
			if op.Verb == "ReadAt" {
				return syscall.EIO
			}
			return nil
		})
		release := m.cfg.Store.Retain(table[0])
		defer release()
		report := must(m.Manage(t.Context(), inventory.Request{Action: inventory.Collect, UnusedFor: time.Minute}, inventory.Caller{Operator: true}))
		if report.Done.Files != 3 || report.Freed != 0 {
			t.Errorf("gc removes %d files, and says that it frees %d bytes", report.Done.Files, report.Freed)
		}
		m.disk.SetHook(nil)
		m.patrol(time.Second)
		if _, size := m.cfg.Store.Size(); size != rowSize {
			t.Errorf("once the disk reads, the store has %d bytes", size)
		}
	})
}

func TestSecondCopiesGoBeforeAnyCache(t *testing.T) {
	onMachine(t, gc.Config{Quota: 21 * rowSize}, func(t *testing.T, m *machine) {
		m.pack(0, 8)
		m.pack(6, 4)
		if err := m.pull("new"); err != nil || len(m.cfg.Store.Keys()) != 10 {
			t.Errorf("the pull ends with %v, and leaves %d files", err, len(m.cfg.Store.Keys()))
		}
	})
}

func TestVerifyAndTheScrubWriteBadTablesAgain(t *testing.T) {
	for _, read := range []func(m *machine){
		func(m *machine) { m.run(inventory.Verify) },
		func(m *machine) { m.CheckHolds(m.t.Context()) },
	} {
		onMachine(t, gc.Config{}, func(t *testing.T, m *machine) {
			table := m.pack(0, 4)
			check(m.disk.RotBehindCache(m.cfg.Store.Path(table.Key()), 9))
			check(m.disk.RotBehindCache(m.cfg.Store.Path(table.Key()), table.Key().Size-9))
			read(m)
			after := must(storage.Open(m.disk.Crash(1), "/store"))
			defer after.Close()
			if !after.HasAll(table) || !m.cfg.Store.HasAll(table) || m.cfg.Store.BrokenPacks(true) != nil {
				t.Errorf("the next start finds %d files", len(after.Keys()))
			}
		})
	}
}
