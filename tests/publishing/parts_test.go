package publishing

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

// parts writes a word's checkpoint into two folders. The second has the weights.
func (f *fleet) parts(word string) (first, second string) {
	const weights = "shards/model.safetensors"
	files := checkpoint(word)
	second = f.write(map[string][]byte{weights: files[weights], "LICENSE": files["LICENSE"]})
	delete(files, weights)
	return f.write(files), second
}

func startPart(n *cluster.Node, folder, part string, flags ...string) (wait func() cluster.Result) {
	return n.Start("kettle", append([]string{"publish", "--data", n.Data, folder, "team/policy@v2", "--part", part}, flags...)...)
}

func TestAReleaseInPartsOutlivesEveryMachineThatHadOne(t *testing.T) {
	f := start(t, 3, 0, "--bootstrap-expect", "2")
	reader := f.here[0]
	f.publish(reader, "one", "team/policy@v1")
	ranks := []*cluster.Node{f.Me().Serve("--spot"), f.Me().Serve("--spot")}
	first, second := f.parts("two")
	f.refused(invalid, reader, "publish "+first+" team/policy@v2 --part 0/2", "counts from 1")

	early := startPart(ranks[1], second, "2/2", "--keep", "1")
	f.Await("the second part is stored", func() bool { return len(f.releases(ranks[1])) > 0 })
	f.expect(reader, "team/policy", "one")
	f.wipe(ranks[1])
	late := startPart(ranks[0], first, "1/2", "--keep", "1")
	f.Await("the first part is stored", func() bool { return len(f.releases(ranks[0])) > 0 })
	f.wantTags(reader, "v1")
	ranks[1].Boot()

	want := reader.Run(0, "kettle", "hash", f.write(checkpoint("two"))).Stdout
	for _, wait := range []func() cluster.Result{startPart(ranks[1], second, "2/2"), late} {
		if r := wait(); r.Code != 0 || r.Stdout != want {
			t.Fatalf("a part ends with %+v, not with %s", r, want)
		}
	}
	early() // It has either gone on with the new daemon, or failed for lack of one.
	f.wipe(ranks[0])
	f.wipe(ranks[1])
	f.wantTags(reader, "v2")
	f.expect(reader, "team/policy", "two")
}

func TestEveryPartFailsIfTheWholeCannotFit(t *testing.T) {
	f := start(t, 2, 0, "--quota", "3MiB", "--bootstrap-expect", "2")
	_, second := f.parts("two")
	for _, wait := range []func() cluster.Result{startPart(f.here[0], f.shards(1), "1/2"), startPart(f.here[1], second, "2/2")} {
		if r := wait(); r.Code != noSpace {
			t.Errorf("a part ends with %+v", r)
		}
	}
	f.refused(notFound, f.here[0], "tags team/policy")
}

func TestAPartEndsWithTheProgramThatStartedIt(t *testing.T) {
	f := start(t, 2, 0)
	n := f.here[0]
	part := n.Command("kettle", "publish", "--data", n.Data, f.shards(1), "team/policy@v1", "--part", "1/2", "--timeout", "1m")
	output, err := part.StdoutPipe()
	f.Must(err)
	f.Must(errors.Join(part.Start(), output.Close()))
	if err := part.Wait(); part.ProcessState.ExitCode() != 130 {
		t.Errorf("it ends with %v", err)
	}
}

func TestAPartMayBeEmptyButNotEveryPart(t *testing.T) {
	f := start(t, 2, 0)
	for _, c := range []struct {
		exclude string
		code    int
	}{{"*", invalid}, {"none", 0}} {
		first := startPart(f.here[0], f.write(nil), "1/2")
		if a, b := startPart(f.here[1], f.write(checkpoint("two")), "2/2", "--exclude", c.exclude)(), first(); a.Code != c.code || b.Code != c.code {
			t.Fatalf("without %s, the parts end with %+v and %+v", c.exclude, a, b)
		}
	}
	f.expect(f.here[0], "team/policy", "two")
}

func TestAReleaseThatNoMachineHasRoomForOutlivesAKeeperAndIsRemovedWithItsTag(t *testing.T) {
	const ranks, size = 4, 17 << 20
	f := start(t, 6, 0, "--quota", "60MiB", "--bootstrap-expect", "6")
	contents, waits := map[string][]byte{}, []func() cluster.Result{}
	for i := range ranks {
		path := fmt.Sprintf("rank-%d.bin", i)
		contents[path] = make([]byte, size)
		_, _ = rand.Read(contents[path])
		folder := f.write(map[string][]byte{path: contents[path], "config.json": []byte("{}")})
		waits = append(waits, startPart(f.here[2+i], folder, fmt.Sprintf("%d/%d", i+1, ranks)))
	}
	for _, wait := range waits {
		if r := wait(); r.Code != 0 || !strings.Contains(r.Stderr, "Each part is kept on two of") {
			t.Fatalf("a part ends with %+v", r)
		}
	}
	f.wipe(f.here[2])
	reader := f.Me().Serve("--spot")
	folder := f.Me().Home
	f.kettle(0, reader, "pull", "team/policy@v2", "--to", folder)
	for path, want := range contents {
		if got, err := os.ReadFile(filepath.Join(folder, path)); err != nil || !bytes.Equal(got, want) {
			t.Errorf("%s is wrong: %v", path, err)
		}
	}
	// copies counts the ranks' files on the lasting machines, in those releases that pass a test.
	copies := func(counts func(inventory.Summary) bool) (copies int64) {
		for _, n := range without(f.here, f.here[2]) {
			for _, r := range f.releases(n) {
				if counts(r) {
					copies += r.Sealed.Bytes / size
				}
			}
		}
		return copies
	}
	isKept := func(r inventory.Summary) bool { return r.Published }
	f.Await("the lost copies have been replaced", func() bool { return copies(isKept) >= 2*ranks })
	f.kettle(0, reader, "unpublish", "team/policy@v2")
	f.Await("the keepers have removed their shares", func() bool { return copies(func(r inventory.Summary) bool { return r.Name == "team/policy" }) == 0 })
}
