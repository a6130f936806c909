package origin

import (
	"bytes"
	"net/http"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
)

func TestAURLThatNeedsASecretInItsQueryIsPrivate(t *testing.T) {
	for _, c := range []struct {
		query   string
		without int
		private bool
	}{
		{"ticket=" + secret, http.StatusForbidden, true},
		{"x=" + secret, http.StatusUnauthorized, true},
		{"token=" + secret, http.StatusNotFound, true},
		{"api_key=" + secret, http.StatusInternalServerError, true},
		{"token=unused", http.StatusOK, false},
		{"download=true", http.StatusOK, false},
		{"id=7", http.StatusNotFound, false},
		{"id=7", http.StatusInternalServerError, false},
	} {
		server := serve(t, func(w http.ResponseWriter, r *http.Request) {
			if r.URL.RawQuery == "" && c.without != http.StatusOK {
				w.WriteHeader(c.without)
				return
			}
			w.Header().Set("ETag", `"v1"`)
			http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(content))
		})
		if lookup(t, newClient(t, "http://hub.invalid"), source.Target{URL: server + "/a.bin?" + c.query}).Private != c.private {
			t.Errorf("with %s, and status %d without it, private should be %t", c.query, c.without, c.private)
		}
	}
}
