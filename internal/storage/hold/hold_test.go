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
	check(t, os.WriteFile(path, bytes.Replace(text, []byte(`"until":"2`), []byte(`"until":"0`), 1), 0o600))

	var log strings.Builder
	open(data, slog.NewTextHandler(&log, nil)).List()
	if held, err := os.ReadFile(filepath.Join(data, folder, entry.Path)); string(held) != content {
		t.Errorf("the held file: %q, %v", held, err)
	}
	if !strings.Contains(log.String(), "damaged") {
		t.Errorf("the log is %q", &log)
	}
}
