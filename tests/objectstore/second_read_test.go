//go:build linux

package objectstore

import (
	"bytes"
	"crypto/md5"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/tests/cluster"
)

func TestAURLThatExpiresInTheSecondReadSaysSo(t *testing.T) {
	n := cluster.New(t, 0).Serve(1)[0]
	r, refused := pullUntilTheSecondRead(t, n)
	if !refused || r.Code != 4 || !strings.Contains(r.Stderr, "new URL") {
		t.Errorf("the store has refused: %v; exit %d: %s", refused, r.Code, r.Stderr)
	}
}

// pullUntilTheSecondRead pulls an object in uneven parts by a URL that expires when the object's start is asked for again.
func pullUntilTheSecondRead(t *testing.T, n *cluster.Node) (_ cluster.Result, refused bool) {
	var content, sums []byte
	for i, size := range []int{5*mib + 1, 5*mib + 7, mib} {
		part := bytes.Repeat([]byte{byte(i)}, size)
		sum := md5.Sum(part)
		content, sums = append(content, part...), append(sums, sum[:]...)
	}
	var reads atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("X-Amz-Request-Id", "1")
		if asked := r.Header.Get("Range"); strings.HasPrefix(asked, "bytes=0-") && asked != "bytes=0-0" {
			reads.Add(1)
		}
		if reads.Load() > 1 {
			refuse(w, http.StatusForbidden, "AccessDenied")
			return
		}
		w.Header().Set("ETag", fmt.Sprintf(`"%x-3"`, md5.Sum(sums)))
		http.ServeContent(w, r, "", time.Unix(1e9, 0), bytes.NewReader(content))
	}))
	defer server.Close()
	url := server.URL + "/models/uneven?X-Amz-Credential=me&X-Amz-Signature=right"
	r := n.Start("kettle", "pull", "--data", n.Data, url, "--to", t.TempDir(), "--timeout", "2m")()
	return r, reads.Load() > 1
}
