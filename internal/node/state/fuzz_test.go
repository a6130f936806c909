package state

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/membership"
	records "github.com/kettle-swarm/kettle/internal/storage/record"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func withChecksums(text string) (lines []byte) {
	for line := range strings.SplitSeq(text, "\n") {
		lines = records.AppendLine(lines, line)
	}
	return lines
}

// FuzzRoster checks that a node can start from any roster, and can pass it on. Its members would hang up on a
// heartbeat that they find malformed.
func FuzzRoster(f *testing.F) {
	f.Add("10.0.0.1:7400\n[fe80::1%eth0]:7400\ndead 10.0.0.2:7400\n")
	f.Add(wiretest.Addr(0).String() + "\ndead " + wiretest.Addr(0).String() + "\n0.0.0.0:0\n10.0.0.1:74")
	f.Add("[fe80::1%eth" + string(make([]byte, 40)) + "0]:7400\n")
	data := f.TempDir()
	f.Fuzz(func(t *testing.T, text string) {
		check(t, os.WriteFile(filepath.Join(data, rosterFile), withChecksums(`kettle roster 4 "a"`+"\n"+text), 0o600))
		record := ReadRoster(data, "a")
		_, err := wiretest.RoundTrip(&wire.Heartbeat{Interval: time.Second, Joined: record.Members, Gone: record.Dead})
		check(t, err)

		now := time.Unix(1e9, 0)
		cfg := membership.Config{Self: wiretest.Addr(0), Name: "a", DeadAfter: time.Second, SplitWait: 2 * time.Second}
		election := membership.NewElection(now, cfg, new(wiretest.Dialer), record)
		for range 20 {
			now = now.Add(500 * time.Millisecond)
			election.Tick(now)
		}

		check(t, WriteRoster(vfs.OS{}, data, "a", record))
		again := ReadRoster(data, "a")
		if !slices.Equal(again.Members, record.Members) || !slices.Equal(again.Dead, record.Dead) {
			t.Fatalf("%v was saved as %v", record, again)
		}
	})
}

// FuzzReceipts checks that whatever is read can be reported to a coordinator, and saved again.
func FuzzReceipts(f *testing.F) {
	key := wiretest.Key(1, 8).String()
	f.Add(key + " 100\n" + key + " -1\n" + key + " 99999999999999999999\n")
	data := f.TempDir()
	f.Fuzz(func(t *testing.T, text string) {
		check(t, os.WriteFile(filepath.Join(data, "receipts"), withChecksums(text), 0o600))
		receipts := ReadReceipts(vfs.OS{}, data)
		for key, spent := range receipts {
			_, err := wiretest.RoundTrip(&wire.Report{Holdings: []wire.Holding{{Key: key, Spent: spent}}})
			check(t, err)
		}
		check(t, WriteReceipts(vfs.OS{}, data, receipts))
		if again := ReadReceipts(vfs.OS{}, data); !maps.Equal(again, receipts) {
			t.Fatalf("%v was saved as %v", receipts, again)
		}
	})
}
