package publishing

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/tests/cluster"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

func TestPublishWaitsForASecondMachine(t *testing.T) {
	f := start(t, 1, 0)
	first := f.here[0]
	f.publishTimesOut(first, "lost", "team/policy@v1", "second copy")
	f.refused(notFound, first, "pull team/policy@v1") // The tag was not used up.

	publishing := first.Start("kettle", "publish", "--data", first.Data, f.write(checkpoint("one")), "team/policy@v1")
	second := f.Me().Serve()
	if r := publishing(); r.Code != 0 {
		t.Fatalf("%+v", r)
	}
	// Nothing happens between the exit and the loss, and the survivor has only what is on its disk.
	second.Kill()
	f.wipe(first)
	first.Boot()
	second.Boot()
	f.Settle()
	f.expect(first, "team/policy", "one")
}

func TestTheSecondCopyMayBeInAnotherSite(t *testing.T) {
	f := start(t, 1, 1)
	id := f.publish(f.here[0], "one", "team/policy@v1")
	for _, n := range f.all() {
		f.wipe(n)
		n.Boot()
		f.awaitTwo(id, f.all())
	}
	f.expect(f.here[0], "team/policy@v1", "one")
}

func TestEveryMachineIsLostInTurn(t *testing.T) {
	f := start(t, 4, 0)
	id := f.publish(f.here[3], "one", "team/policy@v1")
	for range 4 {
		lost := f.awaitTwo(id, f.here)[0]
		f.wipe(lost)
		f.awaitTwo(id, without(f.here, lost))
		lost.Boot()
	}
	f.expect(f.here[1], "team/policy@v1", "one")
}

func TestAKeeperThatComesBackLeavesTwoCopies(t *testing.T) {
	f := start(t, 3, 0)
	id := f.publish(f.here[1], "one", "team/policy@v1")
	f.here[1].Signal(syscall.SIGSTOP)
	f.awaitTwo(id, without(f.here, f.here[1]))
	f.here[1].Signal(syscall.SIGCONT)
	f.awaitTwo(id, f.here)
}

func TestAPulledCopyOutlivesBothKeepers(t *testing.T) {
	f := start(t, 2, 2)
	id := f.publish(f.here[0], "one", "team/policy@v1")
	f.expect(f.there[1], "team/policy", "one")
	for _, n := range f.here {
		f.wipe(n)
	}
	f.awaitTwo(id, f.there)
	if said := f.expect(f.there[0], "team/policy", "one"); !strings.Contains(said, "Site here did not answer") {
		t.Errorf("the pull does not name the silent site:\n%s", said)
	}
	f.refused(unavailable, f.there[0], "pull team/policy@v2", "site here did not answer")
}

func TestALostReleaseIsReportedAndNeverHalfPulled(t *testing.T) {
	f := start(t, 3, 0)
	id := f.publish(f.here[2], "one", "team/policy@v1")
	keepers := f.awaitTwo(id, f.here)
	for _, n := range keepers {
		f.wipe(n)
	}
	for _, n := range keepers {
		n.Boot()
	}
	f.Await("status warns", func() bool { return strings.Contains(keepers[0].Status(), "whole copy of team/policy@v1") })
	f.recover(keepers[0], keepers...)
	f.refused(unavailable, keepers[0], "pull team/policy --timeout 2s", "no machine that has team/policy@v1 answers")
	f.refused(unavailable, keepers[0], "pull "+id[:12]+" --timeout 2s", "no machine that has team/policy@v1 answers")
	f.refused(invalid, keepers[0], "publish "+f.write(checkpoint("two"))+" team/policy@v1", id)
	f.publish(keepers[0], "one", "team/policy@v1")
	f.expect(keepers[1], "team/policy", "one")
}

