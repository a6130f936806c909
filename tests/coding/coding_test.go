package coding

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/wire/status"
	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/lab/weights"
	"github.com/kettle-swarm/kettle/tests/cluster"
	"github.com/kettle-swarm/kettle/tests/web"
)

func TestMain(m *testing.M) { cluster.Main(m) }

const token = "hf_owner"

var (
	first = weights.Checkpoint{Model: "a", Size: 8 << 20, Shards: 2}
	step  = after(weights.Step)
)

func after(change weights.Change) weights.Checkpoint {
	c := first
	c.History = []weights.Training{{Change: change}}
	return c
}

func filesOf(c weights.Checkpoint) (files []hub.File) {
	for i, shard := range c.Files() {
		data := bytes.NewReader(shard.Bytes())
		files = append(files, hub.File{Path: fmt.Sprintf("model-%d.safetensors", i), Size: data.Size(), Data: data})
	}
	return files
}

// pair is two nodes. The far one uses the hub, and the near one takes pieces from the far one.
type pair struct {
	*cluster.Cluster
	near, far *cluster.Node
}

// start returns a pair in two sites.
func start(t *testing.T, repos ...hub.Repo) pair {
	c := cluster.New(t, 0, repos...)
	s := pair{Cluster: c, far: c.Serve(1)[0]}
	// An origin rate this low gives the near site one piece from the hub, and no more.
	s.near = c.NewSite().Me().Serve("--site", "near", "--remote", cluster.Site+"="+s.far.Listen,
		"--wan-rate", "16MiB", "--origin-rate", "1KiB")
	return s
}

// pull has the far node pull a repository and then the near one, and checks the files. It returns the share
// of the bytes from the far node that crossed the link, as the near node's user is told.
func (s pair) pull(repo string, env ...string) (ratio float64) {
	s.Helper()
	user := s.Me().With(env...)
	versions := s.Hub.Versions(repo, hub.DefaultBranch)
	latest := versions[len(versions)-1]
	target := repo + "@" + latest.Commit
	user.Run(0, "kettle", "pull", "--data", s.far.Data, target, "--to", "far")
	events := user.Run(0, "kettle", "pull", "--data", s.near.Data, target, "--to", "near", "--json").Stdout
	for _, f := range latest.Files {
		want, _ := io.ReadAll(s.Hub.Open(f.SHA256))
		if got, err := os.ReadFile(filepath.Join(user.Home, "near", f.Path)); err != nil || !bytes.Equal(got, want) {
			s.Fatalf("%s of %s is not the hub's (%v)", f.Path, repo, err)
		}
	}
	var last struct{ Received status.Bytes }
	for event := range strings.Lines(events) { // Only progress events have the field.
		s.Must(json.Unmarshal([]byte(event), &last))
	}
	fromFar := last.Received.Remote + last.Received.Site
	if fromFar < first.Size/2 {
		s.Fatalf("little of %s came from the far node: %+v", repo, last.Received)
	}
	return 1 - float64(last.Received.Saved)/float64(fromFar)
}

func (s pair) wantRatio(what string, got, want float64) {
	s.Helper()
	if got < want-0.02 || got > want+0.02 {
		s.Errorf("%s crossed at %.3f of its size, want about %.3f", what, got, want)
	}
}

func (s pair) status() (node status.Node) {
	s.Must(json.Unmarshal([]byte(s.near.Status()), &node))
	return node
}

func (s pair) get(path string) string {
	resp, err := web.Client.Get(s.near.URL + path)
	s.Must(err)
	defer resp.Body.Close()
	text, err := io.ReadAll(resp.Body)
	s.Must(err)
	return string(text)
}

func TestSuccessorsCrossAsDeltas(t *testing.T) {
	recut := step
	recut.Shards = 3
	recut.Metadata = 3000
	s := start(t,
		hub.Repo{Name: "org/model", Files: filesOf(first)},
		hub.Repo{Name: "other/tuned", Files: filesOf(after(weights.FineTune))},
		hub.Repo{Name: "other/recut", Files: filesOf(recut)},
		hub.Repo{Name: "other/random", Files: []hub.File{{Path: "model.safetensors", Size: first.Size}}},
	)
	s.wantRatio("the first checkpoint", s.pull("org/model"), 0.67)
	s.wantRatio("a step in other shards", s.pull("other/recut"), 0.01)
	s.wantRatio("a fine-tune", s.pull("other/tuned"), 0.40)
	s.wantRatio("random bytes", s.pull("other/random"), 1)
	_, err := s.Hub.Commit("org/model", hub.DefaultBranch, filesOf(after(weights.Run)))
	s.Must(err)
	s.wantRatio("a later commit", s.pull("org/model"), 0.08)

	saved := s.status().Received.Saved
	if saved < 2*first.Size {
		t.Errorf("the status counts %d bytes as saved", saved)
	}
	if metrics := s.get("/metrics"); !strings.Contains(metrics, fmt.Sprintf("\nkettle_saved_bytes_total %g\n", float64(saved))) {
		t.Errorf("the metrics do not count %d bytes as saved:\n%s", saved, metrics)
	}
}

