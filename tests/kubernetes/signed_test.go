package kubernetes

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc/codes"
)

func TestAVolumeOfASignedURLWithoutAnETagIsNotDownloadedAgainToBeMounted(t *testing.T) {
	const weights = "\x02\x00\x00\x00\x00\x00\x00\x00{}" // A text under this name would be refused.
	var requests atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		requests.Add(1)
		_, _ = w.Write([]byte(weights))
	}))
	t.Cleanup(server.Close)
	k, n := newMachine(t)
	n.Restart("--allow-origin", server.URL)
	r := k.request("pod", server.URL+"/"+shard+"?Signature=a&Key-Pair-Id=b&Expires=9999999999")
	n.Kill()
	k.publishBriefly(r, "does not answer")
	n.Boot()
	k.Await("the download has ended", func() bool { return strings.Contains(list(n), "for 1 volume") })
	before := requests.Load()
	k.publish(r, codes.OK)
	k.wantStep(r.TargetPath, weights)
	if more := requests.Load() - before; more > 0 {
		t.Errorf("the server got %d more requests", more)
	}
}
