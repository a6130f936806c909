package node

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

func TestAWriteToAStoredOriginalIsNoticedAndANewLinkIsNot(t *testing.T) {
	succeed := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	store, err := storage.Open(vfs.OS{}, t.TempDir())
	succeed(err)
	defer func() { succeed(store.Close()) }()
	path := filepath.Join(t.TempDir(), "weights")
	succeed(os.WriteFile(path, []byte("old"), 0o600))
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	succeed(err)
	defer func() { succeed(file.Close()) }()
	mapping, err := unix.Mmap(int(file.Fd()), 0, 3, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	succeed(err)
	defer func() { succeed(unix.Munmap(mapping)) }()
	copy(mapping, "old") // Later writes to a page that is dirty move no time.

	room, err := store.Reserve(storage.Need{Imports: []storage.Import{{Size: 3, Copy: true}}})
	succeed(err)
	records, err := room.Import(t.Context(), 0, file)
	succeed(err)
	unchanged := func() error {
		n := &Node{store: store}
		return n.checkOriginal(t.Context(), file, source.Entry{Key: records[0].Key}, nil)
	}
	succeed(os.Link(path, path+".link"))
	succeed(unchanged())

	copy(mapping, "new")
	if err := unchanged(); !errcode.Is(err, errcode.Changed) {
		t.Errorf("got %v", err)
	}

	succeed(file.Close())
	file, err = os.OpenFile(path, os.O_WRONLY, 0) // Its reads fail.
	succeed(err)
	if err := unchanged(); !errcode.Is(err, errcode.Disk) {
		t.Errorf("after a failed read, got %v", err)
	}
}
