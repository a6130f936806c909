package origin

import (
	"bytes"
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

func TestASecretWithAPlainNameBehindA404MakesItsFilePrivate(t *testing.T) {
	server := serve(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.RawQuery != "x="+secret {
			http.NotFound(w, r)
			return
		}
		w.Header().Set("ETag", `"v1"`)
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(content))
	})
	var bug error
	if !lookup(t, newClient(t, "http://hub.invalid"), source.Target{URL: server + "/a.bin?x=" + secret}).Private {
		bug = errors.New("the file counts as public")
	}
	knownissue.Expect(t, bug)
}