func TestADamagedBaseCostsOnlyTime(t *testing.T) {
	for name, damage := range map[string]func(path string) error{
		"deleted": os.Remove,
		"rotten": func(path string) error {
			data, err := os.ReadFile(path)
			if err != nil {
				return err
			}
			for i := len(data) / 2; i < len(data); i += 100_000 {
				data[i] ^= 1
			}
			if err := os.Chmod(path, 0o600); err != nil {
				return err
			}
			return os.WriteFile(path, data, 0o600)
		},
	} {
		for _, end := range []string{"sender", "receiver"} {
			t.Run(name+" at the "+end, func(t *testing.T) {
				s := start(t, hub.Repo{Name: "org/model", Files: filesOf(first)}, hub.Repo{Name: "org/next", Files: filesOf(step)})
				s.pull("org/model")
				n := map[string]*cluster.Node{"sender": s.far, "receiver": s.near}[end]
				for _, f := range s.Hub.Versions("org/model", hub.DefaultBranch)[0].Files {
					s.Must(damage(storedFile(s, n, f.SHA256, f.Size)))
				}
				s.pull("org/next")
				counts := s.status().Counts
				noticedBySender := name == "deleted" && end == "sender"
				if counts.WrongPieces > 0 || (counts.FailedDeltas == 0) != noticedBySender {
					t.Errorf("%d wrong pieces, and %d failed deltas", counts.WrongPieces, counts.FailedDeltas)
				}
			})
		}
	}
}

// storedFile returns where a node keeps a file.
func storedFile(s pair, n *cluster.Node, digest string, size int64) string {
	paths, _ := filepath.Glob(filepath.Join(n.Data, "store", "*", "*"+digest+"*"))
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil && info.Size() == size {
			return path
		}
	}
	s.Fatalf("%s has no file %s", n.Data, digest)
	return ""
}

func TestAPrivateBaseRevealsNothingToOthers(t *testing.T) {
	const snoopToken = "hf_snoop"
	secret := hub.Repo{Name: "org/secret", Files: filesOf(first), Access: hub.Private, Tokens: []string{token}}
	secret.Info = map[string]any{"_id": "1"} // Without one, each commit is a repository of its own.
	s := start(t, secret,
		hub.Repo{Name: "snoop/private", Files: filesOf(step), Access: hub.Private, Tokens: []string{snoopToken}},
		hub.Repo{Name: "snoop/public", Files: filesOf(after(weights.Run))},
	)
	s.wantRatio("the secret", s.pull(secret.Name, "HF_TOKEN="+token), 0.67)
	_, err := s.Hub.Commit(secret.Name, hub.DefaultBranch, filesOf(after(weights.Attention)))
	s.Must(err)
	s.wantRatio("its owner's next commit", s.pull(secret.Name, "HF_TOKEN="+token), 0.075)
	s.wantRatio("a private guess", s.pull("snoop/private", "HF_TOKEN="+snoopToken), 0.67)
	if saved := s.status().Received.Saved; saved != 0 {
		t.Errorf("the status tells every user that private files saved %d bytes", saved)
	}
	s.wantRatio("a public guess", s.pull("snoop/public"), 0.67)
}

func TestANeighbourOnAThinLinkSendsDeltas(t *testing.T) {
	c := cluster.New(t, 0, hub.Repo{Name: "org/model", Files: filesOf(first)}, hub.Repo{Name: "org/next", Files: filesOf(step)})
	// The near node must not fetch for the far one, which uploads slowly, or it would have the files before it asks.
	s := pair{Cluster: c, far: c.Me().Serve("--upload-rate", thinLink), near: c.Me().Serve("--helper-cache", "0")}
	c.Settle()
	s.wantRatio("the first checkpoint", s.pull("org/model"), 1)
	// The sender takes a few frames to find that its link is slow.
	if ratio := s.pull("org/next"); ratio > 0.1 {
		t.Errorf("a step crossed at %.3f of its size", ratio)
	}
}
