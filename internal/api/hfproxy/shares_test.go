package hfproxy

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/lab/hub"
)

func TestLookupsThatNobodyWaitsForAreBounded(t *testing.T) {
	w := newWorld(t, func(_ *hub.Config, t *timing) { t.lookup = time.Hour })
	w.routes.HandleFunc("/api/models/broken/", func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusInternalServerError)
	})
	gone, hangUp := context.WithCancel(w.Context())
	hangUp()
	var requests sync.WaitGroup
	for i := range 200 {
		requests.Go(func() {
			began := time.Now()
			r := httptest.NewRequestWithContext(gone, http.MethodGet, fmt.Sprint("/api/models/broken/m", i), nil)
			x := &exchange{Mirror: w.mirror, w: httptest.NewRecorder(), r: r}
			x.route(segments(r.URL))
			if took := time.Since(began); took < time.Second {
				t.Errorf("the caller had its connection back after %v", took)
			}
		})
	}
	requests.Wait()
	w.mirror.listings.mu.Lock()
	defer w.mirror.listings.mu.Unlock()
	if left := len(w.mirror.listings.open); left != 64 {
		t.Errorf("%d lookups go on", left)
	}
}
