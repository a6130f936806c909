package publishing

import (
	"bytes"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/kettle-swarm/kettle/tests/cluster"
)

var shareSeeds = flag.Uint64("share-seeds", 2, "how many random releases in parts to try")

// dividedSize is that from which a release in parts is kept in shares.
const dividedSize = 64 << 20

// randomParts returns the files of some ranks, which together are large enough for shares. The paths mix folders with files whose
// names begin alike, and the ranks' paths may alternate.
func randomParts(random *rand.Rand) (parts []map[string][]byte) {
	pick := func(words ...string) string { return words[random.IntN(len(words))] }
	ranks, most := 2+random.IntN(7), 1+random.IntN(24)
	for rank := range ranks {
		files, sizes := map[string][]byte{}, []int{dividedSize/ranks + 1}
		for range random.IntN(most) + most/2 {
			sizes = append(sizes, random.IntN(1<<random.IntN(19)))
		}
		for i, size := range sizes {
			path := fmt.Sprintf("%s%s%02d-%d.bin", pick("model", "optimizer", "é"), pick("/", "/", ".", "-", " ", "_", "/a/", "/a."), i, rank)
			files[path] = make([]byte, size)
			_, _ = rand.NewChaCha8([32]byte{byte(rank), byte(i), byte(size), byte(size >> 8)}).Read(files[path])
		}
		parts = append(parts, files)
	}
	return parts
}

// publishParts has some machines publish a part each, and deletes the originals. It returns all the files.
func (f *fleet) publishParts(ranks []*cluster.Node, parts []map[string][]byte) map[string][]byte {
	f.Helper()
	whole, waits := map[string][]byte{}, []func() cluster.Result{}
	for i, files := range parts {
		maps.Copy(whole, files)
		folder := f.write(files)
		defer func() { f.Must(os.RemoveAll(folder)) }()
		waits = append(waits, startPart(ranks[i], folder, fmt.Sprintf("%d/%d", i+1, len(parts))))
	}
	for _, wait := range waits {
		if r := wait(); r.Code != 0 {
			f.Fatalf("a part ends with %+v", r)
		}
	}
	return whole
}

// promises returns the machines whose disks have each promise.
func promises(nodes []*cluster.Node) map[string][]*cluster.Node {
	keepers := map[string][]*cluster.Node{}
	for _, n := range nodes {
		records, _ := filepath.Glob(filepath.Join(n.Data, "names/kept/????????????????"))
		for _, path := range records {
			keepers[filepath.Base(path)] = append(keepers[filepath.Base(path)], n)
		}
	}
	return keepers
}

// awaitPromises waits until exactly two of some machines have promised each of so many shares.
func (f *fleet) awaitPromises(nodes []*cluster.Node, shares int) {
	f.Helper()
	f.Await("every share has two keepers", func() bool {
		pairs := slices.DeleteFunc(slices.Collect(maps.Values(promises(nodes))), func(keepers []*cluster.Node) bool { return len(keepers) != 2 })
		return len(pairs) == shares
	})
}

// expectFiles has a new machine pull the release in parts.
func (f *fleet) expectFiles(whole map[string][]byte) {
	f.Helper()
	folder := f.Me().Home
	f.kettle(0, f.Me().Serve("--spot"), "pull", "team/policy@v2", "--to", folder, "--timeout", "100s")
	for path, want := range whole {
		if got, err := os.ReadFile(filepath.Join(folder, path)); err != nil || !bytes.Equal(got, want) {
			f.Errorf("%s is wrong: %v", path, err)
		}
	}
}

func TestAnyReleaseInPartsPullsFromWhatItsKeepersAloneHave(t *testing.T) {
	t.Parallel()
	for seed := range *shareSeeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			f := start(t, 5, 0, "--bootstrap-expect", "5")
			spot := f.Me().Serve("--spot")
			machines, parts := append(slices.Clone(f.here), spot), randomParts(random)
			ranks := make([]*cluster.Node, len(parts))
			for i := range ranks {
				ranks[i] = machines[random.IntN(len(machines))]
			}
			whole := f.publishParts(ranks, parts)
			shares := len(promises(f.here))
			f.wipe(spot)
			lose := func() {
				lost := f.here[1+random.IntN(len(f.here)-1)] // The first is the seed.
				f.wipe(lost)
				f.here = without(f.here, lost)
			}
			for range 1 + random.IntN(2) {
				heir := f.Me().Serve("--restart-grace", "2s")
				f.kettle(0, heir, "pull", "team/policy@v2", "--to", f.Me().Home, "--include", slices.Min(slices.Collect(maps.Keys(whole))))
				heir.Stop() // It then has the list only from its catalog.
				heir.Boot()
				lose()
				f.here = append(f.here, heir)
				f.awaitPromises(f.here, shares)
			}
			for _, n := range f.here {
				f.kettle(0, n, "gc", "--unused-for", "1ms")
			}
			lose()
			f.expectFiles(whole)
			for _, n := range f.here {
				f.kettle(0, n, "verify")
			}
		})
	}
}

func TestARanksMachineTakesOverItsShare(t *testing.T) {
	f := start(t, 3, 0, "--bootstrap-expect", "3")
	ranks := []*cluster.Node{f.Me().Serve("--spot"), f.Me().Serve("--spot")}
	whole := f.publishParts(ranks, []map[string][]byte{{"rank-0.bin": bytes.Repeat([]byte{1}, dividedSize)}, {"rank-1.bin": {2}}})
	for _, n := range slices.Concat(f.here, ranks) {
		n.Kill()
	}
	for _, n := range f.here { // Only the table is left.
		for _, folder := range []string{"store/content", "catalog", "names/kept", "names/proposed", "names/receipts", "store/receipts"} {
			f.Must(os.RemoveAll(filepath.Join(n.Data, folder)))
		}
	}
	for _, n := range slices.Concat(f.here, ranks) {
		n.Boot()
	}
	f.awaitPromises(f.here, 2)
	f.wipe(ranks[0])
	f.wipe(ranks[1])
	f.expectFiles(whole)
}
