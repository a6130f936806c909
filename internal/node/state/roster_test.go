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
	"github.com/kettle-swarm/kettle/internal/wire"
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
	record := membership.Record{Members: members[:1], Voteless: members[1:], Edition: wire.Edition{Number: 1 << 40, Peak: 9}}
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
