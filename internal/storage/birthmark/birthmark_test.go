package birthmark

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/kettle-swarm/kettle/internal/wire"
)

func open(t *testing.T, data string, want wire.Provenance) *Mark {
	t.Helper()
	mark, got := Open(data)
	if got != want {
		t.Fatalf("the provenance is %d, not %d", got, want)
	}
	return mark
}

func copyInto(t *testing.T, to, from string) string {
	t.Helper()
	if out, err := exec.Command("cp", "-a", from+"/.", to).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return to
}

func TestAFolderStaysAnOriginalThroughACrashAStopAndARename(t *testing.T) {
	data, renamed := t.TempDir(), filepath.Join(t.TempDir(), "data")
	open(t, data, wire.Original).Renew()
	open(t, data, wire.Original).Close()
	if err := os.Rename(data, renamed); err != nil {
		t.Fatal(err)
	}
	open(t, renamed, wire.Original)
}

func TestACopyIsKnownForOneUntilItIsAdopted(t *testing.T) {
	data := t.TempDir()
	mark := open(t, data, wire.Original)
	copies := map[wire.Provenance]string{wire.Cloned: copyInto(t, t.TempDir(), data)}
	mark.Close()
	copies[wire.Copied] = copyInto(t, t.TempDir(), data)
	for provenance, folder := range copies {
		open(t, folder, provenance).Close()
		open(t, folder, provenance).Adopt()
		open(t, folder, wire.Original)
	}
}

func TestABackupThatIsWrittenOverItsFolderIsKnownForACopy(t *testing.T) {
	data := t.TempDir()
	mark := open(t, data, wire.Original)
	backup := copyInto(t, t.TempDir(), data)
	mark.Renew()
	open(t, copyInto(t, data, backup), wire.Cloned)
}
