package coding

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire/status"
	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/lab/weights"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

// compressed is the most that weights of this size may cost. Their xorbs have 0.87 of their bytes, but each lease
// fetches whole chunks at its ends, and leases on a file this small have under a megabyte.
const compressed = 0.97

var large = weights.Checkpoint{Model: "a", Size: 64 << 20, Shards: 1}

// largeFiles saves each test from generating them.
var largeFiles = sync.OnceValue(func() []hub.File { return filesOf(large) })

func adapted(label string) weights.Checkpoint {
	c := large
	c.History = []weights.Training{{Change: weights.Attention, Label: label}}
	c.Metadata = len(label) // This moves every tensor.
	return c
}

// lone is a site of one node.
type lone struct {
	*cluster.Cluster
	node *cluster.Node
}

func startLone(t *testing.T, repos ...hub.Repo) lone {
	c := cluster.New(t, 0, repos...)
	return lone{c, c.Me().Serve("--xet")}
}

// pull checks a pull of a repository's latest commit. It returns the bytes that the hub sent for it,
// and those that the user is told were saved, as shares of its size.
func (s lone) pull(repo string, env ...string) (sent, saved float64) {
	s.Helper()
	user, before := s.Me().With(env...), s.Hub.Sent(cluster.Site)
	versions := s.Hub.Versions(repo, hub.DefaultBranch)
	latest := versions[len(versions)-1]
	events := user.Run(0, "kettle", "pull", "--data", s.node.Data, repo+"@"+latest.Commit, "--to", "out", "--json").Stdout
	var size float64
	for _, f := range latest.Files {
		got, err := os.ReadFile(filepath.Join(user.Home, "out", f.Path))
		if err != nil || fmt.Sprintf("%x", sha256.Sum256(got)) != f.SHA256 {
			s.Fatalf("%s of %s is not the hub's (%v)", f.Path, repo, err)
		}
		size += float64(f.Size)
	}
	var last struct{ Received status.Bytes }
	for event := range strings.Lines(events) {
		s.Must(json.Unmarshal([]byte(event), &last))
	}
	return float64(s.Hub.Sent(cluster.Site)-before) / size, float64(last.Received.Saved) / size
}

// wantCost pulls a repository, and checks what share of its size the hub sent.
func (s lone) wantCost(repo string, least, most float64, env ...string) {
	s.Helper()
	sent, saved := s.pull(repo, env...)
	s.Logf("the hub sent %.3f of %s", sent, repo)
	if sent < least || sent > most || sent+saved < 0.98 || sent+saved > 1.02 {
		s.Errorf("the hub sent %.3f of %s, and %.3f counts as saved; want %.2f to %.2f sent", sent, repo, saved, least, most)
	}
}

func (s lone) commit(repo string, c weights.Checkpoint) {
	_, err := s.Hub.Commit(repo, hub.DefaultBranch, filesOf(c))
	s.Must(err)
}

func TestXetCompressesAndReuses(t *testing.T) {
	s := startLone(t,
		hub.Repo{Name: "org/base", Xet: true, Files: largeFiles()},
		hub.Repo{Name: "other/tuned", Xet: true, Files: filesOf(adapted("tuned"))},
		hub.Repo{Name: "org/noise", Xet: true, Files: []hub.File{{Path: "noise", Size: 8 << 20}}},
		hub.Repo{Name: "org/without-xet", Files: filesOf(first)},
	)
	s.wantCost("org/base", 0.85, compressed)
	s.node.Restart("--xet") // Nothing but the file and its listing is needed.
	s.wantCost("other/tuned", 0.13, 0.25)
	s.commit("org/base", adapted("next"))
	s.wantCost("org/base", 0.13, 0.25)
	s.wantCost("org/noise", 1, 1)
	s.wantCost("org/without-xet", 1, 1)
}

