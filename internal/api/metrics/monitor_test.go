package metrics_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/api/metrics"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/internal/wire/status"
)

type node struct{ status status.Node }

func (n node) Status(context.Context) (status.Node, error) { return n.status, nil }

func (node) Ready(context.Context) error { return nil }

func (node) Usage() (inventory.Usage, error) { return inventory.Usage{}, nil }

func (node) WriteMeters(io.Writer) {}

func TestEveryCountInStatusIsAMetricOfTheSameName(t *testing.T) {
	var counts map[string]float64
	s := status.Node{Counts: status.Counts{
		OriginWasted: 1, FailedLeases: 2, WrongPieces: 3, FailedFiles: 4, Evicted: 5, EvictedLastCopy: 6, UploadWait: 7.5,
	}}
	text, _ := json.Marshal(s.Counts)
	if err := json.Unmarshal(text, &counts); err != nil {
		t.Fatal(err)
	}
	mux, page := http.NewServeMux(), httptest.NewRecorder()
	metrics.Mount(mux, node{s})
	mux.ServeHTTP(page, httptest.NewRequest(http.MethodGet, "/metrics", nil))
	for name, value := range counts {
		if line := fmt.Sprintf("\nkettle_%s_total %v\n", name, value); !strings.Contains(page.Body.String(), line) {
			t.Errorf("the metrics lack %q", line)
		}
	}
}
