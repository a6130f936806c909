package publishing

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/kettle-swarm/kettle/internal/storage/vfs/vfstest"

	"github.com/kettle-swarm/kettle/tests/cluster"
)

// patient keeps a site from replacing lost keepers by itself.
var patient = []string{"--restart-grace", "50s"}

func TestEveryKeeperDrainsAtOnceAndNothingIsLost(t *testing.T) {
	f := start(t, 2, 0, patient...)
	old := f.here
	var ids []string
	for i := range 4 {
		ids = append(ids, f.publish(old[i%2], fmt.Sprint(i), fmt.Sprint("team/policy@", i)))
	}
	staying := []*cluster.Node{f.Me().Serve(), f.Me().Serve()}
	f.Settle()
	var drains []func() cluster.Result
	for _, n := range old {
		drains = append(drains, n.Start("kettle", "drain", "--data", n.Data))
	}
	for i, wait := range drains {
		if r := wait(); r.Code != 0 {
			t.Fatalf("%+v", r)
		}
		if kept := f.keepers(old[i : i+1]); len(kept) > 0 {
			t.Errorf("a drained machine keeps %v", kept)
		}
	}
	for _, n := range f.Nodes {
		n.Kill()
	}
	for _, n := range old {
		f.wipe(n)
	}
	for _, n := range staying {
		n.Boot()
	}
	old[0].Boot()
	for i, id := range ids {
		f.awaitTwo(id, staying)
		f.expect(staying[0], fmt.Sprint("team/policy@", i), fmt.Sprint(i))
	}
}

func TestADrainWaitsForTwoOtherMachinesAndOutlastsRestarts(t *testing.T) {
	f := start(t, 2, 0, patient...)
	leaving := f.here[1]
	id := f.publish(leaving, "one", "team/policy@v1")
	f.refused(unavailable, leaving, "drain --timeout 2s", "team/policy@v1 needs a second copy")
	leaving.Restart()
	f.awaitTwo(id, f.here)
	f.refused(invalid, leaving, "publish "+f.write(checkpoint("two"))+" team/policy@v2", "drain --undo")
	f.publishTimesOut(f.here[0], "two", "team/policy@v2", "is drained")

	draining := leaving.Start("kettle", "drain", "--data", leaving.Data)
	leaving.Restart()
	third := f.Me().Serve()
	if r := draining(); r.Code != 0 {
		t.Fatalf("%+v", r)
	}
	f.awaitTwo(id, []*cluster.Node{f.here[0], third})

	f.kettle(0, leaving, "drain", "--undo")
	f.publish(leaving, "two", "team/policy@v2")
}

func TestADrainHandsOverAPulledCopyThatIsTheLast(t *testing.T) {
	f := start(t, 3, 0, patient...)
	id := f.publish(f.here[0], "one", "team/policy@v1")
	keepers := f.awaitTwo(id, f.here)
	leaving := without(f.here, keepers...)[0]
	f.expect(leaving, "team/policy", "one")
	for _, n := range keepers {
		f.wipe(n)
	}
	for _, n := range keepers {
		n.Boot()
	}
	f.Settle()
	f.Await("status warns", func() bool { return strings.Contains(leaving.Status(), "whole copy of team/policy@v1") })
	f.recover(leaving, keepers...)
	f.kettle(0, leaving, "drain")
	f.wipe(leaving)
	f.expect(keepers[0], "team/policy", "one")
}

func TestOnlyOperatorsDrain(t *testing.T) {
	f := start(t, 1, 0)
	f.User(1001).Run(denied, "kettle", "drain", "--data", f.here[0].Data)
	f.kettle(0, f.here[0], "drain")
}

func TestStatusWarnsBeforeAKeeperIsReplaced(t *testing.T) {
	f := start(t, 3, 0, patient...)
	id := f.publish(f.here[2], "one", "team/policy@v1")
	staying := without(f.here, f.here[2])
	f.here[2].Stop()
	for _, n := range staying {
		f.Await("status warns", func() bool { return strings.Contains(n.Status(), "team/policy@v1 has only one") })
	}
	if keepers := f.keepers(staying)[id[:40]]; len(keepers) != 1 {
		t.Errorf("the warning came with %d keepers", len(keepers))
	}
}

