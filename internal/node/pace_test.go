package node_test

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node"
	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

// wantPaced fails a test if some bytes have come much sooner than a rate allows. A busy machine cannot cause that.
func wantPaced(t *testing.T, began time.Time, bytes, rate int64) {
	t.Helper()
	if took := time.Since(began); took.Seconds() < 0.75*float64(bytes)/float64(rate) {
		t.Errorf("%d bytes came in %s, at a limit of %d a second", bytes, took, rate)
	}
}

func serveZeros(t *testing.T, size int, etag string) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if etag != "" {
			w.Header().Set("ETag", etag)
		}
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(make([]byte, size)))
	}))
	t.Cleanup(server.Close)
	return server.URL + "/model.bin"
}

func TestAComparisonKeepsToReloadedRates(t *testing.T) {
	t.Parallel()
	for name, limit := range map[string]func(*node.Config){
		"origin":   func(cfg *node.Config) { cfg.OriginRate = mib },
		"download": func(cfg *node.Config) { cfg.DownloadRate = mib },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := startSite(t, repo(config), 1).nodes[0]
			add := func(size int) {
				file := n.write(fmt.Sprint(size), make([]byte, size))
				must(n.Add(t.Context(), []node.Addition{{Path: "model.bin", File: file, URL: serveZeros(t, size, `"1"`)}}, false))
			}
			add(1) // A new site's first comparison waits in any case.
			limit(&n.cfg)
			if err := n.Reload(n.cfg); err != nil {
				t.Fatal(err)
			}
			began := time.Now()
			add(2 * mib)
			wantPaced(t, began, 2*mib, mib)
		})
	}
}

func TestAURLWithoutAnETagKeepsToTheDownloadRate(t *testing.T) {
	t.Parallel()
	n := startSite(t, repo(config), 1, func(cfg *node.Config) { cfg.DownloadRate = mib }).nodes[0]
	began := time.Now()
	must(n.tryPull(t.Context(), serveZeros(t, 2*mib, ""), ""))
	wantPaced(t, began, 2*mib, mib)
}

func TestARepairKeepsToTheOriginRate(t *testing.T) {
	t.Parallel()
	const size, rate = 8 * mib, 4 * mib
	s := startSite(t, repo(hub.File{Path: "weights.bin", Size: size}), 1, func(cfg *node.Config) { cfg.OriginRate = rate })
	must(s.hub.Inject(hub.Fault{Kind: hub.FlipBit, Offset: size - 5, Count: 1}))
	began := time.Now()
	s.nodes[0].pull(model, 1)
	if sent := s.hub.Sent(siteName); sent < 2*size {
		t.Fatalf("the hub sent only %d bytes", sent)
	}
	wantPaced(t, began, 2*size, rate)
}

func TestAFolderWhoseListNoPeerCouldGetIsRefused(t *testing.T) {
	t.Parallel()
	n := startSite(t, repo(config), 1).nodes[0]
	files := make([]node.Addition, 240_000)
	for i := range files {
		files[i].Path = fmt.Sprint(strings.Repeat(strings.Repeat("d", 250)+"/", 4), i)
		files[i].Open = func() (*os.File, error) { return nil, os.ErrNotExist }
	}
	if _, err := n.Add(t.Context(), files, true); !errcode.Is(err, errcode.Invalid) || !strings.Contains(err.Error(), "shorten the paths") {
		t.Errorf("got %.200v", err)
	}
}

func TestACappedMachineHoldsUpNoOtherOverAURLWithoutAnETag(t *testing.T) {
	t.Parallel()
	var asked atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet {
			asked.Store(true)
			w.Write(make([]byte, 16*mib))
		}
	}))
	t.Cleanup(server.Close)
	s := startSite(t, repo(config), 1)
	capped := s.add(func(cfg *node.Config) { cfg.DownloadRate = mib / 4 })
	s.awaitMembers(2)
	first, stop := capped.pullInBackground(server.URL + "/model.bin")
	eventually(t, "the capped machine has begun", asked.Load)
	ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
	defer cancel()
	_, err := s.nodes[0].tryPull(ctx, server.URL+"/model.bin", "")
	if err != nil && ctx.Err() == nil {
		t.Error(err)
	}
	stop()
	<-first
	knownissue.Expect(t, err)
}
