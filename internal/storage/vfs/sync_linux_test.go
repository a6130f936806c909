package vfs

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestASyncSharesOnlyAGroupThatHasNotBegun(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "file"))
	if err != nil {
		t.Fatal(err)
	}
	if err := file.Close(); err != nil { // So no syncfs waits for the rest of the machine.
		t.Fatal(err)
	}
	var q syncQueue
	for range maxAlone {
		if g, _ := q.join(file, 1); g != nil {
			t.Fatal("a few syncs make a group")
		}
	}
	first, leads := q.join(file, 1)
	if same, alsoLeads := q.join(file, 1); first == nil || !leads || same != first || alsoLeads {
		t.Fatal("two more do not make one group with one leader")
	}
	q.lead(first)
	if later, leads := q.join(file, 1); later == first || !leads {
		t.Error("a sync has joined a group that has begun")
	}
	if first.synced {
		t.Error("the group counts as synced, though nothing could be")
	}
}

func TestTheMachinesUnwrittenBytesAreKnown(t *testing.T) {
	if dirtyBytes() == unlimited {
		t.Error("/proc/meminfo is not understood, so no syncs would be shared")
	}
}

func TestAFewSmallFilesDoNotWaitForAnotherProgramsWrites(t *testing.T) {
	var c syncCredit
	now := time.Now()
	filesBefore := func() (files int) {
		for ; !c.allows(now, 10, func() int64 { return 1 << 30 }); files += 10 {
			now = now.Add(time.Millisecond)
		}
		return files
	}
	want := func(when string, files int) {
		if got := filesBefore(); got != files {
			t.Errorf("%s, %d files are synced singly, and not %d", when, got, files)
		}
	}
	want("at first", 1020)
	c.took(20*time.Millisecond, 10)
	want("if those writes are to another disk", 0)
	c.took(time.Second, 10)
	want("after a slow syncfs", 1020)
	now = now.Add(time.Minute)
	want("in a later pull", 1020)
}
