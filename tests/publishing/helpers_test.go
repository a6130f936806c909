package publishing

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

func TestMain(m *testing.M) { cluster.Main(m) }

// Exit codes, as scripts see them.
const (
	invalid     = 2
	notFound    = 3
	denied      = 4
	unavailable = 5
	noSpace     = 6
	corrupt     = 8
)

// impostor is on the hub under a name in the fleet's namespace.
var impostor = hub.Repo{Name: "team/policy", Files: []hub.File{{Path: "config.json", Size: 10}}}

// fleet is one or two sites. Only the last node of the first site lists the namespace, and the others learn it.
type fleet struct {
	*cluster.Cluster
	here, there []*cluster.Node
}

func start(t *testing.T, here, there int, flags ...string) *fleet {
	inGit := hub.Repo{Name: "org/in-git", Files: []hub.File{{Path: "config.json", Size: 100, Plain: true}, {Path: "w.bin", Size: 1 << 20}}}
	f := &fleet{Cluster: cluster.New(t, 0, impostor, inGit, hub.Repo{Name: "org/model", Files: []hub.File{{Path: "w.bin", Size: 3 << 20}}})}
	flags = append([]string{"--restart-grace", "2s"}, flags...)
	if here+there == 1 { // Otherwise it could not know that it is the whole site.
		flags = append(flags, "--bootstrap-expect", "1")
	}
	for range here - 1 {
		f.here = append(f.here, f.Me().Serve(flags...))
	}
	f.here = append(f.here, f.Me().Serve(append(flags, "--namespace", "team", "--publisher", "1001")...))
	f.Settle()
	if there > 0 {
		other := f.NewSite()
		for range there {
			f.there = append(f.there, other.Me().Serve(append(flags, "--site", "there", "--remote", remote("here", f.here))...))
		}
		for _, n := range f.here {
			n.Restart("--remote", remote("there", f.there))
		}
		other.Settle()
		f.Settle()
	}
	for _, n := range f.all() {
		f.Await("the namespace is known", func() bool { return answersForNames(n) })
	}
	t.Cleanup(func() {
		for _, r := range f.Hub.Log().Responses {
			if strings.Contains(strings.ToLower(r.Path), "team/") {
				t.Errorf("the hub was asked about the fleet's namespace: %s %s", r.Method, r.Path)
			}
		}
	})
	return f
}

// answersForNames reports whether a node hears from every site, and has no doubt.
func answersForNames(n *cluster.Node) bool { return askForNoSuchTag(n).Code == notFound }

func askForNoSuchTag(n *cluster.Node) cluster.Result {
	return n.Start("kettle", "unpublish", "--data", n.Data, "team/probe@none", "--timeout", "5s")()
}

func remote(site string, nodes []*cluster.Node) string {
	var seeds []string
	for _, n := range nodes[:min(len(nodes), 2)] {
		seeds = append(seeds, n.Listen)
	}
	return site + "=" + strings.Join(seeds, ",")
}

func (f *fleet) all() []*cluster.Node { return slices.Concat(f.here, f.there) }

// checkpoint returns the files that a word stands for. The word is in config.json.
func checkpoint(word string) map[string][]byte {
	weights := make([]byte, 2<<20)
	_, _ = rand.NewChaCha8(sha256.Sum256([]byte(word))).Read(weights)
	return map[string][]byte{
		"config.json": []byte(word), "shards/model.safetensors": weights, "LICENSE": []byte("the same in all"), "empty": {},
	}
}

// write puts files into a new folder.
func (f *fleet) write(files map[string][]byte) string {
	dir := f.Me().Home
	for path, content := range files {
		f.Must(os.MkdirAll(filepath.Dir(filepath.Join(dir, path)), 0o755))
		f.Must(os.WriteFile(filepath.Join(dir, path), content, 0o644))
	}
	return dir
}

