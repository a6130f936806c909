package state

import (
	"bytes"
	"net/netip"
	"os"
	"path/filepath"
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
