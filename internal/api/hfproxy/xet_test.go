package hfproxy

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/origin"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/lab/hub"
)

func TestKettleKnowsAXetFileByTheSameKeyThroughTheEndpoint(t *testing.T) {
	w := newWorld(t, func(cfg *hub.Config, _ *timing) { cfg.Repos[0].Files = files[2:3] })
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
