//go:build linux

package addresses

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/origin/httpclient"
	"github.com/kettle-swarm/kettle/tests/cluster"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

func TestABitThatFlipsUnderNoDigestIsNotDelivered(t *testing.T) {
	const content, flipped = "some weights", "some Weights"
	var spoilt atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		sent := content
		if r.Method == http.MethodGet && r.Header.Get("Range") != httpclient.FirstByte { // A proxy has cached it with the flip.
			sent = flipped
			spoilt.Store(true)
		}
		w.Header().Set("ETag", `"1"`)
		http.ServeContent(w, r, "", time.Time{}, strings.NewReader(sent))
	}))
	t.Cleanup(server.Close)
	n := cluster.New(t, 0).Serve(1)[0]
	r := n.Start("kettle", "pull", "--data", n.Data, "--to", "got", server.URL+"/model.bin")()
	if !spoilt.Load() || strings.Contains(r.Stderr, "Verified") {
		t.Fatalf("the pull ended with %+v", r)
	}
	var bug error
	if got, _ := os.ReadFile(r.Stdout); r.Code == 0 && string(got) == flipped {
		bug = errors.New("the pull exited 0 with a flipped bit")
	}
	knownissue.Expect(t, bug)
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
