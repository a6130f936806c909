package ranges

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"testing"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/knownissue"
	"github.com/kettle-swarm/kettle/tests/web"
)

func TestAClientThatWantsADigestGetsOneThoughThereIsNoRoom(t *testing.T) {
	s := newSite(t, 1, hub.Repo{Name: model, Files: []hub.File{{Path: shard, Size: 5 * mib, Plain: true}}})
	c := s.newClient("--quota", "4MiB")
	r, err := http.NewRequestWithContext(t.Context(), http.MethodGet, c.node.URL+"/"+model+"/resolve/main/"+shard, nil)
	s.Must(err)
	r.Header = http.Header{"Range": {"bytes=1000-1999"}, "Want-Digest": {"SHA-256"}}
	resp, err := web.Client.Do(r)
	s.Must(err)
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	s.Must(err)
	var bug error
	if bytes.Equal(body, s.content[1000:2000]) && resp.Header.Get("Digest") == "" {
		bug = errors.New("the range came with no digest, so its client cannot notice an old part")
	}
	knownissue.Expect(t, bug)
}
