package packs

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/tests/cluster"
)

func TestMain(m *testing.M) { cluster.Main(m) }

// A release has about five packs.
const fileCount, fileSize = 600, 9000

func nameOf(i int) string { return fmt.Sprintf("d%d/%03d.bin", i/250, i) }

func write(c *cluster.Cluster, dir, name string, size int, seed int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)}).Read(content)
	path := filepath.Join(dir, name)
	c.Must(errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, content, 0o644)))
	return content
}

// newRelease makes a folder of small files, with a twin, an empty file and a large one among them.
func newRelease(c *cluster.Cluster) string {
	dir := c.TempDir()
	for i := range fileCount {
		write(c, dir, nameOf(i), fileSize, i)
	}
	write(c, dir, "twin.bin", fileSize, 0)
	write(c, dir, "_SUCCESS", 0, 0)
	write(c, dir, "large.bin", 300_000, 0)
	return dir
}

func at(n *cluster.Node) cluster.User { return n.With("KETTLE_DATA=" + n.Data) }

func pull(n *cluster.Node, target, original string) {
	to := at(n).Run(0, "mktemp", "-d", "-p", n.Home).Stdout
	at(n).Run(0, "kettle", "pull", target, "--to", to)
	n.Run(0, "diff", "-r", "-x", ".cache", original, to)
}

// stored returns the names in a node's store that match a pattern.
func stored(n *cluster.Node, pattern string) []string {
	names, _ := filepath.Glob(filepath.Join(n.Data, "store", "content", pattern))
	return names
}

// wantPacked fails if more than a few of the small files have inodes of their own.
func wantPacked(c *cluster.Cluster, n *cluster.Node, most int) {
	c.Helper()
	if loose := len(stored(n, fmt.Sprintf("*-%d.*", fileSize))); loose > most || len(stored(n, "pack-*.sealed")) == 0 {
		c.Errorf("%s has %d small files by themselves, and %d packs", n.Listen, loose, len(stored(n, "pack-*.sealed")))
	}
}

// fromPeers returns how many bytes a node has received from other machines since it started.
func fromPeers(c *cluster.Cluster, n *cluster.Node) int64 {
	var status struct{ Received struct{ Site, Remote int64 } }
	c.Must(json.Unmarshal([]byte(at(n).Run(0, "kettle", "status", "--json").Stdout), &status))
	return status.Received.Site + status.Received.Remote
}

func TestAnAdditionTravelsInPacksAndOutlivesAKill(t *testing.T) {
	c := cluster.New(t, 0)
	nodes, original := c.Serve(3), newRelease(c)
	id := at(nodes[1]).Run(0, "kettle", "add", original).Stdout
	pull(nodes[2], id, original)
	if log, _ := os.ReadFile(nodes[2].Log); !regexp.MustCompile(`"delivered a release".* files=603 id=` + id).Match(log) {
		t.Error("the log lacks the delivery")
	}
	wantPacked(c, nodes[1], 8)
	wantPacked(c, nodes[2], 4)
	at(nodes[2]).Run(0, "kettle", "pin", id)
	nodes[2].Kill()
	nodes[2].Boot()
	at(nodes[1]).Run(0, "kettle", "rm", id)
	if left := stored(nodes[1], "*"); len(left) > 0 {
		t.Errorf("rm leaves %v", left)
	}
	at(nodes[0]).Run(0, "kettle", "pull", id, "--include", nameOf(7), "--to", "one") // That is served from inside a pack.
	nodes[0].Run(0, "cmp", filepath.Join(original, nameOf(7)), filepath.Join("one", nameOf(7)))
	pull(nodes[0], id, original)
	wantPacked(c, nodes[0], 5)
	nodes[0].Run(0, "diff", "-r", original, at(nodes[0]).Run(0, "kettle", "path", id).Stdout)
	at(nodes[0]).Run(0, "kettle", "pull", id, "--include", nameOf(300), "--to", "one") // And this is delivered from inside one.
	nodes[0].Run(0, "cmp", filepath.Join(original, nameOf(300)), filepath.Join("one", nameOf(300)))
	at(nodes[0]).Run(0, "kettle", "verify")
	if listed := at(nodes[0]).Run(0, "kettle", "ls").Stdout; strings.Contains(listed, "unlisted") {
		t.Errorf("ls shows the packs:\n%s", listed)
	}
}

