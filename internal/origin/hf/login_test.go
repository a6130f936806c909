package hf

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/origin/httpclient"
	"github.com/kettle-swarm/kettle/internal/source"
)

func TestThePublicHubIsCheckedForALoginToo(t *testing.T) {
	commit := strings.Repeat("a", 40)
	for status, want := range map[int]source.Listing{
		http.StatusOK: {}, http.StatusUnauthorized: {Private: true}, http.StatusTooManyRequests: {Unsure: true},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(status)
			_, _ = io.WriteString(w, `{"sha": "`+commit+`"}`)
		}))
		defer server.Close()
		hub, err := url.Parse(server.URL)
		must(t, err)
		c := New(httpclient.New(httpclient.Config{Hub: hub}), hub)
		c.public = true
		for range 2 {
			l := source.Listing{Repo: "org/model", Commit: commit}
			if c.judgeLogin(t.Context(), &l, "token"); l.Private != want.Private || l.Unsure != want.Unsure {
				t.Errorf("with %d for strangers: private %t, unsure %t", status, l.Private, l.Unsure)
			}
		}
	}
}
