package node_test

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node"
	"github.com/kettle-swarm/kettle/internal/transport/auth"
	"github.com/kettle-swarm/kettle/lab/hub"
)

func privateRepo(name string) hub.Repo {
	return hub.Repo{Name: name, Files: []hub.File{{Path: "model.bin", Size: mib}}, Access: hub.Private, Tokens: []string{"guest"}}
}

func TestAnInvalidTokenOpensNoOtherRepository(t *testing.T) {
	t.Parallel()
	var failure atomic.Int32
	n := startSite(t, hub.Config{Repos: []hub.Repo{privateRepo(model), privateRepo("org/other")}}, 1, front(t, &failure)).nodes[0]
	must(n.tryPull(t.Context(), model, "guest"))
	must(n.tryPull(t.Context(), "org/other", "guest"))
	failure.Store(http.StatusUnauthorized)
	if _, err := n.tryPull(t.Context(), model, "guest"); !errcode.Is(err, errcode.Denied) {
		t.Fatalf("the refusal came as %v", err)
	}
	failure.Store(http.StatusServiceUnavailable)
	n.outageKeepsOut("org/other", "guest")

	failure.Store(0)
	eventually(t, "the hub lets the token in again", func() bool { return !must(n.tryPull(t.Context(), "org/other", "guest")).remembered })
	failure.Store(http.StatusServiceUnavailable)
	must(n.tryPull(t.Context(), "org/other", "guest"))
}

func TestAccessOutlastsAChangeOfKey(t *testing.T) {
	t.Parallel()
	n := startSite(t, hub.Config{Repos: []hub.Repo{privateRepo(model)}}, 1).nodes[0]
	id := must(n.tryPull(t.Context(), model, "guest")).ids["model.bin"]
	n.cfg.Key = auth.NewKey()
	if err := n.Reload(n.cfg); err != nil {
		t.Fatal(err)
	}
	if _, err := n.tryPull(t.Context(), id.String(), "guest"); err != nil {
		t.Error(err)
	}
}

func TestDeletedCopiesDoNotHideAnAddedRelease(t *testing.T) {
	t.Parallel()
	file := hub.File{Path: "model.bin", Size: mib, Content: "the same"}
	content := repo(file)
	for i := range 9 {
		content.Repos = append(content.Repos, hub.Repo{Name: fmt.Sprint("other/copy-", i), Files: []hub.File{file}})
	}
	s := startSite(t, content, 1)
	n := s.nodes[0]
	id := must(n.Add(t.Context(), []node.Addition{s.addition(file.Path, false)}, true))
	for _, copied := range content.Repos[1:] {
		n.pull(copied.Name, 1)
		s.hub.SetAccess(copied.Name, hub.Private)
	}
	n.pull(id.String(), 1)
}

func TestAddingAPrivateFileAgainDoesNotOpenIt(t *testing.T) {
	t.Parallel()
	s := startSite(t, repo(hub.File{Path: "model.bin", Size: mib}), 1)
	n := s.nodes[0]
	id := must(n.Add(t.Context(), []node.Addition{s.addition("model.bin", true)}, true))
	if _, err := n.Add(t.Context(), []node.Addition{s.addition("model.bin", false)}, true); !errcode.Is(err, errcode.Denied) {
		t.Errorf("the second addition ended with %v", err)
	}
	if _, err := n.tryPull(t.Context(), id.String(), ""); err == nil {
		t.Error("anyone can pull it")
	}
}

func TestAPrivateFileThatTheHubKeepsInGitCanBeAddedForItsReaders(t *testing.T) {
	t.Parallel()
	r := privateRepo(model)
	r.Files = []hub.File{{Path: "tokenizer.json", Size: 2 * mib, Plain: true}}
	s := startSite(t, hub.Config{Repos: []hub.Repo{r}}, 1)
	n := s.nodes[0]
	must(n.tryPull(t.Context(), model, "guest"))
	added := s.addition("tokenizer.json", false)
	added.Path = "renamed.json"
	id := must(n.Add(t.Context(), []node.Addition{added}, true)).String()
	must(n.tryPull(t.Context(), id, "guest"))
	if _, err := n.tryPull(t.Context(), id, ""); err == nil {
		t.Error("anyone can pull it")
	}
}
