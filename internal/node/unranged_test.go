package node_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/node"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

// serveUnranged returns the URL of a file with a strong ETag, whose server ignores Range and takes one request at a time.
func serveUnranged(t *testing.T, size int, send func(w http.ResponseWriter)) string {
	var one sync.Mutex
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		one.Lock()
		defer one.Unlock()
		w.Header().Set("ETag", `"one"`)
		w.Header().Set("Content-Length", fmt.Sprint(size))
		if r.Method == http.MethodGet {
			send(w)
		}
	}))
	t.Cleanup(server.Close)
	return server.URL + "/w.bin"
}

func TestAVersionCheckDoesNotHoldUpAResponseThatCannotBeResumed(t *testing.T) {
	t.Parallel()
	const size = 32 * mib // It is more than the sockets hold.
	ctx, dropped := context.WithCancelCause(t.Context())
	defer dropped(nil)
	url := serveUnranged(t, size, func(w http.ResponseWriter) {
		for i := range size / mib {
			_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(20 * time.Second))
			if _, err := w.Write(make([]byte, mib)); err != nil {
				if errors.Is(err, os.ErrDeadlineExceeded) {
					dropped(errors.New("the node stopped reading"))
				}
				return
			}
			if i == 1 { // A check of the version falls due.
				time.Sleep(1200 * time.Millisecond)
			}
		}
	})
	if _, err := startSite(t, repo(config), 1).nodes[0].tryPull(ctx, url, ""); err != nil {
		t.Error(err, context.Cause(ctx))
	}
}

func TestTheOriginRateCapsAServerThatIgnoresRange(t *testing.T) {
	t.Parallel()
	const size = 8 * mib
	url := serveUnranged(t, size, func(w http.ResponseWriter) { w.Write(make([]byte, size)) })
	n := startSite(t, repo(config), 1, func(cfg *node.Config) { cfg.OriginRate = size / 100 }).nodes[0]
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var bug error
	if _, err := n.tryPull(ctx, url, ""); err == nil {
		bug = errors.New("what should take 100 s took less than 60")
	} else if ctx.Err() == nil {
		t.Fatal(err)
	}
	knownissue.Expect(t, bug)
}
