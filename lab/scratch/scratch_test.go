package scratch

import (
	"bytes"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestDamageHitsOnlyWhatItNames(t *testing.T) {
	seed := rand.Uint64()
	t.Log("seed", seed)
	random, disk := rand.New(rand.NewPCG(seed, 0)), Disk(t.TempDir())
	files := map[string][]byte{"content": make([]byte, 9000), "record": []byte("held: 1, 2, 3")}
	must(t, os.Mkdir(disk.Data(), 0o755))
	for name, data := range files {
		must(t, os.WriteFile(filepath.Join(disk.Data(), name), data, 0o444))
	}
	expect := func(content, record bool) {
		t.Helper()
		for name, intact := range map[string]bool{"content": content, "record": record} {
			if data, _ := os.ReadFile(filepath.Join(disk.Data(), name)); bytes.Equal(data, files[name]) != intact {
				t.Fatalf("%s: want intact = %v", name, intact)
			}
		}
	}
	isContent := func(_ string, size int64) bool { return size == 9000 }

	restore, err := disk.Snapshot()
	must(t, err)
	must(t, disk.Rot(isContent, random))
	expect(false, true)
	must(t, restore())
	expect(true, true)
	must(t, disk.DamageRecords(isContent, random))
	expect(true, false)
}

func TestFullDiskAndItsRemoval(t *testing.T) {
	dir, err := New(t.TempDir())
	must(t, err)
	defer func() {
		must(t, dir.Close())
		if _, err := os.Stat(dir.Path); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("the folder is still there: %v", err)
		}
	}()
	disk, err := dir.Disk("a-0", true)
	if errors.Is(err, fs.ErrPermission) && os.Getenv("CI") != "true" {
		t.Skip("mounting a disk needs root")
	}
	must(t, err)
	write := func() error { return os.WriteFile(disk.Folder("file"), make([]byte, 1<<20), 0o644) }
	free, err := disk.Fill()
	must(t, err)
	if err := write(); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("writing to a full disk: %v", err)
	}
	must(t, free())
	must(t, write())
}
