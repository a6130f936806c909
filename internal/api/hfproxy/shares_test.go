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

func TestAbandonedWorkGivesWayOnlyToItsCallersNewerWork(t *testing.T) {
	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	s := newShares[int, int](ctx, &workers)
	abandon := func(caller string, key int) {
		_, leave := s.joinAs(caller, key, func(ctx context.Context, _ func(int)) error { <-ctx.Done(); return ctx.Err() })
		leave(time.Hour)
	}
	abandon("patient", -1)
	for key := range 100 {
		abandon("hasty", key)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for key, want := range map[int]bool{-1: true, 0: false, 99: true} {
		if goesOn := s.open[key] != nil; goesOn != want {
			t.Errorf("work %d goes on: %t", key, goesOn)
		}
	}
}
