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

func TestAURLThatNeedsASecretInItsQueryIsPrivate(t *testing.T) {
	server := serve(t, func(w http.ResponseWriter, r *http.Request) {
		if r.FormValue("ticket") != secret {
			w.WriteHeader(http.StatusForbidden)
			return
		}
		w.Header().Set("ETag", `"v1"`)
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(content))
	})
	var bug error
	if !lookup(t, newClient(t, "http://hub.invalid"), source.Target{URL: server + "/a.bin?ticket=" + secret}).Private {
		bug = errors.New("its file is public to peers, though its server gives it to nobody without the secret")
	}
	knownissue.Expect(t, bug)
}
