package node_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/lab/hub"
)

func TestFilesThatAreLentOneByOneShareASaveOfTheirListing(t *testing.T) {
	t.Parallel()
	var files []hub.File
	for i := range 20 {
		files = append(files, hub.File{Path: fmt.Sprint("shard-", i), Size: 100})
	}
	n := startSite(t, repo(files...), 1).nodes[0]
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	target := must(source.ParseTarget(model))
	listing, _, err := n.Resolve(ctx, target, "", func(string) {})
	if err != nil {
		t.Fatal(err)
	}

	resume := n.StallCatalog()
	for _, e := range listing.Files {
		if err := n.Lend(ctx, target, listing, e, "", func(storage.Excerpt) {}); err != nil {
			t.Errorf("%s: %v", e.Path, err)
		}
	}
	if waiting := n.WaitingSaves(); waiting != 1 {
		t.Errorf("%d saves wait", waiting)
	}
	resume()
	for _, e := range listing.Files {
		record, _ := n.Sealed(func(r storage.Record) bool { return r.Key == e.Key })
		if _, known := n.Public(record.ID); !known {
			t.Errorf("the identifier of %s is not remembered", e.Path)
		}
	}
}