// wordIn returns the word whose checkpoint a folder has, or nothing if it has anything else.
func wordIn(dir string) string {
	word, _ := os.ReadFile(filepath.Join(dir, "config.json"))
	for path, want := range checkpoint(string(word)) {
		if got, err := os.ReadFile(filepath.Join(dir, path)); err != nil || !bytes.Equal(got, want) {
			return ""
		}
	}
	return string(word)
}

// kettle runs a command on a node, and expects an exit code.
func (f *fleet) kettle(code int, n *cluster.Node, command string, args ...string) cluster.Result {
	f.Helper()
	return n.Run(code, "kettle", append([]string{command, "--data", n.Data}, args...)...)
}

// publish publishes a word's checkpoint, deletes the original, and returns the identifier.
func (f *fleet) publish(n *cluster.Node, word, name string) string {
	f.Helper()
	dir := f.write(checkpoint(word))
	id := f.kettle(0, n, "publish", dir, name).Stdout
	f.Must(os.RemoveAll(dir))
	return id
}

// expect pulls a target, checks that it is a word's checkpoint, and returns what the pull said.
func (f *fleet) expect(n *cluster.Node, target, word string) string {
	f.Helper()
	dir := f.Me().Home
	said := f.kettle(0, n, "pull", target, "--to", dir).Stderr
	if got := wordIn(dir); got != word {
		f.Fatalf("%s gave %q, not %q", target, got, word)
	}
	return said
}

// refused runs a command that must fail with a code, and say some things.
func (f *fleet) refused(code int, n *cluster.Node, args string, says ...string) {
	f.Helper()
	words := strings.Fields(args)
	r := f.kettle(code, n, words[0], words[1:]...)
	for _, text := range says {
		if !strings.Contains(r.Stderr, text) {
			f.Errorf("kettle %s does not say %q:\n%s", args, text, r.Stderr)
		}
	}
}

// publishTimesOut publishes a word's checkpoint, which must time out and say why. How long a disk takes to store the
// files is no part of that claim, so a timeout that comes sooner is doubled. That ends at 16 s, because a
// publish that never gives its reason also seems to be storing.
func (f *fleet) publishTimesOut(n *cluster.Node, word, name, says string) {
	f.Helper()
	dir := f.write(checkpoint(word))
	for timeout := 2 * time.Second; ; timeout *= 2 {
		said := f.kettle(unavailable, n, "publish", dir, name, "--timeout", timeout.String()).Stderr
		if strings.Contains(said, says) {
			return
		}
		if timeout >= 16*time.Second || !strings.HasSuffix(strings.TrimSpace(said), "storing and hashing the files") {
			f.Fatalf("publishing %s does not say %q:\n%s", name, says, said)
		}
	}
}

func (f *fleet) releases(n *cluster.Node) []inventory.Summary {
	var report inventory.Report
	_ = json.Unmarshal([]byte(n.Start("kettle", "ls", "--json", "--data", n.Data)().Stdout), &report) // A dead node has none.
	return report.Releases
}

// keepers returns the nodes that keep a whole copy of each published identifier, by its first 40 digits.
func (f *fleet) keepers(among []*cluster.Node) map[string][]*cluster.Node {
	keepers := map[string][]*cluster.Node{}
	for _, n := range among {
		for _, r := range f.releases(n) {
			if r.Published && r.Sealed == r.Listed && !r.InUse && !slices.Contains(keepers[r.Version], n) {
				keepers[r.Version] = append(keepers[r.Version], n)
			}
		}
	}
	return keepers
}

// awaitTwo waits until exactly two of some nodes keep a release, and returns them.
func (f *fleet) awaitTwo(id string, among []*cluster.Node) (two []*cluster.Node) {
	f.Helper()
	f.Await("two machines keep "+id, func() bool {
		two = f.keepers(among)[id[:40]]
		return len(two) == 2
	})
	return two
}

// wipe kills a node, and gives it an empty disk. It stays down.
func (f *fleet) wipe(n *cluster.Node) {
	n.Kill()
	f.Must(os.RemoveAll(n.Data))
}

func without(nodes []*cluster.Node, some ...*cluster.Node) []*cluster.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *cluster.Node) bool { return slices.Contains(some, n) })
}
