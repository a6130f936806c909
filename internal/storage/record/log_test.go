package record_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/storage/record"
	"github.com/kettle-swarm/kettle/internal/storage/vfs/vfstest"
)

const logPath = "/log"

// texts returns some numbered texts. Each is longer than a sector.
func texts(first, end int) (all []string) {
	for i := first; i < end; i++ {
		all = append(all, fmt.Sprintf("%0700d", i))
	}
	return all
}

func linesOf(texts []string) (lines []byte) {
	for _, text := range texts {
		lines = record.AppendLine(lines, text)
	}
	return lines
}

// readLog returns a log that has been read, its intact texts, and the count of its damaged lines.
func readLog(t *testing.T, fsys *vfstest.FS, reserve record.Reserve) (log *record.Log, intact []string, damaged int) {
	t.Helper()
	log = record.NewLog(fsys, logPath, reserve)
	lines, err := log.Read()
	succeed(t, err)
	for _, line := range lines {
		if line.Intact {
			intact = append(intact, string(line.Text))
		} else {
			damaged++
		}
	}
	return log, intact, damaged
}

func succeed(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func replaceLog(t *testing.T, log *record.Log, texts []string) {
	t.Helper()
	_, err := log.Replace(linesOf(texts))
	succeed(t, err)
}

func TestAPowerCutLosesNoAppendedLineAndSpoilsNoLaterOne(t *testing.T) {
	for _, reserve := range []record.Reserve{{}, {Tail: 4096}} {
		fsys, confirmed := vfstest.New(), 0
		fsys.SetHook(func(vfstest.Op) error {
			for seed := range uint64(8) {
				after := fsys.Crash(seed)
				log, intact, _ := readLog(t, after, reserve)
				if len(intact) < confirmed || !slices.Equal(intact[:confirmed], texts(0, confirmed)) {
					t.Fatalf("%d lines were confirmed, and some are not among the %d", confirmed, len(intact))
				}
				succeed(t, log.Append(linesOf([]string{"later"})))
				if _, intact, _ = readLog(t, after.Crash(seed), reserve); !slices.Contains(intact, "later") {
					t.Fatal("a torn line has spoilt the next")
				}
			}
			return nil
		})
		log := record.NewLog(fsys, logPath, reserve)
		for ; confirmed < 8; confirmed += 2 {
			lines := linesOf(texts(confirmed, confirmed+2))
			_, err := log.MakeRoom(len(lines))
			succeed(t, errors.Join(err, log.Append(lines)))
		}
	}
}

func TestAPowerCutLeavesTheOldLinesOrTheNewOnAFullDiskToo(t *testing.T) {
	for _, full := range []bool{false, true} {
		fsys, reserve := vfstest.New(), record.Reserve{Spare: true}
		log, version := record.NewLog(fsys, logPath, reserve), 0
		replaceLog(t, log, texts(0, 3))
		if full {
			fsys.SetFree(0)
		}
		fsys.SetHook(func(vfstest.Op) error {
			for seed := range uint64(8) {
				after := fsys.Crash(seed)
				live, _ := after.Stat(logPath)
				if spare, err := after.Stat(logPath + ".spare"); err == nil && spare.Inode == live.Inode {
					t.Fatal("after a power cut the log is its own spare, and would be written over in place")
				}
				_, intact, damaged := readLog(t, after, reserve)
				if damaged > 0 || !slices.Equal(intact, texts(version, version+3)) && !slices.Equal(intact, texts(version+1, version+4)) {
					t.Fatalf("after version %d, a power cut leaves %d lines and %d damaged ones", version, len(intact), damaged)
				}
			}
			return nil
		})
		for ; version < 5; version++ {
			replaceLog(t, log, texts(version+1, version+4))
		}
	}
}

func TestAnyFlippedBitDamagesALineAndInventsNone(t *testing.T) {
	want := []string{"one", "two two", "three"}
	for bit := range 8 * len(linesOf(want)) {
		fsys, lines := vfstest.New(), linesOf(want)
		lines[bit/8] ^= 1 << (bit % 8)
		_, err := record.NewLog(fsys, logPath, record.Reserve{}).Replace(lines)
		succeed(t, err)
		_, intact, damaged := readLog(t, fsys, record.Reserve{})
		invented := slices.ContainsFunc(intact, func(text string) bool { return !slices.Contains(want, text) })
		if damaged == 0 || len(intact) == 0 || invented {
			t.Errorf("%q is read as %q and %d damaged lines", lines, intact, damaged)
		}
	}
}

func TestTheTailTakesLinesOnAFullDisk(t *testing.T) {
	fsys, reserve := vfstest.New(), record.Reserve{Tail: 8 << 10}
	log := record.NewLog(fsys, logPath, reserve)
	replaceLog(t, log, nil)
	fsys.SetFree(0)
	if replaced, err := log.Replace(nil); replaced || !errcode.Is(err, errcode.NoSpace) {
		t.Errorf("a log with no tail has replaced one that had a tail (%v)", err)
	}
	var fullAt []int
	for i, text := range texts(0, 11) {
		if full, err := log.MakeRoom(len(text)); full && err == nil {
			fullAt = append(fullAt, i)
		}
		succeed(t, log.Append(linesOf([]string{text})))
	}
	if _, intact, _ := readLog(t, fsys.Crash(0), reserve); len(intact) != 11 || len(fullAt) == 0 || fullAt[0] != 5 {
		t.Errorf("%d lines were saved, and the disk was called full before the lines %v", len(intact), fullAt)
	}
}

func TestALogThatHasShrunkTakesNoLineUntilItIsReplaced(t *testing.T) {
	fsys := vfstest.New()
	log := record.NewLog(fsys, logPath, record.Reserve{})
	replaceLog(t, log, texts(0, 2))
	succeed(t, fsys.Remove(logPath))
	if err := log.Append(linesOf(texts(2, 3))); !errors.Is(err, record.ErrShrunk) {
		t.Errorf("got %v", err)
	}
	replaceLog(t, log, texts(0, 3))
	succeed(t, log.Append(linesOf(texts(3, 4))))
	if _, intact, damaged := readLog(t, fsys.Crash(0), record.Reserve{}); !slices.Equal(intact, texts(0, 4)) || damaged > 0 {
		t.Errorf("there are %d lines and %d damaged ones", len(intact), damaged)
	}
}

func TestSpoilingCostsOneLineAndNoRoom(t *testing.T) {
	fsys := vfstest.New()
	log := record.NewLog(fsys, logPath, record.Reserve{})
	replaceLog(t, log, []string{"first", "last"})
	fsys.SetFree(0)
	for range 10 {
		succeed(t, log.Spoil())
	}
	if _, intact, damaged := readLog(t, fsys.Crash(0), record.Reserve{}); strings.Join(intact, " ") != "first" || damaged != 1 {
		t.Errorf("got %q and %d damaged lines", intact, damaged)
	}
}

func TestALogThatCannotBeReadIsNoEmptyOne(t *testing.T) {
	fsys := vfstest.New()
	log := record.NewLog(fsys, logPath, record.Reserve{})
	replaceLog(t, log, texts(0, 1))
	fsys.SetHook(func(vfstest.Op) error { return syscall.EIO })
	if _, err := log.Read(); !errcode.Is(err, errcode.Disk) {
		t.Errorf("got %v", err)
	}
}
