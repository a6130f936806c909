package listings

import (
	"net/http"
	"testing"
)

func TestWhatAHubShowsOnlyAfterALoginIsPrivateThoughItIsCalledPublic(t *testing.T) {
	s := newSite(t)
	s.spoil(func(w http.ResponseWriter, r *http.Request) bool {
		stranger := r.Header.Get("Authorization") == ""
		if r.Header.Del("Authorization"); stranger {
			w.WriteHeader(http.StatusUnauthorized)
		}
		return stranger
	})
	s.serve(1)
	n := s.Nodes[0]
	colleague := func() { n.With("HF_TOKEN=staff").Run(0, "kettle", "pull", "--data", n.Data, "--to", "staff", repo) }
	stranger := func() {
		if tryPull(n).Code == 0 {
			t.Error("a caller with no token got the files")
		}
	}
	colleague()
	stranger()
	colleague()
	s.fail()
	stranger()
	colleague()
}
