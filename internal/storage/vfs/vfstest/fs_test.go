package vfstest

import (
	"bytes"
	"errors"
	"slices"
	"syscall"
	"testing"

	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// twoSectors returns a filesystem whose file /f durably has "o" at the start of
// two sectors, both since overwritten by "n".
func twoSectors(t *testing.T) (*FS, vfs.File) {
	m := New()
	f, err := m.Open("/f", vfs.Update)
	check(t, err)
	_, err = f.WriteAt(bytes.Repeat([]byte("o"), 2*vfs.SectorSize), 0)
	check(t, errors.Join(err, f.Sync(), m.SyncDir("/")))
	_, err = f.WriteAt(bytes.Repeat([]byte("n"), 2*vfs.SectorSize), 0)
	check(t, err)
	return m, f
}

func firstBytes(t *testing.T, m *FS) string {
	f, err := m.Open("/f", vfs.Read)
	check(t, err)
	data := make([]byte, 2*vfs.SectorSize)
	_, err = f.ReadAt(data, 0)
	check(t, err)
	return string([]byte{data[0], data[vfs.SectorSize]})
}

func outcomes(m *FS, look func(*FS) string) (seen []string) {
	for seed := range uint64(100) {
		seen = append(seen, look(m.Crash(seed)))
	}
	slices.Sort(seen)
	return slices.Compact(seen)
}

func TestCrashTearsOnlyUnsyncedWrites(t *testing.T) {
	m, f := twoSectors(t)
	look := func(m *FS) string { return firstBytes(t, m) }
	if got := outcomes(m.Kill(), look); !slices.Equal(got, []string{"nn", "no", "on", "oo"}) || look(m.Kill()) != "nn" {
		t.Errorf("before the sync: %v", got)
	}
	check(t, f.Sync())
	if got := outcomes(m, look); !slices.Equal(got, []string{"nn"}) {
		t.Errorf("after the sync: %v", got)
	}
}

func TestCrashLosesNamesIndependentlyAndRenamesWhole(t *testing.T) {
	m, _ := twoSectors(t)
	check(t, errors.Join(m.Rename("/f", "/g"), m.Mkdir("/d", 0o700)))
	got := outcomes(m, func(m *FS) (all string) {
		names, _ := m.List("/")
		for _, name := range names {
			all += name
		}
		return all
	})
	if !slices.Equal(got, []string{"df", "dg", "f", "g"}) {
		t.Errorf("outcomes: %v", got)
	}
}

func TestAFailedSyncLosesWritesSilently(t *testing.T) {
	m, f := twoSectors(t)
	m.SetHook(func(Op) error { return syscall.EIO })
	if err := f.Sync(); !errors.Is(err, syscall.EIO) {
		t.Fatal(err)
	}
	m.SetHook(nil)
	check(t, f.Sync())
	cached := firstBytes(t, m)
	f.Evict()
	if stored := firstBytes(t, m); cached != "nn" || stored != "oo" {
		t.Errorf("the cache had %q and the disk %q", cached, stored)
	}
}
