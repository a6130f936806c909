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
