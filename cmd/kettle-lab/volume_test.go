package main

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/lab/dedupe"
)

// needVolume skips even in CI, since no package can give a kernel FUSE.
func needVolume(t *testing.T) {
	t.Helper()
	needCurl(t)
	if err := dedupe.Available(); err != nil {
		t.Skip(err)
	}
}

func TestThreeCopiesFitTheRoomOfOne(t *testing.T) {
	t.Parallel()
	needVolume(t)
	if out, err := lab(t, tiny(t.TempDir(), "http", "--set", "dedupe=6MiB")...).CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, out)
	}
}

func TestSharingHidesNoWrongBit(t *testing.T) {
	t.Parallel()
	needVolume(t)
	flip := `fault=[{do="hub-flip-bit", before=true, times=1}]`
	out, err := lab(t, tiny(t.TempDir(), "http", "--set", "dedupe=7MiB", "--set", flip)...).CombinedOutput()
	if exitCode(err) != exitBroken || strings.Count(string(out), "succeeded, but") != 1 {
		t.Errorf("%v\n%s", err, out)
	}
}

func TestAKilledLabLeavesNoVolume(t *testing.T) {
	t.Parallel()
	needVolume(t)
	dir := t.TempDir()
	cmd := lab(t, tiny(dir, "http", "--set", "dedupe=6MiB", "--set", "links.origin=16KiB")...)
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	eventually(t, "the pulls have started", func() bool { return len(processesUnder(dir, "curl")) == 3 })
	_, _ = cmd.Process.Kill(), cmd.Wait()
	eventually(t, "all is gone", func() bool {
		left, _ := filepath.Glob(filepath.Join(dir, "kettle-lab-*"))
		return len(left)+len(processesUnder(dir, "")) == 0
	})
}
