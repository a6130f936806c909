package ranges

import (
	"crypto/sha256"
	"encoding/base64"
	"net/http"
	"testing"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/web"
)

func TestAClientThatWantsADigestGetsOneThoughNoneIsListed(t *testing.T) {
	s := newSite(t, 1, hub.Repo{Name: model, Files: []hub.File{{Path: shard, Size: 4 * mib, Plain: true}}})
	r, err := http.NewRequestWithContext(t.Context(), http.MethodGet, s.newClient().node.URL+"/"+model+"/resolve/main/"+shard, nil)
	s.Must(err)
	r.Header = http.Header{"Range": {"bytes=1000-1999"}, "Want-Digest": {"SHA-256"}}
	resp, err := web.Client.Do(r)
	s.Must(err)
	defer resp.Body.Close()
	if sum := sha256.Sum256(s.content); resp.Header.Get("Digest") != "SHA-256="+base64.StdEncoding.EncodeToString(sum[:]) {
		t.Errorf("the response has status %d and the headers %v", resp.StatusCode, resp.Header)
	}
}
