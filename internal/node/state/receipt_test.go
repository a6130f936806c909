package state_test

import (
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/node/state"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

func TestReceiptsSurviveAndDamageCostsOnlyItsLine(t *testing.T) {
	data, kept, damaged := t.TempDir(), wiretest.Key(1, 8), wiretest.Key(2, 8)
	if got := state.ReadReceipts(vfs.OS{}, data); len(got) > 0 {
		t.Errorf("an empty folder has receipts %v", got)
	}
	want := map[source.Key]int64{kept: 100, damaged: 777}
	if err := state.WriteReceipts(vfs.OS{}, data, want); err != nil {
		t.Fatal(err)
	}
	if got := state.ReadReceipts(vfs.OS{}, data); !maps.Equal(got, want) {
		t.Errorf("read %v, want %v", got, want)
	}

	path := filepath.Join(data, "receipts")
	text, _ := os.ReadFile(path)
	if err := os.WriteFile(path, []byte(strings.Replace(string(text), " 777\n", " 778\n", 1)), 0o600); err != nil {
		t.Fatal(err)
	}
	delete(want, damaged)
	if got := state.ReadReceipts(vfs.OS{}, data); !maps.Equal(got, want) {
		t.Errorf("after damage, read %v, want %v", got, want)
	}
}
