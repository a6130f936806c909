package convert

import (
	"errors"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/node/state"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/internal/wire"
)

func TestKeepersAndMachinesThatAreAwayEnterTheDirectory(t *testing.T) {
	at := netip.MustParseAddrPort
	want := []wire.MachineRecord{
		{Addr: at("10.0.0.1:7400"), Keeps: 5},
		{Addr: at("10.0.0.2:7400"), Keeps: 6, Absence: wire.Away, Sole: true, Description: wire.Description{Labels: ",a=lasting,b=c"}},
		{Addr: at("10.0.0.3:7400"), Absence: wire.Away, Spot: true},
		{Addr: at("10.0.0.1:7400"), Keeps: 7, Absence: wire.Displaced, Sole: true, Spot: true},
	}
	var whole string
	for _, entry := range []string{
		`kettle roster 3 "oslo"`, "edition 9 4", "10.0.0.1:7400", "keeps 10.0.0.1:7400 5", "away 10.0.0.2:7400 6 lasting labels,a=lasting,b=c",
		"away 10.0.0.3:7400 18446744073709551615", "away 10.0.0.1:7400 7 displaced", "more away",
	} {
		whole += rosterLine(entry) + "\n"
	}
	for name, c := range map[string]struct {
		text    string
		edition uint64
	}{
		"whole": {whole, 9}, "outdated": {strings.TrimSuffix(whole, "\n"), 0}, "damaged": {whole + "away 10.0.0.4:7400 8\t00000000\n", 0},
	} {
		data := t.TempDir()
		if err := os.WriteFile(filepath.Join(data, "roster"), []byte(c.text), 0o600); err != nil {
			t.Fatal(err)
		}
		for range 2 {
			if err := convertMachinesFrom(Folder{Data: data, FS: vfs.OS{}}, 4); err != nil {
				t.Fatal(err)
			}
			got := state.ReadRoster(data, "oslo")
			if !slices.Equal(got.Machines, want) || !got.Edition.Unnamed || len(got.Members) != 1 || got.Edition.Number != c.edition {
				t.Errorf("a roster that is %s is read as %+v", name, got)
			}
		}
	}
}

// `pin --all` does not wait for a spot machine.
func TestAMachineThatWasAwayBeforeRostersHadKindsCountsAsLasting(t *testing.T) {
	for format, lines := range map[int][]string{
		2: {`kettle roster 2 "oslo"`, "edition 9 4", "away 10.0.0.2:7400"},
		3: {`kettle roster 3 "oslo"`, "edition 9 4", "away 10.0.0.2:7400 6"},
	} {
		f := Folder{Data: t.TempDir(), FS: vfs.OS{}}
		var text string
		for _, entry := range lines {
			text += rosterLine(entry) + "\n"
		}
		if err := errors.Join(os.WriteFile(filepath.Join(f.Data, "roster"), []byte(text), 0o600), convertRoster(f), convertMachinesFrom(f, format)); err != nil {
			t.Fatal(err)
		}
		if got := state.ReadRoster(f.Data, "oslo").Machines; len(got) != 1 || got[0].Absence != wire.Away || got[0].Spot {
			t.Errorf("from format %d the machines are %+v", format, got)
		}
	}
}
