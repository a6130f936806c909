package vfs

import (
	"errors"
	"os"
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
