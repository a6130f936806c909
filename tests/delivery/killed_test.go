package delivery

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

// verifiedBytes returns how much a stopped node had hashed, by the format in docs/reference/storage.md.
func verifiedBytes(c *cluster.Cluster, n *cluster.Node) (verified int64) {
	const slot, hash = 128, 32
	paths, _ := filepath.Glob(filepath.Join(n.Data, "store", "content", "*"))
	for _, path := range paths {
		name, kind, _ := strings.Cut(filepath.Base(path), ".")
		if kind != "part" && kind != "sealed" {
			continue
		}
		key, err := source.ParseKey(name)
		c.Must(err)
		ledger, err := os.ReadFile(strings.TrimSuffix(path, kind) + "ledger")
		if data, _ := os.ReadFile(path); err != nil && len(data) > hash && !bytes.HasSuffix(data, make([]byte, hash)) {
			verified += key.Size // A small file has no ledger, and is written at once.
		}
		for piece := range key.Layout().Pieces() {
			if at := (piece + 1) * slot; at+slot <= len(ledger) && !bytes.HasPrefix(ledger[at:], make([]byte, hash)) {
				verified += key.Layout().Length(piece)
			}
		}
	}
	return verified
}

func TestAKillCostsNoVerifiedPiece(t *testing.T) { killAndResume(t, 6<<20) }

func TestAKillCostsNoVerifiedSmallFile(t *testing.T) { killAndResume(t, 128<<10) }

// killAndResume kills a node as soon as the hub has sent a third of some files of one size, and so mostly before the first sync.
func killAndResume(t *testing.T, size int64) {
	const total = 12 << 20
	repo := hub.Repo{Name: "org/model"}
	for i := range total / size {
		repo.Files = append(repo.Files, hub.File{Path: fmt.Sprint(i, ".bin"), Size: size})
	}
	c := cluster.New(t, total, repo)
	n := c.Me().Serve("--bootstrap-expect", "1")
	pull := []string{"pull", "--data", n.Data, repo.Name, "--to", "got"}
	first := n.Command("kettle", pull...)
	c.Must(first.Start())
	c.Await("a third has been sent", func() bool { return c.Hub.Sent(cluster.Site) > total/3 })
	n.Kill()
	_, _ = first.Process.Kill(), first.Wait()
	verified, earlier := verifiedBytes(c, n), len(c.Hub.Log().Responses)
	n.Boot()
	c.Holds(n.Run(0, "kettle", pull...).Stdout, repo.Name)
	const block = 128 << 10
	asked := map[string]bool{} // A slow machine may ask twice for what it lacks.
	for _, r := range c.Hub.Log().Responses[earlier:] {
		for at := r.Offset; at < r.Offset+r.Length; at += block {
			asked[fmt.Sprint(r.File, " ", at/block)] = true
		}
	}
	if again := int64(len(asked)) * block; again > total-verified {
		t.Errorf("%d bytes were lacking after the kill, and the hub has sent %d", total-verified, again)
	}
}