func TestDamagedCopiesAreRepaired(t *testing.T) {
	f := start(t, 2, 0)
	id := f.publish(f.here[0], "one", "team/policy@v1")
	weights := checkpoint("one")["shards/model.safetensors"]
	find := func(n *cluster.Node, pattern string) []string {
		paths, err := filepath.Glob(filepath.Join(n.Data, pattern))
		f.Must(err)
		return paths
	}
	stored := func(n *cluster.Node) string {
		for _, path := range find(n, "store/*/*") {
			if content, _ := os.ReadFile(path); string(content) == string(weights) {
				return path
			}
		}
		return ""
	}
	overwrite := func(path string) {
		f.Must(os.Chmod(path, 0o600))
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		f.Must(err)
		_, err = file.WriteAt([]byte("damage"), 40)
		f.Must(err)
		f.Must(file.Close())
	}
	overwrite(stored(f.here[0]))
	f.Await("the overwritten file is whole again", func() bool { return stored(f.here[0]) != "" })
	f.awaitTwo(id, f.here)
	f.Must(os.Remove(stored(f.here[1])))
	f.Await("the deleted file is back", func() bool { return stored(f.here[1]) != "" })

	for _, n := range f.here {
		n.Kill()
	}
	for _, path := range find(f.here[0], "names/kept/*") {
		overwrite(path)
	}
	log := filepath.Join(f.here[0].Data, "names/table") // Each of its lines would be enough to mend the promise.
	lines, err := os.ReadFile(log)
	f.Must(err)
	f.Must(os.WriteFile(log, []byte(strings.ReplaceAll(string(lines), "record", "damage")), 0o600))
	f.here[0].Boot()
	f.refused(7, f.here[0], "gc --unused-for 1ms", "nothing is removed")
	f.here[1].Boot()
	f.awaitTwo(id, f.here)
	f.expect(f.here[0], "team/policy", "one")
}

func TestPublishingAgainRepairsAListThatEveryKeeperHasLost(t *testing.T) {
	f := start(t, 2, 0)
	id := f.publish(f.here[0], "one", "team/policy@v1")
	for _, n := range f.here {
		n.Kill()
		promises, _ := filepath.Glob(filepath.Join(n.Data, "names/kept/*"))
		f.Must(os.WriteFile(promises[0], []byte("damage"), 0o600))
		f.Must(os.RemoveAll(filepath.Join(n.Data, "catalog")))
	}
	for _, n := range f.here {
		n.Boot()
	}
	f.kettle(0, f.here[0], "publish", f.write(checkpoint("one")), "team/policy@v1", "--timeout=20s")
	f.awaitTwo(id, f.here)
	f.expect(f.here[1], "team/policy", "one")
}

func TestOnlyUnpublishRemovesTheCopies(t *testing.T) {
	f := start(t, 2, 0, "--quota", "6MiB")
	for _, n := range f.here {
		f.kettle(0, n, "pull", "org/model", "--to", "hub", "--copy")
	}
	id := f.publish(f.here[0], "one", "team/policy@v1")
	f.publish(f.here[1], "two", "team/policy@v2")
	f.publish(f.here[1], "one", "team/policy@best")
	f.refused(noSpace, f.here[0], "publish "+f.write(checkpoint("three"))+" team/policy@v3", "--quota")
	f.kettle(0, f.here[0], "unpublish", "team/policy@best") // Its files are still those of v1.
	for _, n := range f.here {
		n.Restart()
		f.refused(invalid, n, "rm team/policy", "kettle unpublish")
		f.refused(invalid, n, "rm "+id[:12], "kettle unpublish")
		f.kettle(0, n, "gc", "--unused-for", "1ms")
		f.refused(noSpace, n, "pull org/model --to again", "published")
	}
	f.expect(f.here[0], "team/policy@v1", "one")
	f.expect(f.here[0], "team/policy@v2", "two")

	f.kettle(0, f.here[1], "unpublish", "team/policy@v1")
	f.kettle(0, f.here[1], "pull", "org/model", "--to", "again")
	f.expect(f.here[1], "team/policy", "two")
}

func TestAFullMachineIsPassedOver(t *testing.T) {
	f := start(t, 1, 0)
	small := f.Me().Serve("--quota", "1MiB")
	f.Settle()
	f.refused(noSpace, f.here[0], "publish "+f.write(checkpoint("one"))+" team/policy@v1", small.Listen)
	large := f.Me().Serve()
	f.Settle()
	f.awaitTwo(f.publish(f.here[0], "one", "team/policy@v1"), []*cluster.Node{f.here[0], large})
}

