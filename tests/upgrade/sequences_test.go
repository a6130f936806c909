package upgrade

import (
	"bytes"
	"crypto/sha256"
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

var sequences = flag.Int("sequences", 6, "how many seeds TestNoSequenceOfCommandsLosesWhatIsKept tries")

// TestNoSequenceOfCommandsLosesWhatIsKept works on one machine, which has the only copies. A few contents go round as
// repositories, deliveries, added files and added folders, so that they keep meeting in the store.
func TestNoSequenceOfCommandsLosesWhatIsKept(t *testing.T) {
	t.Parallel()
	for seed := range *sequences {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			s := newSequence(t, seed)
			// The earlier releases get only the commands that they could stand.
			s.play(8, s.pull, s.add, s.add, s.pin)
			s.upgrade()
			s.play(60, s.pull, s.pull, s.add, s.add, s.pin, s.unpin, s.keep, s.unkeep, s.saveOver, s.saveOver, s.remove, s.remove,
				s.collect, s.drain, s.restart)
			s.Inject(hub.Fault{Kind: hub.Outage})
			for r := range s.kept {
				if !s.deliver(r.target) {
					t.Errorf("%v cannot be pulled", r)
				}
			}
		})
	}
}

const shardName = "weights.bin"

// reason is a command that has been confirmed for a target, and not undone.
type reason struct{ command, target string }

type sequence struct {
	*cluster.Cluster
	random *rand.Rand
	nodes  []*cluster.Node // The first gets all commands.
	repos  []string
	// weights has the content of each target's weights.
	weights map[string][]byte
	kept    map[reason]bool
	// asFolder says how each content was added under the earlier release. That has one record for a file and for a folder of it, which
	// ends by either identifier, so such a content is not added in the other way too.
	asFolder map[string]bool
	upgraded bool
	// files are the user's own: deliveries and originals.
	files []string
}

func newSequence(t *testing.T, seed int) *sequence {
	s := &sequence{
		random: rand.New(rand.NewPCG(uint64(seed), 0)), repos: []string{"org/a", "org/b"}, weights: map[string][]byte{}, kept: map[reason]bool{},
		asFolder: map[string]bool{},
	}
	s.Cluster = cluster.New(t, 0, model(s.repos[0]), model(s.repos[1]))
	for range 2 {
		s.nodes = append(s.nodes, s.Me().Running([]string{cluster.Format2, cluster.Format3}[seed%2]).Serve())
	}
	s.Settle()
	for _, repo := range s.repos {
		for _, f := range s.Hub.Versions(repo, hub.DefaultBranch)[0].Files {
			if f.Path == shardName {
				s.weights[repo], _ = io.ReadAll(s.Hub.Open(f.SHA256))
			}
		}
	}
	return s
}

func (s *sequence) play(count int, steps ...func()) {
	for range count {
		steps[s.random.IntN(len(steps))]()
		for r := range s.kept {
			if stored, err := os.ReadFile(s.stored(r.target)); !bytes.Equal(stored, s.weights[r.target]) {
				s.Fatalf("the store has lost the weights of %v (%v)", r, err)
			}
		}
	}
}

func (s *sequence) stored(target string) string {
	data := s.weights[target]
	return filepath.Join(s.nodes[0].Data, "store", "content", fmt.Sprintf("sha256-%x-%d.sealed", sha256.Sum256(data), len(data)))
}

func (s *sequence) run(command string, args ...string) cluster.Result {
	r := s.nodes[0].Start("kettle", append([]string{command, "--data", s.nodes[0].Data}, args...)...)()
	s.Log(command, args, "exits", r.Code)
	return r
}

// pick returns one of some texts, or nothing.
func (s *sequence) pick(texts []string) string {
	if len(texts) == 0 {
		return ""
	}
	return texts[s.random.IntN(len(texts))]
}

func (s *sequence) keptBy(commands ...string) (targets []string) {
	for r := range s.kept {
		if slices.Contains(commands, r.command) {
			targets = append(targets, r.target)
		}
	}
	slices.Sort(targets)
	return targets
}

// available picks a target that must be there to be pulled.
func (s *sequence) available() string { return s.pick(append(s.keptBy("add", "keep"), s.repos...)) }

