package publishing

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/catalog"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

func TestVerifyFailsOnAKeeperThatHasLostItsFiles(t *testing.T) {
	f := start(t, 2, 0, patient...)
	f.publish(f.here[0], "one", "team/policy@v1")
	f.kettle(0, f.here[0], "verify")
	for _, n := range f.here {
		n.Kill()
		stored, _ := filepath.Glob(filepath.Join(n.Data, "store", "content", "*.sealed"))
		for _, path := range stored {
			f.Must(os.Remove(path))
		}
	}
	f.here[0].Boot()
	if r := f.kettle(8, f.here[0], "verify"); !strings.Contains(r.Stdout+r.Stderr, "team/policy") {
		t.Errorf("%+v", r)
	}
}

func TestTheIdentifierOfAPartChoosesItsRelease(t *testing.T) {
	f := start(t, 2, 0, patient...)
	n := f.here[0]
	_, err := f.Hub.Commit("org/model", "main", []hub.File{{Path: "w.bin", Size: 3 << 20}, {Path: "a.txt", Size: 9}, {Path: "b.json", Size: 9}})
	f.Must(err)
	part := f.kettle(0, n, "pull", "org/model", "--to", f.Me().Home, "--exclude", "*.json").Stdout
	id := f.Me().Run(0, "kettle", "hash", part).Stdout
	f.refused(invalid, n, "rm "+id, "only some files of org/model")
	f.kettle(0, n, "pin", id)
	f.refused(invalid, n, "rm hf://org/model", "is pinned")

	// An addition has that identifier as a whole, and so has the better claim.
	f.kettle(0, n, "add", part)
	f.kettle(0, n, "unpin", id)
	f.kettle(0, n, "rm", id)
	f.refused(invalid, n, "rm org/model", "is pinned")
}

func TestAPinOfAPublishedReleaseNeedsJustWhatWasPulled(t *testing.T) {
	f := start(t, 3, 0, patient...)
	id := f.publish(f.here[2], "one", "team/policy@v1")
	n := without(f.here, f.awaitTwo(id, f.here)...)[0]
	into := f.Me().Home
	f.kettle(0, n, "pull", "team/policy", "--to", into, "--exclude", "*.json")
	f.kettle(0, n, "pin", "team/policy")

	f.kettle(0, n, "unpin", "team/policy")
	f.kettle(0, n, "pull", "team/policy", "--to", into)
	n.Stop()
	config, _ := filepath.Glob(filepath.Join(n.Data, "store", "content", "*-3.sealed"))
	f.Must(os.Remove(config[0]))
	n.Boot()
	f.refused(unavailable, n, "pin team/policy", "lacks config.json")
}

func TestAnAdditionOutlastsAnUnpublishOfTheSameFiles(t *testing.T) {
	unpublishAnAddition(t, func(*fleet, *cluster.Node) {})
}

func TestAnEarlierBuildsAdditionOutlastsAnUnpublishOfTheSameFiles(t *testing.T) {
	unpublishAnAddition(t, func(f *fleet, n *cluster.Node) {
		n.Stop()
		listings, err := catalog.Open(vfs.OS{}, filepath.Join(n.Data, "catalog"))
		f.Must(err)
		for item := range listings.All() {
			f.Must(listings.Forget(item))
			f.Must(listings.Save(source.Target{}, item.Listing, nil))
		}
		f.Must(os.WriteFile(filepath.Join(n.Data, "store", "format"), []byte(strings.Repeat("kettle store format 1\n", 3)), 0))
		store, err := storage.Open(vfs.OS{}, filepath.Join(n.Data, "store")) // A first start that fails gets that far.
		f.Must(err)
		f.Must(store.Close())
		n.Boot()
	})
}

func unpublishAnAddition(t *testing.T, afterAdding func(*fleet, *cluster.Node)) {
	f := start(t, 3, 0, patient...)
	adder := f.here[2]
	id := f.kettle(0, adder, "add", f.write(checkpoint("one"))).Stdout
	afterAdding(f, adder)
	f.publish(adder, "one", "team/policy@v1")
	f.kettle(0, adder, "unpublish", "team/policy@v1")
	f.Await("the copies have been given up", func() bool {
		return !slices.ContainsFunc(f.here, func(n *cluster.Node) bool {
			return slices.ContainsFunc(f.releases(n), func(r inventory.Summary) bool { return r.Published || r.Name == "team/policy" && n != adder })
		})
	})
	f.expect(f.here[0], id, "one")
}