func TestXetIsOffByDefault(t *testing.T) {
	c := cluster.New(t, 0, hub.Repo{Name: "org/base", Xet: true, Files: filesOf(first)})
	lone{c, c.Serve(1)[0]}.wantCost("org/base", 1, 1)
}

func TestXetUsesAPrivateFileOnlyForItsOwnRepository(t *testing.T) {
	s := startLone(t,
		hub.Repo{Name: "org/secret", Xet: true, Access: hub.Private, Tokens: []string{token}, Files: largeFiles()},
		hub.Repo{Name: "any/guess", Xet: true, Files: filesOf(adapted("guess"))},
	)
	owner := "HF_TOKEN=" + token
	s.wantCost("org/secret", 0.85, compressed, owner)
	if strings.Contains(s.node.Status(), `"saved"`) {
		t.Errorf("every user is told how well a private file compresses: %s", s.node.Status())
	}
	s.commit("org/secret", adapted("next"))
	s.wantCost("org/secret", 0.13, 0.25, owner)
	// Even with the owner's token, which the hub accepts for the base: others could watch a public file arrive.
	s.wantCost("any/guess", 0.85, compressed, owner)
}

func TestXetDoesNotCopyFromADamagedFile(t *testing.T) {
	s := startLone(t, hub.Repo{Name: "org/base", Xet: true, Files: largeFiles()})
	s.pull("org/base")
	sealed, _ := filepath.Glob(filepath.Join(s.node.Data, "store", "*", "*.sealed"))
	if len(sealed) != 1 {
		t.Fatalf("the store holds %v", sealed)
	}
	s.Must(os.Chmod(sealed[0], 0o644))
	file, err := os.OpenFile(sealed[0], os.O_WRONLY, 0)
	s.Must(err)
	defer file.Close()
	for at := int64(4 << 20); at < large.Size; at += 4 << 20 {
		file.WriteAt([]byte("rot"), at)
	}
	s.commit("org/base", adapted("next"))
	s.wantCost("org/base", 0.85, compressed) // A wrong piece would cost an audit.
}

func TestWrongBytesFromXetAreRepairedAndEndItsUse(t *testing.T) {
	s := startLone(t,
		hub.Repo{Name: "org/base", Xet: true, Files: largeFiles()},
		hub.Repo{Name: "org/next", Xet: true, Files: filesOf(adapted("next"))},
	)
	s.Inject(hub.Fault{Kind: hub.FlipBit, OnlyXet: true})
	if sent, _ := s.pull("org/base"); sent < 1.3 {
		t.Fatalf("the hub sent %.3f of the file, so it was hardly compared", sent)
	}
	s.wantCost("org/next", 1, 1)
}

func TestPlainRangesWhileXetMisbehaves(t *testing.T) {
	files := filesOf(weights.Checkpoint{Model: "a", Size: 32 << 20, Shards: 1})
	for _, c := range []struct {
		fault hub.Fault
		most  float64
	}{
		{hub.Fault{Kind: hub.Outage}, 1},
		{hub.Fault{Kind: hub.ServerError}, 1},
		{hub.Fault{Kind: hub.Throttle, For: time.Hour}, 1},
		{hub.Fault{Kind: hub.RemoveFile}, 1},
		{hub.Fault{Kind: hub.CutBody}, 1.05},
		{hub.Fault{Kind: hub.ErrorPage}, 1.05},
		{hub.Fault{Kind: hub.Stall}, 1.05},
	} {
		t.Run(string(c.fault.Kind), func(t *testing.T) {
			s := startLone(t, hub.Repo{Name: "org/base", Xet: true, Files: files})
			c.fault.OnlyXet = true
			s.Inject(c.fault)
			if sent, _ := s.pull("org/base"); sent > c.most {
				t.Errorf("the hub sent %.3f of the file", sent)
			}
			for _, r := range s.Hub.Log().Responses {
				if r.Spoiled != "" {
					return
				}
			}
			t.Error("the fault hit nothing")
		})
	}
}
