package state

import (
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
	text := "kettle roster 1 \"oslo\"\n10.0.0.1:7400\n10.0.\x00\n[fd00::2]:7400\n"
	if err := os.WriteFile(filepath.Join(data, rosterFile), []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	if got := ReadRoster(data, "oslo").Members; !slices.Equal(got, members) {
		t.Errorf("got %v, want %v", got, members)
	}
}
