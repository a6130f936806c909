package hfproxy

import (
	"net/http"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/lab/hub"
)

func TestTheHubsPauseIsPassedOn(t *testing.T) {
	w := newWorld(t, func(_ *hub.Config, t *timing) { t.lookup, t.detail = time.Second, time.Minute })
	for _, path := range []string{"/api/", "/org/"} {
		w.answer(path, http.StatusTooManyRequests, "Retry-After: 290")
	}
	for !w.mirror.node.Throttled("org/model", "") { // A slow machine may not have heard from the hub within one lookup.
		w.do("GET /api/models/org/model/tree/main")
	}
	for agent, status := range map[string]int{"hf_hub/1.32.0": http.StatusTooManyRequests, "curl/8": http.StatusServiceUnavailable} {
		for _, line := range []string{"GET /api/models/org/model/tree/main", "GET " + branchURL} {
			if r := w.do(line, "User-Agent: "+agent); r.StatusCode != status || r.Header.Get("Retry-After") != "290" {
				t.Errorf("%s by %s: status %d, with the headers %v", line, agent, r.StatusCode, r.Header)
			}
		}
	}
}
