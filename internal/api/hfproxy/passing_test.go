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
	w := newWorld(t, func(cfg *hub.Config, _ *timing) { cfg.Repos[0].Files = modelFiles[2:3] })
	content, _ := w.content(shard)
	w.node = loneSite("far", auth.NewKey())
	w.restart()
	w.expect(w.do("GET "+branchURL), 200, content)
	far := w.node
	w.node, w.data = loneSite("near", far.Key), t.TempDir()
	w.node.Remotes, w.node.WANRate = map[string][]wire.Addr{far.Site: far.Join}, 1<<30
	w.start()

	// Each of these sends the start of the response, before holders send the rest.
	for name, begin := range map[string]func(*transfer, *faltering){
		"in one go": func(*transfer, *faltering) {},
		"after a break": func(passing *transfer, got *faltering) {
			got.onWrite = func() { passing.cut.Store(true) }
			_ = passing.fromHolders(nil, true)
			got.onWrite = func() {}
			passing.cut.Store(false)
		},
		"after the store ran out of room": func(passing *transfer, _ *faltering) {
			n, _ := passing.Write([]byte(content[:1000]))
			passing.sent = int64(n)
		},
	} {
		for _, lie := range []byte{0, 1} {
			for began := time.Now(); ; time.Sleep(300 * time.Millisecond) { // The sites may have yet to find each other.
				got := &faltering{httptest.NewRecorder(), func() {}}
				x := &exchange{Mirror: w.mirror, w: got, r: httptest.NewRequestWithContext(t.Context(), http.MethodGet, branchURL, nil)}
				listing, err := x.lookUp("org/model", "main")
				w.must(err)
				passing := x.newTransfer(x.asked, listing, listing.Files[0])
				passing.digest[0] += lie // The holder's bytes match its piece hashes, and not this.
				begin(passing, got)
				err = passing.fromHolders(nil, true)
				if lie == 0 && err == nil && got.Body.String() == content ||
					lie != 0 && errcode.Is(err, errcode.Corrupt) && got.Body.Len() < shardSize {
					break
				} else if got.Body.Len() >= shardSize || errcode.Is(err, errcode.Corrupt) || time.Since(began) > time.Minute {
					t.Fatalf("%s, with a digest that is off by %d, %d bytes were sent: %v", name, lie, got.Body.Len(), err)
				}
			}
		}
	}
}

// faltering lets a test break off a response after a write.
type faltering struct {
	*httptest.ResponseRecorder
	onWrite func()
}

func (f *faltering) Write(p []byte) (int, error) {
	f.onWrite()
	return f.ResponseRecorder.Write(p)
}