func TestADrainFailsWhileAnythingIsPinnedOrAdded(t *testing.T) {
	f := start(t, 3, 0, patient...)
	leaving := f.here[2]
	f.publish(leaving, "one", "team/policy@v1")
	f.expect(leaving, "team/policy", "one")
	f.kettle(0, leaving, "pull", "org/model", "--to", f.Me().Home)
	added := f.kettle(0, leaving, "add", f.write(checkpoint("two"))).Stdout
	f.kettle(0, leaving, "pin", "team/policy", "org/model", added)

	f.refused(invalid, leaving, "drain", "org/model", added[:12])
	f.kettle(0, leaving, "unpin", "org/model")
	f.refused(invalid, leaving, "drain", added[:12])
	f.kettle(0, leaving, "unpin", added)
	f.refused(invalid, leaving, "drain", added[:12], "kettle rm")
	f.kettle(0, leaving, "rm", added)
	f.refused(invalid, leaving, "drain", "team/policy") // Its keepers last only as long as its tag.
	f.kettle(0, leaving, "unpin", "team/policy")
	f.kettle(0, leaving, "drain", "--undo")
	added = f.kettle(0, leaving, "add", f.write(checkpoint("one"))).Stdout
	f.refused(invalid, leaving, "drain", added[:12])
	f.kettle(0, leaving, "rm", added)
	f.kettle(0, leaving, "drain")
}

func TestADrainFailsForAPinnedRepositoryThatIsAlsoPublished(t *testing.T) {
	f := start(t, 3, 0, patient...)
	leaving := f.here[2]
	mirror := f.kettle(0, f.here[0], "pull", "org/model", "--copy", "--to", f.Me().Home+"/mirror").Stdout
	f.kettle(0, f.here[0], "publish", mirror, "team/mirror@v1")
	f.kettle(0, leaving, "pull", "org/model", "--to", f.Me().Home)
	f.kettle(0, leaving, "pin", "org/model")
	f.refused(invalid, leaving, "drain", "org/model")
}

func TestADrainFailsForAPinnedPartOfAReleaseWhoseKeepersAreLost(t *testing.T) {
	f := start(t, 7, 0, patient...) // The rest keep their quorum.
	id := f.publish(f.here[4], "one", "team/policy@v1")
	keepers := f.awaitTwo(id, f.here)
	leaving := without(f.here, keepers...)[0]
	f.kettle(0, leaving, "pull", "team/policy", "--to", f.Me().Home)
	f.kettle(0, leaving, "pin", "team/policy")
	for _, n := range append(keepers, leaving) {
		n.Stop()
	}
	config, _ := filepath.Glob(filepath.Join(leaving.Data, "store", "content", "*-3.sealed"))
	f.Must(os.Remove(config[0]))
	leaving.Boot()
	f.refused(invalid, leaving, "drain", "team/policy")
}

func TestADrainOfAPinnedReleaseHasItsKeepersCheckTheirCopies(t *testing.T) { drainBesideRot(t, true) }

func TestADrainOfAPulledReleaseHasItsKeepersCheckTheirCopies(t *testing.T) { drainBesideRot(t, false) }

func drainBesideRot(t *testing.T, pinned bool) {
	f := start(t, 3, 0, patient...)
	id := f.publish(f.here[2], "one", "team/policy@v1")
	keepers := f.awaitTwo(id, f.here)
	leaving := without(f.here, keepers...)[0]
	f.expect(leaving, "team/policy", "one")
	if pinned {
		f.kettle(0, leaving, "pin", "team/policy")
	}
	for _, n := range keepers {
		stored, _ := filepath.Glob(filepath.Join(n.Data, "store", "content", "*-2097152.sealed"))
		vfstest.Forge(t, stored[0])
	}
	if pinned {
		f.refused(invalid, leaving, "drain", "team/policy")
	} else {
		f.kettle(0, leaving, "drain")
	}
	leaving.Stop()
	f.expect(keepers[0], "team/policy", "one")
}

func TestADrainFailsForAPinnedFileThatOthersKeep(t *testing.T) {
	f := start(t, 3, 0, patient...)
	f.kettle(0, f.here[2], "publish", filepath.Join(f.write(checkpoint("one")), "shards", "model.safetensors"), "team/file@v1")
	for _, n := range f.here {
		f.kettle(0, n, "pull", "team/file", "--to", f.Me().Home)
		f.kettle(0, n, "pin", "team/file")
	}
	for _, n := range f.here {
		if !f.releases(n)[0].Published {
			f.refused(invalid, n, "drain", "team/file")
			f.kettle(0, n, "unpin", "team/file")
			f.kettle(0, n, "drain")
		}
	}
}

