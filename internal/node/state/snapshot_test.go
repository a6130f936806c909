package state

import (
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"github.com/kettle-swarm/kettle/internal/core/machines"
	"github.com/kettle-swarm/kettle/internal/core/membership"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

// siteOf returns the roster of the machines from first to end.
func siteOf(first, end int) membership.Record {
	record := membership.Record{Edition: wire.Edition{Number: uint64(end), Peak: end}}
	for n := first; n < end; n++ {
		record.Members = append(record.Members, wiretest.Addr(n))
		record.Machines = append(record.Machines, wire.MachineRecord{ID: wire.MachineID(n + 1), Addr: wiretest.Addr(n)})
	}
	return record
}

func isSaved(data string, want membership.Record) bool {
	got := ReadRoster(data, "oslo")
	ours, theirs := machines.New(got.Machines), machines.New(want.Machines)
	return got.Edition == want.Edition && len(got.Members) == len(want.Members) && slices.Equal(got.Listed(), want.Listed()) &&
		reflect.DeepEqual(ours.Records(), theirs.Records())
}

func TestAChangeToALongRosterWritesLittleOfIt(t *testing.T) {
	const size, changes = 1000, 60
	data := t.TempDir()
	check(t, WriteRoster(vfs.OS{}, data, "oslo", siteOf(0, size)))
	whole, err := os.Stat(filepath.Join(data, "roster.0"))
	check(t, err)
	var written int64
	seen := map[string]os.FileInfo{"roster.0": whole}
	for i := 1; i <= changes; i++ {
		record := siteOf(i/2, size+i)
		if check(t, WriteRoster(vfs.OS{}, data, "oslo", record)); !isSaved(data, record) {
			t.Fatalf("change %d is not read back", i)
		}
		for _, name := range []string{"roster", "roster.0", "roster.1"} {
			if info, err := os.Stat(filepath.Join(data, name)); err == nil && (seen[name] == nil || !os.SameFile(info, seen[name])) {
				seen[name], written = info, written+info.Size()
			}
		}
	}
	if seen["roster.1"] == nil || written/changes > whole.Size()/10 {
		t.Errorf("a change writes %d bytes of %d, to %d files", written/changes, whole.Size(), len(seen))
	}
	if check(t, WriteRoster(vfs.OS{}, data, "oslo", siteOf(0, 3))); !isSaved(data, siteOf(0, 3)) {
		t.Error("a site that has shrunk is not read back")
	}
}

func TestASnapshotThatNoRosterNamesYetChangesNothing(t *testing.T) {
	data := t.TempDir()
	check(t, WriteRoster(vfs.OS{}, data, "oslo", siteOf(0, 200)))
	check(t, os.Mkdir(filepath.Join(data, rosterFile+".new"), 0o700))
	if WriteRoster(vfs.OS{}, data, "oslo", siteOf(0, 100)) == nil || !isSaved(data, siteOf(0, 200)) {
		t.Error("the old roster has not outlasted the failed write")
	}
}

func TestARosterWithAWrongSnapshotOverrulesNoOther(t *testing.T) {
	for name, spoil := range map[string]func(path string) error{
		"removed":   os.Remove,
		"cut short": func(path string) error { return os.Truncate(path, 1000) },
	} {
		data := t.TempDir()
		check(t, WriteRoster(vfs.OS{}, data, "oslo", siteOf(0, 200)))
		check(t, spoil(filepath.Join(data, "roster.0")))
		if got := ReadRoster(data, "oslo").Edition; got.Number != 0 {
			t.Errorf("%s: it has the edition %+v", name, got)
		}
		if check(t, WriteRoster(vfs.OS{}, data, "oslo", siteOf(0, 201))); !isSaved(data, siteOf(0, 201)) {
			t.Errorf("%s: the next write does not mend it", name)
		}
	}
}