func TestARevisionThatChangesAFewFilesMovesAFew(t *testing.T) {
	c := cluster.New(t, 0)
	nodes, original := c.Serve(2), newRelease(c)
	first := at(nodes[0]).Run(0, "kettle", "add", original).Stdout
	at(nodes[1]).Run(0, "kettle", "pull", first, "--to", "got")
	before := fromPeers(c, nodes[1])
	write(c, original, nameOf(100), fileSize, 1000)
	write(c, original, "d1/new.bin", fileSize, 1001)
	c.Must(os.Remove(filepath.Join(original, nameOf(550))))
	second := at(nodes[0]).Run(0, "kettle", "add", original).Stdout
	at(nodes[1]).Run(0, "kettle", "pull", second, "--to", "got", "--prune")
	nodes[1].Run(0, "diff", "-r", "-x", ".cache", original, "got")
	if moved := fromPeers(c, nodes[1]) - before; before < fileCount*fileSize || moved != 2*fileSize {
		t.Errorf("the first revision has moved %d bytes, and the second %d", before, moved)
	}
	for _, n := range nodes {
		at(n).Run(0, "kettle", "rm", first) // That breaks the packs with the two old files.
		n.Kill()
		n.Boot()
		at(n).Run(0, "kettle", "verify", second)
		wantPacked(c, n, 12)
	}
	nodes[0].Stop()
	pull(nodes[1], second, original)
}

func TestAFlippedBitInAPackCostsOneFile(t *testing.T) {
	c := cluster.New(t, 0)
	nodes, original := c.Serve(3), newRelease(c)
	id := at(nodes[0]).Run(0, "kettle", "add", original).Stdout
	pull(nodes[1], id, original)
	before, victim := fromPeers(c, nodes[1]), write(c, original, nameOf(42), fileSize, 42)
	for _, name := range stored(nodes[1], "pack-*.packed") {
		whole, err := os.ReadFile(name)
		if i := bytes.Index(whole, victim); i >= 0 {
			whole[i+100]++
			err = errors.Join(os.Chmod(name, 0o600), os.WriteFile(name, whole, 0o600))
		}
		c.Must(err)
	}
	pull(nodes[1], id, original)
	if moved := fromPeers(c, nodes[1]) - before; moved != fileSize {
		t.Errorf("the repair has moved %d bytes", moved)
	}
	at(nodes[1]).Run(0, "kettle", "verify")
	at(nodes[0]).Run(0, "kettle", "rm", id)
	pull(nodes[2], id, original) // Its only holder has a pack that is wrong, and files that are right.
}

func TestAPublishedReleaseIsKeptInPacks(t *testing.T) {
	c := cluster.New(t, 0)
	for range 3 {
		c.Me().Serve("--namespace", "team")
	}
	c.Settle()
	original := newRelease(c)
	at(c.Nodes[0]).Run(0, "kettle", "publish", original, "team/data@v1")
	c.Nodes[0].Kill()
	for _, n := range c.Nodes[1:] {
		n.Restart()
	}
	c.Nodes[0].Boot()
	for _, n := range c.Nodes {
		pull(n, "team/data@v1", original)
		wantPacked(c, n, 8)
		at(n).Run(0, "kettle", "verify")
	}
}

func TestEvictionGivesBackTheRoomOfPacks(t *testing.T) {
	c := cluster.New(t, 0)
	holder, small := c.Me().Serve(), c.Me().Serve("--quota", "8MiB")
	c.Settle()
	for release := range 3 {
		original := c.TempDir()
		for i := range fileCount {
			write(c, original, nameOf(i), fileSize, release*fileCount+i)
		}
		pull(small, at(holder).Run(0, "kettle", "add", original).Stdout, original)
		var used int64
		_, _ = fmt.Sscan(small.Run(0, "du", "-sb", filepath.Join(small.Data, "store", "content")).Stdout, &used)
		if used > 9<<20 {
			t.Fatalf("after release %d the store takes %d bytes", release, used)
		}
	}
}