// The endpoint sends an empty file without storing it.
func TestADrainHandsOverADownloadedCopyThatHasAnEmptyFile(t *testing.T) {
	f := start(t, 3, 0, patient...)
	files := checkpoint("one")
	files["__init__.py"] = nil
	keepers := f.awaitTwo(f.kettle(0, f.here[0], "publish", f.write(files), "team/policy@v1").Stdout, f.here)
	leaving := without(f.here, keepers...)[0]
	for path, want := range files {
		if _, body := f.request("GET", leaving.URL+"/team/policy/resolve/v1/"+path); string(body) != string(want) {
			t.Fatalf("the endpoint sent %d bytes of %s", len(body), path)
		}
	}
	for _, n := range keepers {
		f.wipe(n)
	}
	for _, n := range keepers {
		n.Boot()
	}
	f.Settle()
	f.recover(leaving, keepers...)
	f.kettle(0, leaving, "drain")
	f.wipe(leaving)
	f.expect(keepers[0], "team/policy", "one")
}

// The one keeper that is left may have a damaged copy.
func TestADrainHandsOverAPulledCopyThatHasOnlyOneKeeper(t *testing.T) {
	drainBesideOneKeeper(t)
}

func TestADrainHandsOverAReleaseOfWhichItHasAPart(t *testing.T) {
	drainBesideOneKeeper(t, "--include", "config.json")
}

func drainBesideOneKeeper(t *testing.T, pullFlags ...string) {
	f := start(t, 3, 0, patient...)
	id := f.publish(f.here[0], "one", "team/policy@v1")
	keepers := f.awaitTwo(id, f.here)
	leaving := without(f.here, keepers...)[0]
	f.kettle(0, leaving, "pull", append([]string{"team/policy", "--to", f.Me().Home}, pullFlags...)...)
	f.wipe(keepers[0])
	keepers[0].Boot()
	f.Settle()
	said := f.kettle(0, leaving, "drain")
	if !strings.Contains(said.Stdout+said.Stderr, "team/policy@v1") && len(f.keepers(keepers)[id[:40]]) < 2 {
		t.Fatalf("nothing was handed over: %+v", said)
	}
	f.wipe(leaving)
	f.awaitTwo(id, keepers)
}

func TestADrainIsUndoneOnlyOnceTheSiteHasHeardOfThat(t *testing.T) {
	f := start(t, 3, 0)
	n, rest := f.here[2], f.here[:2]
	f.kettle(0, n, "drain")
	each(rest, func(other *cluster.Node) { other.Signal(syscall.SIGSTOP) })
	f.refused(unavailable, n, "drain --undo --timeout 3s")
	dir := f.write(checkpoint("one"))
	f.refused(invalid, n, "add "+dir, "is drained")
	each(rest, func(other *cluster.Node) { other.Signal(syscall.SIGCONT) })
	f.kettle(0, n, "drain", "--undo")
	f.kettle(0, n, "add", dir)
}

// The machine that was off sees what it would see if the drained one had been retired for good.
func TestAMachineThatMissedAnUndoDeniesNoLaterAddition(t *testing.T) {
	f := start(t, 2, 0, "--restart-grace", "1s")
	off, n := f.here[0], f.here[1]
	f.kettle(0, n, "drain")
	n.Stop()
	f.Await("the drained machine has left", func() bool {
		roster, _ := os.ReadFile(filepath.Join(off.Data, "roster"))
		return strings.Contains(string(roster), "dead "+n.Listen)
	})
	off.Kill()
	n.Boot()
	f.kettle(0, n, "give-up")
	f.kettle(0, n, "drain", "--undo")
	id := strings.TrimSpace(f.kettle(0, n, "add", f.write(checkpoint("one"))).Stdout)
	n.Stop()
	off.Boot()
	f.refused(unavailable, off, "pull "+id+" --timeout 1m --to "+f.Me().Home, n.Listen)
	n.Boot()
	f.Await("it is back", func() bool { return strings.Contains(off.Status(), `"members":2,`) })
	f.kettle(0, off, "pull", id, "--to", f.Me().Home, "--timeout", "1m")
}

func TestACommandOnNamesThatTimesOutSaysNothingOfFiles(t *testing.T) {
	f := start(t, 1, 0)
	f.here[0].Signal(syscall.SIGSTOP)
	defer f.here[0].Signal(syscall.SIGCONT)
	for _, command := range []string{"give-up", "drain"} {
		f.refused(unavailable, f.here[0], command+" --timeout 200ms", "the daemon had not finished")
	}
}
