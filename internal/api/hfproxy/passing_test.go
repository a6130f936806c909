package hfproxy

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/transport/auth"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/lab/hub"
)

func TestAFileThatPassesThroughIsNotFinishedUnlessItHasItsDigest(t *testing.T) {
	w := newWorld(t, func(cfg *hub.Config, _ *timing) { cfg.Repos[0].Files = files[2:3] })
	content, _ := w.content(shard)
	w.node = loneSite("far", auth.NewKey())
	w.restart()
	w.expect(w.do("GET "+branchURL), 200, content)
	far := w.node
	w.node, w.data = loneSite("near", far.Key), t.TempDir()
	w.node.Remotes, w.node.WANRate = map[string][]wire.Addr{far.Site: far.Join}, 1<<30
	w.start()

	for range 100 { // The sites may have yet to find each other.
		got := httptest.NewRecorder()
		x := &exchange{Mirror: w.mirror, w: got, r: httptest.NewRequestWithContext(t.Context(), http.MethodGet, branchURL, nil)}
		listing, err := x.lookUp("org/model", "main")
		w.must(err)
		passing := x.newTransfer(x.asked, listing, listing.Files[0])
		passing.digest[0]++ // The holder's bytes match its piece hashes, and not this.
		if err = passing.fromHolders(nil, true); got.Body.Len() == shardSize {
			t.Fatalf("all of it was sent: %v", err)
		} else if errcode.Is(err, errcode.Corrupt) {
			return
		}
		time.Sleep(300 * time.Millisecond)
	}
	t.Error("no holder was found")
}
