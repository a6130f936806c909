package tablelog_test

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"syscall"
	"testing"

	"github.com/kettle-swarm/kettle/internal/core/names"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/storage/tablelog"
	"github.com/kettle-swarm/kettle/internal/storage/vfs/vfstest"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	data = "/"
	path = "/names/table"
)

// records returns those of the entries from first to last. Each is longer than a sector.
func records(first, last uint64) (all [][]byte) {
	for i := first; i <= last; i++ {
		all = append(all, fmt.Appendf(nil, "%0700d", i))
	}
	return all
}

// write takes a log from one index to another.
func write(from, to uint64) names.Write {
	voter := wire.Voter{Machine: 1, Addr: netip.MustParseAddrPort("10.0.0.1:7400")}
	latest := wire.Proposal{Position: wire.Position{Founding: 1, Index: to}, Register: wire.Register{ID: 7, Voters: []wire.Voter{voter}}}
	all := records(from+1, to)
	return names.Write{Records: all, Least: all, Note: names.Note{Machine: 1, Latest: latest}}
}

func compaction(from, to uint64) names.Write {
	w := write(from, to)
	w.All = records(1, to)
	return w
}

// open returns a log and its index, which must be at least confirmed, and must have all its records.
func open(t *testing.T, fsys *vfstest.FS, confirmed uint64) (*tablelog.Log, uint64) {
	t.Helper()
	log, stored, err := tablelog.Open(fsys, data)
	if err != nil {
		t.Fatal(err)
	}
	index := stored.Note.Latest.Position.Index
	if index > 0 && len(stored.Note.Latest.Register.Voters) != 1 {
		t.Fatalf("the log has lost its register: %+v", stored.Note)
	}
	if index < confirmed {
		t.Fatalf("index %d was confirmed, and the log has %d", confirmed, index)
	}
	for i, want := range records(1, index) {
		if !slices.ContainsFunc(stored.Records, func(got []byte) bool { return string(got) == string(want) }) {
			t.Fatalf("the log claims index %d without record %d", index, i+1)
		}
	}
	return log, index
}

func save(t *testing.T, log *tablelog.Log, w names.Write) {
	t.Helper()
	if err := log.Save(w); err != nil {
		t.Fatal(err)
	}
}

var history = []names.Write{write(0, 2), write(2, 5), compaction(5, 6), write(6, 6), write(6, 9)}

// Each survivor is written to and cut again, since a torn tail must not spoil what follows it.
func TestAPowerCutLosesNothingThatWasSaved(t *testing.T) {
	fsys := vfstest.New()
	var confirmed uint64
	cuts := 0
	fsys.SetHook(func(vfstest.Op) error {
		for seed := range uint64(12) {
			after := fsys.Crash(seed)
			log, index := open(t, after, confirmed)
			save(t, log, write(index, index+2))
			open(t, after.Crash(seed), index+2)
			cuts++
		}
		return nil
	})
	log, _ := open(t, fsys, 0)
	for _, w := range history {
		save(t, log, w)
		confirmed = w.Note.Latest.Position.Index
	}
	open(t, fsys.Crash(0), 9)
	if cuts < 200 {
		t.Errorf("the power was cut only %d times", cuts)
	}
}

func TestWhatAKilledDaemonLeftIsDurableOnceItHasBeenRead(t *testing.T) {
	fsys := vfstest.New()
	fsys.SetHook(func(vfstest.Op) error {
		after := fsys.Kill()
		_, index := open(t, after, 0)
		for seed := range uint64(8) {
			open(t, after.Crash(seed), index)
		}
		return nil
	})
	log, _ := open(t, fsys, 0)
	for _, w := range history {
		save(t, log, w)
	}
}

func TestAWriteThatFailsAtAnyStepMayBeRepeated(t *testing.T) {
	for failing, failed := 0, true; failed; failing++ {
		fsys := vfstest.New()
		log, _ := open(t, fsys, 0)
		steps := 0
		failed = false
		fsys.SetHook(func(vfstest.Op) error {
			if steps++; steps == failing+1 {
				failed = true
				return syscall.EIO
			}
			return nil
		})
		for _, w := range history {
			if log.Save(w) != nil {
				w.All = records(1, w.Note.Latest.Position.Index)
				save(t, log, w)
			}
			open(t, fsys.Crash(uint64(failing)), w.Note.Latest.Position.Index)
		}
	}
}

func TestDamageMakesAnOlderDiskAndKeepsTheOtherRecords(t *testing.T) {
	fsys := vfstest.New()
	log, _ := open(t, fsys, 0)
	save(t, log, write(0, 1))
	save(t, log, write(1, 4))
	if err := fsys.Rot(path, 2000); err != nil {
		t.Fatal(err)
	}
	_, stored, err := tablelog.Open(fsys, data)
	if err != nil || stored.Note.Latest.Position.Index != 1 || len(stored.Records) != 3 {
		t.Errorf("got index %d with %d records, and %v", stored.Note.Latest.Position.Index, len(stored.Records), err)
	}
}

func TestAFullDiskStillTakesChanges(t *testing.T) {
	fsys := vfstest.New()
	log, _ := open(t, fsys, 0)
	save(t, log, write(0, 1))
	fsys.SetFree(0)
	index := uint64(1)
	err := log.Save(compaction(1, 2))
	for ; err == nil || errors.Is(err, names.ErrFull); err = log.Save(write(index, index+1)) {
		index++
	}
	if !errcode.Is(err, errcode.NoSpace) || index < 50 {
		t.Errorf("after %d changes: %v", index, err)
	}
	open(t, fsys.Crash(0), index)
}

func TestALogThatWasRemovedIsWrittenAnew(t *testing.T) {
	fsys := vfstest.New()
	log, _ := open(t, fsys, 0)
	save(t, log, write(0, 3))
	if err := errors.Join(fsys.Remove(path), fsys.Remove("/names")); err != nil {
		t.Fatal(err)
	}
	if log.Save(write(3, 4)) == nil {
		t.Fatal("a write without the earlier records has succeeded")
	}
	save(t, log, compaction(3, 4))
	open(t, fsys.Crash(0), 4)
}

func TestAFailedReadIsNoEmptyDisk(t *testing.T) {
	fsys := vfstest.New()
	log, _ := open(t, fsys, 0)
	save(t, log, write(0, 2))
	fsys.SetHook(func(op vfstest.Op) error {
		if op.Verb == "ReadAt" {
			return syscall.EIO
		}
		return nil
	})
	if _, _, err := tablelog.Open(fsys, data); !errcode.Is(err, errcode.Disk) {
		t.Errorf("got %v", err)
	}
}
