package identity_test

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/kettle-swarm/kettle/internal/core/names"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/storage/identity"
	"github.com/kettle-swarm/kettle/internal/storage/tablelog"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/internal/wire"
)

var quiet = slog.New(slog.DiscardHandler)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t *testing.T, data string) wire.MachineID {
	t.Helper()
	id, err := identity.Open(vfs.OS{}, data, quiet)
	must(t, err)
	return id
}

func TestEachDataFolderHasAnIDOfItsOwnThatOutlastsDamageToOneCopy(t *testing.T) {
	data := t.TempDir()
	id := open(t, data)
	if other := open(t, t.TempDir()); id == 0 || other == id {
		t.Fatalf("two new folders have the IDs %v and %v", id, other)
	}
	must(t, os.WriteFile(filepath.Join(data, "machine"), []byte("damaged\n"), 0o600))
	if again := open(t, data); again != id {
		t.Errorf("the ID changed from %v to %v", id, again)
	}
}

func TestAFolderWithoutAnIDTakesThatOfItsTable(t *testing.T) {
	data := t.TempDir()
	table, _, err := tablelog.Open(vfs.OS{}, data)
	must(t, err)
	must(t, table.Save(names.Write{Note: names.Note{Machine: 42}}))
	if id := open(t, data); id != 42 {
		t.Errorf("the ID is %v, and the table was saved under 42", id)
	}
}

func TestAnUnreadableIDIsNotReplaced(t *testing.T) {
	data := t.TempDir()
	must(t, os.Mkdir(filepath.Join(data, "machine"), 0o700))
	if id, err := identity.Open(vfs.OS{}, data, quiet); !errcode.Is(err, errcode.Disk) {
		t.Errorf("Open returned %v, %v", id, err)
	}
}
