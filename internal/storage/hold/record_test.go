package hold

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

// kept makes a hold, and returns the paths of its record and its file.
func kept(t *testing.T, data string, terms Terms) (d *Draft, recordPath, file string) {
	d, _, put := begin(t, data, terms)
	check(t, put())
	folder, _, err := d.Keep(t.Context())
	check(t, err)
	d.Close()
	return d, filepath.Join(d.hold.dir, recordName), filepath.Join(data, folder, entry.Path)
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

func TestNoFlippedBitLosesAnythingOfARecord(t *testing.T) {
	data := t.TempDir()
	_, path, _ := kept(t, data, Terms{Volume: "/pod"})
	for _, path := range []string{path, path + ".copy"} {
		text, err := os.ReadFile(path)
		check(t, err)
		text[len(text)/2] ^= 1
		check(t, os.WriteFile(path, text, 0o600))
		if s := open(data, slog.DiscardHandler); !slices.Equal(s.Volumes(), []string{"/pod"}) || !s.Has(entry.Key) {
			t.Fatalf("with a bit of %s flipped, the volumes are %q", path, s.Volumes())
		}
	}
}

func TestAVolumeWithoutItsRecordLastsUntilTheDriverHasSpoken(t *testing.T) {
	for name, lose := range map[string]func(string) error{
		"deleted": os.Remove, "emptied": func(path string) error { return os.Truncate(path, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			data := t.TempDir()
			d, path, file := kept(t, data, Terms{Volume: "/pod"})
			id := filepath.Base(d.hold.dir)
			check(t, errors.Join(lose(path), lose(path+".copy")))
			var s *Set
			for range 2 { // Saving the record must not end the doubt.
				s = open(data, slog.DiscardHandler)
				check(t, s.EndTime(id))
				s.List()
			}
			check(t, s.RestoreVolumes(map[string][]string{id: {"/pod"}}))
			if s.List(); !exists(file) {
				t.Fatal("a mounted volume was emptied")
			}
			check(t, s.EndVolume("/pod"))
			if s.List(); exists(file) {
				t.Error("the hold outlasts its volume")
			}
		})
	}
}

func TestARecordThatCannotBeReadIsReadAgain(t *testing.T) {
	data := t.TempDir()
	d, path, _ := kept(t, data, Terms{For: 30 * 24 * time.Hour})
	check(t, errors.Join(os.Rename(path, path+".aside"), os.Remove(path+".copy")))
	check(t, os.Mkdir(path, 0o700))
	s := open(data, slog.DiscardHandler)
	s.List()
	check(t, os.Remove(path))
	check(t, os.Rename(path+".aside", path))
	if holds := s.List(); len(holds) != 1 || !holds[0].Until.Equal(d.hold.Until) || !s.Has(entry.Key) {
		t.Errorf("the holds are %+v", holds)
	}
}

func TestAPathOutlastsItsDeletedRecord(t *testing.T) {
	data := t.TempDir()
	_, path, file := kept(t, data, Terms{For: time.Hour})
	check(t, errors.Join(os.Remove(path), os.Remove(path+".copy")))
	open(data, slog.DiscardHandler).List()
	if !exists(file) {
		t.Error("the folder has been removed")
	}
}

func TestARecordThatIsDeletedUnderARunningNodeIsWrittenAgain(t *testing.T) {
	data := t.TempDir()
	d, path, _ := kept(t, data, Terms{For: 30 * 24 * time.Hour})
	check(t, errors.Join(os.Remove(path), os.Remove(path+".copy")))
	d.set.List()
	if holds := open(data, slog.DiscardHandler).List(); len(holds) != 1 || !holds[0].Until.Equal(d.hold.Until) {
		t.Errorf("the holds are %+v", holds)
	}
}

func TestAHoldThatWasNeverFinishedEndsAtTheNextStart(t *testing.T) {
	data := t.TempDir()
	d, _, put := begin(t, data, Terms{For: time.Hour})
	check(t, put())
	check(t, os.Mkdir(filepath.Join(data, Folder, "just-made"), 0o700))
	if holds := open(data, slog.DiscardHandler).List(); len(holds) != 0 || exists(d.hold.dir) {
		t.Errorf("the holds are %+v", holds)
	}
}
