package hf

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/origin/httpclient"
)

func TestAnAnswerThatKeepsComingIsReadToItsEnd(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		for end := time.Now().Add(time.Minute); time.Now().Before(end) && r.Context().Err() == nil; {
			_, _ = io.WriteString(w, " ")
			_ = http.NewResponseController(w).Flush()
			time.Sleep(100 * time.Millisecond)
		}
		_, _ = io.WriteString(w, "[]")
	}))
	defer server.Close()
	hub, err := url.Parse(server.URL)
	must(t, err)
	var entries []treeEntry
	_, err = New(httpclient.New(httpclient.Config{Hub: hub}), hub).getJSON(t.Context(), httpclient.Request{URL: hub}, &entries)
	must(t, err)
}