func TestAMachineThatMissedAnUnpublishDoesNotUndoIt(t *testing.T) {
	f := start(t, 3, 0)
	id := f.publish(f.here[0], "one", "team/policy@v1")
	f.here[0].Kill()
	f.kettle(0, f.here[1], "unpublish", "team/policy@v1")
	f.here[0].Boot()
	f.refused(notFound, f.here[0], "pull team/policy@v1", "unpublished")
	f.Await("nobody keeps it", func() bool { return len(f.keepers(f.here)[id[:40]]) == 0 })
}

func TestUnpublishWaitsForTwoDisks(t *testing.T) {
	f := start(t, 3, 0)
	f.publish(f.here[0], "one", "team/policy@v1")
	log := func(n *cluster.Node) string { return filepath.Join(n.Data, "names/table") }
	for _, n := range f.here[:2] { // A folder in the log's place makes every save fail.
		f.Await("the tag is saved", func() bool { return os.Rename(log(n), log(n)+".old") == nil })
		f.Must(os.Mkdir(log(n), 0o700))
	}
	f.refused(unavailable, f.here[2], "unpublish team/policy@v1 --timeout 3s")
	f.Await("status names the step", func() bool { return strings.Contains(f.here[2].Status(), "kettle recover") })
	f.refused(unavailable, f.here[2], "unpublish team/policy@v1 --timeout 6s", "kettle recover")

	f.Must(os.Remove(log(f.here[1])))
	f.kettle(0, f.here[2], "unpublish", "team/policy@v1")
	f.here[1].Kill()
	f.here[0].Kill()
	f.wipe(f.here[2])
	f.Must(os.Remove(log(f.here[0])))
	f.Must(os.Rename(log(f.here[0])+".old", log(f.here[0])))
	for _, n := range f.here {
		n.Boot()
	}
	f.Settle()
	f.recover(f.here[2], f.here[2])
	f.refused(notFound, f.here[2], "pull team/policy@v1", "unpublished")
}

func TestAPullThatAnUnpublishLeavesWithoutASourceFails(t *testing.T) {
	f := start(t, 3, 0, "--bootstrap-expect", "2")
	keepers := f.awaitTwo(f.publish(f.here[0], "one", "team/policy@v1"), f.here)
	slow := without(f.here, keepers...)[0]
	slow.Restart("--download-rate", "256KiB")
	pulling := slow.Start("kettle", "pull", "--data", slow.Data, "team/policy", "--to", f.Me().Home, "--timeout", "1m")
	f.Await("the pull has begun", func() bool { return strings.Contains(slow.Status(), "model.safetensors") })
	f.kettle(0, keepers[0], "unpublish", "team/policy@v1")
	if r := pulling(); r.Code != notFound || !strings.Contains(r.Stderr, "was unpublished") {
		t.Errorf("%+v", r)
	}
}

func TestAPullByIdentifierThatAnUnpublishLeavesWithoutASourceFails(t *testing.T) {
	f := start(t, 3, 0)
	id := f.publish(f.here[0], "one", "team/policy@v1")
	keepers := f.awaitTwo(id, f.here)
	slow := without(f.here, keepers...)[0]
	slow.Restart("--download-rate", "256KiB")
	pulling := slow.Start("kettle", "pull", "--data", slow.Data, id, "--to", f.Me().Home, "--timeout", "1m")
	f.Await("the pull has begun", func() bool { return strings.Contains(slow.Status(), "model.safetensors") })
	f.kettle(0, keepers[0], "unpublish", "team/policy@v1")
	if r := pulling(); r.Code != 0 && !strings.Contains(r.Stderr, "was unpublished") { // It may have been the faster.
		t.Errorf("%+v", r)
	}
}

func TestAPullByIdentifierOutlivesAnUnpublishAndARestartOfAnotherHolder(t *testing.T) {
	f := start(t, 2, 0)
	id := f.publish(f.here[0], "one", "team/policy@v1")
	adder, slow := f.Me().Serve(), f.Me().Serve("--download-rate", "256KiB", "--restart-grace", "1m")
	f.Settle()
	f.kettle(0, adder, "add", f.write(checkpoint("one")))
	pulling := slow.Start("kettle", "pull", "--data", slow.Data, id, "--to", f.Me().Home, "--timeout", "2m")
	f.Await("the pull has begun", func() bool { return strings.Contains(slow.Status(), "model.safetensors") })
	adder.Kill()
	f.kettle(0, f.here[0], "unpublish", "team/policy@v1")
	time.Sleep(3 * time.Second)
	adder.Boot()
	if r := pulling(); r.Code != 0 {
		t.Errorf("%+v", r)
	}
}

