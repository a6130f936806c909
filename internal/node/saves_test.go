package node_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	handles "github.com/kettle-swarm/kettle/internal/node/files"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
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
		if err := n.Lend(ctx, handles.Request{Target: target, Listing: listing, Sources: handles.FromStore}, e, func(context.Context, *handles.File) {}); err != nil {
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

func TestAPinRequiresTheFilesThatAPullFoundInItsFolder(t *testing.T) {
	t.Parallel()
	n := startSite(t, repo(config, weights), 1).nodes[0]
	target := must(source.ParseTarget(model))
	listing, _, err := n.Resolve(t.Context(), target, "", func(string) {})
	if err != nil {
		t.Fatal(err)
	}
	small := listing.Files[slices.IndexFunc(listing.Files, func(e source.Entry) bool { return e.Path == config.Path })]
	if err := n.Lend(t.Context(), handles.Request{Target: target, Listing: listing, Sources: handles.FromStore}, small, func(context.Context, *handles.File) {}); err != nil {
		t.Fatal(err)
	}
	pin := inventory.Request{Action: inventory.Pin, Names: []string{model}}
	must(n.Manage(t.Context(), pin, inventory.Caller{Operator: true}))

	n.NoteRelease(t.Context(), target, listing, listing.Files, "")
	if _, err := n.Manage(t.Context(), pin, inventory.Caller{Operator: true}); err == nil || !strings.Contains(err.Error(), weights.Path) {
		t.Errorf("got %v", err)
	}
}
