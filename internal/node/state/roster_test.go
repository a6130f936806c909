package state

import (
	"bytes"
	"errors"
	"net/netip"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/membership"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

var members = []wire.Addr{netip.MustParseAddrPort("10.0.0.1:7400"), netip.MustParseAddrPort("[fd00::2]:7400")}

func TestARosterIsReadOnlyForItsOwnSite(t *testing.T) {
	data := t.TempDir()
	record := membership.Record{Members: members, Dead: []wire.Addr{netip.MustParseAddrPort("10.0.0.3:7400")}}
	if err := WriteRoster(data, "oslo", record); err != nil {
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
	record := membership.Record{Members: members[:1], Voteless: members[1:], Edition: wire.Edition{Number: 1 << 40, Peak: 9}, Stopped: true}
	check(t, WriteRoster(data, "oslo", record))
	if got := ReadRoster(data, "oslo"); !reflect.DeepEqual(got, record) {
		t.Errorf("got %v, want %v", got, record)
	}
}

func TestARosterOfTheFirstVersionIsRead(t *testing.T) {
	data := t.TempDir()
	text := "kettle roster 1 \"oslo\"\n" + checked(members[0].String()) + "\n" + checked(members[1].String()) + "\n"
	check(t, os.WriteFile(filepath.Join(data, rosterFile), []byte(text), 0o600))
	_, mistyped := LoadRoster(data, "olso")
	if got := ReadRoster(data, "oslo").Members; !slices.Equal(got, members) || mistyped == nil {
		t.Errorf("got %v, and under another name %v", got, mistyped)
	}
}

func TestASiteThatShrankUnderTheFirstVersionHasBeenLarger(t *testing.T) {
	data := t.TempDir()
	text := "kettle roster 1 \"oslo\"\n"
	for _, line := range []string{"10.0.0.1:7400", "10.0.0.2:7400", dead + "10.0.0.2:7400", dead + "10.0.0.3:7400"} {
		text += checked(line) + "\n"
	}
	check(t, os.WriteFile(filepath.Join(data, rosterFile), []byte(text), 0o600))
	if peak := ReadRoster(data, "oslo").Edition.Peak; peak != 3 {
		t.Errorf("it has had %d members", peak)
	}
}

func TestARosterThatCannotBeReadIsNotAnEmptyOne(t *testing.T) {
	data := t.TempDir()
	if _, err := LoadRoster(data, "oslo"); err != nil {
		t.Fatalf("with no roster: %v", err)
	}
	check(t, os.Mkdir(filepath.Join(data, rosterFile), 0o700)) // Even root cannot read that.
	if _, err := LoadRoster(data, "oslo"); err == nil {
		t.Error("the node would start")
	}
}

func TestADamagedLineCostsOneMember(t *testing.T) {
	data := t.TempDir()
	path := filepath.Join(data, rosterFile)
	middle := netip.MustParseAddrPort("10.0.0.7:7400")
	if err := WriteRoster(data, "oslo", membership.Record{Members: []wire.Addr{members[0], middle, members[1]}}); err != nil {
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
	if err := WriteRoster(data, "a", membership.Record{Members: voters, Unconfirmed: voters}); err != nil {
		t.Fatal(err)
	}
	if got := ReadRoster(data, "a"); len(got.Members) != 1 || len(got.Unconfirmed) != 1 || got.Unconfirmed[0] != addr {
		t.Errorf("it is read as %+v", got)
	}
}

func TestARosterKeepsWhoIsAwayAndHowItsNodeMoved(t *testing.T) {
	data := t.TempDir()
	record := membership.Record{Members: members, Stopped: true, Moved: wire.Move{From: members[1], Edition: 7, Copied: true}}
	record.Edition.Away.Add(
		wire.Absentee{Addr: members[0], Edition: 1 << 40, Vanished: true, Restored: true, Doubtful: true}, wire.Absentee{Addr: members[1], Retired: true})
	check(t, WriteRoster(data, "oslo", record))
	if got := ReadRoster(data, "oslo"); !reflect.DeepEqual(got, record) {
		t.Errorf("got %+v, want %+v", got, record)
	}
}

func TestACopyOfARosterIsKnownForOne(t *testing.T) {
	data := t.TempDir()
	if vfs.Birthmark(data) == "" {
		t.Skip("this filesystem does not say when files were made")
	}
	save := func() { check(t, WriteRoster(data, "oslo", membership.Record{Members: members})) }
	save()
	backup := t.TempDir()
	check(t, os.CopyFS(backup, os.DirFS(data)))
	check(t, os.Chmod(filepath.Join(data, rosterFile), 0o640))
	check(t, os.Rename(data, data+"-renamed"))
	data += "-renamed"
	if original, copied := ReadRoster(data, "oslo").Copied, ReadRoster(backup, "oslo").Copied; original || !copied {
		t.Errorf("the original counts as a copy: %t; the backup does: %t", original, copied)
	}

	if !ReadRoster(data, "oslo").Interrupted {
		t.Error("its node counts as having stopped")
	}

	save()
	text, err := os.ReadFile(filepath.Join(backup, rosterFile))
	check(t, err)
	check(t, os.WriteFile(filepath.Join(data, rosterFile), text, 0o600))
	if !ReadRoster(data, "oslo").Copied {
		t.Error("a backup that was written over the file counts as the original")
	}
}

func TestACopyOfAnEarlierBuildsRosterIsKnownByItsTimes(t *testing.T) {
	data := t.TempDir()
	if vfs.Birthmark(data) == "" {
		t.Skip("this filesystem does not say when files were made")
	}
	path := filepath.Join(data, rosterFile)
	check(t, os.WriteFile(path, []byte("kettle roster 1 \"oslo\"\n"+checked(members[0].String())+"\n"), 0o600))
	if got := ReadRoster(data, "oslo"); got.Copied || got.Interrupted {
		t.Errorf("the original is read as %+v", got)
	}
	check(t, os.Chtimes(path, time.Time{}, time.Now().Add(-time.Hour)))
	if !ReadRoster(data, "oslo").Copied {
		t.Error("the copy counts as the original")
	}
}

func TestARosterThatCannotBeGivenItsNewVotersIsNotTrusted(t *testing.T) {
	data := t.TempDir()
	last := membership.Record{Members: members[:1], Voteless: members[1:], Edition: wire.Edition{Number: 7, Peak: 2}, Stopped: true}
	check(t, WriteRoster(data, "oslo", last))
	draft := filepath.Join(data, rosterFile+".new")
	check(t, os.Mkdir(draft, 0o700)) // No new file can be written.
	if WriteRoster(data, "oslo", membership.Record{Members: members[:1]}) == nil || !reflect.DeepEqual(ReadRoster(data, "oslo"), last) {
		t.Errorf("after it has missed only a departure, it is %+v", ReadRoster(data, "oslo"))
	}
	for range 2 {
		_ = WriteRoster(data, "oslo", membership.Record{Members: members})
		if got := ReadRoster(data, "oslo"); len(got.Members) != 2 || !got.Copied || got.Edition != (wire.Edition{}) {
			t.Errorf("after it has missed a return, it is %+v", got)
		}
	}
	check(t, os.Remove(draft))
	check(t, WriteRoster(data, "oslo", last))
	if got := ReadRoster(data, "oslo"); !reflect.DeepEqual(got, last) {
		t.Errorf("once the disk works, it is %+v", got)
	}
}

func TestARosterIsSavedOnAFullDisk(t *testing.T) {
	data := t.TempDir()
	check(t, WriteRoster(data, "oslo", membership.Record{Members: members[:1]}))
	check(t, os.Symlink("/dev/full", filepath.Join(data, rosterFile+".new")))
	for i := range 4 {
		record := membership.Record{Members: members[:2-i%2], Edition: wire.Edition{Number: uint64(i + 1)}, Stopped: true}
		check(t, WriteRoster(data, "oslo", record))
		if got := ReadRoster(data, "oslo"); !reflect.DeepEqual(got, record) {
			t.Errorf("it is %+v, not %+v", got, record)
		}
	}
}

// passesForTheOriginal restores a backup in place after some writes, each of which finds the disk full or not.
func passesForTheOriginal(t *testing.T, full ...bool) bool {
	t.Helper()
	data := t.TempDir()
	if vfs.Birthmark(data) == "" {
		t.Skip("this filesystem does not say when files were made")
	}
	path := filepath.Join(data, rosterFile)
	check(t, WriteRoster(data, "oslo", membership.Record{Members: members[:1]}))
	backup, err := os.ReadFile(path)
	check(t, err)
	check(t, os.Link(path, path+".kept")) // Or a new file could get its number within one tick of the clock.
	for _, full := range full {
		if check(t, os.RemoveAll(path+".new")); full {
			check(t, os.Symlink("/dev/full", path+".new"))
		}
		check(t, WriteRoster(data, "oslo", membership.Record{Members: members}))
	}
	check(t, os.WriteFile(path, backup, 0o600))
	return !ReadRoster(data, "oslo").Copied
}

func TestABackupIsRecognisedAfterWritesOnAFullDisk(t *testing.T) {
	for _, full := range [][]bool{{true}, {true, false, true}, {true, false, true, true}, {true, true, false, true}} {
		if passesForTheOriginal(t, full...) {
			t.Errorf("the backup passes for the original, if that the disk was full at each write is %v", full)
		}
	}
}

func TestABackupIsRecognisedOnADiskThatHasBeenFullSince(t *testing.T) {
	var bug error
	if passesForTheOriginal(t, true, true) {
		bug = errors.New("the backup passes for the original")
	}
	knownissue.Expect(t, bug)
}

func TestAFullDiskKeepsTheRoomOfItsOldRoster(t *testing.T) {
	data := t.TempDir()
	path := filepath.Join(data, rosterFile)
	check(t, WriteRoster(data, "oslo", membership.Record{Members: members[:1]}))
	old, err := os.Stat(path)
	check(t, err)
	check(t, os.Symlink("/dev/full", path+".new"))
	check(t, WriteRoster(data, "oslo", membership.Record{Members: members}))
	if next, err := os.Stat(path + spare); err != nil || !os.SameFile(old, next) || next.Size() != old.Size() {
		t.Errorf("the old roster is not the spare: %v", err)
	}
}
