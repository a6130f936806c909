package storage

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/internal/storage/vfs/vfstest"
)

func marker(version string, copies int) []byte {
	return []byte(strings.Repeat("kettle store format "+version+"\n", copies))
}

// flips returns a text with each of its bits flipped in turn.
func flips(text []byte) (damaged [][]byte) {
	for bit := range 8 * len(text) {
		damaged = append(damaged, bytes.Clone(text))
		damaged[bit][bit/8] ^= 1 << (bit % 8)
	}
	return damaged
}

func TestADamagedFormatIsMendedAndCostsNoData(t *testing.T) {
	dir := t.TempDir()
	path, store := filepath.Join(dir, "format"), openStore(t, vfs.OS{}, dir)
	small.write(t, openFile(t, store, small.key), 1)
	check(t, store.Close())

	// The first stores had one line.
	for _, text := range slices.Concat(flips(marker("1", 3)), flips(marker("2", 3)), flips(marker("3", 3)), flips(marker("4", 3)), flips(marker("5", 3)),
		[][]byte{marker("1", 3), marker("1", 1), marker("9", 1), marker("2", 4), nil}) {
		check(t, os.WriteFile(path, text, 0o600))
		if check(t, store.checkFormat(dir)); !store.Raised() {
			check(t, store.RaiseFormat())
		}
		if now, err := os.ReadFile(path); !bytes.Equal(now, marker("5", 3)) {
			t.Fatalf("%q became %q (%v)", text, now, err)
		}
	}
	edit(t, path, func(text []byte) []byte { return bytes.Replace(text, []byte("3"), []byte("9"), 1) })
	small.expect(t, openFile(t, openStore(t, vfs.OS{}, dir), small.key), 1)
}

func TestALaterFormatIsRefusedEvenIfItIsDamaged(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, "format")
	for _, text := range append(flips(marker("6", 3)), marker("6", 3), marker("10", 3)) {
		check(t, os.WriteFile(path, text, 0o600))
		wantProblem(t, (&Store{fs: vfs.OS{}}).checkFormat(dir), errcode.Disk)
		if now, err := os.ReadFile(path); !bytes.Equal(now, text) {
			t.Fatalf("%q became %q (%v)", text, now, err)
		}
	}
}

func TestAnEarlierFormatIsRememberedUntilItIsConverted(t *testing.T) {
	for text, from := range map[string]int{
		string(marker("1", 3)): 1, string(marker("2", 3)): 2, "unreadable": 2, string(marker("3", 3)): 3,
		string(marker("4", 3)): 4,
	} {
		dir := t.TempDir()
		path := filepath.Join(dir, "format")
		start := func(want int) *Store {
			t.Helper()
			store := openStore(t, vfs.OS{}, dir)
			if !store.Raised() {
				check(t, store.RaiseFormat())
			}
			if now, err := os.ReadFile(path); agreedVersion(string(now)) != Format || store.ConvertFrom() != want {
				t.Errorf("%q became %q (%v), to be converted from %d and not %d", text, now, err, store.ConvertFrom(), want)
			}
			return store
		}
		check(t, start(Format).Close())
		check(t, os.WriteFile(path, []byte(text), 0o600))
		check(t, openStore(t, vfs.OS{}, dir).Close())
		if now, _ := os.ReadFile(path); string(now) != text {
			t.Errorf("opening the store has changed %q to %q", text, now)
		}
		check(t, start(from).Close())
		store := start(from)
		check(t, store.Converted())
		check(t, store.Close())
		start(Format)
	}
}

// failedStat fails every Stat of the files whose names start so.
type failedStat struct {
	vfs.FS
	start string
}

func (f failedStat) Stat(name string) (vfs.Info, error) {
	if strings.HasPrefix(filepath.Base(name), f.start) {
		return vfs.Info{}, syscall.EIO
	}
	return f.FS.Stat(name)
}

func TestNoFailedReadChangesWhatAFolderIsConvertedFrom(t *testing.T) {
	for _, c := range []struct {
		text []byte
		from int
		// raised is set if a conversion was cut off.
		raised bool
	}{{marker("1", 3), 1, false}, {marker("1", 3), 1, true}, {marker("4", 3), 4, false}, {marker("5", 3), 5, false}, {[]byte("damaged"), 2, false}} {
		for _, failing := range []string{"format", "content", "upgrading"} {
			fake := vfstest.New()
			check(t, openStore(t, fake, dataDir).Close())
			file, err := fake.Open(filepath.Join(dataDir, "format"), vfs.Update)
			check(t, err)
			check(t, errors.Join(rewrite(file, string(c.text)), file.Close()))
			if c.raised {
				store := openStore(t, fake, dataDir)
				check(t, errors.Join(store.RaiseFormat(), store.Close()))
			}
			fake.SetHook(func(op vfstest.Op) error {
				if op.Verb == "ReadAt" && filepath.Base(op.Name) == failing {
					return syscall.EIO
				}
				return nil
			})
			for attempt, disk := range []vfs.FS{failedStat{fake, failing}, fake} {
				store, err := Open(disk, dataDir)
				if err == nil && store.ConvertFrom() != c.from || err != nil && attempt > 0 {
					t.Errorf("after a failed read of %s, %q is not converted from %d (%v)", failing, c.text, c.from, err)
				}
				if fake.SetHook(nil); err == nil {
					check(t, store.Close())
				}
			}
		}
	}
}