func (s *sequence) deliver(target string) bool {
	to, err := os.MkdirTemp(s.nodes[0].Home, "pulled")
	s.Must(err)
	pull := s.run("pull", target, "--to", to, "--timeout", "1m")
	s.files = append(s.files, filepath.Join(to, shardName))
	got, _ := os.ReadFile(filepath.Join(to, shardName))
	return pull.Code == 0 && bytes.Equal(got, s.weights[target])
}

func (s *sequence) pull() {
	if target := s.available(); !s.deliver(target) {
		s.Fatalf("%s cannot be pulled", target)
	}
}

// add adds one of the user's files, by itself or as all that a folder has.
func (s *sequence) add() {
	if len(s.files) == 0 {
		s.pull()
	}
	path := s.pick(s.files)
	data, err := os.ReadFile(path)
	s.Must(err)
	folder := s.random.IntN(2) == 0
	if before, added := s.asFolder[string(data)]; added {
		folder = before
	} else if !s.upgraded {
		s.asFolder[string(data)] = folder
	}
	if folder {
		path = filepath.Dir(path)
		s.Must(os.RemoveAll(filepath.Join(path, "config.json")))
	}
	id := kettle(s.nodes[0], 0, "add", path).Stdout
	s.Log("add", path, "prints", id)
	s.weights[id], s.kept[reason{"add", id}] = data, true
}

func (s *sequence) pin() {
	if repo := s.pick(s.repos); s.run("pin", repo).Code == 0 {
		s.kept[reason{"pin", repo}] = true
	}
}

func (s *sequence) unpin() {
	repo := s.pick(s.repos)
	s.run("unpin", repo)
	delete(s.kept, reason{"pin", repo})
}

func (s *sequence) keep() {
	target := s.available()
	s.Log("keep", target)
	if s.upgraded {
		s.Found()
	}
	kettle(s.nodes[0], 0, "keep", target, "--host", s.nodes[0].Listen, "--timeout", "1m")
	s.kept[reason{"keep", target}] = true
	s.awaitOrders()
}

func (s *sequence) unkeep() {
	if target := s.pick(s.keptBy("keep")); target != "" {
		s.Log("unkeep", target)
		kettle(s.nodes[0], 0, "unkeep", target, "--timeout", "1m")
		delete(s.kept, reason{"keep", target})
		s.awaitOrders()
	}
}

func (s *sequence) awaitOrders() {
	s.Await("the machine has a record for each order", func() bool {
		records, _ := filepath.Glob(filepath.Join(s.nodes[0].Data, "orders", strings.Repeat("?", 16)))
		return len(records) == len(s.keptBy("keep"))
	})
}

// saveOver writes through all of the user's files, as root can.
func (s *sequence) saveOver() {
	s.Log("save over", len(s.files), "files")
	for _, path := range s.files {
		s.Must(os.Chmod(path, 0o644))
		s.Must(os.WriteFile(path, []byte("tuned"), 0))
	}
	s.files = nil
}

func (s *sequence) remove() {
	const refused = 2
	if target := s.pick(slices.Sorted(maps.Keys(s.weights))); s.run("rm", target).Code != refused {
		delete(s.kept, reason{"add", target})
	}
}

func (s *sequence) collect() { s.run("gc", "--unused-for", "1ns") }

func (s *sequence) drain() {
	if left := s.keptBy("add", "pin"); s.run("drain", "--timeout", "1s").Code == 0 && len(left) > 0 {
		s.Fatalf("drain lets %q go", left)
	}
	kettle(s.nodes[0], 0, "drain", "--undo")
}

func (s *sequence) restart() {
	s.Log("kill and start")
	s.nodes[0].Kill()
	s.nodes[0].Boot()
}

func (s *sequence) upgrade() {
	for _, n := range s.nodes {
		n.Stop()
		n.Upgrade()
	}
	s.upgraded = true
	s.Settle()
	s.Await("the earlier additions have inodes of their own", func() bool {
		return !slices.ContainsFunc(s.keptBy("add"), func(id string) bool {
			stored, _ := os.Stat(s.stored(id))
			return slices.ContainsFunc(s.files, func(path string) bool {
				own, _ := os.Stat(path)
				return os.SameFile(own, stored)
			})
		})
	})
}
