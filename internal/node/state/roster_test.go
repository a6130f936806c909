package state

import (
	"bytes"
	"net/netip"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"github.com/kettle-swarm/kettle/internal/core/membership"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/internal/wire"
)

var members = []wire.Addr{netip.MustParseAddrPort("10.0.0.1:7400"), netip.MustParseAddrPort("[fd00::2]:7400")}

func TestARosterIsReadOnlyForItsOwnSite(t *testing.T) {
	data := t.TempDir()
	record := membership.Record{Members: members, Dead: []wire.Addr{netip.MustParseAddrPort("10.0.0.3:7400")}}
	if err := WriteRoster(vfs.OS{}, data, "oslo", record); err != nil {
		t.Fatal(err)
	}
	for siteName, want := range map[string]membership.Record{"oslo": record, "lima": {}} {
		if got := ReadRoster(data, siteName); !slices.Equal(got.Members, want.Members) || !slices.Equal(got.Dead, want.Dead) {
			t.Errorf("%s: got %v, want %v", siteName, got, want)
		}
	}
}

func TestARosterKeepsItsEditionAndItsMembersWithoutAVote(t *testing.T) {
	data := t.TempDir()
	record := membership.Record{Members: members[:1], Voteless: members[1:], Edition: wire.Edition{Number: 1 << 40, Peak: 9}}
	check(t, WriteRoster(vfs.OS{}, data, "oslo", record))
	if got := ReadRoster(data, "oslo"); !reflect.DeepEqual(got, record) {
		t.Errorf("got %v, want %v", got, record)
	}
}

func TestARosterThatCannotBeReadIsNotAnEmptyOne(t *testing.T) {
	data := t.TempDir()
	if _, err := LoadRoster(vfs.OS{}, data, "oslo"); err != nil {
		t.Fatalf("with no roster: %v", err)
	}
	check(t, os.Mkdir(filepath.Join(data, rosterFile), 0o700)) // Even root cannot read that.
	if _, err := LoadRoster(vfs.OS{}, data, "oslo"); err == nil {
		t.Error("the node would start")
	}
}

func TestADamagedLineCostsOneMember(t *testing.T) {
	data := t.TempDir()
	path := filepath.Join(data, rosterFile)
	middle := netip.MustParseAddrPort("10.0.0.7:7400")
	if err := WriteRoster(vfs.OS{}, data, "oslo", membership.Record{Members: []wire.Addr{members[0], middle, members[1]}}); err != nil {
		t.Fatal(err)
	}
	text, _ := os.ReadFile(path)
	for _, damaged := range []string{"10.0.\x00", "18.0.0.7:7400"} {
		if err := os.WriteFile(path, bytes.Replace(text, []byte(middle.String()), []byte(damaged), 1), 0o600); err != nil {
			t.Fatal(err)
		}
		if got := ReadRoster(data, "oslo").Members; !slices.Equal(got, members) {
			t.Errorf("with a line %q: got %v, want %v", damaged, got, members)
		}
	}
}

func TestUnconfirmedVotersAreSaved(t *testing.T) {
	data, addr := t.TempDir(), netip.MustParseAddrPort("10.0.0.1:7400")
	voters := []netip.AddrPort{addr}
	if err := WriteRoster(vfs.OS{}, data, "a", membership.Record{Members: voters, Unconfirmed: voters}); err != nil {
		t.Fatal(err)
	}
	if got := ReadRoster(data, "a"); len(got.Members) != 1 || len(got.Unconfirmed) != 1 || got.Unconfirmed[0] != addr {
		t.Errorf("it is read as %+v", got)
	}
}

func TestARosterKeepsItsSizesAndWhoKeepsFiles(t *testing.T) {
	data := t.TempDir()
	record := membership.Record{
		Members: members, Seed: true, Machines: []wire.MachineRecord{
			{ID: 1 << 63, Addr: members[0], Keeps: 1<<63 + 1, Rack: "a\tb\n", Drained: true, Spot: true},
			{Addr: members[1], Keeps: 7, Absence: wire.Displaced, Sole: true},
			{ID: 2, Addr: members[1], Absence: wire.Away, LeftAt: 9, Description: wire.Description{Name: "n", Build: "v", Labels: ",a=b,c=d"}},
		},
		Largest: wire.SiteSize{Voters: 4, Seeds: 5, Machines: 6},
		Edition: wire.Edition{Size: wire.SiteSize{Voters: 1, Seeds: 2, Machines: 3}, Secession: wire.Secession{ID: 1 << 63, Awaited: 2}},
	}
	record.Edition.Unnamed = true
	check(t, WriteRoster(vfs.OS{}, data, "oslo", record))
	if got := ReadRoster(data, "oslo"); !reflect.DeepEqual(got, record) {
		t.Errorf("got %+v, want %+v", got, record)
	}
}

func TestARosterThatCannotBeGivenItsNewVotersIsNotTrusted(t *testing.T) {
	data := t.TempDir()
	last := membership.Record{Members: members[:1], Voteless: members[1:], Edition: wire.Edition{Number: 7, Peak: 2}}
	check(t, WriteRoster(vfs.OS{}, data, "oslo", last))
	draft := filepath.Join(data, rosterFile+".new")
	check(t, os.Mkdir(draft, 0o700)) // No new file can be written.
	if WriteRoster(vfs.OS{}, data, "oslo", membership.Record{Members: members[:1]}) == nil || !reflect.DeepEqual(ReadRoster(data, "oslo"), last) {
		t.Errorf("after it has missed only a departure, it is %+v", ReadRoster(data, "oslo"))
	}
	for range 2 {
		_ = WriteRoster(vfs.OS{}, data, "oslo", membership.Record{Members: members})
		if got := ReadRoster(data, "oslo"); len(got.Members) != 2 || got.Edition != (wire.Edition{}) {
			t.Errorf("after it has missed a return, it is %+v", got)
		}
	}
	check(t, os.Remove(draft))
	check(t, WriteRoster(vfs.OS{}, data, "oslo", last))
	if got := ReadRoster(data, "oslo"); !reflect.DeepEqual(got, last) {
		t.Errorf("once the disk works, it is %+v", got)
	}
}

func TestARosterIsSavedOnAFullDisk(t *testing.T) {
	data := t.TempDir()
	check(t, WriteRoster(vfs.OS{}, data, "oslo", membership.Record{Members: members[:1]}))
	for i := range 4 {
		check(t, os.Symlink("/dev/full", filepath.Join(data, rosterFile+".new")))
		record := membership.Record{Members: members[:2-i%2], Edition: wire.Edition{Number: uint64(i + 1)}}
		check(t, WriteRoster(vfs.OS{}, data, "oslo", record))
		if got := ReadRoster(data, "oslo"); !reflect.DeepEqual(got, record) {
			t.Errorf("it is %+v, not %+v", got, record)
		}
	}
}

func TestAFullDiskKeepsTheRoomOfItsOldRoster(t *testing.T) {
	data := t.TempDir()
	path := filepath.Join(data, rosterFile)
	check(t, WriteRoster(vfs.OS{}, data, "oslo", membership.Record{Members: members[:1]}))
	old, err := os.Stat(path)
	check(t, err)
	check(t, os.Symlink("/dev/full", path+".new"))
	check(t, WriteRoster(vfs.OS{}, data, "oslo", membership.Record{Members: members}))
	if next, err := os.Stat(path + ".spare"); err != nil || !os.SameFile(old, next) || next.Size() != old.Size() {
		t.Errorf("the old roster is not the spare: %v", err)
	}
}
