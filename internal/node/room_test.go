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
	const files, size = 450, 100 // More files than a pull works on at once.
	repos := []hub.Repo{{Name: "lab/old"}, {Name: model}}
	for i := range 2 * files {
		repos[i%2].Files = append(repos[i%2].Files, hub.File{Path: fmt.Sprint(i), Size: size})
	}
	n := startSite(t, hub.Config{Repos: repos}, 1, func(cfg *node.Config) { cfg.Quota = files * size }).nodes[0]
	n.pull("lab/old", files)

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
	if err != nil || len(totals) > 5 {
		t.Errorf("the pull ended with %v, after %d evictions", err, len(totals))
	}
}
