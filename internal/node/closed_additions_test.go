package node_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/lab/hub"
)

const privateBase = "org/base"

// baitedSite has a private repository, and a public one that lists the digest of a fine-tune and does not serve it.
type baitedSite struct{ *testSite }

func startBaitedSite(t *testing.T, nodes int) baitedSite {
	content := repo(hub.File{Path: "tuned.bin", Size: mib})
	content.Repos, content.Identifiers = append(content.Repos, privateRepo(privateBase)), true
	s := startSite(t, content, nodes)
	must(s.hub.Inject(hub.Fault{Kind: hub.RemoveFile, Path: "tuned.bin"}))
	return baitedSite{s}
}

// folder returns the private repository's file and the fine-tune.
func (s baitedSite) folder(private bool) []node.Addition {
	base := make([]byte, mib)
	must(s.hub.Open(s.hub.Versions(privateBase, hub.DefaultBranch)[0].Files[0].SHA256).ReadAt(base, 0))
	return []node.Addition{{Path: "base.bin", File: s.nodes[0].write("base", base), Private: private}, s.addition("tuned.bin", private)}
}

func (s baitedSite) wantBaitRefused() {
	s.t.Helper()
	for _, n := range s.nodes {
		if _, err := n.tryPull(s.t.Context(), model, ""); !errcode.Is(err, errcode.Denied) {
			s.t.Errorf("the pull of a repository that only lists the fine-tune ended with %v", err)
		}
	}
}

// openAsBefore restarts the first node with the fine-tune marked as public, as release 0.2.0 could leave it.
func (s baitedSite) openAsBefore() {
	n := s.nodes[0]
	_, key := s.content("tuned.bin")
	n.stop()
	mark := filepath.Join(n.cfg.Data, "marks", key.String())
	if err := os.Rename(must(filepath.Glob(mark + ".*"))[0], mark+".public"); err != nil {
		s.t.Fatal(err)
	}
	n.restartWithLog(nil)
	n.StallCatalog()()
}

func TestFilesThatAreAddedWithAPrivateOneAreClosed(t *testing.T) {
	t.Parallel()
	s := startBaitedSite(t, 2)
	n := s.nodes[0]
	must(n.tryPull(t.Context(), privateBase, "guest"))
	for range 2 { // Adding it again is how an addition is repaired.
		id := must(n.Add(t.Context(), s.folder(false), true))
		must(s.nodes[1].tryPull(t.Context(), id.String(), "guest"))
	}
	s.wantBaitRefused()
}

func TestAnAdditionThatFailsOpensNothing(t *testing.T) {
	t.Parallel()
	for _, then := range []string{"nothing", "a restart", "a private addition"} {
		t.Run(then, func(t *testing.T) {
			t.Parallel()
			s := startBaitedSite(t, 1)
			n := s.nodes[0]
			must(n.Add(t.Context(), s.folder(true)[:1], true))
			if _, err := n.Add(t.Context(), s.folder(false), true); !errcode.Is(err, errcode.Denied) {
				t.Fatalf("the addition ended with %v", err)
			}
			switch then {
			case "a restart":
				n.stop()
				n.start()
			case "a private addition":
				must(n.Add(t.Context(), s.folder(true), true))
			}
			s.wantBaitRefused()
		})
	}
}

func TestAnAdditionThatSucceedsOpensWhatAFailedOneLeft(t *testing.T) {
	t.Parallel()
	s := startBaitedSite(t, 1)
	n := s.nodes[0]
	must(n.Add(t.Context(), s.folder(true)[:1], true))
	if _, err := n.Add(t.Context(), s.folder(false), true); err == nil {
		t.Fatal("a private file was added for all")
	}
	n.stop()
	n.start()
	must(n.Add(t.Context(), s.folder(false)[1:], true))
	n.restartWithLog(nil)
	n.pull(model, 1)
}

func TestAPrivateAdditionOfWhatIsAddedForAllIsRefused(t *testing.T) {
	t.Parallel()
	s := startBaitedSite(t, 1)
	n := s.nodes[0]
	note := func(private bool) []node.Addition {
		return []node.Addition{{Path: "note", File: n.write("note", []byte("small")), Private: private}}
	}
	id := must(n.Add(t.Context(), append(s.folder(false)[1:], note(false)...), true))
	for name, files := range map[string][]node.Addition{"the file": s.folder(true)[1:], "more": s.folder(true), "the note": note(true)} {
		if _, err := n.Add(t.Context(), files, true); !errcode.Is(err, errcode.Invalid) {
			t.Errorf("the private addition of %s ended with %v", name, err)
		}
	}
	must(n.tryPull(t.Context(), id.String(), ""))
	must(n.Add(t.Context(), append(s.folder(true)[:1], note(true)...), true)) // A small file is shared by chance.
}

func TestAStartClosesWhatEarlierAdditionsLeftOpen(t *testing.T) {
	t.Parallel()
	for _, private := range []bool{false, true} {
		s := startBaitedSite(t, 1)
		must(s.nodes[0].tryPull(t.Context(), privateBase, "guest"))
		must(s.nodes[0].Add(t.Context(), s.folder(private), true))
		s.openAsBefore()
		s.wantBaitRefused()
	}
}

func TestAnEvictedFileOfAPresignedURLCannotBeAddedForAll(t *testing.T) {
	t.Parallel()
	content := repo(hub.File{Path: "model.bin", Size: mib, Content: "the same"})
	content.Bare = []hub.BareFile{{Path: "signed.bin", Size: mib, Content: "the same"}}
	s := startSite(t, content, 1)
	n := s.nodes[0]
	url := s.hub.BareURL(siteName, "signed.bin") + "?X-Amz-Credential=me&X-Amz-Signature=right"
	must(n.tryPull(t.Context(), url, url))
	n.StallCatalog()() // The listing is saved.
	n.stop()
	for _, path := range must(filepath.Glob(filepath.Join(n.cfg.Data, "store", "content", fmt.Sprint("*-", mib, "*")))) {
		os.Remove(path)
	}
	n.start()
	if marks := must(filepath.Glob(filepath.Join(n.cfg.Data, "marks", fmt.Sprint("*-", mib, "*")))); len(marks) > 0 {
		t.Fatalf("the file's marks have outlasted it: %q", marks)
	}
	for range 2 {
		if _, err := n.Add(t.Context(), []node.Addition{s.addition("model.bin", false)}, false); !errcode.Is(err, errcode.Denied) {
			t.Errorf("the addition ended with %v", err)
		}
	}
}

func TestAFileThatWasAddedWithAPrivateOneCanBeAddedForAll(t *testing.T) {
	t.Parallel()
	for _, removed := range []bool{false, true} {
		s := startBaitedSite(t, 1)
		n := s.nodes[0]
		must(n.tryPull(t.Context(), privateBase, "guest"))
		if id := must(n.Add(t.Context(), s.folder(false), true)); removed {
			must(n.Manage(t.Context(), inventory.Request{Action: inventory.Remove, Names: []string{id.String()}}, inventory.Caller{Operator: true}))
		}
		n.pull(must(n.Add(t.Context(), s.folder(false)[1:], true)).String(), 1)
	}
}
