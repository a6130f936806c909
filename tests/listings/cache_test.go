package listings

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/tests/cluster"
)

// Each machine has seen one thing: the old commit as main, the new one as main, or the old one by its hash. They share a cache.
func TestALookupByHashKeepsNoOldCommitAsMainInAnOutage(t *testing.T) {
	s := newSite(t)
	s.serve(3)
	cache := s.TempDir()
	toCache := func(n *cluster.Node) { n.With("HF_HUB_CACHE="+cache).Run(0, "kettle", "pull", "--data", n.Data, repo) }
	toCache(s.Nodes[0])
	old, _ := s.head()
	s.push("second")
	time.Sleep(branchLife)
	s.pull(s.Nodes[1], repo)
	time.Sleep(1100 * time.Millisecond) // The hub's dates are whole seconds.
	s.pull(s.Nodes[2], repo+"@"+old)
	s.fail()
	time.Sleep(branchLife)
	toCache(s.Nodes[2])
	ref, err := os.ReadFile(filepath.Join(cache, "models--org--model", "refs", "main"))
	if latest, _ := s.head(); string(ref) != latest {
		t.Errorf("main is %s, and not %s (%v)", ref, latest, err)
	}
}
