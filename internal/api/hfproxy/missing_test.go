package hfproxy

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/lab/hub"
)

func TestAClientIsToldOfAFileThatTheHubListsAndLacks(t *testing.T) {
	w := newWorld(t, func(_ *hub.Config, timing *timing) { timing.missing = time.Second })
	w.inject(hub.Fault{Kind: hub.RemoveFile, Path: shard})
	if got := w.do("GET " + w.pinnedURL()); got.StatusCode < http.StatusInternalServerError || !strings.Contains(got.body, "does not serve it") {
		t.Errorf("got %d, %.200s", got.StatusCode, got.body)
	}
}
