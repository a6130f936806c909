package main

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/lab/history"
)

// asLab makes the test binary behave as kettle-lab, so that tests can signal it.
const asLab = "RUN_AS_KETTLE_LAB"

func TestMain(m *testing.M) {
	if os.Getenv(asLab) != "" {
		main()
	}
	os.Exit(m.Run())
}

func lab(t *testing.T, args ...string) *exec.Cmd {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), os.Args[0], args...)
	cmd.Env = append(os.Environ(), asLab+"=1")
	return cmd
}

// lacks ends a test that cannot run here. In CI, every test must run.
func lacks(t *testing.T, what string) {
	t.Helper()
	if os.Getenv("CI") == "true" {
		t.Fatal("this test needs " + what)
	}
	t.Skip("this test needs " + what)
}

// tiny returns the arguments of a run of three nodes, which keeps its files in dir.
func tiny(dir, client string, more ...string) []string {
	return append([]string{
		"run", "../../scenarios/cold-60.toml", "--client", client, "--dir", dir, "--out", filepath.Join(dir, "out"),
		"--set", "site.nodes=3", "--set", "repo.size=6MiB", "--set", "timeout=1m",
	}, more...)
}

func needCurl(t *testing.T) {
	t.Helper()
	if _, err := exec.LookPath("curl"); err != nil {
		lacks(t, "curl")
	}
}

// Plain HTTP has a known answer, so it measures the lab itself.
func TestPlainHTTPCostsOneCopyForEachNode(t *testing.T) {
	t.Parallel()
	needCurl(t)
	dir := t.TempDir()
	if out, err := lab(t, tiny(dir, "http")...).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	h, err := history.Load(filepath.Join(dir, "out", "history.json"))
	if err != nil {
		t.Fatal(err)
	}
	if got := h.Hub.OriginBytes()[history.Cell{Site: "main", File: h.Files[0].SHA256}]; got != 3*6<<20 {
		t.Errorf("the hub sent %d bytes", got)
	}
	for _, p := range h.Pulls {
		if len(p.Delivered) != 1 || p.Delivered[0].SHA256 != h.Files[0].SHA256 || p.Floor <= 0 || p.Usage.CPU <= 0 {
			t.Errorf("pull = %+v", p)
		}
	}
}

func TestAWrongFileFailsTheRun(t *testing.T) {
	t.Parallel()
	needCurl(t)
	// curl checks nothing, so it delivers the flipped bit and exits 0.
	out, err := lab(t, tiny(t.TempDir(), "http", "--set", `fault=[{do="hub-flip-bit", before=true, times=1}]`)...).CombinedOutput()
	if exitCode(err) != exitBroken {
		t.Errorf("%v\n%s", err, out)
	}
}

func TestAFaultThatNeverStrikesFailsTheRun(t *testing.T) {
	t.Parallel()
	needCurl(t)
	out, err := lab(t, tiny(t.TempDir(), "http", "--set", `fault=[{do="hub-outage", at="1h"}]`)...).CombinedOutput()
	if exitCode(err) != exitFailed || !strings.Contains(string(out), "never struck") {
		t.Errorf("%v\n%s", err, out)
	}
}

func TestAFaultStrikesAtItsProgressHoweverFastTheHubIs(t *testing.T) {
	t.Parallel()
	needCurl(t)
	out, err := lab(t, tiny(t.TempDir(), "http", "--set", "site.nodes=1", "--set", "links.origin=100GiB", "--set", "links.node=100GiB",
		"--set", `fault=[{do="hub-flip-bit", progress=0.8, times=1}]`)...).CombinedOutput()
	if exitCode(err) != exitBroken {
		t.Errorf("%v\n%s", err, out)
	}
}

// A process that is blocked on a frozen disk can be neither paused nor killed, and the lab must still come to an end.
func TestARunEndsWhileADiskIsFrozen(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	cmd := lab(t, tiny(dir, "kettle", "--set", "deadline=3s",
		"--set", `fault=[{do="freeze-disk", nodes=["main-1"], before=true}]`)...)
	out, _ := cmd.CombinedOutput()
	if strings.Contains(string(out), "needs root") {
		lacks(t, "root")
	}
	h, err := history.Load(filepath.Join(dir, "out", "history.json"))
	if err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	if p := h.Pulls[1]; p.Node != "main-1" || p.Complete() {
		t.Errorf("the pull on the frozen disk is %+v\n%s", p, out)
	}
}

func TestRefusesWhatWillNotFit(t *testing.T) {
	t.Parallel()
	out, err := lab(t, tiny(t.TempDir(), "http", "--set", "repo.size=1PB")...).CombinedOutput()
	if exitCode(err) != exitFailed || !strings.Contains(string(out), "will not fit") {
		t.Errorf("%v\n%s", err, out)
	}
}

func TestLibtorrentCompletesFromOneWebseed(t *testing.T) {
	t.Parallel()
	if exec.Command("/usr/bin/python3", "-c", "import libtorrent").Run() != nil {
		lacks(t, "python3-libtorrent")
	}
	if out, err := lab(t, tiny(t.TempDir(), "libtorrent")...).CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, out)
	}
}

func TestLeavesNothingBehind(t *testing.T) {
	t.Parallel()
	needCurl(t)
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL} {
		dir := t.TempDir()
		cmd := lab(t, tiny(dir, "http", "--set", "links.origin=16KiB")...)
		if err := cmd.Start(); err != nil {
			t.Fatal(err)
		}
		eventually(t, "the pulls have started", func() bool { return len(processesUnder(dir, "curl")) == 3 })
		if err := cmd.Process.Signal(signal); err != nil {
			t.Fatal(err)
		}
		if err := cmd.Wait(); signal == syscall.SIGINT && exitCode(err) != exitInterrupted {
			t.Errorf("after Ctrl-C: %v", err)
		}
		eventually(t, "all is gone after "+signal.String(), func() bool {
			left, _ := filepath.Glob(filepath.Join(dir, "kettle-lab-*"))
			return len(left)+len(processesUnder(dir, "")) == 0
		})
	}
}

// processesUnder lists the processes of a program whose command lines name dir.
func processesUnder(dir, program string) (found []string) {
	paths, _ := filepath.Glob("/proc/[0-9]*/cmdline")
	for _, path := range paths {
		if line, _ := os.ReadFile(path); strings.HasPrefix(string(line), program) && strings.Contains(string(line), dir) {
			found = append(found, path)
		}
	}
	return found
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("never true: " + what)
		}
	}
}

func exitCode(err error) int {
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		return exit.ExitCode()
	}
	return 0
}
