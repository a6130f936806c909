package hfproxy

import (
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/node"
	"github.com/kettle-swarm/kettle/internal/transport/auth"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/web"
)

const largeSize = 33 << 20

func large(cfg *hub.Config, t *timing) {
	cfg.Repos[0].Files = []hub.File{{Path: shard, Size: largeSize, Plain: true}}
	t.earlyRate, t.heartbeat = 0, time.Millisecond
}

// withholdEnd has the hub keep back the file's last byte until release is called. It closes reached when it first does.
func (w *world) withholdEnd() (reached <-chan struct{}, release func()) {
	at, released := make(chan struct{}), make(chan struct{})
	arrive := sync.OnceFunc(func() { close(at) })
	w.routes.HandleFunc("GET /", func(out http.ResponseWriter, r *http.Request) {
		if !strings.HasSuffix(r.Header.Get("Range"), fmt.Sprint("-", largeSize-1)) {
			w.behind.ServeHTTP(out, r)
			return
		}
		answer := httptest.NewRecorder()
		w.behind.ServeHTTP(answer, r)
		maps.Copy(out.Header(), answer.Header())
		out.WriteHeader(answer.Code)
		_, _ = out.Write(answer.Body.Next(answer.Body.Len() - 1))
		_ = http.NewResponseController(out).Flush()
		arrive()
		<-released
		_, _ = answer.Body.WriteTo(out)
	})
	release = sync.OnceFunc(func() { close(released) })
	w.Cleanup(release)
	return at, release
}

func loneSite(name string, key auth.Key) node.Config {
	listen := netip.MustParseAddrPort(fmt.Sprintf("127.%d.%d.%d:19000", 100+rand.N(20), rand.N(250), 2+rand.N(250)))
	return node.Config{Site: name, Key: key, Listen: listen, Join: []wire.Addr{listen}}
}

func TestAFileThatAnotherMachineHasSealedIsSentAsItArrivesButForItsLastByte(t *testing.T) {
	w := newWorld(t, large)
	content, _ := w.content(shard)
	w.node = loneSite("far", auth.NewKey())
	w.restart()
	w.expect(w.do("GET "+branchURL), 200, content)

	// Hardly a piece may cross from that site, so the second node gets the file from the hub, in order.
	far := w.node
	w.node, w.data = loneSite("near", far.Key), t.TempDir()
	w.node.Remotes, w.node.WANRate = map[string][]wire.Addr{far.Site: far.Join}, 1
	w.start()
	w.expect(w.do("GET "+branchURL, "Range: bytes=0-99"), 206, content[:100])
	_, release := w.withholdEnd()

	const length = largeSize * 7 / 8
	const most = length - earlyReserve + 3 // The last few of those are heartbeats.
	r, err := http.NewRequestWithContext(t.Context(), http.MethodGet, w.url+branchURL, nil)
	w.must(err)
	r.Header.Set("Range", fmt.Sprint("bytes=0-", length-1))
	resp, err := (&http.Client{Transport: web.Client.Transport, Timeout: time.Minute}).Do(r)
	w.must(err)
	defer resp.Body.Close()
	got := make([]byte, length)
	_, err = io.ReadFull(resp.Body, got[:most])
	w.must(err)
	var sealable atomic.Bool
	time.AfterFunc(500*time.Millisecond, func() {
		sealable.Store(true)
		release()
	})
	if _, err = io.ReadFull(resp.Body, got[most:]); err != nil || string(got) != content[:length] {
		t.Errorf("the bytes are wrong: %v", err)
	}
	if !sealable.Load() {
		t.Error("the response ended before the file was sealed")
	}
}

func TestNothingIsSentOfAFileThatNobodyHasSealed(t *testing.T) {
	w := newWorld(t, large)
	reached, release := w.withholdEnd()
	var sealable atomic.Bool
	go func() {
		<-reached
		time.Sleep(500 * time.Millisecond)
		sealable.Store(true)
		release()
	}()
	r, err := http.NewRequestWithContext(t.Context(), http.MethodGet, w.url+branchURL, nil)
	w.must(err)
	resp, err := web.Client.Do(r)
	w.must(err)
	if _ = resp.Body.Close(); !sealable.Load() || resp.StatusCode != http.StatusOK {
		t.Errorf("the response began too soon, with status %d", resp.StatusCode)
	}
}
