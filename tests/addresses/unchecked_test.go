//go:build linux

package addresses

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/origin/httpclient"
	"github.com/kettle-swarm/kettle/tests/cluster"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

func TestAFileWithNoDigestIsNotCalledVerified(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("ETag", `"1"`)
		http.ServeContent(w, r, "", time.Time{}, strings.NewReader("some weights"))
	}))
	t.Cleanup(server.Close)
	n := cluster.New(t, 0).Serve(1)[0]
	if r := n.Run(0, "kettle", "pull", "--data", n.Data, "--to", "got", server.URL+"/model.bin"); strings.Contains(r.Stderr, "Verified") {
		t.Errorf("the pull ended with %+v", r)
	}
}

func TestAURLWithoutAnETagCostsOneCopyForTwoPulls(t *testing.T) {
	var bug error
	if copies := costOfTwoPulls(t, "", false); copies > 1.3 {
		bug = fmt.Errorf("the origin sent %.2f copies", copies)
	}
	knownissue.Expect(t, bug)
}

func TestABreakCostsNoCopyThoughTheServerIgnoresRange(t *testing.T) {
	var bug error
	if copies := costOfTwoPulls(t, `"1"`, true); copies > 1.3 {
		bug = fmt.Errorf("the origin sent %.2f copies", copies)
	}
	knownissue.Expect(t, bug)
}

func TestAddingAFileForAURLThatWasPulledCostsNoCopy(t *testing.T) {
	const content = "some weights"
	var copies atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet && r.Header.Get("Range") != httpclient.FirstByte {
			copies.Add(1)
		}
		w.Header().Set("ETag", `"1"`)
		http.ServeContent(w, r, "", time.Time{}, strings.NewReader(content))
	}))
	t.Cleanup(server.Close)
	nodes, url := cluster.New(t, 0).Serve(2), server.URL+"/model.bin"
	file := nodes[0].Run(0, "kettle", "pull", "--data", nodes[0].Data, "--copy", "--to", t.TempDir(), url).Stdout
	before := copies.Load()
	for _, n := range slices.Backward(nodes) {
		if n.Run(0, "kettle", "add", "--data", n.Data, file, "--url", url); copies.Load() > before {
			t.Fatal("the origin sent again a file that the site has from it")
		}
	}
}