func TestAPullByNameOutlastsAPassingWaitAfterItsTagIsRetired(t *testing.T) {
	// The pull is told that it waits, and looks at that twice a second.
	if err := pullARetiredStep(t, "1m", 4*time.Second); err != nil {
		t.Error(err)
	}
}

func TestAPullByNameOutlastsALongWaitAfterItsTagIsRetired(t *testing.T) {
	knownissue.Expect(t, pullARetiredStep(t, "1s", 15*time.Second))
}

// pullARetiredStep has all sources of a slow pull stop for a time, just after its tag has been retired.
func pullARetiredStep(t *testing.T, grace string, stop time.Duration) error {
	t.Helper()
	f := start(t, 2, 0)
	f.publish(f.here[0], "one", "team/policy@v1")
	adder, slow := f.Me().Serve("--spot"), f.Me().Serve("--spot", "--download-rate", "256KiB", "--restart-grace", grace)
	f.Settle()
	f.kettle(0, adder, "add", f.write(checkpoint("one")))
	adder.Stop()
	dir := f.Me().Home
	pulling := slow.Start("kettle", "pull", "--data", slow.Data, "team/policy@v1", "--to", dir, "--timeout", "2m")
	f.Await("the pull has begun", func() bool { return strings.Contains(slow.Status(), "model.safetensors") })
	f.kettle(0, f.here[0], "publish", f.write(map[string][]byte{"model.bin": []byte("two")}), "team/policy@v2", "--keep", "1")
	f.wantTags(f.here[0], "v2")
	for _, keeper := range f.here {
		keeper.Stop()
	}
	time.Sleep(stop)
	for _, n := range append(f.here, adder) {
		n.Boot()
	}
	if r := pulling(); r.Code != 0 || wordIn(dir) != "one" {
		return fmt.Errorf("%+v", r)
	}
	return nil
}

func TestAPullWithoutATagStartsOverWhenItsTagIsUnpublished(t *testing.T) {
	for name, restart := range map[string]bool{"while it waits": false, "while its daemon restarts": true} {
		t.Run(name, func(t *testing.T) {
			f := start(t, 2, 0)
			f.publish(f.here[0], "one", "team/policy@v1")
			slow := f.Me().Serve()
			f.Settle()
			f.expect(slow, "team/policy", "one")
			slow.Stop()
			f.publish(f.here[0], "two", "team/policy@v2")
			slow.Restart("--download-rate", "256KiB")
			dir := f.Me().Home
			pulling := slow.Start("kettle", "pull", "--data", slow.Data, "team/policy", "--to", dir, "--timeout", "1m")
			f.Await("the pull has placed a file", func() bool {
				word, _ := os.ReadFile(filepath.Join(dir, "config.json"))
				return string(word) == "two"
			})
			if restart {
				slow.Kill()
			}
			f.kettle(0, f.here[0], "unpublish", "team/policy@v2")
			if restart {
				slow.Boot()
			}
			// On a busy machine, the download may have been faster than the unpublish.
			r, want := pulling(), "two"
			if strings.Contains(r.Stderr, "Starting over") {
				want = "one"
			}
			if r.Code != 0 || wordIn(dir) != want {
				t.Errorf("the pull gave %q: %+v", wordIn(dir), r)
			}
		})
	}
}

