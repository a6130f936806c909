//go:build linux

package addresses

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/origin/httpclient"
	"github.com/kettle-swarm/kettle/tests/cluster"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

func TestAnAnswerThatComesTooLateCostsNoCopy(t *testing.T) {
	content := bytes.Repeat([]byte{0, 1}, 4<<10) // It fits in the packets that a server sends before it can hear of a close.
	var asked atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet && r.Header.Get("Range") != httpclient.FirstByte && asked.Add(1) == 1 {
			select { // Its answer crosses the client's close.
			case <-r.Context().Done():
			case <-time.After(time.Minute):
			}
		}
		w.Header().Set("ETag", `"1"`)
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(content))
	}))
	t.Cleanup(server.Close)
	n := cluster.New(t, 0).Serve(1)[0]
	n.Run(0, "kettle", "pull", "--data", n.Data, server.URL+"/model.bin")
	var bug error
	if asked.Load() > 1 {
		bug = fmt.Errorf("the origin sent the file %d times", asked.Load())
	}
	knownissue.Expect(t, bug)
}

// costOfTwoPulls pulls a file twice on one machine, and returns how many copies its server has sent.
func costOfTwoPulls(t *testing.T, etag string, cutFirst bool) float64 {
	content := bytes.Repeat([]byte{0, 1}, 2<<20)
	var sent atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("ETag", etag)
		w.Header().Set("Last-Modified", "Mon, 01 Jan 2024 00:00:00 GMT")
		w.Header().Set("Content-Length", fmt.Sprint(len(content)))
		if body := content; r.Method == http.MethodGet {
			if cutFirst && sent.Load() == 0 {
				body = body[:len(body)*3/4]
			}
			sent.Add(int64(len(body)))
			w.Write(body)
		}
	}))
	t.Cleanup(server.Close)
	n := cluster.New(t, 0).Serve(1)[0]
	for range 2 {
		n.Run(0, "kettle", "pull", "--data", n.Data, server.URL+"/model.bin")
	}
	return float64(sent.Load()) / float64(len(content))
}

// Neither can be kept to one copy, but their pulls must succeed.
func TestAServerWithNoStableRangesGivesItsFile(t *testing.T) {
	for etag, breaks := range map[string]bool{"": false, `"1"`: true} {
		t.Run("ETag "+etag, func(t *testing.T) { t.Logf("%.2f copies", costOfTwoPulls(t, etag, breaks)) })
	}
}

func TestAServerThatIgnoresRangeSendsOneCopy(t *testing.T) {
	if copies := costOfTwoPulls(t, `"1"`, false); copies > 1.3 {
		t.Errorf("the origin sent %.2f copies", copies)
	}
}
