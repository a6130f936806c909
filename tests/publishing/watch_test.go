package publishing

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/cli/watch"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

// reader is the other end of a `kettle watch`.
type reader struct {
	*fleet
	cmd   *exec.Cmd
	pipe  *os.File
	lines *json.Decoder
}

func (f *fleet) watch(n *cluster.Node, args ...string) *reader {
	return f.watchLingering(n, "0", args...)
}

func (f *fleet) watchLingering(n *cluster.Node, linger string, args ...string) *reader {
	pipe, output, err := os.Pipe()
	f.Must(err)
	cmd := n.Command("kettle", append([]string{"watch", "--data", n.Data, "--json", "--linger", linger}, args...)...)
	cmd.Stdout = output
	f.Must(errors.Join(cmd.Start(), output.Close()))
	f.Cleanup(func() { _, _, _ = pipe.Close(), cmd.Process.Kill(), cmd.Wait() })
	return &reader{f, cmd, pipe, json.NewDecoder(pipe)}
}

func (r *reader) next() (line watch.Line) {
	r.Helper()
	r.Must(r.pipe.SetReadDeadline(time.Now().Add(cluster.Patience)))
	r.Must(r.lines.Decode(&line))
	return line
}

// step reads the line of a tag that is named after its checkpoint, and returns the folder.
func (r *reader) step(tag string) string {
	r.Helper()
	line := r.next()
	if line.Tag != tag || wordIn(line.Path) != tag {
		r.Fatalf("the line for %s is %+v, and its folder has %q", tag, line, wordIn(line.Path))
	}
	return line.Path
}

func (f *fleet) awaitGone(folder string) {
	f.Helper()
	f.Await(folder+" has gone", func() bool {
		_, err := os.Stat(folder)
		return errors.Is(err, os.ErrNotExist)
	})
}

func TestWatchHoldsEachStepUntilItsReaderMovesOn(t *testing.T) {
	f := start(t, 2, 1)
	trainer, worker := f.here[0], f.there[0]
	f.publish(trainer, "step-8", "team/policy@step-8")
	r := f.watch(worker, "team/policy", "--interval", "1h")
	first := r.step("step-8")
	f.publish(trainer, "step-9", "team/policy@step-9")
	last := f.publish(trainer, "step-10", "team/policy@step-10")
	f.kettle(0, trainer, "unpublish", "team/policy@step-8")
	f.Await("the watch has run ahead of its reader", func() bool {
		return slices.ContainsFunc(f.releases(worker), func(s inventory.Summary) bool { return s.Version == last[:40] && s.Sealed == s.Listed })
	})
	f.kettle(0, worker, "gc", "--unused-for", "1ns")
	if wordIn(first) != "step-8" {
		t.Fatal("the first step has gone while it was in use")
	}
	r.step("step-9")
	f.awaitGone(first)
	r.step("step-10")

	f.kettle(0, trainer, "unpublish", "team/policy@step-10")
	final := r.step("step-9")
	f.Must(errors.Join(r.pipe.Close(), r.cmd.Wait()))
	f.awaitGone(final)
}

func TestWatchOutlivesItsDaemonAndAFullStore(t *testing.T) {
	f := start(t, 2, 0)
	trainer, worker := f.here[0], f.Me().Serve("--spot", "--quota", "6MiB")
	r := f.watch(worker, "team/policy")
	f.publish(trainer, "one", "team/policy@one")
	first := r.step("one")
	f.kettle(0, worker, "pull", "org/model", "--to", f.Me().Home)
	f.kettle(0, worker, "pin", "org/model")

	worker.Kill()
	f.publish(trainer, "two", "team/policy@two")
	worker.Boot()
	f.refused(noSpace, worker, "path team/policy", "held")
	if wordIn(first) != "one" {
		t.Fatal("the first step has gone while it was in use")
	}
	f.kettle(0, worker, "unpin", "org/model")
	r.step("two")
}

func TestWatchHearsOfABranchFromAnOrderOrTheHub(t *testing.T) {
	f := plainSite(t, 2, nil, model("org/model"), model("org/ordered"))
	n := f.here[1]
	f.kettle(0, n, "keep", "org/ordered", "--host", f.here[0].Listen, "--interval", "200ms")
	for repo, interval := range map[string]string{"org/model": "200ms", "org/ordered": "1000h"} {
		r := f.watch(n, repo, "--interval", interval)
		if got := r.next().Version; got != f.head(repo) {
			t.Fatalf("the first version of %s is %s", repo, got)
		}
		if want, got := f.push(repo, "second"), r.next().Version; got != want {
			t.Fatalf("the second version of %s is %s, not %s", repo, got, want)
		}
	}
	f.refused(notFound, n, "watch org/typo")
	f.refused(invalid, n, "watch org/model@"+f.head("org/model"), "no versions")
}

func TestWatchFinishesAStepThatIsRetiredOnItsWay(t *testing.T) {
	f := start(t, 2, 0)
	trainer, worker := f.here[0], f.Me().Serve("--spot", "--download-rate", "1MiB")
	r := f.watch(worker, "team/policy", "--skip")
	printed := make(chan error, 1)
	var line watch.Line
	go func() { printed <- r.lines.Decode(&line) }()
	f.Await("watch prints a step", func() bool {
		tag := rand.Text()
		step := checkpoint(tag)
		step["more"] = checkpoint(tag + "more")[weightsPath]
		dir := f.write(step)
		f.kettle(0, trainer, "publish", dir, "team/policy@"+tag, "--keep", "1")
		f.Must(os.RemoveAll(dir))
		time.Sleep(time.Second)
		return len(printed) > 0
	})
	if f.Must(<-printed); line.Tag == "" {
		t.Errorf("the line is %+v", line)
	}
	worker.Kill()
	f.Await("the keeper has removed the old steps", func() bool { return len(f.releases(trainer)) == 1 })
}

func TestASlowReaderOfARetiredStepKeepsNoRoomFromThePublisher(t *testing.T) {
	f := start(t, 2, 0, "--quota", "30MiB")
	trainer, worker := f.here[0], f.Me().Serve("--spot", "--download-rate", "256KiB")
	publish := func(tag string) {
		weights := make([]byte, 12<<20)
		_, _ = rand.Read(weights)
		f.kettle(0, trainer, "publish", f.write(map[string][]byte{weightsPath: weights}), "team/policy@"+tag, "--keep", "1")
	}
	publish("one")
	f.watch(worker, "team/policy")
	f.Await("the download has begun", func() bool {
		return slices.ContainsFunc(f.releases(worker), func(s inventory.Summary) bool { return s.InUse })
	})
	publish("two")
	trainer.Restart()
	publish("three")
}
