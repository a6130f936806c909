package storage

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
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
	for _, text := range slices.Concat(flips(marker("1", 3)), flips(marker("2", 3)),
		[][]byte{marker("1", 3), marker("1", 1), marker("9", 1), marker("2", 4), nil}) {
		check(t, os.WriteFile(path, text, 0o600))
		check(t, store.checkFormat(dir))
		if now, err := os.ReadFile(path); !bytes.Equal(now, marker("2", 3)) {
			t.Fatalf("%q became %q (%v)", text, now, err)
		}
	}
	edit(t, path, func(text []byte) []byte { return bytes.Replace(text, []byte("2"), []byte("9"), 1) })
	small.expect(t, openFile(t, openStore(t, vfs.OS{}, dir), small.key), 1)
}

func TestALaterFormatIsRefusedEvenIfItIsDamaged(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, "format")
	for _, text := range append(flips(marker("3", 3)), marker("3", 3), marker("10", 3)) {
		check(t, os.WriteFile(path, text, 0o600))
		wantProblem(t, (&Store{fs: vfs.OS{}}).checkFormat(dir), errcode.Disk)
		if now, err := os.ReadFile(path); !bytes.Equal(now, text) {
			t.Fatalf("%q became %q (%v)", text, now, err)
		}
	}
}

func TestAnEarlierBuildIsKeptOutOfAFolderThatThisOneHasUsed(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, "format")
	check(t, os.WriteFile(path, marker("1", 3), 0o600))
	openStore(t, vfs.OS{}, dir)
	if now, err := os.ReadFile(path); agreedVersion(string(now)) == "1" || err != nil {
		t.Errorf("the format is still %q (%v)", now, err)
	}
}
