package node_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/node"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
)

// addText adds one file, by itself or as all that a folder has.
func (n *testNode) addText(caller inventory.Caller, path, text string, folder bool) manifest.Hash {
	return must(n.Node.Add(n.site.t.Context(), []node.Addition{{Path: path, File: n.write("original", []byte(text))}}, folder, caller))
}

func (n *testNode) manage(action inventory.Action, names ...string) (inventory.Report, error) {
	return n.Manage(n.site.t.Context(), inventory.Request{Action: action, Names: names}, operator)
}

// wantAdditions fails the test unless `kettle ls` marks exactly some identifiers as added.
func (n *testNode) wantAdditions(ids ...manifest.Hash) {
	n.site.t.Helper()
	var got, want []string
	for _, r := range must(n.manage(inventory.List)).Releases {
		if len(r.Adders) > 0 {
			got = append(got, r.Version)
		}
	}
	for _, id := range ids {
		want = append(want, id.String())
	}
	slices.Sort(want)
	if slices.Sort(got); !slices.Equal(got, want) {
		n.site.t.Errorf("the additions are %.12s, want %.12s", got, want)
	}
}

func TestAFileAndAFolderOfItAreTwoAdditions(t *testing.T) {
	t.Parallel()
	n := startSite(t, repo(config), 1).nodes[0]
	for _, inFolder := range []string{"a", "other"} {
		for goes := range 2 {
			ids := []manifest.Hash{n.addText(operator, "a", "aaa", false), n.addText(operator, inFolder, "aaa", true)}
			n.wantAdditions(ids...)
			must(n.manage(inventory.Remove, ids[goes].String()))
			if err := n.remove(operator, ids[goes]); err == nil {
				t.Error("a second rm of one identifier succeeds")
			}
			n.wantAdditions(ids[1-goes])
			n.wantAdded(ids[1-goes], "a", 3)
			must(n.manage(inventory.Remove, ids[1-goes].String()))
			n.wantAdditions()
		}
	}
}

func TestAnAmbiguousStartRemovesNothing(t *testing.T) {
	t.Parallel()
	n := startSite(t, repo(config), 1).nodes[0]
	one, two := n.addText(operator, "a", "weights 165", false), n.addText(operator, "b", "weights 16848", false)
	if _, err := n.manage(inventory.Remove, one.String()[:7]); !errcode.Is(err, errcode.Invalid) {
		t.Errorf("rm ended with %v", err)
	}
	n.wantAdditions(one, two)
	must(n.manage(inventory.Remove, one.String()[:12]))
	n.wantAdditions(two)
}

func TestAnAdditionIsNotNamedByItsPath(t *testing.T) {
	t.Parallel()
	n := startSite(t, repo(config), 1).nodes[0]
	var ids []manifest.Hash
	for _, path := range []string{model, "model.safetensors", inventory.LostPins, "private-additions"} {
		id := n.addText(ana, path, "hers", true)
		ids = append(ids, id)
		for _, action := range []inventory.Action{inventory.Pin, inventory.Remove} {
			if _, err := n.manage(action, path); !errcode.Is(err, errcode.FileNotFound) || !strings.Contains(err.Error(), id.String()[:12]) {
				t.Errorf("%s %s ended with %v", action, path, err)
			}
		}
	}
	if n.wantAdditions(ids...); n.warns("damaged") {
		t.Errorf("the warnings are %q", n.status().Warnings)
	}
}

func TestNoUserEndsLostPins(t *testing.T) {
	t.Parallel()
	n := startSite(t, repo(config), 1).nodes[0]
	n.addText(operator, "a", "aaa", false)
	n.stop()
	for _, path := range must(filepath.Glob(filepath.Join(n.cfg.Data, "kept", "*"))) {
		if err := os.WriteFile(path, []byte("decay"), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	n.start()
	if err := n.remove(ana, n.addText(ana, inventory.LostPins, "hers", false)); err != nil || n.status().Kept["pinned"] == 0 {
		t.Errorf("rm ended with %v, and %v is kept", err, n.status().Kept)
	}
}