func TestAPulledAdditionOutlastsAnUnpublishOfTheSameFiles(t *testing.T) {
	f := start(t, 2, 0, patient...)
	adder, puller := f.here[0], f.here[1]
	id := f.kettle(0, adder, "add", f.write(checkpoint("one"))).Stdout
	f.expect(puller, id, "one")
	f.kettle(0, adder, "rm", id)
	f.publish(adder, "one", "team/policy@v1")
	f.kettle(0, puller, "unpublish", "team/policy@v1") // It gives up its own copy before it ends.
	f.Await("the copies have been given up", func() bool {
		return !slices.ContainsFunc(f.here, func(n *cluster.Node) bool {
			return slices.ContainsFunc(f.releases(n), func(r inventory.Summary) bool { return r.Published || r.Name == "team/policy" && n != puller })
		})
	})
	f.kettle(0, puller, "pin", id) // That fails unless it is whole.
}

func TestGCKeepsAFileWhoseLedgerHasDecayed(t *testing.T) {
	f := start(t, 1, 0)
	n := f.here[0]
	id := f.kettle(0, n, "add", f.write(checkpoint("one"))).Stdout
	n.Stop()
	ledgers, _ := filepath.Glob(filepath.Join(n.Data, "store", "content", "*.ledger"))
	for _, path := range ledgers {
		ledger, err := os.ReadFile(path)
		f.Must(err)
		ledger[66] ^= 1 // in the time of its last use
		f.Must(os.WriteFile(path, ledger, 0))
	}
	n.Boot()
	f.kettle(0, n, "gc", "--unused-for", "1h")
	f.expect(n, id, "one")
}

func TestTheStoreKnowsEveryNameByWhichItHasPulled(t *testing.T) {
	f := start(t, 2, 0)
	f.publish(f.here[0], "one", "team/policy@v1")
	n := f.here[1]
	f.Hub.PutBare(hub.BareFile{Path: "signed.bin", Size: 100})
	signed := f.Hub.BareURL(cluster.Site, "signed.bin") + "?X-Amz-Credential=me&X-Amz-Signature=s3cret"
	for name, removal := range map[string]int{
		"https://huggingface.co/org/model": 0, "hf://org/model/w.bin": invalid, signed: 0, "Team/Policy@latest": invalid,
		f.Hub.URL(cluster.Site) + "/org/model/resolve/main/w.bin": invalid,
	} {
		f.kettle(0, n, "pull", name, "--to", f.Me().Home)
		pinning := 0
		if strings.HasSuffix(name, "/w.bin") { // A pin is of a release, and would not be of just that file.
			pinning = invalid
		}
		f.kettle(0, n, "ls", name)
		f.kettle(pinning, n, "pin", name)
		f.kettle(pinning, n, "unpin", name)
		f.kettle(removal, n, "rm", name)
	}
	if said := f.kettle(notFound, n, "ls", signed).Stderr; strings.Contains(said, "s3cret") {
		t.Error(said)
	}
	f.kettle(0, n, "pin", "team/policy@v1")
	f.kettle(0, n, "unpublish", "team/policy@v1")
	f.kettle(0, n, "unpin", "team/policy@v1")
	if slices.ContainsFunc(f.releases(n), func(r inventory.Summary) bool { return r.Pinned }) {
		t.Error("the unpublished release is still pinned")
	}
}

func TestAPinByIdentifierOutlastsItsTagAndEndsByIdentifier(t *testing.T) {
	f := start(t, 3, 0, patient...)
	id := f.publish(f.here[2], "one", "team/policy@v1")
	n := without(f.here, f.awaitTwo(id, f.here)...)[0]
	f.kettle(0, n, "pull", id, "--to", f.Me().Home)
	f.kettle(0, n, "pin", id)
	f.kettle(0, n, "unpublish", "team/policy@v1")
	n.Restart()
	f.kettle(0, n, "gc", "--unused-for", "1ms")
	f.kettle(0, n, "verify", id)
	f.refused(invalid, n, "rm "+id, "is pinned")
	f.kettle(0, n, "unpin", id)
	f.kettle(0, n, "rm", id)
}
