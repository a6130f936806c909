package node_test

import (
	"fmt"
	"testing"

	"github.com/kettle-swarm/kettle/internal/node"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/wire/status"
	"github.com/kettle-swarm/kettle/lab/hub"
)

// Each eviction looks at every stored file, so one for each file of a release would take quadratic time.
func TestAPullOfManyFilesEvictsOnlyAFewTimes(t *testing.T) {
	t.Parallel()
	// The first 384 files, which a pull works on at once, fit beside the old ones.
	const files, old, size = 400, 16, 100
	repos := []hub.Repo{{Name: "lab/old"}, {Name: model}}
	for i := range old + files {
		repo := &repos[min(i/old, 1)]
		repo.Files = append(repo.Files, hub.File{Path: fmt.Sprint(i), Size: size})
	}
	n := startSite(t, hub.Config{Repos: repos}, 1, func(cfg *node.Config) { cfg.Quota = files * size }).nodes[0]
	n.pull("lab/old", old)

	target := must(source.ParseTarget(model))
	listing, _, err := n.Resolve(t.Context(), target, "", func(string) {})
	if err != nil {
		t.Fatal(err)
	}
	totals := map[int64]bool{}
	err = n.Fetch(t.Context(), target, listing, listing.Files, "", func(status.File) {},
		func(source.Entry, storage.Record, string) error {
			totals[n.status().Counts.Evicted] = true
			return nil
		})
	if err != nil || len(totals) > 3 {
		t.Errorf("the pull ended with %v, after %d evictions", err, len(totals))
	}
}
