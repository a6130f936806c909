package hfproxy

import (
	"net/http"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/lab/hub"
)

func TestEveryNameThatLedToAFileOutlastsAnOutage(t *testing.T) {
	w := newWorld(t)
	w.routes.HandleFunc("/api/models/org/model/revision/v2", func(rw http.ResponseWriter, r *http.Request) {
		r.URL.Path = strings.Replace(r.URL.Path, "v2", "main", 1)
		w.behind.ServeHTTP(rw, r)
	})
	content, _ := w.content(shard)
	byTag := strings.Replace(branchURL, "main", "v2", 1)
	w.expect(w.do("GET "+byTag), 200, content)
	w.expect(w.do("GET "+branchURL), 200, content)
	w.inject(hub.Fault{Kind: hub.Outage})
	w.restart()
	w.expect(w.do("GET "+byTag), 200, content)
	w.expect(w.do("GET "+branchURL), 200, content)
}
