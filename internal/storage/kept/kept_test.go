package kept_test

import (
	"syscall"
	"testing"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/catalog"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/internal/storage/kept"
	"github.com/kettle-swarm/kettle/internal/storage/vfs/vfstest"
)

var (
	file     = source.Key{Kind: source.SHA256, Digest: [32]byte{1}, Size: 1}
	addition = kept.Entry{Reason: inventory.Added, Release: inventory.Release{Title: inventory.Title{Name: "a"}}, Files: []source.Key{file}}
)

func open(disk *vfstest.FS) *kept.Table {
	return kept.Open(kept.Config{FS: disk, Data: "/", Stored: func() []source.Key { return nil }, Changed: func([]catalog.Copy) {}})
}

func wantAfterPowerCuts(t *testing.T, disk *vfstest.FS, want bool) {
	t.Helper()
	for seed := range uint64(40) {
		if table := open(disk.Crash(seed)); table.Has(file) != want || table.Trouble() != "" {
			t.Fatalf("with seed %d the entries are %v, and the trouble is %q", seed, table.Known(), table.Trouble())
		}
	}
}

func TestAnEntryAndItsEndOnAFullDiskAreDurable(t *testing.T) {
	disk := vfstest.New()
	table := open(disk)
	if err := table.Put(addition); err != nil {
		t.Fatal(err)
	}
	wantAfterPowerCuts(t, disk, true)
	disk.SetFree(0)
	if err := table.Delete(addition); err != nil {
		t.Fatal(err)
	}
	wantAfterPowerCuts(t, disk, false)
}

func TestAPutThatFailsChangesNothing(t *testing.T) {
	for _, existed := range []bool{false, true} {
		disk := vfstest.New()
		table := open(disk)
		if existed && table.Put(addition) != nil {
			t.Fatal("the first entry was refused")
		}
		renames := 0
		disk.SetHook(func(op vfstest.Op) error {
			if op.Verb != "Rename" {
				return nil
			} else if renames++; renames == 2 { // One copy is in place.
				return syscall.ENOSPC
			}
			return nil
		})
		if err := table.Put(addition); err == nil || table.Has(file) != existed {
			t.Fatalf("it ended with %v, and the entries are %v", err, table.Known())
		}
		wantAfterPowerCuts(t, disk, existed)
	}
}
