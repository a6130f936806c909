package storage

import (
	"os"
	"syscall"
	"testing"

	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/internal/storage/vfs/vfstest"
)

func TestAFileOfOnePieceHasItsSpaceBeforeItIsFetched(t *testing.T) {
	store, err := Open(vfs.OS{}, t.TempDir())
	check(t, err)
	defer store.Close()
	key := newSample(100_000).key
	f, err := store.Open(t.Context(), key)
	check(t, err)
	defer f.Close()
	info, err := os.Stat(store.path(key, partSuffix))
	check(t, err)
	if allocated := info.Sys().(*syscall.Stat_t).Blocks * 512; allocated < key.Size {
		t.Errorf("%d of its %d bytes are allocated", allocated, key.Size)
	}
}

func TestAFileThatHasItsBlocksNeedsNoRoom(t *testing.T) {
	fake := vfstest.New()
	store := openStore(t, fake, dataDir)
	small.write(t, openFile(t, store, small.key), 0, 1)
	fake.SetFree(0)
	check(t, store.Room(small.key, 1))
	if store.Room(small.urlKey(), 1) == nil {
		t.Error("there is room for another file")
	}
}

func TestAnUnfinishedKeptFileThatHasBeenReadHasNoDamagedPieces(t *testing.T) {
	dir, s := t.TempDir(), newSample(fourPieces)
	store := openStore(t, vfs.OS{}, dir)
	s.write(t, openFile(t, store, s.key), 0, 1, 2)
	check(t, store.Close())
	_, err := os.ReadFile(store.path(s.key, partSuffix)) // ext4 shows no hole where it has cached the zeros.
	check(t, err)
	store = openStore(t, vfs.OS{}, dir)
	store.Protection = protectAll(Unshared)
	f := openFile(t, store, s.key)
	s.expect(t, f, 0, 1, 2)
	if pieces, _ := f.Aside(); pieces > 0 {
		t.Errorf("%d pieces are put aside", pieces)
	}
}
