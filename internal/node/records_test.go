package node_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/internal/wire/status"
	"github.com/kettle-swarm/kettle/lab/hub"
)

func TestAWholePinOutranksANewerPart(t *testing.T) {
	t.Parallel()
	s := startSite(t, repo(config, weights), 2)
	old := s.nodes[0].pull(model, 2).listing
	must(s.hub.Commit(model, hub.DefaultBranch, []hub.File{config, weights, {Path: "README.md", Size: 10, Plain: true}}))
	target, moved := must(source.ParseTarget(model)), old
	eventually(t, "the branch has moved", func() bool {
		moved, _, _ = s.nodes[0].Resolve(t.Context(), target, "", func(string) {})
		return len(moved.Files) == 3
	})
	for _, n := range s.nodes {
		err := n.Fetch(t.Context(), target, moved, moved.Files[1:2], "", func(status.File) {},
			func(source.Entry, storage.Record, string) error { return nil })
		if err != nil {
			t.Fatal(err)
		}
		n.StallCatalog()() // The listing is saved.
		must(n.Manage(t.Context(), inventory.Request{Action: inventory.Pin, Names: []string{model}}, inventory.Caller{Operator: true}))
	}
	s.hub.SetAccess(model, hub.Private)
	eventually(t, "the whole release answers for the branch", func() bool {
		got, _, err := s.nodes[1].Resolve(t.Context(), target, "", func(string) {})
		return err == nil && got.Commit == old.Commit
	})
}

func TestAListingThatCannotBeReadIsNoAnswer(t *testing.T) {
	t.Parallel()
	n := startSite(t, repo(config), 1).found().nodes[0]
	id := must(n.Add(t.Context(), []node.Addition{{Path: "w", File: n.write("w", []byte("weights"))}}, true))
	n.stop()
	if err := os.RemoveAll(filepath.Join(n.cfg.Data, "kept")); err != nil { // Only the catalog lists it now, as if it had been pulled.
		t.Fatal(err)
	}
	n.start()
	eventually(t, "an unknown identifier gets a final answer", func() bool {
		_, err := n.tryPull(t.Context(), strings.Repeat("a", 64), "")
		return errcode.Is(err, errcode.FileNotFound)
	})
	for _, path := range must(filepath.Glob(filepath.Join(n.cfg.Data, "catalog", "*", "*"))) {
		if err := errors.Join(os.Remove(path), os.Mkdir(path, 0o700)); err != nil {
			t.Fatal(err)
		}
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_, _, err := n.Resolve(ctx, source.Target{ID: id}, "", func(reason string) {
		if strings.HasPrefix(reason, "no node that answers knows") {
			cancel()
		}
	})
	if !errors.Is(err, context.Canceled) && !errcode.Is(err, errcode.Unavailable) {
		t.Errorf("the search ended with %v", err)
	}
}

func TestDownloadsWithoutETagsShareAFullStore(t *testing.T) {
	t.Parallel()
	const size = 64 << 10
	n := startSite(t, repo(config), 1, func(cfg *node.Config) { cfg.Quota = 32 * size }).nodes[0]
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Length", fmt.Sprint(size))
		w.Write(bytes.Repeat([]byte(r.URL.Path), size/len(r.URL.Path)))
	}))
	t.Cleanup(server.Close)
	var pulls sync.WaitGroup
	for user := range 4 {
		pulls.Go(func() {
			for i := range 30 {
				if _, err := n.tryPull(t.Context(), fmt.Sprintf("%s/%d%02d.bin", server.URL, user, i), ""); errcode.Is(err, errcode.NoSpace) {
					t.Error(err)
				}
			}
		})
	}
	pulls.Wait()
}
