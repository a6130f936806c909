package record_test

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/storage/record"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/internal/storage/vfs/vfstest"
)

const (
	folder = "/records"
	path   = folder + "/note"
	absent = ""
	cuts   = 40
)

type place func(vfs.FS, string) record.File[string]

func forBothKinds(t *testing.T, test func(*testing.T, place)) {
	t.Run("once", func(t *testing.T) { test(t, record.At[string]) })
	t.Run("twice", func(t *testing.T) { test(t, record.Twice[string]) })
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newDisk(t *testing.T) *vfstest.FS {
	disk := vfstest.New()
	check(t, record.MakeFolder(disk, folder))
	return disk
}

// history is a record's values in turn. They span several sectors, and grow and shrink.
var history = []string{strings.Repeat("a", 2000), "b", strings.Repeat("c", 5000), absent, "d"}

func set(file record.File[string], value string) error {
	if value == absent {
		return file.Remove()
	}
	return file.Save(value)
}

func load(t *testing.T, file record.File[string]) string {
	t.Helper()
	value, err := file.Load()
	if !errors.Is(err, fs.ErrNotExist) {
		check(t, err)
	}
	return value
}

// survivors returns what a record holds after each of many power cuts.
func survivors(t *testing.T, disk *vfstest.FS, at place) (values []string) {
	t.Helper()
	for seed := range uint64(cuts) {
		values = append(values, load(t, at(disk.Crash(seed), path)))
	}
	return values
}

func checkSurvivors(t *testing.T, disk *vfstest.FS, at place, when string, allowed ...string) {
	t.Helper()
	for seed, value := range survivors(t, disk, at) {
		if !slices.Contains(allowed, value) {
			t.Fatalf("a power cut %s, with seed %d, left %.5q; want one of %.5q", when, seed, value, allowed)
		}
	}
}

func TestAPowerCutAtEveryStepLeavesTheOldValueOrTheNew(t *testing.T) {
	forBothKinds(t, func(t *testing.T, at place) {
		disk, old := newDisk(t), absent
		for _, value := range history {
			disk.SetHook(func(op vfstest.Op) error {
				checkSurvivors(t, disk, at, fmt.Sprint("before ", op), old, value)
				return nil
			})
			check(t, set(at(disk, path), value))
			checkSurvivors(t, disk, at, "after the change", value)
			old = value
		}
	})
}

func TestAValueThatWasLoadedAfterAKillSurvivesAPowerCut(t *testing.T) {
	forBothKinds(t, func(t *testing.T, at place) {
		disk := newDisk(t)
		check(t, at(disk, path).Save("old"))
		disk.SetHook(func(op vfstest.Op) error {
			restarted := disk.Kill()
			checkSurvivors(t, restarted, at, fmt.Sprint("after a kill before ", op), load(t, at(restarted, path)))
			check(t, at(restarted, path).Save("z"))
			checkSurvivors(t, restarted, at, "after a save over what the kill left", "z")
			return nil
		})
		check(t, at(disk, path).Save(history[0]))
	})
}

func TestNoFailureOfASavePassesInSilence(t *testing.T) {
	forBothKinds(t, func(t *testing.T, at place) {
		for failing := 1; ; failing++ {
			disk, steps := newDisk(t), 0
			check(t, at(disk, path).Save("old"))
			disk.SetHook(func(vfstest.Op) error {
				if steps++; steps == failing {
					return syscall.ENOSPC
				}
				return nil
			})
			err := at(disk, path).Save("new")
			if steps < failing {
				check(t, err)
				return
			}
			if !errcode.Is(err, errcode.NoSpace) {
				t.Fatalf("a save whose step %d found no room gave %v", failing, err)
			}
			checkSurvivors(t, disk, at, "after a failed save", "old", "new")
		}
	})
}

func TestDamageAbsenceAndAFailedReadAreToldApart(t *testing.T) {
	classify := func(disk vfs.FS) string {
		switch _, err := record.At[string](disk, path).Load(); {
		case err == nil:
			return "intact"
		case errors.Is(err, fs.ErrNotExist):
			return "absent"
		case errors.Is(err, record.ErrDamaged):
			return "damaged"
		default:
			return "unreadable"
		}
	}
	expect := func(disk vfs.FS, after, want string) {
		t.Helper()
		if got := classify(disk); got != want {
			t.Errorf("after %s the record is %s; want %s", after, got, want)
		}
	}
	disk := newDisk(t)
	expect(disk, "nothing", "absent")
	check(t, record.At[string](disk, path).Save("value"))
	info, err := disk.Stat(path)
	check(t, err)
	for offset := range info.Size {
		rotten, cut := disk.Kill(), disk.Kill()
		check(t, rotten.Rot(path, offset))
		expect(rotten, fmt.Sprint("a flip in byte ", offset), "damaged")
		file, err := cut.Open(path, vfs.Update)
		check(t, err)
		check(t, file.Truncate(offset))
		expect(cut, fmt.Sprint("a cut at byte ", offset), "damaged")
	}
	for _, verb := range []string{"Open", "ReadAt"} {
		disk.SetHook(func(op vfstest.Op) error { return map[string]error{verb: syscall.EIO}[op.Verb] })
		expect(disk, "a failed "+verb, "unreadable")
	}
	disk.SetHook(nil)
	expect(disk, "the disk has recovered", "intact")
}

func TestEitherCopyMendsTheOther(t *testing.T) {
	for name, spoil := range map[string]func(*vfstest.FS, string) error{
		"rot":      func(disk *vfstest.FS, name string) error { return disk.Rot(name, 12) },
		"deletion": (*vfstest.FS).Remove,
	} {
		disk := newDisk(t)
		file := record.Twice[string](disk, path)
		check(t, file.Save("value"))
		for _, victim := range []string{path, path + ".copy", path} {
			check(t, spoil(disk, victim))
			if got := load(t, file); got != "value" {
				t.Fatalf("after the %s of %s the record is %q", name, victim, got)
			}
		}
	}
}

func TestACopyThatCannotBeReadIsNotCalledDamaged(t *testing.T) {
	disk := newDisk(t)
	file := record.Twice[string](disk, path)
	check(t, file.Save("value"))
	check(t, disk.Rot(path, 12))
	disk.SetHook(func(op vfstest.Op) error { return map[string]error{path + ".copy": syscall.EIO}[op.Name] })
	if _, err := file.Load(); !errors.Is(err, syscall.EIO) {
		t.Fatalf("got %v; want the failed read", err)
	}
}

func TestAFullDiskGivesAndRemovesARecord(t *testing.T) {
	forBothKinds(t, func(t *testing.T, at place) {
		disk := newDisk(t)
		file := at(disk, path)
		check(t, file.Save("old"))
		disk.SetFree(0)
		if err := file.Save("new"); !errcode.Is(err, errcode.NoSpace) || load(t, file) != "old" {
			t.Fatalf("the save gave %v, and left %q", err, load(t, file))
		}
		check(t, file.Remove())
		if left, _ := disk.List(folder); len(left) > 0 {
			t.Fatalf("%v is left", left)
		}
	})
}

func TestATypeMayGainFields(t *testing.T) {
	type earlier struct{ A int }
	type later struct{ A, B int }
	disk := newDisk(t)
	check(t, record.At[later](disk, path).Save(later{1, 2}))
	old, err := record.At[earlier](disk, path).Load()
	check(t, err)
	check(t, record.At[earlier](disk, path).Save(old))
	if got, err := record.At[later](disk, path).Load(); err != nil || got != (later{A: 1}) {
		t.Fatalf("got %v, %v", got, err)
	}
}

func TestAFolderNamesEachRecordOnceAndTheFormatIsFixed(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "records")
	if names, err := record.Names(vfs.OS{}, dir); err != nil || len(names) > 0 {
		t.Fatalf("a missing folder has %v, %v", names, err)
	}
	check(t, record.MakeFolder(vfs.OS{}, dir))
	for _, name := range []string{"a", "a-b", "c"} {
		check(t, record.Twice[[]int](vfs.OS{}, filepath.Join(dir, name)).Save([]int{1, 2}))
	}
	check(t, os.Remove(filepath.Join(dir, "c")))
	check(t, os.WriteFile(filepath.Join(dir, "d.new"), nil, 0o600))
	if names, err := record.Names(vfs.OS{}, dir); err != nil || !slices.Equal(names, []string{"a", "a-b", "c"}) {
		t.Errorf("the folder has %v, %v", names, err)
	}
	if text, err := os.ReadFile(filepath.Join(dir, "a")); string(text) != "088b50bf [1,2]\n" {
		t.Errorf("the file holds %q, %v", text, err)
	}
}
