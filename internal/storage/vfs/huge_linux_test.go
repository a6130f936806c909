package vfs

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestHugePagesAreMadeOnlyWhileTheyPay(t *testing.T) {
	var account thrift
	for _, phase := range []struct {
		cost        time.Duration
		least, most int
	}{
		{runSaving / 6, 1000, 1000},
		{3 * runSaving, 1, 50},
		{runSaving / 6, 900, 1000},
		{time.Second, 1, 10},
	} {
		made := 0
		for range 1000 {
			if account.allows() {
				account.paid(phase.cost)
				made++
			}
		}
		if made < phase.least || made > phase.most {
			t.Errorf("at %v each, %d of 1,000 runs were made, want %d to %d", phase.cost, made, phase.least, phase.most)
		}
	}
}

func TestAWriterThatGetsNoTurnGoesOnWithOrdinaryPages(t *testing.T) {
	file, err := os.OpenFile("/dev/shm", os.O_RDWR|unix.O_TMPFILE, 0o600)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	if err := errors.Join(file.Truncate(hugeRun), collapsing.Acquire(t.Context(), maxCollapsing)); err != nil {
		t.Fatal(err)
	}
	defer collapsing.Release(maxCollapsing)
	h := HugePagesIn(file, hugeRun)
	defer h.Close()
	if h.Prepare(0); h == nil || h.InUse() {
		t.Errorf("the file has huge pages, or was never offered any: %v", h)
	}
}

// inHugePages returns a new file on tmpfs whose runs are all ready for Write.
func inHugePages(t *testing.T, size int64) (*os.File, *HugePages) {
	t.Helper()
	file, err := os.OpenFile("/dev/shm", os.O_RDWR|unix.O_TMPFILE, 0o600)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = file.Close() })
	if err := file.Truncate(size); err != nil {
		t.Fatal(err)
	}
	if FreeIn(file) < 2*size {
		t.Skip("/dev/shm is too small")
	}
	h := HugePagesIn(file, size)
	t.Cleanup(h.Close)
	for i := range h.runs { // Write works on ordinary pages too, so the test does not depend on the kernel's mood.
		h.runs[i].huge.Store(true)
	}
	return file, h
}

func TestAMappedWriteFailsWhereItWouldFault(t *testing.T) {
	file, h := inHugePages(t, hugeRun+1001)
	data := bytes.Repeat([]byte{7}, 1<<20)
	got := make([]byte, len(data))
	if !h.Write(data, hugePage) {
		t.Fatal("a write into the mapping failed")
	} else if _, err := file.ReadAt(got, hugePage); err != nil || !bytes.Equal(got, data) {
		t.Fatalf("the file lacks what was written: %v", err)
	}
	if h.Write(data[:1001], hugeRun) {
		t.Error("a write after the last huge page succeeded")
	}
	if err := file.Truncate(hugePage + 1<<19); err != nil {
		t.Fatal(err)
	}
	if h.Write(data, hugePage) || h.Write(data, 2*hugePage) {
		t.Error("a write beyond the end of a file that was cut short succeeded")
	}
	if h.Close(); h.Write(data, 0) {
		t.Error("a write succeeded after Close")
	}
}

func TestMappedWritesDoNotAddUpInTheProcessMemory(t *testing.T) {
	const size = 3 * maxResident
	_, h := inHugePages(t, size)
	data := make([]byte, hugePage)
	for offset := int64(0); offset < size; offset += hugePage {
		if !h.Write(data, offset) {
			t.Fatalf("the write at %d failed", offset)
		}
		status, _ := os.ReadFile("/proc/self/status")
		_, line, _ := strings.Cut(string(status), "RssShmem:")
		var kib int64
		if _, err := fmt.Sscan(line, &kib); err != nil || kib<<10 > maxResident+hugeRun {
			t.Fatalf("after %d MiB, %d MiB are resident (%v)", offset>>20, kib>>10, err)
		}
	}
}
