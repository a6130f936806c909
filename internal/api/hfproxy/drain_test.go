package hfproxy

import (
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/lab/hub"
)

func TestWaitingClientsAreToldToComeBack(t *testing.T) {
	w := newWorld(t)
	w.inject(hub.Fault{Kind: hub.Stall})
	statuses := map[string]int{
		"unknown/None; hf_hub/1.28.0; python/3.11": 429,
		"unknown/None; hf_hub/0.36.2; python/3.11": 503,
		"curl/8": 503,
	}
	responses := make(chan response, len(statuses))
	for agent := range statuses {
		go func() { responses <- w.do("GET "+w.pinnedURL(), "User-Agent: "+agent) }()
	}
	for w.mirror.traffic.count() < len(statuses) {
		time.Sleep(time.Millisecond)
	}
	w.mirror.Drain()
	for range statuses {
		r := <-responses
		if agent := r.Request.UserAgent(); r.StatusCode != statuses[agent] || r.Header.Get("Retry-After") == "" {
			t.Errorf("%s got %s with %v", agent, r.Status, r.Header)
		}
	}
	w.expectRefusal(w.do("HEAD "+branchURL), 503, "")
}

func (t *traffic) count() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.active)
}
