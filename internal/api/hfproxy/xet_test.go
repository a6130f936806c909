package hfproxy

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/origin"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

func TestKettleKnowsAXetFileByTheSameKeyThroughTheEndpoint(t *testing.T) {
	w := newWorld(t, func(cfg *hub.Config, _ *timing) { cfg.Repos[0].Files = modelFiles[2:3] })
	hash := strings.Repeat("ab", 32)
	w.routes.HandleFunc("/api/models/org/model/tree/", func(out http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(out, `[{"type": "file", "path": %q, "size": %d, "oid": "%040d", "xetHash": %q}]`, shard, shardSize, 1, hash)
	})
	client, err := origin.New(origin.Config{Hub: w.url})
	w.must(err)
	defer client.Close()
	target := source.Target{Repo: "org/model", Revision: "main"}
	listed, err := client.Lookup(t.Context(), target, "", nil)
	w.must(err)
	resolved, err := client.Hub.LookupFile(t.Context(), target, shard, "")
	w.must(err)
	for _, l := range []source.Listing{listed, resolved} {
		if key := l.Files[0].Key; key.Kind != source.Xet || key.Digest.String() != hash {
			t.Errorf("its key is %v", key)
		}
	}
	if tree := w.do("GET /api/models/org/model/tree/main").body; strings.Contains(tree, hash) {
		t.Errorf("another client is given %s", tree)
	}
}

// huggingface_hub 2 copies a file by its hash only if paths-info gives one. Given a Xet hash, its file system would download from the hub.
func TestAXetFileLooksLargeToAClientThatCopiesIt(t *testing.T) {
	w := newWorld(t, func(cfg *hub.Config, _ *timing) { cfg.Repos[0].Files = modelFiles[2:3] })
	w.routes.HandleFunc("/api/models/org/model/tree/", func(out http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(out, `[{"type": "file", "path": %q, "size": %d, "oid": "%040d", "xetHash": "%064d"}]`, shard, shardSize, 1, 2)
	})
	var bug error
	if r := w.do("POST /api/models/org/model/paths-info/main", "Body: paths="+shard); !strings.Contains(r.body, shard) {
		t.Fatal(r.body)
	} else if !strings.Contains(r.body, `"xetHash"`) && !strings.Contains(r.body, `"lfs"`) {
		bug = fmt.Errorf("it looks like a small file: %s", r.body)
	}
	knownissue.Expect(t, bug)
}
