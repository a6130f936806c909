package hold

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
)

func TestAnEmptyFileAppearsOnlyOnceItsFolderIsWhole(t *testing.T) {
	files := []source.Entry{{Path: "step/_SUCCESS"}}
	s := open(t.TempDir(), slog.DiscardHandler)
	d, err := s.Begin(t.Context(), 1, source.Listing{Repo: "org/model", Files: files}, files, Terms{For: time.Hour})
	check(t, err)
	defer s.remove(filepath.Base(d.hold.dir))
	_, err = d.Put(t.Context(), files[0], os.DevNull, storage.Version{}, manifest.Hash{}, false)
	if check(t, err); d.Has(files[0]) {
		t.Error("it is there before the other files are known to be")
	}
	_, _, err = d.Keep(t.Context())
	if check(t, err); !d.Has(files[0]) {
		t.Error("it is missing")
	}
}
