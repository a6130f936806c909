package node_test

import (
	"context"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node"
	"github.com/kettle-swarm/kettle/lab/hub"
)

// addition returns one of the model's files as a user's own.
func (s *testSite) addition(path string, private bool) node.Addition {
	data, _ := s.content(path)
	name := filepath.Join(s.t.TempDir(), path)
	if err := os.WriteFile(name, data, 0o600); err != nil {
		s.t.Fatal(err)
	}
	file := must(os.Open(name))
	s.t.Cleanup(func() { _ = file.Close() })
	return node.Addition{Path: path, File: file, Private: private}
}

// restartWithLog restarts a node with other text in its log of access.
func (n *testNode) restartWithLog(text []byte) {
	n.stop()
	if err := os.WriteFile(filepath.Join(n.cfg.Data, "access"), text, 0o600); err != nil {
		n.site.t.Fatal(err)
	}
	n.start()
}

func TestAPrivateAdditionOutlastsTheLog(t *testing.T) {
	t.Parallel()
	s := startSite(t, repo(hub.File{Path: "model.bin", Size: mib}), 1)
	must(s.hub.Inject(hub.Fault{Kind: hub.RemoveFile, Path: "model.bin"}))
	n := s.nodes[0]
	must(n.Add(t.Context(), []node.Addition{s.addition("model.bin", true)}, false))
	n.restartWithLog(nil)
	if _, err := n.tryPull(t.Context(), model, ""); !errcode.Is(err, errcode.Denied) {
		t.Errorf("the pull of a repository that only lists the file ended with %v", err)
	}
}

// outageKeepsOut checks that memory does not give a token a target within the time that it usually takes.
func (n *testNode) outageKeepsOut(target, token string) {
	n.site.t.Helper()
	ctx, cancel := context.WithTimeout(n.site.t.Context(), 5*time.Second)
	defer cancel()
	if _, err := n.tryPull(ctx, target, token); err == nil {
		n.site.t.Errorf("during an outage, a refused token got %s", target)
	}
}

func TestAnOldLogDoesNotUndoARefusal(t *testing.T) {
	t.Parallel()
	var failure atomic.Int32
	content := repo(hub.File{Path: "model.bin", Size: mib})
	content.Repos[0].Access, content.Repos[0].Tokens = hub.Private, []string{"guest"}
	n := startSite(t, content, 1, front(t, &failure)).nodes[0]
	must(n.tryPull(t.Context(), model, "guest"))
	old := must(os.ReadFile(filepath.Join(n.cfg.Data, "access")))
	failure.Store(http.StatusForbidden)
	if _, err := n.tryPull(t.Context(), model, "guest"); !errcode.Is(err, errcode.Denied) {
		t.Fatalf("the refusal came as %v", err)
	}
	failure.Store(http.StatusServiceUnavailable)
	n.restartWithLog(old)
	n.outageKeepsOut(model, "guest")
}

func TestAFolderWithoutMarksCostsTheOriginNothing(t *testing.T) {
	t.Parallel()
	s := startSite(t, repo(hub.File{Path: "model.bin", Size: mib}), 1)
	n := s.nodes[0]
	n.pull(model, 1)
	n.StallCatalog()() // The listing is saved.
	n.stop()
	if err := os.RemoveAll(filepath.Join(n.cfg.Data, "marks")); err != nil {
		t.Fatal(err)
	}
	n.start()
	late := s.add()
	s.awaitMembers(2)
	late.pull(model, 1)
	s.wantOriginBytes(mib + s.excused("model.bin", 1))
}

func TestAFileThatHasGoneLeavesNoMark(t *testing.T) {
	t.Parallel()
	content := hub.Config{Repos: []hub.Repo{privateRepo(model), {Name: tuned, Files: []hub.File{{Path: "other.bin", Size: mib}}}}}
	n := startSite(t, content, 1, func(cfg *node.Config) { cfg.Quota = mib }).nodes[0]
	for _, name := range []string{model, tuned, model} { // Each evicts the last.
		must(n.tryPull(t.Context(), name, "guest"))
	}
	if marks := must(filepath.Glob(filepath.Join(n.cfg.Data, "marks", "sha256-*"))); len(marks) != 1 || strings.HasSuffix(marks[0], "public") {
		t.Errorf("the marks of one private file are %q", marks)
	}
}
