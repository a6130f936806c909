package node

import (
	"os"
	"path/filepath"
	"testing"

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
	file, err := os.Open(path)
	succeed(err)
	defer func() { succeed(file.Close()) }()
	info, err := file.Stat()
	succeed(err)

	unchanged, err := (&Node{openFiles: &openFiles{store: store}}).watchOriginals([]Addition{{File: file}})
	succeed(err)
	records, err := store.CopyFile(t.Context(), file)
	succeed(err)
	stored := []source.Entry{{Key: records[0].Key}}
	succeed(os.Link(path, path+".link"))
	succeed(unchanged(t.Context(), stored))

	succeed(os.WriteFile(path, []byte("new"), 0o600))
	succeed(os.Chtimes(path, info.ModTime(), info.ModTime()))
	if err := unchanged(t.Context(), stored); !errcode.Is(err, errcode.Changed) {
		t.Errorf("got %v", err)
	}
}
