package hold

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestADamagedRecordIsReportedAndKeepsItsFolder(t *testing.T) {
	data := t.TempDir()
	d, _, put := begin(t, data, Terms{For: time.Hour})
	check(t, put())
	folder, _, err := d.Keep(t.Context())
	check(t, err)
	if !open(data, slog.DiscardHandler).Has(entry.Key) {
		t.Error("an intact record does not hold its file")
	}
	path := filepath.Join(d.hold.dir, recordName)
	text, err := os.ReadFile(path)
	check(t, err)
	for _, path := range []string{path, path + ".copy"} {
		check(t, os.WriteFile(path, bytes.Replace(text, []byte(`"until":"2`), []byte(`"until":"0`), 1), 0o600))
	}

	var log strings.Builder
	open(data, slog.NewTextHandler(&log, nil)).List()
	if held, err := os.ReadFile(filepath.Join(data, folder, entry.Path)); string(held) != content {
		t.Errorf("the held file: %q, %v", held, err)
	}
	if !strings.Contains(log.String(), "damaged") {
		t.Errorf("the log is %q", &log)
	}
}

func TestAStepOfTheWallClockDoesNotEndAHold(t *testing.T) {
	data := t.TempDir()
	d, _, file := kept(t, data, Terms{For: time.Hour})
	d.hold.Until = d.hold.Until.Add(-2 * time.Hour) // That is how the record looks once the clock has gone forward.
	check(t, d.hold.save(d.hold.record))
	holds := open(data, slog.DiscardHandler).List()
	if !exists(file) || len(holds) != 1 || time.Until(holds[0].Until) < 30*time.Minute {
		t.Errorf("the holds are %+v", holds)
	}
}

func TestAHoldOutlastsARestartOfItsMachineWhateverTheClockThenSays(t *testing.T) {
	for _, wall := range []time.Duration{-time.Hour, 5 * time.Hour, 9999 * time.Hour} {
		got, _ := term{Until: time.Now().Add(wall), Boot: "earlier", Uptime: 1, Most: 24 * time.Hour}.remeasured()
		if left := got.left().Round(time.Hour); left != 24*time.Hour || !got.isOfThisBoot() {
			t.Errorf("with %v to go by the wall clock, %v are left", wall, left)
		}
	}
}

func TestRestartsOfItsMachineDoNotKeepAHoldForEver(t *testing.T) {
	old := newTerm(22 * time.Hour)
	old.Most += 2 * time.Hour
	if got, save := old.remeasured(); !save || got.Most > 22*time.Hour {
		t.Errorf("a restart would leave it %v", got.Most)
	}
}