func TestAPullWithoutATagStartsOverThoughAnotherSiteIsDown(t *testing.T) {
	f := start(t, 3, 1)
	f.there[0].Kill()
	slow := f.here[2]
	slow.Stop()
	f.publish(f.here[0], "one", "team/policy@v1")
	weights := make([]byte, 32<<20) // They would take longer than the pull's timeout.
	_, _ = rand.Read(weights)
	large := f.write(map[string][]byte{"model.safetensors": weights})
	f.kettle(0, f.here[0], "publish", large, "team/policy@v2")
	slow.Restart("--download-rate", "256KiB")
	pulling := slow.Start("kettle", "pull", "--data", slow.Data, "team/policy", "--to", f.Me().Home, "--timeout", "2m")
	f.Await("the pull has begun", func() bool { return strings.Contains(slow.Status(), "model.safetensors") })
	f.kettle(0, f.here[0], "unpublish", "team/policy@v2")
	r := pulling()
	if r.Code != 0 || strings.Count(r.Stderr, "The latest tag of") != 1 || !strings.Contains(r.Stderr, "The latest tag of team/policy is v1.") {
		t.Errorf("%+v", r)
	}
}

func TestAPrefetchWithoutATagStartsOverWhenItsTagIsUnpublished(t *testing.T) {
	f := start(t, 2, 0)
	f.publish(f.here[0], "one", "team/policy@v1")
	slow := f.Me().Serve()
	f.Settle()
	f.expect(slow, "team/policy", "one")
	slow.Stop()
	f.publish(f.here[0], "two", "team/policy@v2")
	slow.Restart("--download-rate", "256KiB")
	f.Settle()
	// A keeper that was selected too would keep the files for the prefetch.
	prefetching := slow.Start("kettle", "prefetch", "--data", slow.Data, "team/policy", "--host", slow.Listen, "--timeout", "2m")
	f.Await("the prefetch has begun", func() bool { return strings.Contains(slow.Status(), "model.safetensors") })
	f.kettle(0, f.here[0], "unpublish", "team/policy@v2")
	if r := prefetching(); r.Code != 0 {
		t.Errorf("%+v", r)
	}
}

func TestACoordinatorThatWasPausedCatchesUpBeforeItAnswers(t *testing.T) {
	f := start(t, 5, 0)
	f.publish(f.here[4], "one", "team/policy@v1")
	i := slices.IndexFunc(f.here, func(n *cluster.Node) bool {
		return strings.Contains(n.Status(), `"coordinator":"`+n.Listen+`"`)
	})
	paused := f.here[i]
	paused.Signal(syscall.SIGSTOP)
	f.publish(without(f.here, paused)[0], "two", "team/policy@v2")

	// The pulls wait in the paused node's socket, and so are the first thing that it sees.
	pulls := map[string]func() cluster.Result{}
	for _, target := range slices.Repeat([]string{"team/policy", "team/policy@v2"}, 4) {
		dir := f.Me().Home
		pulls[dir] = paused.Start("kettle", "pull", "--data", paused.Data, target, "--to", dir)
	}
	time.Sleep(time.Second)
	paused.Signal(syscall.SIGCONT)
	for dir, wait := range pulls {
		if r := wait(); wordIn(dir) != "two" {
			t.Errorf("a pull that began after v2 was published gave %q: %+v", wordIn(dir), r)
		}
	}
}

// One voter of four loses its disk, and another restarts.
func TestAPublishOutlastsFaultsWhileTheCopyIsMade(t *testing.T) {
	t.Parallel()
	t.Run("the lost machine returns", func(t *testing.T) { publishThroughFaults(t, true) })
	t.Run("it stays off", func(t *testing.T) { publishThroughFaults(t, false) })
}

func publishThroughFaults(t *testing.T, returns bool) {
	f := start(t, 4, 0, "--upload-rate", "512KiB")
	publisher := f.here[3]
	receiver := func(among []*cluster.Node) (found *cluster.Node) {
		f.Await("some node is getting the weights", func() bool {
			for _, n := range among {
				if strings.Contains(n.Status(), "model.safetensors") {
					found = n
				}
			}
			return found != nil
		})
		return found
	}
	publishing := publisher.Start("kettle", "publish", "--data", publisher.Data, f.write(checkpoint("one")), "team/policy@v1")
	lost := receiver(f.here[:3])
	f.wipe(lost)
	others := without(f.here, publisher, lost)
	receiver(others)
	if publisher.Restart(); returns {
		lost.Boot()
	}
	if r := publishing(); r.Code != 0 {
		t.Fatalf("%+v", r)
	}
	f.wipe(publisher)
	f.expect(others[0], "team/policy", "one")
}
