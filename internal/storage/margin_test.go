package storage

import (
	"testing"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs/vfstest"
)

func TestAFileThatIsAdmittedLeavesTheMarginFreeWithItsLedger(t *testing.T) {
	const margin = 1 << 20
	admitted := 0
	for spare := int64(1); spare <= 1<<20; spare *= 4 {
		fake := vfstest.New()
		store := openStore(t, fake, dataDir)
		store.SetMargin(margin)
		fake.SetFree(margin + small.key.Size + spare)
		short, _ := store.Shortage(Need{Files: []source.Key{small.key}})
		f, err := store.Open(t.Context(), small.key)
		if (err == nil) != !short.Any() {
			t.Errorf("with %d bytes to spare the shortage is %v, and the open ends with %v", spare, short, err)
		}
		if err != nil {
			continue
		}
		admitted++
		small.finish(t, f)
		if short, _ := store.Excess(); short.Any() {
			t.Errorf("with %d bytes to spare, the new file calls for an eviction of %v", spare, short)
		}
	}
	if admitted == 0 {
		t.Error("the file was never admitted")
	}
}

func TestAnUnfinishedFileAddsNothingToTheCapacity(t *testing.T) {
	const disk = 8 << 20
	fake := vfstest.New()
	store := openStore(t, fake, dataDir)
	fake.SetFree(disk)
	f := openFile(t, store, small.key)
	check(t, put(f, 0, nil, small.piece(0)))
	check(t, f.Close())
	if capacity, err := store.Capacity(); err != nil || capacity.Disk > disk {
		t.Errorf("a disk of %d bytes gives a capacity of %d, and %v", disk, capacity.Disk, err)
	}
}
